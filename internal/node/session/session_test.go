package session_test

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/nodetest"
)

func TestR14OnlyANewNoticeForThisBootIsTaken(t *testing.T) {
	s := nodetest.New(t).Session
	s.ReplayRoot(5, []byte("root"))
	for _, step := range []struct {
		boot  wire.Boot
		epoch uint64
		want  bool
	}{
		{nodetest.Boot, 4, false}, // The disk is ahead of this sealer.
		{nodetest.Boot + 1, 6, false},
		{nodetest.Boot, 5, true},
		{nodetest.Boot, 5, false},
		{nodetest.Boot, 9, true},
		{nodetest.Boot, 8, false},
	} {
		if got := s.Notice(wire.Sealer(1), &wire.Notice{Boot: step.boot, Epoch: step.epoch}); got != step.want {
			t.Errorf("%+v: got %v", step, got)
		}
	}
	if s.Epoch() != 9 || s.Root().Epoch != 9 {
		t.Errorf("it is at epoch %d with the root of %d, want 9", s.Epoch(), s.Root().Epoch)
	}
}

func TestHearsayMovesTheEpochAndNeverTheRootBack(t *testing.T) {
	s := nodetest.New(t).Session
	s.ReplayRoot(5, []byte("root"))
	if s.Hearsay(&wire.Notice{Epoch: 3}); s.Informed() || s.Epoch() != 3 || s.Root().Epoch != 5 {
		t.Errorf("informed: %v, at epoch %d with the root of %d; want false, 3 and 5", s.Informed(), s.Epoch(), s.Root().Epoch)
	}
}

func TestANoticeDropsTheAttestationsOfTheEpochBefore(t *testing.T) {
	n := nodetest.New(t)
	n.Session.Report().Attestations = make([]wire.Attestation, 1)
	if n.Seal(); len(n.Session.Report().Attestations) > 0 {
		t.Error("they would be sent")
	}
}

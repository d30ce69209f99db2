package chronicler_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/chronicler"
	"github.com/shardroot/shardroot/internal/sealer/ledger/ledgertest"
	"github.com/shardroot/shardroot/internal/sealer/signing"
	"github.com/shardroot/shardroot/internal/sys/machine/machinetest"
)

// An idleLog never wants a snapshot.
type idleLog struct{ chronicler.Log }

func (idleLog) WantsSnapshot() bool { return false }
func (idleLog) Applied() uint64     { return 0 }

// A sealer is a Chronicler on an empty disk, whose calls go to another.
type sealer struct {
	*chronicler.Chronicler
	env   machinetest.Env
	other *sealer // nil if no call is answered
}

func newSealer(t *testing.T, r *ledgertest.Registry, seat int) *sealer {
	s := new(sealer)
	s.Chronicler = chronicler.New(&s.env, wire.Sealer(seat+1), signing.Signer{Key: r.NewestKey, Private: r.Signers[seat]})
	if err := s.Open(vfs.NewMem(), "data", wire.Window{}); err != nil {
		t.Fatal(err)
	}
	s.env.Answer = func(_ wire.Peer, request wire.Message) (wire.Message, error) {
		if s.other == nil {
			return nil, errors.New("no answer")
		} else if r, ok := request.(*wire.RootsRequest); ok {
			return s.other.AnswerRoots(r), nil
		}
		reply, err := s.other.AnswerTable(request.(*wire.TableRequest))
		if err != nil {
			return nil, wire.Failf(wire.NotHeld, "%v", err)
		}
		return reply, nil
	}
	t.Cleanup(func() {
		if err := errors.Join(s.env.Failure, s.Close()); err != nil {
			t.Error(err)
		}
	})
	return s
}

// work lets it write, and make a few rounds of backfill.
func (s *sealer) work() {
	for range 4 {
		s.env.Time += time.Second
		s.Backfill([]wire.Peer{wire.Sealer(9)})
		s.env.Run()
		s.Write(idleLog{}, nil, false)
		s.env.Run()
	}
}

// lateSealer returns one that has been given only the last of five epochs.
func lateSealer(t *testing.T, r *ledgertest.Registry) *sealer {
	s := newSealer(t, r, 1)
	for range 4 {
		r.Seal()
	}
	s.Sealed(r.Freeze(), false)
	return s
}

func TestWhatASealerMissedIsLackingUntilAnotherGivesIt(t *testing.T) {
	r := ledgertest.New(t)
	whole := newSealer(t, r, 0)
	for state := r.Freeze(); state.Epoch <= 4; state = r.Seal() {
		whole.Sealed(state, true)
	}
	whole.work()

	late := lateSealer(t, ledgertest.New(t))
	if late.Lack().What == "" {
		t.Error("it lacks nothing before it has looked")
	}
	if late.work(); late.Lack().What == "" || late.Lost() != 0 {
		t.Errorf("while nobody answers it lacks %q, and calls %d lost", late.Lack().What, late.Lost())
	}
	late.other = whole
	if late.work(); !late.HasThrough(3) || late.Lack().What != "" || late.Lost() != 0 {
		t.Errorf("beside a whole chronicle it lacks %q, and calls %d lost", late.Lack().What, late.Lost())
	}
	signedRoot, err := late.Roots().SignedRoot(2)
	if err == nil {
		_, err = r.Key.CheckSignedRoot(signedRoot)
	}
	if err != nil {
		t.Errorf("the root that it fetched: %v", err)
	}
}

func TestARootIsLostOnlyWhenEverySealerSaysThatItLacksIt(t *testing.T) {
	late := lateSealer(t, ledgertest.New(t))
	late.other = lateSealer(t, ledgertest.New(t))
	late.other.work()
	if late.work(); late.Lost() == 0 || late.Lack().What != "" {
		t.Errorf("it calls %d lost, and still waits for %q", late.Lost(), late.Lack().What)
	}
}

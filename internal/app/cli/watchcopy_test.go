package cli

import (
	"errors"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/tools/watchlog"
	"github.com/shardroot/shardroot/verify"
)

func TestACopyDoesNotEndBeforeChangesThatItMayHave(t *testing.T) {
	at := func(epoch uint64) *client.WatchState {
		return &client.WatchState{Signed: &verify.SignedRoot{Header: verify.Header{Epoch: epoch}, Checkpoint: verify.Checkpoint{Size: epoch + 1}}}
	}
	log, err := watchlog.Open("")
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	// A run was killed with three steps unprinted, of which only that to epoch 3 has a change.
	change := []client.Change{{Record: verify.Record{Key: []byte("a")}}}
	if err := errors.Join(log.Begin(at(1), false, false), log.Advance(at(2), false), log.Add(change), log.Advance(at(3), false), log.Advance(at(4), false)); err != nil {
		t.Fatal(err)
	}
	for until := uint64(1); until <= 4; until++ {
		for _, into := range []*copyTarget{nil, {}} {
			err := (&watch{log: log, until: until, copy: into}).checkSaved()
			if refused := into != nil && until < 3; (err != nil) != refused {
				t.Errorf("--until %d, with a copy: %v: got %v", until, into != nil, err)
			}
		}
	}
}

package client_test

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// fakeWindow is the window of a fake that sets none.
const fakeWindow = 150

// A keeping is what a fake's statements say of the past. It is guarded by fake.mu.
type keeping struct {
	window   uint64
	archived []verify.Piece
	steps    []verify.ClockStep
}

// keep has the statements from now on give a window, and what archives have.
func (f *fake) keep(window uint64, archived ...verify.Piece) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.window, f.archived = window, archived
}

// annexed returns the statement of an epoch of h, with its annex.
func (k *keeping) annexed(h *history, epoch uint64) *httpwire.Annexed {
	steps := slices.DeleteFunc(slices.Clone(k.steps), func(step verify.ClockStep) bool { return step.Epoch > epoch })
	annex, root := (&verify.Annex{Archived: k.archived, Steps: steps}).Bytes(), h.states[epoch].signed
	s := &verify.Statement{
		Epoch: epoch, Time: root.Time, Checkpoint: root.Checkpoint, Beat: epoch,
		WindowStart: epoch - min(epoch, cmp.Or(k.window, fakeWindow)), Annex: sha256.Sum256(annex),
	}
	signed := must(rootlog.AssembleStatement(h.key, s, []verify.Signature{must(rootlog.SignStatement(h.key, h.sealer, s))}))
	return &httpwire.Annexed{Statement: signed.Bytes(), Annex: annex}
}

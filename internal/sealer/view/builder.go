package view

import (
	"fmt"

	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/lineage"
	"github.com/shardroot/shardroot/internal/sealer/signing"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// An Epoch is a sealed state with its view, and with its signed root and statement once it is shown. It then changes no more.
type Epoch struct {
	State *ledger.State
	*View
	// Interim says that its seal was not a regular one.
	Interim    bool
	SignedRoot []byte
	Statement  signing.Statement
	Lineages   func() map[uint32]wire.Lineage

	committed bool
}

// Signatures has what a majority has signed of the newest epochs, as *signing.Collector documents it.
type Signatures interface {
	SignedRoot(epoch uint64) []byte
	Statement(epoch uint64) (_ signing.Statement, whole bool)
}

// A Builder makes the Epoch of the newest seal. One that is behind skips epochs, as notices may. It belongs to the sealer's loop.
type Builder struct {
	env    machine.Env
	params scheme.Params
	deeds  []bn254.G1Affine

	// sealed is the newest that the log has committed, and foreseen may be the next. They have no View until they are built.
	sealed, foreseen *Epoch
	built, shown     *Epoch // the newest of those that are committed
	building         bool
	sharing          sharing
}

// NewBuilder takes the deed keys of the opening key's manifest.
func NewBuilder(env machine.Env, params scheme.Params, deeds []bn254.G1Affine) *Builder {
	return &Builder{env: env, params: params, deeds: deeds}
}

// Sealed takes the newest epoch.
func (b *Builder) Sealed(state *ledger.State, interim bool) {
	if b.sealed, b.foreseen = b.foreseen, nil; b.sealed == nil || b.sealed.State != state {
		b.sealed = &Epoch{State: state, Interim: interim}
	}
	if b.sealed.committed = true; b.sealed.View != nil {
		b.built = b.sealed
	}
}

// Foresee takes a state that Sealed will probably be given next. It is built, but shown only after that.
func (b *Builder) Foresee(state *ledger.State, interim bool) {
	b.foreseen = &Epoch{State: state, Interim: interim}
}

// Build starts on the newest epoch, or else on the foreseen one, unless a job is under way. It opens the shards
// that wanted names, and then calls done on the loop.
func (b *Builder) Build(wanted func(*ledger.State) []uint32, done func(*ledger.State)) {
	next := b.sealed
	if next != nil && next.View != nil {
		next = b.foreseen
	}
	if b.building || next == nil || next.View != nil {
		return
	}
	previous, shards := b.built, wanted(next.State)
	b.building = true
	var view *View
	b.env.Go(machine.Urgent, func() {
		if previous == nil {
			previous = &Epoch{View: &View{Top: commitment.NewTop(b.params, b.deeds)}}
		}
		view = Derive(b.env, previous.View, next.State.Shards)
		view.openings = b.sharing.open(b.env, view, next.State, shards)
	}, func() {
		// The ledger moves the root by deltas, and the view adds it up afresh.
		if view.Top.Root() != next.State.Sum {
			b.env.Fail(fmt.Errorf("epoch %d: the shards do not add up to the root; are the deed keys this registry's?", next.State.Epoch))
			return
		}
		assert.That(b.building, "one view is built at a time")
		if b.building, next.View = false, view; next.committed {
			b.built = next
		}
		done(next.State)
	})
}

// Building reports whether a job of Build is under way.
func (b *Builder) Building() bool { return b.building }

// Show returns the epoch that was last built, once, as soon as a majority has signed it. Otherwise it returns nil.
// The first that it returns is the newest that is sealed.
func (b *Builder) Show(signatures Signatures) *Epoch {
	if b.built == nil || b.built == b.shown || b.shown == nil && b.built != b.sealed {
		return nil
	}
	e := *b.built
	var whole bool
	if e.Statement, whole = signatures.Statement(e.State.Epoch); !whole {
		return nil
	}
	e.SignedRoot, e.Lineages = signatures.SignedRoot(e.State.Epoch), lineage.Lazily(e.State)
	b.built, b.shown = &e, &e
	return b.shown
}

// Shown returns what Show last did, or nil.
func (b *Builder) Shown() *Epoch { return b.shown }

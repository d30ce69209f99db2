package replica

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// IDs is a shard's table of recently sealed request ids (R7).
//
// It is kept by cut, not as one map. An id names an epoch before its write, so
// a first attempt is looked for in one or two small cuts.
type IDs struct {
	// It holds every write sealed in an epoch after from. The disk holds those
	// after storedFrom, which is later if a parent or a peer gave it some.
	from, storedFrom uint64
	cuts             []*cutIDs // ascending by epoch
	// chain binds the cuts up to the replica's base. It is nil after a gap in them,
	// until the replica holds the sealed cut again and has it from the sealers.
	chain *wire.IDChain
	// ancestors are the shards that this one was split from, the latest first.
	ancestors []uint32
}

// NoIDs returns a table that knows nothing of epochs up to the given one.
func NoIDs(epoch uint64) IDs { return IDs{from: epoch, storedFrom: epoch} }

// LoadIDs rebuilds a table from a shard's stored position and the notes of its
// cuts from the epoch since on.
func LoadIDs(meta Meta, since uint64, notes [][]byte) (IDs, error) {
	t := NoIDs(max(meta.IDsFrom, max(since, 1)-1))
	t.chain = meta.IDChain
	for _, note := range notes {
		if len(note) == 0 {
			continue
		}
		cut := new(cutIDs)
		if err := codec.Decode(note, cut); err != nil {
			return IDs{}, fmt.Errorf("table of ids: %w", err)
		}
		if cut.obsolete {
			t.from = max(t.from, cut.epoch)
			t.storedFrom = t.from
			continue
		}
		t.cuts = append(t.cuts, cut)
	}
	slices.SortStableFunc(t.cuts, func(a, b *cutIDs) int { return cmp.Compare(a.epoch, b.epoch) })
	return t, nil
}

type cutIDs struct {
	epoch   uint64
	entries entries
	sum     wire.Hash     // of the entries
	before  *wire.IDChain // up to the cut before it; nil if not known
	// obsolete marks a note of version 1, whose fingerprints were made another way.
	obsolete bool
}

const cutVersion = 2

// Walk implements codec.Walker.
func (cut *cutIDs) Walk(c *codec.C) {
	version := uint8(cutVersion)
	if c.Versions(&version, cutVersion); version != cutVersion {
		cut.obsolete = true
	}
	codec.Uint(c, &cut.epoch)
	codec.Each(c, (*[]idEntry)(&cut.entries), func(c *codec.C, e *idEntry) {
		c.Fixed(e.id[:])
		codec.Uint(c, &e.outcome)
	})
	if !cut.obsolete {
		codec.Optional(c, &cut.before)
	}
	if c.Decoding() {
		cut.sum = cut.entries.sum()
	}
}

func (cut *cutIDs) encode() []byte {
	const headerBytes, entryBytes = 64, 17
	return codec.Append(make([]byte, 0, headerBytes+entryBytes*len(cut.entries)), cut)
}

// add takes the next sealed cut.
func (t *IDs) add(cut *cutIDs) {
	if cut.before, t.cuts = t.chain, append(t.cuts, cut); t.chain != nil {
		t.chain = new(t.chain.Next(cut.epoch, cut.sum))
	}
}

// learnChain takes the sealers' chain, for a replica whose base is the sealed cut.
func (r *Replica) learnChain() {
	if chain := r.state.IDChain(); r.ids.chain == nil || *r.ids.chain != chain {
		r.ids.chain = new(chain)
	}
}

// find returns how a write ended, if the table has it. Absence shows that the write
// was never sealed only if its id's epoch is not before from.
func (t *IDs) find(id wire.Fingerprint, idEpoch uint64) (wire.Result, bool) {
	for _, cut := range slices.Backward(t.cuts) {
		if cut.epoch <= idEpoch {
			break
		}
		if e := cut.entries.find(id); e != nil {
			return e.result(cut.epoch), true
		}
	}
	return wire.Result{}, false
}

// IDsFrom returns the epoch after which the table has every sealed write.
func (r *Replica) IDsFrom() uint64 { return r.ids.from }

// A reply takes no further cut once it has sharedIDs, and never one of over maxSharedIDs.
const sharedIDs, maxSharedIDs = 4096, 1 << 19

// ShareIDs returns the newest part of what another member wants, or nil if the
// replica has none of it.
func (r *Replica) ShareIDs(want *wire.WantIDs) *wire.IDs {
	if !r.Holds() || r.epoch < want.Through {
		return nil
	}
	if want.After < r.ids.from {
		r.wantIDs(want.After, false) // For when it asks again.
	}
	// The reply starts after the oldest point in the chain that this replica knows.
	before, count := new(r.state.IDChain()), 0
	var cuts []*cutIDs
	var bound int // how many of them follow before
	for _, cut := range slices.Backward(r.ids.cuts) {
		if cut.epoch <= max(want.After, r.ids.from) {
			break
		}
		if cut.epoch <= want.Through {
			if count >= sharedIDs || len(cut.entries) > maxSharedIDs {
				break
			}
			cuts, count = append(cuts, cut), count+len(cut.entries)
		}
		if cut.before != nil {
			before, bound = cut.before, len(cuts)
		}
	}
	if before.Epoch >= want.Through {
		return nil
	}
	reply := &wire.IDs{Shard: want.Shard, Before: *before, Through: want.Through}
	for _, cut := range slices.Backward(cuts[:bound]) {
		reply.Cuts = append(reply.Cuts, cut.encode())
	}
	return reply
}

// An IDPool has one copy of each cut that a node's replicas took from peers. Every
// half of a split needs its parent's cuts, and there may be hundreds of halves.
type IDPool struct {
	byEpoch map[uint64]map[wire.Hash]*cutIDs
}

// share returns the pool's copy of cut.
func (p *IDPool) share(cut *cutIDs) *cutIDs {
	if p.byEpoch == nil {
		p.byEpoch = map[uint64]map[wire.Hash]*cutIDs{}
	}
	if p.byEpoch[cut.epoch] == nil {
		p.byEpoch[cut.epoch] = map[wire.Hash]*cutIDs{}
	}
	cuts, name := p.byEpoch[cut.epoch], cut.before.Next(cut.epoch, cut.sum).Hash
	if cuts[name] == nil {
		cuts[name] = cut
	}
	return cuts[name]
}

// Forget drops the cuts sealed before the given epoch.
func (p *IDPool) Forget(before uint64) {
	maps.DeleteFunc(p.byEpoch, func(epoch uint64, _ map[wire.Hash]*cutIDs) bool { return epoch < before })
}

// TakeIDs extends the table into the past, and reports whether m let it. The
// disk does not get these ids, so a restart asks for them again.
//
// The peer is not believed. Its cuts, and then the table's own, must lead to the
// chain that the sealers keep. So it can neither hide a write, to have it replayed,
// nor make one up, to have it answered without being applied.
func (r *Replica) TakeIDs(m *wire.IDs, pool *IDPool) bool {
	t := &r.ids
	if !r.Holds() || m.Through != t.from || m.Before.Epoch >= t.from {
		return false
	}
	cuts := make([]*cutIDs, len(m.Cuts))
	for i, raw := range m.Cuts {
		if cuts[i] = new(cutIDs); codec.Decode(raw, cuts[i]) != nil {
			return false
		}
	}
	cuts = append(cuts, t.vouchedCuts()...)
	chains := []wire.IDChain{m.Before}
	for i, cut := range cuts {
		chains = append(chains, chains[i].Next(cut.epoch, cut.sum))
	}
	if chains[len(cuts)] != r.state.IDChain() {
		return false
	}
	for i, cut := range cuts {
		if cut.before = &chains[i]; i < len(m.Cuts) {
			cuts[i] = pool.share(cut)
		}
	}
	t.from, t.cuts, r.want.since = m.Before.Epoch, cuts, r.host.Now()
	return true
}

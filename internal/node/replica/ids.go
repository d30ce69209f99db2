package replica

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// IDs is a shard's table of recently sealed request ids (R7).
//
// It is kept by cut, not as one map. An id names an epoch before its write, so
// a first attempt is looked for in one or two small cuts.
type IDs struct {
	// It holds every write sealed in an epoch after from, in a form that a peer can check. The disk holds those
	// after storedFrom, which is later if a parent or a peer gave it some.
	from, storedFrom uint64
	cuts             []*cutIDs // ascending by epoch
	// chain binds the cuts up to the replica's base. It is nil after a gap in them,
	// until the replica holds the sealed cut again and has it from the sealers.
	chain *wire.IDChain
	// logged says that the WAL has a link from which its batches lead to chain.
	logged bool
}

// NoIDs returns a table that knows nothing of epochs up to the given one.
func NoIDs(epoch uint64) IDs { return IDs{from: epoch, storedFrom: epoch} }

// IDsAt returns the table of a replica that has been repaired to a sealed cut.
func IDsAt(state *wire.ShardState) IDs {
	t := NoIDs(state.CutEpoch)
	t.chain = new(state.IDChain())
	return t
}

// LoadIDs rebuilds a table from a shard's stored position and the notes of its
// cuts from the epoch since on.
func LoadIDs(meta Meta, since uint64, notes [][]byte) (IDs, error) {
	t := NoIDs(max(meta.IDsFrom, max(since, 1)-1))
	t.chain = meta.IDChain
	for _, note := range notes {
		if len(note) == 0 || ofRepair(note) {
			continue // The table starts after a repair.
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
		if t.cuts = append(t.cuts, cut); cut.before == nil {
			t.from = max(t.from, cut.epoch)
		}
	}
	slices.SortStableFunc(t.cuts, func(a, b *cutIDs) int { return cmp.Compare(a.epoch, b.epoch) })
	return t, nil
}

// add takes the next sealed cut. One without its link still answers retries. But it cannot show a backup
// that a write is new, and a batch that no backup can vet would hold up all after it.
func (t *IDs) add(cut *cutIDs) {
	if cut.before, t.cuts = t.chain, append(t.cuts, cut); t.chain != nil {
		t.chain = new(t.chain.Next(cut.epoch, cut.sum))
	} else {
		t.from = max(t.from, cut.epoch)
	}
}

// learnChain takes the sealers' chain, for a replica whose base is the sealed cut.
func (r *Replica) learnChain() {
	if chain := r.state.IDChain(); r.ids.chain == nil || *r.ids.chain != chain {
		r.ids.chain, r.ids.logged = new(chain), false
	}
}

// find returns how a write ended, if the table has it. Absence shows that the write
// was never sealed only if its id's epoch is not before from.
func (t *IDs) find(id wire.Fingerprint, idEpoch uint64) (wire.Result, bool) {
	for _, cut := range slices.Backward(t.cuts) {
		if cut.epoch <= idEpoch {
			break
		}
		if result, ok := cut.find(id); ok {
			return result, true
		}
	}
	return wire.Result{}, false
}

// IDsFrom returns the epoch after which the table has every sealed write.
func (r *Replica) IDsFrom() uint64 { return r.ids.from }

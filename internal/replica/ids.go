package replica

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/codec"
	"github.com/shardroot/shardroot/internal/wire"
)

// IDs is a shard's table of recently sealed request ids (R7).
//
// It is kept by cut, not as one map. An id names an epoch before its write, so
// a first attempt is looked for in one or two small cuts, and a backup never
// builds an index at all.
type IDs struct {
	// It holds every write sealed in an epoch after from. The disk holds those
	// after storedFrom, which is later for a shard that inherited its table.
	from, storedFrom uint64
	cuts             []*cutIDs // ascending by epoch
}

// NoIDs returns a table that knows nothing of epochs up to the given one.
func NoIDs(epoch uint64) IDs { return IDs{from: epoch, storedFrom: epoch} }

// LoadIDs rebuilds a table from a shard's stored position and the notes of its
// cuts from the epoch since on.
func LoadIDs(meta Meta, since uint64, notes [][]byte) (IDs, error) {
	t := NoIDs(max(meta.IDsFrom, max(since, 1)-1))
	for _, note := range notes {
		if len(note) == 0 {
			continue
		}
		cut := new(cutIDs)
		if err := codec.Decode(note, cut); err != nil {
			return IDs{}, fmt.Errorf("table of ids: %w", err)
		}
		t.cuts = append(t.cuts, cut)
	}
	slices.SortStableFunc(t.cuts, func(a, b *cutIDs) int { return cmp.Compare(a.epoch, b.epoch) })
	return t, nil
}

type cutIDs struct {
	epoch   uint64
	entries []idEntry
	sorted  bool
}

type idEntry struct {
	id      [16]byte
	outcome wire.Outcome // Refused stands for a failed condition
}

func packID(f wire.Fingerprint) (id [16]byte) {
	binary.LittleEndian.PutUint64(id[:], f[0])
	binary.LittleEndian.PutUint64(id[8:], f[1])
	return id
}

func compareID(e idEntry, id [16]byte) int {
	if c := cmp.Compare(binary.LittleEndian.Uint64(e.id[:]), binary.LittleEndian.Uint64(id[:])); c != 0 {
		return c
	}
	return cmp.Compare(binary.LittleEndian.Uint64(e.id[8:]), binary.LittleEndian.Uint64(id[8:]))
}

func (e idEntry) result(epoch uint64) wire.Result {
	r := wire.Result{Outcome: e.outcome, Epoch: epoch}
	if e.outcome == wire.Refused {
		r.Reason = wire.ConditionFailed
	}
	return r
}

// Walk implements codec.Walker.
func (cut *cutIDs) Walk(c *codec.C) {
	c.Version(metaVersion)
	codec.Uint(c, &cut.epoch)
	codec.Each(c, &cut.entries, func(c *codec.C, e *idEntry) {
		c.Fixed(e.id[:])
		codec.Uint(c, &e.outcome)
	})
}

// lookup returns the answer for a write that must not be applied now: one that
// was sealed, or that may have been before the table begins.
func (t *IDs) lookup(f wire.Fingerprint, idEpoch uint64) (wire.Result, bool) {
	id := packID(f)
	for _, cut := range slices.Backward(t.cuts) {
		if cut.epoch <= idEpoch {
			break
		}
		if !cut.sorted {
			slices.SortFunc(cut.entries, func(a, b idEntry) int { return compareID(a, b.id) })
			cut.sorted = true
		}
		if i, ok := slices.BinarySearchFunc(cut.entries, id, compareID); ok {
			return cut.entries[i].result(cut.epoch), true
		}
	}
	return wire.Result{Outcome: wire.Unknown, Reason: wire.IDTooOld}, idEpoch < t.from
}

// ForgetIDs drops the ids sealed before the given epoch.
func (r *Replica) ForgetIDs(before uint64) {
	t := &r.ids
	for len(t.cuts) > 0 && t.cuts[0].epoch < before {
		t.from = max(t.from, t.cuts[0].epoch)
		t.cuts[0], t.cuts = nil, t.cuts[1:]
	}
}

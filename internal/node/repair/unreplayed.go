package repair

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file offers the writes of batches that a node cannot apply, since it lacks some other page that they write.

// Unreplayed holds the batches of the replicas that have no base. It is safe for concurrent use.
type Unreplayed struct {
	mu      sync.Mutex
	byShard map[uint32][]*wire.Batch
}

// Set replaces a shard's batches, which may be in any order and must not change.
func (u *Unreplayed) Set(shard uint32, batches []*wire.Batch) {
	slices.SortFunc(batches, func(a, b *wire.Batch) int {
		return cmp.Or(cmp.Compare(a.Seq, b.Seq), cmp.Compare(b.Generation, a.Generation))
	})
	// A generation begins after the sealed cut, so what earlier ones had from there on is dead (R5).
	var chain []*wire.Batch
	for _, b := range batches {
		if n := len(chain); n == 0 || b.Seq > chain[n-1].Seq && b.Generation >= chain[n-1].Generation {
			chain = append(chain, b)
		} else if b.Seq == chain[n-1].Seq && b.Commit() != nil { // Only the sealers make one.
			chain[n-1] = b
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byShard == nil {
		u.byShard = map[uint32][]*wire.Batch{}
	}
	if u.byShard[shard] = chain; chain == nil {
		delete(u.byShard, shard)
	}
}

// each passes use every write to some keys, with its shard and its value.
func (u *Unreplayed) each(keys wire.KeyRange, use func(shard uint32, c wire.Clue, value []byte)) {
	u.mu.Lock()
	all := maps.Clone(u.byShard)
	u.mu.Unlock()
	for _, shard := range slices.Sorted(maps.Keys(all)) {
		before := new(wire.Batch)
		for _, b := range all[shard] {
			eachWrite(before, b, func(w *wire.Write, ifChanged bool) {
				if !keys.Has(w.Key) {
					return
				}
				c := wire.Clue{Kind: wire.ClueDelete, Key: w.Key, Seq: b.Seq, Logged: true, IfChanged: ifChanged, Condition: w.Condition, ConditionHash: w.ValueHash}
				if !w.Delete {
					c.Kind, c.ValueHash = wire.CluePut, sha256.Sum256(w.Value)
				}
				use(shard, c, w.Value)
			})
			before = b
		}
	}
}

// eachWrite lends use the writes of b, given the batch before it.
func eachWrite(before, b *wire.Batch, use func(w *wire.Write, ifChanged bool)) {
	switch action := b.Action.(type) {
	case *wire.Requests:
		for i := range action.Writes {
			use(&action.Writes[i], false)
		}
	case *wire.Merge:
		for _, p := range action.Pages {
			for _, r := range p.Records {
				use(&wire.Write{Key: r.Key, Value: r.Value}, false)
			}
		}
	case *wire.Commit:
		for i := range before.Parts() {
			for _, op := range before.Parts()[i].Own() {
				if !action.Taken.Has(i) || op.Kind == wire.OpCheck {
					continue
				}
				alone := wire.Txn{Ops: []wire.Op{op}}
				for k, effect := range alone.WithVersions(before.Action.(*wire.Requests).Kept, before.Judged+1, func(*wire.Op) bool { return true }).Ops {
					use(&wire.Write{Key: effect.Key, Value: effect.Value, Delete: effect.Kind == wire.OpDelete}, k > 0)
				}
			}
		}
	}
}

// clues returns the writes to some keys up to a shard's batch seq.
func (u *Unreplayed) clues(shard uint32, seq uint64, keys wire.KeyRange) (clues []wire.Clue) {
	u.each(keys, func(of uint32, c wire.Clue, _ []byte) {
		if c.Former = of != shard; c.Former || c.Seq <= seq {
			clues = append(clues, c)
		}
	})
	return clues
}

func (u *Unreplayed) value(r page.Record) (found []byte, ok bool) {
	u.each(wire.KeyRange{Lo: r.Key, Hi: append(slices.Clip(r.Key), 0)}, func(_ uint32, c wire.Clue, value []byte) {
		if c.Kind == wire.CluePut && c.ValueHash == r.ValueHash {
			found, ok = bytes.Clone(value), true
		}
	})
	return found, ok
}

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

// This file offers the writes of batches that a node cannot apply, since it lacks some other page that they
// write, or since it has stored them already and may have lost their rows.

// Unreplayed holds the batches of the replicas that have no base. It is safe for concurrent use.
type Unreplayed struct {
	mu sync.Mutex
	// For each such replica, held has the batches from Set, and recalled those from Recall.
	held, recalled map[uint32][]*wire.Batch
	// chains, unless nil, has all of those in order, by the shards that they are of.
	chains map[uint32][]*wire.Batch
}

// Set replaces the batches that a replica holds, which may be in any order and must not change.
func (u *Unreplayed) Set(shard uint32, batches []*wire.Batch) { u.put(&u.held, shard, batches) }

// Recall takes from a log the batches of a shard, and those that wrote its keys before a split or a merge.
func (u *Unreplayed) Recall(shard *wire.ShardState, log func(use func(*wire.Batch))) {
	var batches []*wire.Batch
	keys, related := wire.KeyRange{Lo: shard.Lo, Hi: shard.Hi}, map[uint32]bool{}
	log(func(b *wire.Batch) {
		if b.Shard == shard.Shard || b.Commit() != nil && related[b.Shard] || touches(b, keys) {
			batches, related[b.Shard] = append(batches, b), true
		}
	})
	u.put(&u.recalled, shard.Shard, batches)
}

// touches reports whether b, or a commit of its parts, may write any of the keys.
func touches(b *wire.Batch, keys wire.KeyRange) (found bool) {
	eachWrite(new(wire.Batch), b, func(w *wire.Write, _ bool) { found = found || keys.Has(w.Key) })
	return found || slices.ContainsFunc(b.Parts(), func(part wire.Txn) bool {
		return slices.ContainsFunc(part.Own(), func(op wire.Op) bool { return keys.Has(op.Key) })
	})
}

// Forget undoes Set and Recall.
func (u *Unreplayed) Forget(shard uint32) {
	u.put(&u.held, shard, nil)
	u.put(&u.recalled, shard, nil)
}

func (u *Unreplayed) put(into *map[uint32][]*wire.Batch, shard uint32, batches []*wire.Batch) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.chains = nil; *into == nil {
		*into = map[uint32][]*wire.Batch{}
	}
	if (*into)[shard] = batches; batches == nil {
		delete(*into, shard)
	}
}

// byShard returns u.chains, which must not be changed.
func (u *Unreplayed) byShard() map[uint32][]*wire.Batch {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.chains != nil {
		return u.chains
	}
	u.chains = map[uint32][]*wire.Batch{}
	for _, lists := range []map[uint32][]*wire.Batch{u.held, u.recalled} {
		for _, shard := range slices.Sorted(maps.Keys(lists)) {
			for _, b := range lists[shard] {
				u.chains[b.Shard] = append(u.chains[b.Shard], b)
			}
		}
	}
	for shard, batches := range u.chains {
		u.chains[shard] = chainOf(batches)
	}
	return u.chains
}

// chainOf returns in order, and once each, those of a shard's batches that may have been sealed.
func chainOf(batches []*wire.Batch) (chain []*wire.Batch) {
	slices.SortStableFunc(batches, func(a, b *wire.Batch) int {
		return cmp.Or(cmp.Compare(a.Seq, b.Seq), cmp.Compare(b.Generation, a.Generation))
	})
	// A generation begins after the sealed cut, so what earlier ones had from there on is dead (R5).
	for _, b := range batches {
		if n := len(chain); n == 0 || b.Seq > chain[n-1].Seq && b.Generation >= chain[n-1].Generation {
			chain = append(chain, b)
		} else if b.Seq == chain[n-1].Seq && b.Commit() != nil { // Only the sealers make one.
			chain[n-1] = b
		}
	}
	return chain
}

// each passes use every write to some keys, with its shard and its value.
func (u *Unreplayed) each(keys wire.KeyRange, use func(shard uint32, c wire.Clue, value []byte)) {
	all := u.byShard()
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
		if before.Seq+1 != b.Seq {
			return
		}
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

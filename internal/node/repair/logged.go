package repair

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file picks from batches the writes to a range of keys, without their values.

// An excerpt has what some batches do to a range of keys.
type excerpt struct {
	keys   wire.KeyRange
	writes []loggedWrite
	bytes  int64
	// seen has the batches of those writes, since a checkpoint logs some again.
	seen map[batchID]bool
	// taken has the commits that follow those with parts, and nil for any that has not been seen.
	taken map[batchID]*wire.Commit
	// starts has, for each shard, the first batch that was seen of each generation.
	starts map[uint32]map[uint64]uint64
	// undone has the batches with such writes that a rollback has followed.
	undone map[batchID]bool
}

// A batchID has no generation if it is a commit's, which only the sealers make.
type batchID struct {
	shard           uint32
	seq, generation uint64
}

func (id batchID) commit() batchID { return batchID{shard: id.shard, seq: id.seq + 1} }

type loggedWrite struct {
	wire.Clue
	batch batchID
	part  int // or noPart
	again func() *wire.Batch
}

const noPart = -1

// bytes allows for the maps too.
func (w *loggedWrite) bytes() int64 { return int64(len(w.Key)) + 512 }

func newExcerpt(keys wire.KeyRange) *excerpt {
	return &excerpt{
		keys: keys, seen: map[batchID]bool{}, taken: map[batchID]*wire.Commit{}, starts: map[uint32]map[uint64]uint64{}, undone: map[batchID]bool{},
	}
}

// add takes a batch, which again gives once more or else returns nil. A commit must come after its parts,
// and a rollback after what it undoes.
func (e *excerpt) add(b *wire.Batch, again func() *wire.Batch) {
	if commit := b.Commit(); commit != nil {
		if _, awaited := e.taken[batchID{shard: b.Shard, seq: b.Seq}]; awaited {
			e.taken[batchID{shard: b.Shard, seq: b.Seq}] = &wire.Commit{Taken: slices.Clone(commit.Taken)}
		}
		return
	}
	if e.starts[b.Shard] == nil {
		e.starts[b.Shard] = map[uint64]uint64{}
	}
	if start, known := e.starts[b.Shard][b.Generation]; !known || b.Seq < start {
		e.starts[b.Shard][b.Generation] = b.Seq
	}
	if rollback := b.Rollback(); rollback != nil {
		for id := range e.seen {
			if id.shard == b.Shard && id.generation == b.Generation && rollback.To < id.seq && id.seq < b.Seq {
				e.undone[id] = true
			}
		}
	}
	id := batchID{b.Shard, b.Seq, b.Generation}
	if e.seen[id] {
		return
	}
	eachWrite(b, func(w *wire.Write, part int, ifChanged bool) {
		if !e.keys.Has(w.Key) {
			return
		}
		c := wire.Clue{Kind: wire.ClueDelete, Key: bytes.Clone(w.Key), Seq: b.Seq, Logged: true, IfChanged: ifChanged, Condition: w.Condition, ConditionHash: w.ValueHash}
		if !w.Delete {
			c.Kind, c.ValueHash = wire.CluePut, sha256.Sum256(w.Value)
		}
		if part != noPart {
			c.Seq++
		}
		e.keep(loggedWrite{c, id, part, again}, e.taken)
	})
}

func (e *excerpt) keep(w loggedWrite, taken map[batchID]*wire.Commit) {
	if e.writes, e.bytes, e.seen[w.batch] = append(e.writes, w), e.bytes+w.bytes(), true; w.part != noPart {
		e.taken[w.batch.commit()] = taken[w.batch.commit()]
	}
}

// of returns a copy of e for some of its keys.
func (e *excerpt) of(keys wire.KeyRange) *excerpt {
	fewer := newExcerpt(keys)
	fewer.undone = maps.Clone(e.undone)
	for shard, starts := range e.starts {
		fewer.starts[shard] = maps.Clone(starts)
	}
	for i := range e.writes {
		if w := &e.writes[i]; keys.Has(w.Key) {
			fewer.keep(*w, e.taken)
		}
	}
	return fewer
}

// halved returns e with about the lower half of its writes from a key on, and all before that.
func (e *excerpt) halved(from []byte) *excerpt {
	var later [][]byte
	for i := range e.writes {
		if !page.Below(e.writes[i].Key, from) {
			later = append(later, e.writes[i].Key)
		}
	}
	if slices.SortFunc(later, bytes.Compare); len(later) > len(e.writes)/2 {
		from = later[len(later)/2]
	}
	return e.of(wire.KeyRange{Lo: e.keys.Lo, Hi: from})
}

// mayBeSealed reports whether w may have been made.
func (e *excerpt) mayBeSealed(w *loggedWrite) bool {
	// A generation begins after the sealed cut, so what earlier ones had from there on is dead (R5).
	for generation, start := range e.starts[w.batch.shard] {
		if generation > w.batch.generation && start <= w.batch.seq {
			return false
		}
	}
	commit := e.taken[w.batch.commit()]
	return !e.undone[w.batch] && (w.part == noPart || commit != nil && commit.Taken.Has(w.part))
}

// clues returns the writes up to a shard's batch seq, each shard's in order.
func (e *excerpt) clues(shard uint32, seq uint64) (clues []wire.Clue) {
	for _, w := range slices.SortedStableFunc(slices.Values(e.writes), func(a, b loggedWrite) int {
		return cmp.Or(cmp.Compare(a.batch.shard, b.batch.shard), cmp.Compare(a.Seq, b.Seq))
	}) {
		if w.Former = w.batch.shard != shard; (w.Former || w.Seq <= seq) && e.mayBeSealed(&w) {
			clues = append(clues, w.Clue)
		}
	}
	return clues
}

// eachWrite lends use the writes of b, and then those that each of its parts makes if it is taken.
func eachWrite(b *wire.Batch, use func(w *wire.Write, part int, ifChanged bool)) {
	switch action := b.Action.(type) {
	case *wire.Requests:
		writes := action.Writes
		if action.Date != 0 {
			writes = action.AppendVersioned(nil)
		}
		for _, w := range writes {
			ifChanged := w.Condition == wire.IfChanged
			if ifChanged {
				w.Condition = wire.Always
			}
			use(&w, noPart, ifChanged)
		}
		for i := range action.Parts {
			for _, op := range action.Parts[i].Own() {
				if op.Kind == wire.OpCheck {
					continue
				}
				alone := wire.Txn{Ops: []wire.Op{op}}
				for k, effect := range alone.WithVersions(action.Kept, b.OfferEpoch(), func(*wire.Op) bool { return true }).Ops {
					use(&wire.Write{Key: effect.Key, Value: effect.Value, Delete: effect.Kind == wire.OpDelete}, i, k > 0)
				}
			}
		}
	case *wire.Merge:
		for _, p := range action.Pages {
			for _, r := range p.Records {
				use(&wire.Write{Key: r.Key, Value: r.Value}, noPart, false)
			}
		}
	}
}

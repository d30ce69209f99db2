// Package view turns each sealed epoch into what notices and lookups show of it: its shards, their top
// openings, and its signed root. The openings are computed while the signatures travel.
package view

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// openStretch is how many neighbouring shard numbers one core opens at a time.
const openStretch = 128

// A View is one epoch as lookups and notices see it. It does not change.
type View struct {
	Shards []*ledger.Shard // by number
	Top    *commitment.Top
	// openings are those that the nodes were expected to need, by shard number.
	openings []commitment.Opening
	// byStart is byKey with the absorbed shards too.
	byKey, byStart func() []*ledger.Shard
}

// ByKey returns the shards that are in the root, in order. The caller must not change the list.
func (v *View) ByKey() []*ledger.Shard { return v.byKey() }

// Derive makes the view of shards from any other. It runs in a job.
func Derive(env machine.Env, from *View, shards []*ledger.Shard) *View {
	changes := make([]commitment.TopChange, 0, len(shards))
	for i, shard := range shards {
		var old *ledger.Shard
		if from.Shards != nil {
			old = from.Shards[i]
		}
		switch {
		case shard == old:
		case !shard.InRoot():
			changes = append(changes, commitment.TopChange{Shard: uint32(i), Unused: true})
		case !old.InRoot() || !bytes.Equal(old.Lo, shard.Lo) || !bytes.Equal(old.Hi, shard.Hi):
			changes = append(changes, TopChange(shard))
		case old.Data != shard.Data:
			changes = append(changes, TopChange(shard))
			changes[len(changes)-1].SameRange = true
		}
	}
	byStart := sync.OnceValue(func() []*ledger.Shard {
		used := slices.DeleteFunc(slices.Clone(shards), func(s *ledger.Shard) bool { return s == nil })
		slices.SortFunc(used, func(a, b *ledger.Shard) int { return bytes.Compare(a.Lo, b.Lo) })
		return used
	})
	byKey := sync.OnceValue(func() []*ledger.Shard { return slices.DeleteFunc(slices.Clone(byStart()), (*ledger.Shard).Absorbed) })
	v := &View{Shards: shards, Top: from.Top.UpdateOn(env.Parallel, changes), byKey: byKey, byStart: byStart}
	if v.Top == from.Top {
		v.openings = from.openings
	}
	return v
}

// TopChange returns the change that puts a shard into the top sums.
func TopChange(s *ledger.Shard) commitment.TopChange {
	// The tag, which comes first among the terms, has no part in the sums.
	terms := append(make([]commitment.Point, 1, 1+len(s.Top)), s.Top...)
	return commitment.TopChange{Shard: s.Shard, Lo: s.Lo, Hi: s.Hi, Report: commitment.Report{Data: s.Data, Terms: terms}}
}

// Open returns the openings of v by shard number, with at least those of wanted.
func (v *View) Open(env machine.Env, wanted []uint32) []commitment.Opening {
	stretches := slices.DeleteFunc(v.stretches(wanted), func(s []uint32) bool { return s == nil })
	if len(stretches) == 0 {
		return v.openings
	}
	openings := make([]commitment.Opening, len(v.Shards))
	copy(openings, v.openings)
	env.Parallel(len(stretches), func(i int) { put(openings, stretches[i], v.Top.Open(stretches[i])) })
	return openings
}

// stretches sorts some shards by stretch and then by number, without repeats and without those that v has opened.
func (v *View) stretches(shards []uint32) [][]uint32 {
	var missing []bool
	for _, shard := range shards {
		if v.openings == nil || v.openings[shard].A == nil {
			if missing == nil {
				missing = make([]bool, len(v.Shards))
			}
			missing[shard] = true
		}
	}
	stretches := make([][]uint32, len(v.Shards)/openStretch+1)
	for shard, is := range missing {
		if is {
			stretches[shard/openStretch] = append(stretches[shard/openStretch], uint32(shard))
		}
	}
	return stretches
}

// SealedShard returns a shard with its opening.
func SealedShard(s *ledger.Shard, o commitment.Opening) wire.SealedShard {
	return wire.SealedShard{ShardState: s.ShardState, TopA: o.A, TopB: o.B}
}

// Asked returns the shards that r asks for, by ascending number, of those that were used at its epoch.
// v may be of a later one, since a shard keeps its record and its first key while any provable epoch has it (M5).
func (v *View) Asked(r *wire.EpochRequest, used func(uint32) bool) []uint32 {
	numbers := slices.DeleteFunc(slices.Clone(r.Shards), func(n uint32) bool { return uint64(n) >= uint64(len(v.Shards)) || !used(n) })
	if len(r.Key) > 0 {
		// The first shard starts before every key. An absorbed one may start where another does.
		shards := v.byStart()
		i := sort.Search(len(shards), func(i int) bool { return bytes.Compare(shards[i].Lo, r.Key) > 0 }) - 1
		for !used(shards[i].Shard) {
			i--
		}
		numbers = append(numbers, shards[i].Shard)
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// WithoutOpenings returns a copy that takes less memory.
func (v *View) WithoutOpenings() *View {
	return &View{Shards: v.Shards, Top: v.Top, byKey: v.byKey, byStart: v.byStart}
}

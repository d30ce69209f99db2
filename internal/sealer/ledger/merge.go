package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file merges shards, and makes their numbers spare again (M1 to M6).

// FullEvery is how many epochs apart the sealers' chronicle lists all shards. An absorbed shard keeps
// its record for at least as long, since the tables in between cannot say that one has gone.
const FullEvery = 16

// Dates are what merges must know of a shard's past. All but FirstEpoch count only in a registry that merges.
type Dates struct {
	FirstEpoch uint64 // in which it was split off, or zero if that is not known
	SplitEpoch uint64 // the last in which it split, or was split off
	IDsEpoch   uint64 // the last in which it sealed a request id
}

func (s *State) walkMerges(c *codec.C) {
	if codec.Uint(c, &s.IDSeals); !s.Merges() {
		for _, shard := range s.Shards {
			if shard != nil && release.Six.In(c) {
				codec.Uint(c, &shard.FirstEpoch)
			}
		}
		return
	}
	codec.List(c, &s.Reuses)
	for _, shard := range s.Shards {
		if shard != nil {
			shard.WalkMerging(c)
			codec.Uint(c, &shard.FirstEpoch)
			codec.Uint(c, &shard.SplitEpoch)
			codec.Uint(c, &shard.IDsEpoch)
		}
	}
}

// Merges reports whether shards may merge.
func (s *State) Merges() bool { return s.IDSeals != 0 }

// InRoot reports whether s, which may be nil, owns keys.
func (s *Shard) InRoot() bool { return s != nil && !s.Absorbed() }

// allowMerges takes each shard's last cut for a split too, since no snapshot has told them apart.
func (l *Ledger) allowMerges(idSeals uint64) {
	if l.Merges() {
		return
	}
	l.IDSeals, l.Shards = idSeals, slices.Clone(l.Shards)
	for i, s := range l.Shards {
		if s != nil {
			l.Shards[i] = new(*s)
			l.Shards[i].Dates = Dates{SplitEpoch: s.CutEpoch, IDsEpoch: s.CutEpoch}
			if l.Format >= release.Six {
				l.Shards[i].FirstEpoch = s.FirstEpoch
			}
		}
	}
}

// forgetUnstoredDates clears the dates that the snapshots of earlier formats left out, since only some sealers may have them.
func (l *Ledger) forgetUnstoredDates() {
	if l.Merges() {
		return
	}
	l.Shards = slices.Clone(l.Shards)
	for i, s := range l.Shards {
		if s != nil && s.Dates != (Dates{}) {
			l.Shards[i] = new(*s)
			l.Shards[i].Dates = Dates{}
		}
	}
}

// ProvesAny reports whether an epoch in [first, end) is in the window or pinned.
func (s *State) ProvesAny(first, end uint64) bool {
	i, _ := slices.BinarySearch(s.Pins, first)
	return first < end && (s.WindowStart() < end || i < len(s.Pins) && s.Pins[i] < end)
}

// MayMerge reports whether left may absorb right (M1, M2).
func (s *State) MayMerge(left, right *Shard) bool {
	if !s.Merges() || !left.InRoot() || !right.InRoot() || len(left.Hi) == 0 || !bytes.Equal(left.Hi, right.Lo) {
		return false
	}
	expired := s.Interims.Back(s.Epoch, s.IDSeals)
	switch {
	case right.IDsEpoch > expired: // The left one would take a retry for a new write.
		return false
	case left.SplitEpoch > expired: // A later half would look for the ids of before that split under the wrong keys.
		return false
	case s.ProvesAny(left.FirstEpoch, left.SplitEpoch): // The copy of such a pin would store old rows in the new range.
		return false
	}
	return true
}

func (l *Ledger) reserveMerge(left *Shard) bool {
	i := slices.IndexFunc(l.Shards, func(s *Shard) bool { return s.InRoot() && bytes.Equal(s.Lo, left.Hi) })
	if i < 0 || left.Absorbs != nil || left.SplitTo != 0 || !l.MayMerge(left, l.Shards[i]) {
		return false
	}
	right := l.Shards[i]
	left.Absorbs = &wire.Neighbour{Shard: right.Shard, Hi: right.Hi, Seq: right.Cut.Seq, Data: right.Data, Members: right.Members}
	return true
}

// mergeStands reports whether left has a merge reserved that can still be sealed (M4).
func (s *State) mergeStands(left *Shard) bool {
	if left.Absorbs == nil {
		return false
	}
	right := s.Shard(left.Absorbs.Shard)
	return s.MayMerge(left, right) && right.Cut.Seq == left.Absorbs.Seq
}

// yields reports whether a cut that fits is a merge, of a shard that has a cut of its own in the seal.
func yields(left *Shard, cut *Cut, all []*Cut) bool {
	for i := 0; cut.Merges && i < len(all); i++ {
		if all[i].Shard == left.Absorbs.Shard {
			return true
		}
	}
	return false
}

// noIDs is the Cut.IDs of batches without a request.
var noIDs = wire.Hash(sha256.Sum256(nil))

// merge stores left with the keys of its neighbour, and returns that.
func (l *Ledger) merge(left *Shard) *Shard {
	right := *l.Shard(left.Absorbs.Shard)
	left.Hi, left.Absorbs = right.Hi, nil
	left.Generation++
	l.reserve(&right, false)
	right.AbsorbedEpoch, right.Absorbs, right.Caches = l.Epoch, nil, nil
	right.Generation++ // Its unsealed batches die, and their writes go to the left one.
	l.place(left)
	l.place(&right)
	return &right
}

// reviewMerges ends a seal. It calls off the merges that no longer stand, since their batches hold
// their shards up, and frees the numbers that no provable epoch has.
func (l *Ledger) reviewMerges() {
	for i := 0; l.Merges() && i < len(l.Shards); i++ {
		switch s := l.Shards[i]; {
		case s == nil:
		case s.Absorbs != nil && !l.mergeStands(s):
			next := *s
			next.Absorbs, next.Generation = nil, s.Generation+1
			l.place(&next)
		case l.MayFree(s):
			l.free(s)
		}
	}
}

// MayFree reports whether a shard was absorbed, and nothing needs it any more.
func (s *State) MayFree(shard *Shard) bool {
	return shard.Absorbed() && s.Epoch >= shard.AbsorbedEpoch+FullEvery && !s.ProvesAny(shard.FirstEpoch, shard.AbsorbedEpoch)
}

// free releases all holders of an absorbed shard, and makes its number spare (M5, M6).
func (l *Ledger) free(s *Shard) {
	l.place(&Shard{ShardState: wire.ShardState{Shard: s.Shard}})
	l.Shards[s.Shard], l.Spare = nil, with(l.Spare, s.Shard)
	reuse := wire.Reuse{Shard: s.Shard, FirstSeq: s.Cut.Seq + 1, FirstGeneration: s.Generation + 1}
	l.Reuses = slices.Clone(l.Reuses)
	if i, found := l.findReuse(s.Shard); found {
		l.Reuses[i] = reuse
	} else {
		l.Reuses = slices.Insert(l.Reuses, i, reuse)
	}
}

func (s *State) findReuse(number uint32) (int, bool) {
	return slices.BinarySearchFunc(s.Reuses, number, func(r wire.Reuse, n uint32) int { return cmp.Compare(r.Shard, n) })
}

// Reuse returns where a number's next or present shard starts, which is zero unless it has had another.
func (s *State) Reuse(number uint32) wire.Reuse {
	if i, found := s.findReuse(number); found {
		return s.Reuses[i]
	}
	return wire.Reuse{}
}

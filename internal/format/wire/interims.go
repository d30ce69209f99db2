package wire

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/verify"
)

// Spans of time are counted in regular seals. Interim ones come between those, and take no time.

// A registry whose beats are no further apart than longestWholeBeat has no interim seals.
const longestWholeBeat = time.Second

// SealGap returns the least time between two seals. That is the time from a beat to its offbeat, if the registry has those.
func (s *Settings) SealGap() time.Duration {
	if s.EpochInterval <= longestWholeBeat {
		return s.EpochInterval
	}
	return s.EpochInterval / 2
}

// idLife is how long a request id is good for (R7).
const idLife = 2 * time.Minute

// EpochsFor returns how many epochs so many beats may have.
func (s *Settings) EpochsFor(beats uint64) uint64 {
	if s.SealGap() < s.EpochInterval {
		return 2 * beats
	}
	return beats
}

// IDSeals returns for how many regular seals a request id is good.
func (s *Settings) IDSeals() uint64 { return uint64(cmp.Or(s.IDLife, idLife) / s.EpochInterval) }

// NoticedSeals returns how many regular seals back a Notice lists the interim ones. That covers
// the ids of any batch that can still be sealed.
func (s *Settings) NoticedSeals() uint64 { return s.IDSeals() + 4*s.JudgedLag() }

// maxNoticedInterims is well over what NoticedSeals have had in any format.
const maxNoticedInterims = 1 << 12

// Interims are the epochs of interim seals, ascending.
type Interims []uint64

// Walk implements codec.Walker.
func (list *Interims) Walk(c *codec.C) { codec.Each(c, (*[]uint64)(list), codec.Uint[uint64]) }

// walkRuns is Walk for a notice. A busy registry seals every offbeat, so it has runs of every other epoch, each as its start and length.
func (list *Interims) walkRuns(c *codec.C) {
	var runs []uint64
	for i, epoch := range *list {
		if i == 0 || epoch != (*list)[i-1]+2 {
			runs = append(runs, epoch, 0)
		}
		runs[len(runs)-1]++
	}
	if codec.Each(c, &runs, codec.Uint[uint64]); !c.Decoding() {
		return
	}
	*list = nil
	for run := range slices.Chunk(runs, 2) {
		n := len(*list)
		if len(run) < 2 || run[1] == 0 || run[1] > uint64(maxNoticedInterims-n) || n > 0 && run[0] == (*list)[n-1]+2 {
			c.Fail("a notice has a bad run of interim seals")
			return
		}
		*list = slices.Grow(*list, int(run[1]))
		for i := range run[1] {
			*list = append(*list, run[0]+2*i)
		}
	}
}

// Back returns the earliest epoch from which no more than the given number of regular seals
// lead to epoch, within its root log. The list must be complete from there on.
func (list Interims) Back(epoch, seals uint64) uint64 {
	from, list := epoch-min(epoch, seals), list[:len(list)-len(list.From(epoch+1))]
	// Each interim seal that is passed on the way back adds a step.
	passed := sort.Search(len(list), func(i int) bool { return list[len(list)-1-i]+uint64(i) < from })
	return max(from-min(from, uint64(passed)), verify.LogStart(epoch))
}

// From returns those from an epoch on.
func (list Interims) From(epoch uint64) Interims {
	i, _ := slices.BinarySearch(list, epoch)
	return list[i:]
}

// EpochsBack returns the epoch that is so many before another, or else the first of its root log.
func EpochsBack(epoch, epochs uint64) uint64 {
	return epoch - min(epoch-verify.LogStart(epoch), epochs)
}

// IsSealed reports whether a seal made an epoch. The first of each root log is the state that it was founded with.
func IsSealed(epoch uint64) bool { return epoch != verify.LogStart(epoch) }

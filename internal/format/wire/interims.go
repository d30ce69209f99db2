package wire

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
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

// Interims are the epochs of interim seals, ascending.
type Interims []uint64

// Walk implements codec.Walker.
func (list *Interims) Walk(c *codec.C) { codec.Each(c, (*[]uint64)(list), codec.Uint[uint64]) }

// Back returns the earliest epoch from which no more than the given number of regular seals
// lead to epoch. The list must be complete from there on.
func (list Interims) Back(epoch, seals uint64) uint64 {
	from := epoch - min(epoch, seals)
	for _, interim := range slices.Backward(list) {
		if interim < from || from == 0 {
			break
		} else if interim <= epoch {
			from--
		}
	}
	return from
}

// From returns those from an epoch on.
func (list Interims) From(epoch uint64) Interims {
	i, _ := slices.BinarySearch(list, epoch)
	return list[i:]
}

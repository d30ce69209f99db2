package bench

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
)

// This file places the records of a sorted preload, and finds them again from their keys.
// All keys are cut into equal strides, with at most one record in each.

const (
	// A sorted preload works at sweeps places of each part in turn, to keep all nodes equally busy.
	sweeps = 1024
	// It puts up to maxStretch neighbouring records at each turn, so a batch makes whole pages.
	maxStretch = 1024
	// preloadLanes divides sweeps, so that one lane sends all of a sweep, in order.
	preloadLanes = 16
)

// stretches returns how many turns each sweep has, and how many records it puts in one.
func (s *Spec) stretches() (turns, records int) {
	steps := (s.Records-1)/(sweeps*s.Parts) + 1
	turns = (steps-1)/maxStretch + 1
	return turns, (steps-1)/turns + 1
}

// swept returns the place among all keys of a sorted preload's record n. Sweeps go
// downwards, which leaves pages about as full as random inserts do. Appends would leave
// them quite full, and the run would begin by splitting every one.
func (s *Spec) swept(n int, random uint64) uint64 {
	turns, stretch := s.stretches()
	steps := turns * stretch
	stride := math.MaxUint64 / uint64(steps*sweeps*s.Parts)
	sweep, step := n/stretch%sweeps*s.Parts+s.Part, n/stretch/sweeps*stretch+n%stretch
	return uint64((sweep+1)*steps-1-step)*stride + random%stride
}

// sweptNear returns the numbers of this part's records that share a stride with any of the
// spans, each once. A span includes both its ends, and an empty last one has no bound.
// This takes one bit for each record, and time only for those that are found.
func (s *Spec) sweptNear(spans iter.Seq2[[]byte, []byte]) iter.Seq[int] {
	turns, stretch := s.stretches()
	steps, own := turns*stretch, s.ownRecords()
	strides := steps * sweeps * s.Parts
	strideOf := func(key []byte) int {
		var place [8]byte
		if rest, ok := bytes.CutPrefix(key, s.Prefix); ok {
			copy(place[:], rest)
		} else if bytes.Compare(key, s.Prefix) > 0 {
			return strides - 1
		}
		return min(int(binary.BigEndian.Uint64(place[:])/(math.MaxUint64/uint64(strides))), strides-1)
	}
	found := make([]uint64, own/64+1)
	for first, last := range spans {
		end := strides - 1
		if len(last) > 0 {
			end = strideOf(last)
		}
		for stride := strideOf(first); stride <= end; stride++ {
			sweep, step := stride/steps, steps-1-stride%steps
			if n := (step/stretch*sweeps+sweep/s.Parts)*stretch + step%stretch; sweep%s.Parts == s.Part && n < own {
				found[n/64] |= 1 << (n % 64)
			}
		}
	}
	return func(yield func(int) bool) {
		for i, word := range found {
			for ; word != 0; word &= word - 1 {
				if !yield(i*64 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

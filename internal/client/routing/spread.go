package routing

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

const (
	// A sample has sampleKeys. The first takes every read, and later ones take one in sampleGap.
	firstSampleKeys = 128
	sampleKeys      = 1024
	sampleGap       = 4
	// maxDrift is the share of reads by which a fresh sample may differ from the one
	// in use before it takes over. Chance alone makes two samples differ by 0.04.
	maxDrift = 0.08
	// wildDrift is the difference at which the reads count as moving too fast to follow.
	wildDrift = 0.3
)

// A spread divides a hot shard's reads evenly among its holders, in key order.
//
// A holder opens and keeps every page that it is asked about, once an epoch. Sent
// at random, reads make each holder do that for the whole shard. Clients that read
// alike draw nearly the same lines from their samples, so they need not agree on any.
type spread struct {
	inUse atomic.Pointer[[][]byte] // sorted; nil while reads go at random

	mu         sync.Mutex
	last, next [][]byte
}

// count notes a read.
func (s *spread) count(key []byte) {
	if sample := s.inUse.Load(); sample == nil || len(*sample) < sampleKeys || rand.N(sampleGap) == 0 {
		s.note(key)
	}
}

// latest returns the last sample, or what there is of the first.
func (s *spread) latest() [][]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last == nil {
		return slices.Clone(s.next)
	}
	return s.last
}

// home returns which of n holders is to be asked about key.
func (s *spread) home(key []byte, n int) int {
	sample := s.inUse.Load()
	if sample == nil {
		return rand.N(n)
	}
	// A key that fills much of the sample is shared by the holders that it spans.
	keys := *sample
	rank, found := slices.BinarySearchFunc(keys, key, bytes.Compare)
	if found {
		rank += rand.N(rankAfter(keys, key) - rank)
	}
	return min(rank*n/len(keys), n-1)
}

func (s *spread) note(key []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.next = append(s.next, bytes.Clone(key))
	if len(s.next) < sampleKeys && (s.last != nil || len(s.next) < firstSampleKeys) {
		return
	}
	fresh := s.next
	slices.SortFunc(fresh, bytes.Compare)
	switch inUse := s.inUse.Load(); {
	case s.last != nil && drift(s.last, fresh) > wildDrift:
		s.inUse.Store(nil)
	case inUse == nil || len(*inUse) < sampleKeys || drift(*inUse, fresh) > maxDrift:
		s.inUse.Store(&fresh)
	}
	s.last, s.next = fresh, nil
}

// rankAfter returns how many of the sorted keys are no greater than key.
func rankAfter(keys [][]byte, key []byte) int {
	return sort.Search(len(keys), func(i int) bool { return bytes.Compare(keys[i], key) > 0 })
}

// drift returns about the greatest difference, over all keys, between the shares
// of two samples that come before the key.
func drift(a, b [][]byte) (most float64) {
	const points = 32
	for i := range points {
		for _, key := range [...][]byte{a[i*len(a)/points], b[i*len(b)/points]} {
			gap := float64(rankAfter(a, key))/float64(len(a)) - float64(rankAfter(b, key))/float64(len(b))
			most = max(most, gap, -gap)
		}
	}
	return most
}

package bench

import (
	"math"
	"sync/atomic"
	"time"
)

// Never is reported in place of an infinite latency, which JSON cannot hold.
const Never = 1e9

// Buckets are 1% wide, from 10 us to about half an hour.
const (
	bucketGrowth = 1.01
	firstBucket  = 10 * time.Microsecond
	buckets      = 1920
)

// A histogram counts latencies, concurrently. Its last bucket is for requests
// that were refused or timed out, which count as infinitely slow.
type histogram [buckets + 1]atomic.Uint64

func (h *histogram) add(d time.Duration) {
	h[bucketOf(d)].Add(1)
}

func bucketOf(d time.Duration) int {
	i := math.Ceil(math.Log(float64(max(d, firstBucket))/float64(firstBucket)) / math.Log(bucketGrowth))
	return min(int(i), buckets-1)
}

func (h *histogram) fail() { h[buckets].Add(1) }

// A snapshot is a histogram's counts at one moment, or between two.
type snapshot [buckets + 1]uint64

func (h *histogram) snapshot() (s snapshot) {
	for i := range h {
		s[i] = h[i].Load()
	}
	return s
}

func (s snapshot) minus(earlier *snapshot) snapshot {
	for i := range s {
		s[i] -= earlier[i]
	}
	return s
}

func (s *snapshot) failed() uint64 { return s[buckets] }

func (s *snapshot) succeeded() (n uint64) {
	for _, count := range s[:buckets] {
		n += count
	}
	return n
}

// quantileMS returns the latency that the given share of requests stayed within.
func (s *snapshot) quantileMS(q float64) float64 {
	return s.rankMS(uint64(math.Ceil(q * float64(s.succeeded()+s.failed()))))
}

// A Tally counts requests, and those among them that failed or may have taken over their limit.
type Tally struct {
	Count uint64 `json:"count"`
	Late  uint64 `json:"late"`
}

func (s *snapshot) tally(limit time.Duration) Tally {
	t := Tally{Count: s.succeeded() + s.failed()}
	for _, count := range s[bucketOf(limit):] {
		t.Late += count
	}
	return t
}

// latePercent returns how many requests in a hundred were late.
func (s *snapshot) latePercent(limit time.Duration) float64 {
	t := s.tally(limit)
	return math.Round(1e5*float64(t.Late)/float64(max(1, t.Count))) / 1e3
}

// slowestMS returns the longest latency among the requests that succeeded.
func (s *snapshot) slowestMS() float64 { return s.rankMS(s.succeeded()) }

func (s *snapshot) rankMS(rank uint64) float64 {
	if rank == 0 {
		return 0
	}
	for i, count := range s[:buckets] {
		if rank <= count {
			return math.Round(firstBucket.Seconds()*math.Pow(bucketGrowth, float64(i))*1e5) / 100
		}
		rank -= count
	}
	return Never
}

package main

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A hot shard's batch has 500 writes, and an ordinary shard's about 6.
	largeBatch, smallBatch = 500, 6
	smallBatches           = 8 // in a round
	maxProofs              = 64
	rangeProofs            = 16
	rangeRecords           = 100
)

// A series holds one figure from each round.
type series []float64

func (s series) best() float64   { return slices.Min(s) }
func (s series) median() float64 { return slices.Sorted(slices.Values(s))[len(s)/2] }

func (s series) mean() (mean float64) {
	for _, x := range s {
		mean += x / float64(len(s))
	}
	return mean
}

// time adds the CPU microseconds that f takes for each of n units. It counts the
// whole process, because go-verkle starts goroutines.
func (s *series) time(n int, f func() error) error {
	start := cpuTime()
	err := f()
	*s = append(*s, (cpuTime()-start).Seconds()*1e6/float64(n))
	return err
}

func cpuTime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now); err != nil {
		panic(err)
	}
	return time.Duration(now.Nano())
}

func heapBytes() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// proofFigures are about one kind of proof.
type proofFigures struct{ first, again, check, bytes series }

// A result is what was measured of one entrant.
type result struct {
	entrant
	scheme                  Scheme
	memoryBytes             float64
	combines                bool
	large, small            series
	record, absence, ranges proofFigures
}

// A round is the same work for every entrant.
type round struct {
	large, small, records, absences []Record
	starts                          [][]byte
	values                          map[string][]byte
}

// measure builds all the entrants, and then takes them in turn through each
// round, so that a noisy spell falls on all alike. The collector runs only
// between rounds, so that none pays for scanning another's heap.
func measure(all []entrant, records, rounds int) (results []*result, err error) {
	w := newWorkload(records)
	for _, e := range all {
		r, before := &result{entrant: e}, heapBytes()
		if r.scheme, err = e.build(w.first); err != nil {
			return nil, fmt.Errorf("%s: %w", e.name, err)
		}
		r.memoryBytes, results = heapBytes()-before, append(results, r)
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for range rounds {
		runtime.GC()
		work := round{small: w.writes(smallBatch * smallBatches), large: w.writes(largeBatch), starts: w.starts(rangeProofs), values: w.values}
		work.records, work.absences = w.claims(maxProofs)
		for _, r := range results {
			if err := r.run(&work); err != nil {
				return nil, fmt.Errorf("%s: %w", r.name, err)
			}
		}
	}
	for _, r := range results {
		if c, ok := r.scheme.(Combiner); ok {
			root, err := c.Combine()
			if err != nil || !bytes.Equal(root, r.scheme.Root()) {
				return nil, errors.Join(fmt.Errorf("%s: the shards do not add up to the root", r.name), err)
			}
			r.combines = true
		}
	}
	return results, nil
}

// each calls f for 0 to n-1, until it fails.
func each(n int, f func(i int) error) func() error {
	return func() (err error) {
		for i := 0; i < n && err == nil; i++ {
			err = f(i)
		}
		return err
	}
}

func (r *result) run(work *round) error {
	return errors.Join(
		r.small.time(len(work.small), each(smallBatches, func(i int) error { return r.scheme.Update(work.small[i*smallBatch:][:smallBatch]) })),
		r.large.time(len(work.large), func() error { return r.scheme.Update(work.large) }),
		r.runClaims(&r.record, work.records[:r.proofs]),
		r.runClaims(&r.absence, work.absences[:r.proofs]),
		r.runRanges(work),
	)
}

// run makes n proofs twice, and checks them. Check returns the bytes of a proof
// that are the answer itself.
func (f *proofFigures) run(n int, prove func(i int) ([]byte, error), check func(i int, proof []byte) (answerBytes int, err error)) error {
	proofs, size := make([][]byte, n), 0
	proveAll := each(n, func(i int) (err error) {
		proofs[i], err = prove(i)
		return err
	})
	err := errors.Join(f.first.time(n, proveAll), f.again.time(n, proveAll), f.check.time(n, each(n, func(i int) error {
		answerBytes, err := check(i, proofs[i])
		size += len(proofs[i]) - answerBytes
		return err
	})))
	f.bytes = append(f.bytes, float64(size)/float64(n))
	return err
}

func (r *result) runClaims(f *proofFigures, claims []Record) error {
	root := r.scheme.Root()
	return f.run(len(claims), func(i int) ([]byte, error) { return r.scheme.Prove(claims[i]) }, func(i int, proof []byte) (answerBytes int, err error) {
		if r.sendsValue {
			answerBytes = len(claims[i].Value)
		}
		return answerBytes, r.scheme.Check(root, claims[i], proof)
	})
}

func (r *result) runRanges(work *round) error {
	ranger, ok := r.scheme.(Ranger)
	if !ok {
		return nil
	}
	root := r.scheme.Root()
	prove := func(i int) ([]byte, error) { return ranger.ProveRange(work.starts[i], rangeRecords, work.values) }
	return r.ranges.run(len(work.starts), prove, func(i int, proof []byte) (int, error) {
		records, err := ranger.CheckRange(root, work.starts[i], rangeRecords, proof)
		if err == nil && len(records) != rangeRecords {
			err = fmt.Errorf("a range has %d records, want %d", len(records), rangeRecords)
		}
		return rangeRecords * (keyBytes + valueBytes), err
	})
}

package bench

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

const (
	// maxReads bounds the reads under way. Any more count as timed out.
	maxReads = 20_000
	// readBackWrites is about how many writes are read again after the run.
	readBackWrites = 1000
)

func (r *runner) startRead(ctx context.Context, op Op) {
	timing, options := latestReads, []client.ReadOption{client.Unchecked()}
	if op.EpochsBehind > 0 {
		// Early in a run there are few epochs to choose from, and all are used.
		newest := r.newest.Load()
		behind := uint64(op.EpochsBehind)
		if span := newest - r.first.Load(); behind > span {
			behind %= span + 1
		}
		timing, options = oldReads, append(options, client.AtEpoch(newest-behind))
	}
	read := r.get
	if op.Kind == Range {
		timing, read = rangeReads, r.scan
	}
	if r.reading.Load() >= maxReads {
		r.fail(timing, "read: too many under way")
		return
	}
	r.reading.Add(1)
	r.underWay.Go(func() {
		defer r.reading.Add(-1)
		check, err := read(ctx, &op, options)
		if err != nil {
			r.fail(timing, "read: "+err.Error())
			return
		}
		r.meter.latency[timing].add(time.Since(r.start) - op.At)
		r.meter.read.Add(1)
		if rand.Float64() < r.options.VerifyShare {
			r.verify(check)
		}
	})
}

func (r *runner) verify(check func() error) {
	r.meter.verified.Add(1)
	if err := check(); err != nil {
		r.wrong(err.Error())
	}
}

// get reads a key, and returns a function that verifies the proof.
func (r *runner) get(ctx context.Context, op *Op, options []client.ReadOption) (func() error, error) {
	a, err := r.client.Get(ctx, op.Key, options...)
	if err != nil {
		return nil, err
	}
	r.meter.proofBytes.Add(uint64(len(a.Proof) - len(a.Value)))
	if op.Kind != GetAbsent {
		r.ledger.saw(op.Key, a.Value, a.Present, a.Epoch)
	} else if a.Present {
		r.wrong("a record for a key that was never written")
	}
	return func() error {
		_, err := r.client.Verifier().CheckKey(a.Root, op.Key, a.Proof)
		return err
	}, nil
}

// scan is get for a range.
func (r *runner) scan(ctx context.Context, op *Op, options []client.ReadOption) (func() error, error) {
	var (
		question = verify.Question{Start: op.Key, End: op.End, Limit: op.Limit}
		root     verify.Root
		proofs   [][]byte
	)
	for segment, err := range r.client.Range(ctx, question, options...) {
		if err != nil {
			return nil, err
		}
		r.ledger.sawSegment(segment)
		root, proofs = segment.Root, append(proofs, segment.Proof)
	}
	return func() error {
		_, err := r.client.Verifier().CheckRange(root, question, proofs)
		return err
	}, nil
}

// readBack proves a sample of the written keys, which the load may never have read.
func (r *runner) readBack(ctx context.Context, load Load) {
	share := readBackWrites / float64(max(1, r.meter.sealed.Load()))
	eachLane(load.Run, func(lane iter.Seq[Op]) {
		for op := range lane {
			if op.Kind > Delete || rand.Float64() >= share {
				continue
			}
			check, err := r.get(ctx, &op, []client.ReadOption{client.Unchecked()})
			if err != nil {
				r.noteCause("read back: " + err.Error())
				return
			}
			r.verify(check)
		}
	})
}

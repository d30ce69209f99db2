package bench

import (
	"context"
	"encoding/hex"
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
	if op.Kind == Range {
		timing = rangeReads
	}
	if r.meter.latency[ownDelays].add(time.Since(r.start) - op.At); r.reading.Load() >= maxReads {
		r.failRead(timing, op.At, "too many under way")
		return
	}
	r.reading.Add(1)
	r.underWay.Add(1)
	if op.Kind == Range {
		go func() {
			check, err := r.scan(ctx, &op, options)
			r.endRead(timing, op.At, check, err)
		}()
		return
	}
	r.crowd.nextReader().StartGet(ctx, op.Key, func(a *client.Answer, err error) {
		var check func() *Evidence
		if err == nil {
			check = r.got(op.Kind, a)
		}
		r.endRead(timing, op.At, check, err)
	}, options...)
}

func (r *runner) endRead(timing int, due time.Duration, check func() *Evidence, err error) {
	defer r.underWay.Done()
	r.reading.Add(-1)
	if err != nil {
		r.failRead(timing, due, err.Error())
		return
	}
	latency := time.Since(r.start) - due
	if r.meter.latency[timing].add(latency); timing != rangeReads {
		r.meter.stretches.at(due).add(latency)
	}
	r.timeEnd(timing, due)
	r.meter.read.Add(1)
	if rand.Float64() < r.options.VerifyShare {
		r.underWay.Go(func() { r.verify(check) })
	}
}

func (r *runner) failRead(timing int, due time.Duration, cause string) {
	r.timeEnd(timing, due)
	if r.fail(timing, "read: "+cause); timing != rangeReads {
		r.meter.stretches.at(due).fail()
	}
}

func (r *runner) timeEnd(timing int, due time.Duration) {
	if timing == latestReads {
		r.meter.latency[readEnds].add(time.Since(r.start) - due)
	}
}

func (r *runner) verify(check func() *Evidence) {
	r.meter.verified.Add(1)
	if e := check(); e != nil {
		r.wrong(*e)
	}
}

// badProof returns nil if err is.
func badProof(key []byte, epoch uint64, err error) *Evidence {
	if err == nil {
		return nil
	}
	return &Evidence{hex.EncodeToString(key), epoch, err.Error()}
}

// got records an answer, and returns a function that verifies its proof.
func (r *runner) got(kind Kind, a *client.Answer) func() *Evidence {
	r.meter.proofBytes.Add(uint64(len(a.Proof) - len(a.Value)))
	if kind != GetAbsent {
		r.ledger.saw(a.Key, a.Value, a.Present, a.Epoch)
	} else if a.Present {
		r.wrong(Evidence{hex.EncodeToString(a.Key), a.Epoch, "a record for a key that was never written"})
	}
	return func() *Evidence {
		_, err := r.client.Verifier().CheckKey(a.Root, a.Key, a.Proof)
		return badProof(a.Key, a.Epoch, err)
	}
}

// scan reads and records a range, and returns a function that verifies its proofs.
func (r *runner) scan(ctx context.Context, op *Op, options []client.ReadOption) (func() *Evidence, error) {
	var (
		question = verify.Question{Start: op.Key, End: op.End, Limit: op.Limit}
		root     verify.Root
		epoch    uint64
		proofs   [][]byte
	)
	for segment, err := range r.crowd.nextReader().Range(ctx, question, options...) {
		if err != nil {
			return nil, err
		}
		r.ledger.sawSegment(segment)
		question.HideVersions = segment.Question.HideVersions
		root, epoch, proofs = segment.Root, segment.Epoch, append(proofs, segment.Proof)
	}
	return func() *Evidence {
		_, err := r.client.Verifier().CheckRange(root, question, proofs)
		return badProof(question.Start, epoch, err)
	}, nil
}

// valueOf returns key's latest value, or nil if it has none or cannot be read.
func (r *runner) valueOf(ctx context.Context, key []byte) []byte {
	a, err := r.client.Get(ctx, key)
	if err != nil {
		return nil
	}
	return a.Value
}

// readBack proves a sample of the written keys, which the load may never have read.
func (r *runner) readBack(ctx context.Context, load Load) {
	share := readBackWrites / float64(max(1, r.meter.sealed.Load()))
	eachLane(load.Run, func(lane iter.Seq[Op]) {
		for op := range lane {
			if op.Kind > Delete || rand.Float64() >= share {
				continue
			}
			a, err := r.client.Get(ctx, op.Key, client.Unchecked())
			if err != nil {
				r.noteCause("read back: " + err.Error())
				return
			}
			r.verify(r.got(op.Kind, a))
		}
	})
}

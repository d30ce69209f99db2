package main

import (
	"context"
	"encoding/binary"
	"iter"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/tools/bench"
)

// A request waits for company at most this long. A read must meet its service limit.
const writeLinger, readLinger = 150 * time.Millisecond, 10 * time.Millisecond

// A request is operations of one lane, and when the last of them is due.
type request struct {
	ops []clientv3.Op
	at  time.Duration
}

// send runs the lanes on their schedule, and returns how many writes were acknowledged.
// A lane has one request under way, so it falls behind if etcd does. Any refusal ends the run.
func send(ctx context.Context, kv clientv3.KV, lanes []iter.Seq[bench.Op], batch int) (int64, error) {
	var writes atomic.Int64
	began := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	for _, lane := range lanes {
		group.Go(func() error {
			for r := range requests(lane, batch) {
				time.Sleep(r.at - time.Since(began))
				op := r.ops[0]
				if len(r.ops) > 1 {
					op = clientv3.OpTxn(nil, r.ops, nil)
				}
				if _, err := kv.Do(ctx, op); err != nil {
					return err
				}
				if !r.ops[0].IsGet() {
					writes.Add(int64(len(r.ops)))
				}
			}
			return nil
		})
	}
	err := group.Wait()
	return writes.Load(), err
}

// requests groups a lane's operations, which are all reads or all writes. A transaction may
// write a key only once, so a later write replaces an earlier one, and the two count as one.
func requests(lane iter.Seq[bench.Op], size int) iter.Seq[request] {
	return func(yield func(request) bool) {
		var r request
		var leaveBy time.Duration
		written := map[string]int{}
		for op := range lane {
			if len(r.ops) == size || len(r.ops) > 0 && op.At > leaveBy {
				if !yield(r) {
					return
				}
				r.ops = nil
				clear(written)
			}
			next := convert(op)
			if len(r.ops) == 0 {
				if leaveBy = op.At + writeLinger; next.IsGet() {
					leaveBy = op.At + readLinger
				}
			}
			r.at = op.At
			if i, again := written[string(op.Key)]; again && !next.IsGet() {
				r.ops[i] = next
			} else {
				written[string(op.Key)], r.ops = len(r.ops), append(r.ops, next)
			}
		}
		if len(r.ops) > 0 {
			yield(r)
		}
	}
}

func convert(op bench.Op) clientv3.Op {
	switch op.Kind {
	case bench.Delete:
		return clientv3.OpDelete(string(op.Key))
	case bench.Get, bench.GetAbsent:
		return clientv3.OpGet(string(op.Key), clientv3.WithSerializable())
	case bench.Range:
		// etcd counts every key up to a range's end, whatever the limit. This end is
		// about twice the limit's worth of the preloaded keys away.
		span := min(math.MaxUint64/uint64(*records)*2*uint64(op.Limit), ^binary.BigEndian.Uint64(op.Key))
		end := binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(op.Key)+span)
		return clientv3.OpGet(string(op.Key), clientv3.WithSerializable(), clientv3.WithRange(string(end)), clientv3.WithLimit(int64(op.Limit)))
	}
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], op.ValueSeed)
	value := make([]byte, op.ValueSize)
	_, _ = rand.NewChaCha8(seed).Read(value)
	return clientv3.OpPut(string(op.Key), string(value))
}

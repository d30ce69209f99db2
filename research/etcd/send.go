package main

import (
	"context"
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/tools/bench"
)

// send runs each lane as a closed loop until it ends or done closes, and returns
// how many writes were acknowledged. Any refusal ends the run.
func send(ctx context.Context, kv clientv3.KV, lanes []iter.Seq[bench.Op], batch int, done <-chan struct{}) (int64, error) {
	var writes atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for _, lane := range lanes {
		group.Go(func() error {
			for ops := range batches(lane, batch) {
				request := ops[0]
				if batch > 1 {
					request = clientv3.OpTxn(nil, ops, nil)
				}
				if _, err := kv.Do(ctx, request); err != nil {
					return err
				}
				writes.Add(int64(len(ops)))
				select {
				case <-done:
					return nil
				default:
				}
			}
			return nil
		})
	}
	err := group.Wait()
	return writes.Load(), err
}

// batches groups a lane's writes. A transaction may name a key only once, so a
// later write replaces an earlier one, and the two count as one.
func batches(lane iter.Seq[bench.Op], size int) iter.Seq[[]clientv3.Op] {
	return func(yield func([]clientv3.Op) bool) {
		var ops []clientv3.Op
		at := map[string]int{}
		for op := range lane {
			if i, ok := at[string(op.Key)]; ok {
				ops[i] = convert(op)
				continue
			}
			at[string(op.Key)], ops = len(ops), append(ops, convert(op))
			if len(ops) == size {
				if !yield(ops) {
					return
				}
				ops = nil
				clear(at)
			}
		}
		if len(ops) > 0 {
			yield(ops)
		}
	}
}

func convert(op bench.Op) clientv3.Op {
	if op.Kind == bench.Delete {
		return clientv3.OpDelete(string(op.Key))
	}
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], op.ValueSeed)
	value := make([]byte, op.ValueSize)
	_, _ = rand.NewChaCha8(seed).Read(value)
	return clientv3.OpPut(string(op.Key), string(value))
}

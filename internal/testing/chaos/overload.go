package chaos

import (
	"context"
	"crypto/rand"
	"sync"

	"github.com/shardroot/shardroot/client"
)

const (
	// The flood overwrites a few keys, so that it fills queues rather than disks.
	floodKeys, floodValueBytes = 256, 8 << 10
	floodPendingBytes          = 256 << 20
)

func (r *runner) overload() error {
	r.step("flood")
	ctx, cancel := context.WithTimeout(r.ctx, r.between(maxHold/4, maxHold/2))
	defer cancel()
	return flood(ctx, r.config, func(client.Result) {})
}

// flood offers writes as fast as the cluster answers, until ctx ends. They are not recorded.
func flood(ctx context.Context, config client.Config, done func(client.Result)) error {
	flooder, err := client.New(config, client.Options{WritePatience: -1, MaxPendingBytes: floodPendingBytes})
	if err != nil {
		return err
	}
	defer flooder.Close()
	writes := make([]client.Write, floodKeys)
	for i := range writes {
		writes[i] = client.Write{Key: append([]byte{byte(i)}, "flood"...), Value: make([]byte, floodValueBytes)}
		_, _ = rand.Read(writes[i].Value)
	}
	var pending sync.WaitGroup
	defer pending.Wait()
	for ctx.Err() == nil {
		pending.Add(len(writes))
		if flooder.Submit(ctx, writes, func(_ int, r client.Result) { done(r); pending.Done() }) != nil {
			pending.Add(-len(writes))
		}
	}
	return nil
}

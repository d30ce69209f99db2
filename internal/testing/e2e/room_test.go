package e2e

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// Long keys that differ only at the end make fences as long as themselves.
func TestANodeShortOfMemoryKeepsItsBudgetSaysWhyAndTakesDeletes(t *testing.T) {
	t.Parallel()
	const round = 500
	c := Start(t, func(o *devcluster.Options) {
		o.Nodes, o.Sealers, o.MemoryBytes = 3, 1, daemon.MinMemoryBytes
		o.Spec.Shards, o.Spec.Slots, o.Spec.PageRecords = 16, 4096, 2
	})
	write := func(n int) client.Write {
		return client.Write{Key: fmt.Appendf(bytes.Repeat([]byte{byte(n * 16)}, client.MaxKeyBytes-8), "%08d", n)}
	}
	lacksMemory := func(r client.Result) bool { return r.Outcome == client.Refused && r.Reason == client.MemoryFull }
	var deletes []client.Write
	for n, refused := 0, false; !refused; n += round {
		if n > 100_000 {
			t.Fatal("no write was refused for lack of memory")
		}
		writes := make([]client.Write, round)
		for i := range writes {
			writes[i] = write(n + i)
			deletes = append(deletes, client.Write{Key: writes[i].Key, Delete: true})
		}
		ctx, cancel := context.WithTimeout(t.Context(), Patience)
		results, err := c.Client.Write(ctx, writes...)
		cancel()
		Check(t, err)
		refused = slices.ContainsFunc(results, lacksMemory)
	}
	sealAll(t, c.Client, deletes)
	Eventually(t, func() error {
		results, err := c.Client.Write(t.Context(), write(0))
		if err == nil && results[0].Outcome != client.Sealed {
			err = fmt.Errorf("after the deletes a put ended %+v", results[0])
		}
		return err
	})
	wantWithinBudget(t, c, daemon.MinMemoryBytes)
}

// The shard cannot split, so its four pages grow to megabytes. They are read meanwhile.
func TestGrownPagesKeepToTheBudget(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) {
		o.Nodes, o.Sealers, o.MemoryBytes = 3, 1, daemon.MinMemoryBytes
		o.Spec.Shards, o.Spec.Scaling.MaxShards, o.Spec.Slots = 1, 1, 4
	})
	key := func(n int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%08d", n), client.MaxKeyBytes/8) }
	var reader sync.WaitGroup
	defer reader.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	reader.Go(func() {
		for n := 0; wait.For(ctx, 100*time.Millisecond); n += 100 {
			_, _ = c.Client.Get(ctx, key(n)) // It may be refused, or cut short at the end.
		}
	})
	const round = 2500
	lacksMemory := func(r client.Result) bool { return r.Outcome == client.Refused && r.Reason == client.MemoryFull }
	for n, refused := 0, false; !refused; n += round {
		if n > 100_000 {
			t.Fatal("no write was refused for lack of memory")
		}
		writes := make([]client.Write, round)
		for i := range writes {
			writes[i].Key = key(n + i)
		}
		ctx, cancel := context.WithTimeout(t.Context(), Patience)
		results, err := c.Client.Write(ctx, writes...)
		cancel()
		Check(t, err)
		if refused = slices.ContainsFunc(results, lacksMemory); refused && n+round < 7500 {
			t.Errorf("puts were refused within %d records, whose keys take under 8 MiB", n+round)
		}
	}
	wantWithinBudget(t, c, daemon.MinMemoryBytes)
}

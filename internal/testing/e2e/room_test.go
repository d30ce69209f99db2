package e2e

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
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

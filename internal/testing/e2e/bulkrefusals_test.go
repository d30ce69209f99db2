package e2e

import (
	"fmt"
	"sync"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
)

// withoutAQuorum submits far more writes than a small primary has credit for, just after its backups have died.
// Once the client has heard of that, it calls then. It returns the results.
func withoutAQuorum(t *testing.T, options client.Options, then func(c *Cluster, backups []*devcluster.Process)) []client.Result {
	c := Start(t, func(o *devcluster.Options) {
		o.Nodes, o.Spec.Shards, o.MemoryBytes, o.Spec.EpochInterval = 3, 1, 128<<20, registry.DefaultSpec().EpochInterval
	})
	config, err := client.LoadConfig(c.ConfigPath())
	Check(t, err)
	heard := make(chan struct{})
	hear := sync.OnceFunc(func() { close(heard) })
	options.OnWait = func(why client.Reason, _ string) {
		if why == client.NoQuorum {
			hear()
		}
	}
	writer, err := client.New(config, options)
	Check(t, err)
	defer writer.Close()
	_, holders := c.Holders(t, []byte("a"))
	for _, backup := range holders[1:] {
		backup.Kill()
	}
	writes := make([]client.Write, 100_000)
	for i := range writes {
		writes[i] = client.Write{Key: fmt.Append(nil, "a/", i), Value: make([]byte, 100)}
	}
	var all sync.WaitGroup
	all.Add(len(writes))
	results := make([]client.Result, len(writes))
	Check(t, writer.Submit(t.Context(), writes, func(i int, r client.Result) { results[i] = r; all.Done() }))
	<-heard
	then(c, holders[1:])
	all.Wait()
	return results
}

// The deadlines decide when refusals can be proven, so this needs no timing.
func TestABulkIsRefusedAsSoonAsOneWrite(t *testing.T) {
	t.Parallel()
	var heardAt uint64
	results := withoutAQuorum(t, client.Options{}, func(c *Cluster, _ []*devcluster.Process) {
		Eventually(t, func() error {
			s, err := c.Client.Statement(t.Context(), 0)
			if err == nil {
				heardAt = s.Beat
			}
			return err
		})
	})
	for i, r := range results {
		if r.Outcome != client.Refused || r.ID.Deadline > heardAt+5 { // A deadline lies four beats ahead.
			t.Fatalf("write %d got %+v, want a refusal with a deadline of at most beat %d", i, r, heardAt+5)
		}
	}
}

func TestABulkThatKeptItsDeadlineIsSealedWhenTheQuorumReturns(t *testing.T) {
	t.Parallel()
	results := withoutAQuorum(t, client.Options{WritePatience: Patience}, func(c *Cluster, backups []*devcluster.Process) { c.Restart(t, backups...) })
	for i, r := range results {
		if r.Outcome != client.Sealed {
			t.Fatalf("write %d got %+v, want it sealed", i, r)
		}
	}
}

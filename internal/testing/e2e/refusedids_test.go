package e2e

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
)

// A write with two ids could be refused under one and sealed under the other. See journal/withdrawals.md.
func TestARefusalSpendsNoID(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers, o.Spec.Shards = 3, 1, 1 })
	config, err := client.LoadConfig(c.issue(t, "publisher", "slow", "--all-keys", "--rate", "1").config)
	Check(t, err)
	slow, err := client.New(config, client.Options{WritePatience: -1})
	Check(t, err)
	defer slow.Close()
	root, err := slow.Root(t.Context())
	Check(t, err)
	writes := make([]client.Write, 200)
	for i := range writes {
		writes[i] = client.Write{Key: []byte{'k', byte(i)}, ResendOf: client.RequestID{Epoch: root.Epoch, Nonce: [16]byte{1, byte(i)}}}
	}
	results, err := slow.Write(t.Context(), writes...)
	Check(t, err)
	last, refused := writes[len(writes)-1], results[len(writes)-1]
	// Anyone may sign such an id, so no refusal of it can be proven.
	if refused.Outcome != client.Unknown || refused.Reason != client.RateLimited || refused.ID != last.ResendOf {
		t.Fatalf("got %+v, want a refusal of %v", refused, last.ResendOf)
	}
	results, err = c.Client.Write(t.Context(), client.Write{Key: last.Key, RetryOf: last.ResendOf})
	Check(t, err)
	if results[0].Outcome != client.Sealed || results[0].ID != last.ResendOf {
		t.Errorf("got %+v, want it sealed under %v", results[0], last.ResendOf)
	}
}

func TestALateRetryOfAFailedConditionIsRefused(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers, o.Spec.Shards = 3, 1, 1 })
	send := func(w client.Write) client.Result {
		results, err := c.Client.Write(t.Context(), w)
		Check(t, err)
		return results[0]
	}
	key := []byte("k")
	send(client.Write{Key: key})
	failed := send(client.Write{Key: key, IfAbsent: true})
	const epochs = uint64(35 * time.Second / EpochInterval) // By then the id has left the replicas' memory.
	for range epochs {
		if send(client.Write{Key: key}).Epoch >= failed.Epoch+epochs {
			break
		}
	}
	if got := send(client.Write{Key: key, IfAbsent: true, RetryOf: failed.ID}); got.Reason != client.ConditionFailed || got.Epoch != failed.Epoch {
		t.Errorf("got %+v, want %+v again", got, failed)
	}
}

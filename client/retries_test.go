package client_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestRefusedWritesKeepToTheBudgetAndGetThroughOnceTheShardIsBack(t *testing.T) {
	t.Parallel()
	const count, outage = 2000, 3 * time.Second
	f := newFake(t, nil)
	var sent atomic.Int64
	backAt := time.Now().Add(outage)
	f.setAll(faults{write: func(writes []wire.Write, apply func() []wire.Result) []wire.Result {
		if time.Now().After(backAt) {
			return apply()
		}
		sent.Add(int64(len(writes)))
		return slices.Repeat([]wire.Result{refusal(wire.NoQuorum)}, len(writes))
	}})
	writes := make([]client.Write, count)
	for i := range writes {
		writes[i].Key = fmt.Append(nil, "a", i)
	}
	results := must(f.client(client.Options{WritePatience: time.Minute}).Write(t.Context(), writes...))
	if i := slices.IndexFunc(results, func(r client.Result) bool { return r.Outcome != client.Sealed }); i >= 0 || sent.Load() > count*3/2 {
		t.Errorf("%d writes were sent %d times in the outage, and the first that was not sealed is number %d", count, sent.Load(), i)
	}
}

func TestAClientWithFewConnectionsClosesIdleOnesAndLosesNothing(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	f.mu.Lock()
	f.shards.Routes[2].Primary = 2
	f.mu.Unlock()
	c := f.client(client.Options{MaxConnections: 1})
	const turns = 3
	for range turns {
		for _, key := range []string{"a", "z"} {
			if got, err := c.Put(t.Context(), []byte(key), nil); err != nil || got.Outcome != client.Sealed || got.Attempts != 1 {
				t.Fatalf("got %+v and %v, want it sealed at the first attempt", got, err)
			}
			time.Sleep(200 * time.Millisecond)
			must(c.Get(t.Context(), []byte(key)))
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if streams := f.nodes[0].requests[httpwire.PathStream]; streams != turns {
		t.Errorf("the first node had %d streams, want %d", streams, turns)
	}
}

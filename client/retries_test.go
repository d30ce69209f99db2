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

func TestWritesToAShardThatStaysDownLeaveTurnsForOneThatIsBack(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	var tries atomic.Int64
	backAt := time.Now().Add(3 * time.Second)
	f.setAll(faults{write: func(writes []wire.Write, apply func() []wire.Result) []wire.Result {
		// The two shards have different primaries, so no request has writes to both.
		if writes[0].Key[0] == 'z' && time.Now().After(backAt) && tries.Add(1) > 3 {
			return apply()
		}
		return slices.Repeat([]wire.Result{refusal(wire.NoQuorum)}, len(writes))
	}})
	f.mu.Lock()
	f.shards.Routes[2].Primary = 2
	f.mu.Unlock()
	writes := []client.Write{{Key: []byte("z")}}
	for i := range 5000 {
		writes = append(writes, client.Write{Key: fmt.Append(nil, "a", i)})
	}
	first := make(chan client.Result, 1)
	if err := f.client(client.Options{WritePatience: 20 * time.Second}).Submit(t.Context(), writes, func(i int, r client.Result) {
		if i == 0 {
			first <- r
		}
	}); err != nil {
		t.Fatal(err)
	}
	if r := <-first; r.Outcome != client.Sealed {
		t.Errorf("got %+v after %d tries, want it sealed", r, tries.Load())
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

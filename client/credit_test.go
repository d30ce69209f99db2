package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// sized returns writes that each take 100 bytes of credit.
func sized(prefix string, n int) []client.Write {
	writes := make([]client.Write, n)
	for i := range writes {
		writes[i] = client.Write{Key: fmt.Appendf(nil, "%s%05d", prefix, i)}
		writes[i].Value = make([]byte, 100-(&wire.Write{Key: writes[i].Key}).Size())
	}
	return writes
}

func TestABacklogKeepsToItsCreditAndOutlastsItsPatience(t *testing.T) {
	f := newFake(t, nil)
	var keys []string
	f.nodes[0].set(faults{credit: 1000, write: func(writes []wire.Write, apply func() []wire.Result) []wire.Result {
		if len(writes) > 10 {
			t.Errorf("a message has %d writes, with credit for 10", len(writes))
		}
		for _, w := range writes {
			keys = append(keys, string(w.Key))
		}
		return apply()
	}})
	for _, got := range must(f.client(client.Options{WritePatience: time.Millisecond}).Write(t.Context(), sized("a", 200)...)) {
		if got.Outcome != client.Sealed || got.Attempts != 1 {
			t.Fatalf("got %+v, want sealed at the first attempt", got)
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !slices.IsSorted(keys) {
		t.Errorf("the writes came out of order: %v", keys)
	}
}

func TestASenderThatCannotWaitIsRefusedWithoutTroublingTheNode(t *testing.T) {
	f := newFake(t, nil)
	f.nodes[0].set(faults{credit: 1000})
	sealed := 0
	for _, got := range must(f.client(client.Options{MaxCreditWait: time.Nanosecond}).Write(t.Context(), sized("a", 200)...)) {
		if got.Outcome == client.Sealed {
			sealed++
		} else if got.Outcome != client.Refused || got.Reason != client.Overloaded || got.Attempts != 0 {
			t.Fatalf("got %+v, want refused as overloaded before any attempt", got)
		}
	}
	if sealed != 10 {
		t.Errorf("%d were sealed, with credit for 10", sealed)
	}
}

func TestABacklogThatIsRefusedNeitherFloodsItsNodeNorStopsOtherWrites(t *testing.T) {
	f := newFake(t, nil)
	refused, began := 0, time.Now()
	f.nodes[0].set(faults{credit: 10_000, write: func(writes []wire.Write, _ func() []wire.Result) (results []wire.Result) {
		for _, w := range writes {
			if w.Key[0] == 'a' {
				results, refused = append(results, wire.Result{Outcome: wire.Refused, Reason: wire.NoQuorum}), refused+1
			} else {
				results = append(results, f.nodes[0].apply([]wire.Write{w})...)
			}
		}
		return results
	}})
	c := f.client(client.Options{WritePatience: time.Hour})
	if err := c.Submit(t.Context(), sized("a", 120), func(int, client.Result) {}); err != nil {
		t.Fatal(err)
	}
	f.await(t.Context(), func() bool { return refused > 150 })
	if got := must(c.Put(t.Context(), []byte("z"), nil)); got.Outcome != client.Sealed {
		t.Errorf("a write to another shard: got %+v, want sealed", got)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	// The credit is for 100, and comes back once a second. Each flush may overdraw it by one.
	if most := 101 + int(150*time.Since(began).Seconds()); refused > most {
		t.Errorf("the node had to refuse %d writes, want at most %d", refused, most)
	}
}

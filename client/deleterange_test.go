package client_test

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

func isFence(w wire.Write) bool { return w.Condition == wire.IfValueHash && w.ValueHash == wire.Hash{} }

// A site that is cut off answers reads, and seals nothing.
func TestARangeDeleteNeedsARootAfterItsListing(t *testing.T) {
	f := newFake(t, nil)
	f.setAll(faults{write: answer(wire.Refused, wire.NoQuorum)})
	c := f.client(client.Options{ReadTimeout: time.Second, WritePatience: -1})
	if _, _, err := c.DeleteRange(t.Context(), verify.Prefix([]byte("a/"))); err == nil {
		t.Error("a listing that may be minutes old was taken for the range")
	}
}

func TestRootAtGoesPastSeveralOldRoots(t *testing.T) {
	f, at := newFake(t, nil), time.Now().Add(time.Second)
	times := []time.Time{at, at.Add(time.Second)}
	f.setAll(faults{intercept: func(r *http.Request) *httpwire.Error {
		f.mu.Lock()
		seals := r.URL.Query().Get("min_epoch") > "1" && len(times) > 0
		if seals {
			dated := times[0]
			f.clock, times = func() time.Time { return dated }, times[1:]
		}
		if f.mu.Unlock(); seals {
			f.put(nil)
		}
		return nil
	}})
	if root, err := f.client(client.Options{}).RootAt(t.Context(), at); err != nil || root.Epoch != 2 {
		t.Errorf("got %v and %v, want epoch 2", root, err)
	}
}

func TestARangeDeleteTakesWhatAnOldLatestRootLacks(t *testing.T) {
	f := newFake(t, nil)
	// Readers are shown one epoch after the first, as a cache may. The record's is later, and only a write must come after it.
	next := sync.OnceFunc(func() { f.put(nil) })
	show := sync.OnceFunc(func() { f.records["a/1"] = "v" })
	f.setAll(faults{
		intercept: func(r *http.Request) *httpwire.Error {
			if r.URL.Query().Get("min_epoch") > "1" {
				next()
			}
			return nil
		},
		write: func(_ []wire.Write, apply func() []wire.Result) []wire.Result {
			show()
			return apply()
		},
	})
	if deleted, _, err := f.client(client.Options{}).DeleteRange(t.Context(), verify.Prefix([]byte("a/"))); deleted != 1 || err != nil {
		t.Errorf("got %d deleted and %v, want one", deleted, err)
	}
}

func version(key string) string { return string(kept.Stamp{Epoch: 1}.Of([]byte(key))) }

// The TypeScript client has the same case, in js/test/history.test.js.
func TestARangeDeleteLeavesVersionsThatItsConfigDoesNotKnowOf(t *testing.T) {
	for refused, wantEnd := range map[string]bool{version("a/kept"): true, "a/other\x00": false} {
		f := newFake(t, map[string]string{"a/kept": "v", refused: "v", version("a/plain"): "v"})
		f.setAll(faults{
			write: func(writes []wire.Write, apply func() []wire.Result) (results []wire.Result) {
				if isFence(writes[0]) {
					return apply()
				}
				for i := range writes {
					if results = append(results, wire.Result{Outcome: wire.Sealed}); string(writes[i].Key) == refused {
						results[i] = wire.Result{Outcome: wire.Refused, Reason: wire.BadInput}
					}
				}
				return results
			},
		})
		deleted, left, err := f.client(client.Options{ReadTimeout: time.Hour, WritePatience: time.Second}).DeleteRange(t.Context(), verify.Prefix([]byte("a/")))
		if deleted != 2 || left != 0 || (err == nil) != wantEnd {
			t.Errorf("with %q refused: got %d deleted, %d kept and %v", refused, deleted, left, err)
		}
	}
}

// The TypeScript client has the same case, in js/test/patience.test.js.
func TestARangeDeleteOutlastsVersionsThatUseUpItsRate(t *testing.T) {
	f := newFake(t, map[string]string{version("a/gone"): "v", "a/live": "v"})
	f.setAll(faults{
		write: func(writes []wire.Write, apply func() []wire.Result) []wire.Result {
			if len(writes) == 1 {
				return apply()
			}
			return []wire.Result{{Outcome: wire.Refused, Reason: wire.BadInput}, {Outcome: wire.Refused, Reason: wire.RateLimited}}
		},
	})
	c := f.client(client.Options{ReadTimeout: time.Hour, WritePatience: -1, MaxCreditWait: time.Hour})
	if deleted, left, err := c.DeleteRange(t.Context(), verify.Prefix([]byte("a/"))); deleted != 1 || left != 0 || err != nil {
		t.Errorf("got %d deleted, %d kept and %v", deleted, left, err)
	}
}

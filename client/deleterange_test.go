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

// A fake seals only when it is written, so it looks like a site that is cut off.
func TestARangeDeleteNeedsARootAfterItsListing(t *testing.T) {
	c := newFake(t, nil).client(client.Options{ReadTimeout: time.Second})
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
	// The record's epoch is shown only to one who asks past the first.
	show := sync.OnceFunc(func() { f.put(map[string]string{"a/1": "v"}) })
	f.setAll(faults{intercept: func(r *http.Request) *httpwire.Error {
		if r.URL.Query().Get("min_epoch") > "1" {
			show()
		}
		return nil
	}})
	if deleted, _, err := f.client(client.Options{}).DeleteRange(t.Context(), verify.Prefix([]byte("a/"))); deleted != 1 || err != nil {
		t.Errorf("got %d deleted and %v, want one", deleted, err)
	}
}

func version(key string) string { return string(kept.Stamp{Epoch: 1}.Of([]byte(key))) }

// sealOnDemand returns an intercept that seals one more epoch once a read waits for it.
func (f *fake) sealOnDemand() func(*http.Request) *httpwire.Error {
	next := sync.OnceFunc(func() { f.put(nil) })
	return func(r *http.Request) *httpwire.Error {
		if r.URL.Query().Get("min_epoch") > "1" {
			next()
		}
		return nil
	}
}

// The TypeScript client has the same case, in js/test/history.test.js.
func TestARangeDeleteLeavesVersionsThatItsConfigDoesNotKnowOf(t *testing.T) {
	for refused, wantEnd := range map[string]bool{version("a/kept"): true, "a/other\x00": false} {
		f := newFake(t, map[string]string{"a/kept": "v", refused: "v", version("a/plain"): "v"})
		f.setAll(faults{
			intercept: f.sealOnDemand(),
			write: func(writes []wire.Write, _ func() []wire.Result) (results []wire.Result) {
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
		intercept: f.sealOnDemand(),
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

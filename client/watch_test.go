package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// The TypeScript client has the same cases, in js/test/watch.test.js.

func wantStep(t *testing.T, w *client.Watcher, epoch uint64, value string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	update, err := w.Next(ctx)
	if err != nil || update.Signed.Epoch != epoch || len(update.Changes) != 1 || string(update.Changes[0].Value) != value {
		t.Fatalf("got %+v, %v; want one change to %q at epoch %d", update, err, value, epoch)
	}
}

func TestAWatchDoesNotWaitAtEachShardForANodeThatIsAway(t *testing.T) {
	fences := strings.Split("bcdefghijkl", "")
	for _, away := range []string{httpwire.PathChanges, httpwire.PathDiff, "dead"} {
		t.Run(away, func(t *testing.T) {
			t.Parallel()
			f := newFake(t, fruit)
			f.place([]wire.Peer{1, 2, 3}, fences...)
			f.put(nil)
			w := must(f.client(client.Options{ReadTimeout: time.Hour}).Watch(t.Context(), client.WatchOptions{}))
			f.setAll(faults{noChanges: true})
			if f.nodes[2].set(faults{noChanges: true, stall: away, refuse: httpwire.Unavailable}); away == "dead" {
				f.nodes[2].kill()
			}
			first, second := f.put(map[string]string{"apple": "new"}), f.put(map[string]string{"apple": "newer"})
			wantStep(t, w, first, "new")
			for _, path := range []string{httpwire.PathChanges, httpwire.PathDiff} {
				if got, shards := f.nodes[0].count(path), len(fences)+1; got > shards {
					t.Errorf("a node that refuses was asked for %s %d times, about %d shards", path, got, shards)
				}
			}
			asked := f.nodes[2].count(away)
			if wantStep(t, w, second, "newer"); f.nodes[2].count(away) != asked {
				t.Errorf("the silent node was asked %d more times", f.nodes[2].count(away)-asked)
			}
		})
	}
}

func TestRefusalsDoNotMakeAWatchSkipAnEpochThatASilentNodeHas(t *testing.T) {
	t.Parallel()
	f := newFake(t, fruit)
	w := must(f.client(client.Options{ReadTimeout: time.Hour}).Watch(t.Context(), client.WatchOptions{Prefix: []byte("a")}))
	next := f.put(map[string]string{"apple": "new"})
	f.put(map[string]string{"apple": "newer"})
	f.setAll(faults{noChanges: true, refuse: httpwire.OutsideWindow})
	f.nodes[2].set(faults{noChanges: true, stall: httpwire.PathChanges})
	wantStep(t, w, next, "new")
}

func TestAWatchCatchesUpUnderRootsThatAreTooOldToBeTheLatest(t *testing.T) {
	f := newFake(t, fruit)
	f.clock = func() time.Time { return time.Now().Add(-time.Hour) }
	first := f.put(nil)
	for i := range 2 {
		f.put(map[string]string{"apple": fmt.Sprint(i)})
	}
	f.setAll(faults{noChanges: true})
	c := f.client(client.Options{})
	w := must(c.Watch(t.Context(), client.WatchOptions{}, client.AtEpoch(first)))
	wantStep(t, w, first+1, "0")
	wantStep(t, w, first+2, "1")
	if update, err := w.Next(t.Context()); !errors.Is(err, client.ErrStale) {
		t.Errorf("past the last root: got %+v, %v; want ErrStale", update, err)
	}
	wantError(t, c, "apple", client.ErrStale)
}

func TestAWatchPrefersARecentRootToAnOldOne(t *testing.T) {
	f := newFake(t, fruit)
	f.clock = func() time.Time { return time.Now().Add(-time.Hour) }
	first := f.put(nil)
	f.put(nil)
	f.clock = time.Now
	recent := f.put(nil)
	f.setAll(faults{lag: 1})
	f.nodes[3].set(faults{})
	c := f.client(client.Options{})
	must(must(c.Watch(t.Context(), client.WatchOptions{RootsOnly: true}, client.AtEpoch(first))).Next(t.Context()))
	f.setAll(faults{lag: 1})
	if _, err := c.Root(t.Context(), client.AtEpoch(recent)); err != nil {
		t.Errorf("the watcher did not learn the recent root: %v", err)
	}
}

// refusing answers every question about records with the code that choose gives, if any.
func refusing(choose func(url.Values) httpwire.Code) faults {
	return faults{intercept: func(r *http.Request) *httpwire.Error {
		if code := choose(r.URL.Query()); code != "" && r.URL.Path != httpwire.PathRoot && r.URL.Path != httpwire.PathMap {
			return httpwire.Errorf(code, "no")
		}
		return nil
	}}
}

func TestNodesThatAreBehindDoNotHoldUpAWatch(t *testing.T) {
	for _, behind := range []httpwire.Code{httpwire.FutureEpoch, httpwire.Stale, httpwire.Recovering} {
		for _, lacking := range []httpwire.Code{httpwire.OutsideWindow, httpwire.NotHeld, httpwire.Unavailable} {
			t.Run(fmt.Sprint(behind, ",", lacking), func(t *testing.T) {
				t.Parallel()
				f := newFake(t, fruit)
				w := must(f.client(client.Options{ReadTimeout: time.Hour}).Watch(t.Context(), client.WatchOptions{Prefix: []byte("a")}))
				next := f.put(map[string]string{"apple": "new"})
				gone, last := f.put(map[string]string{"apple": "gone"}), f.put(map[string]string{"apple": "newer"})
				f.setAll(refusing(func(url.Values) httpwire.Code { return behind }))
				f.nodes[1].set(refusing(func(q url.Values) httpwire.Code {
					if q.Has("since") {
						return lacking
					} else if q.Get("epoch") == fmt.Sprint(gone) {
						return httpwire.OutsideWindow
					}
					return ""
				}))
				wantStep(t, w, next, "new")
				if update, err := w.Next(t.Context()); err == nil {
					t.Fatalf("one node's word took it from epoch %d to %d", update.Since, update.Signed.Epoch)
				}
				f.keep(1)
				f.put(nil)
				wantStep(t, w, last, "newer")
			})
		}
	}
}

func TestAWatchWaitsForHoldersThatAreAllBehind(t *testing.T) {
	t.Parallel()
	f := newFake(t, fruit)
	w := must(f.client(client.Options{ReadTimeout: time.Hour}).Watch(t.Context(), client.WatchOptions{Prefix: []byte("a")}))
	next := f.put(map[string]string{"apple": "new"})
	f.setAll(refusing(func(url.Values) httpwire.Code { return httpwire.FutureEpoch }))
	f.nodes[3].set(faults{})
	if update, err := w.Next(t.Context()); !errors.Is(err, client.ErrFutureEpoch) {
		t.Errorf("got %+v, %v; want ErrFutureEpoch", update, err)
	}
	f.setAll(faults{noChanges: true})
	wantStep(t, w, next, "new")
}

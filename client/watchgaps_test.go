package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// The TypeScript client has the same cases, in js/test/watch.test.js.

// lacking refuses every question about the records of some epochs.
func lacking(first, last uint64, refusal httpwire.Error) faults {
	return faults{noChanges: true, intercept: func(r *http.Request) *httpwire.Error {
		for epoch := first; epoch <= last && r.URL.Path != httpwire.PathRoot; epoch++ {
			if r.URL.Query().Get("epoch") == fmt.Sprint(epoch) {
				return new(refusal)
			}
		}
		return nil
	}}
}

func TestAWatchWaitsForAHolderThatIsAway(t *testing.T) {
	for _, lies := range []bool{false, true} {
		t.Run(fmt.Sprint("a node calls the epoch gone: ", lies), func(t *testing.T) {
			t.Parallel()
			f := newFake(t, fruit)
			w := must(f.client(client.Options{ReadTimeout: time.Hour}).Watch(t.Context(), client.WatchOptions{Prefix: []byte("a")}))
			swapped, holder := f.put(map[string]string{"apple": "swapped"}), f.nodes[3]
			f.setAll(lacking(swapped, swapped, httpwire.Error{Code: httpwire.NotHeld, Nodes: []httpwire.Node{{URL: holder.reads.URL}}}))
			if lies {
				f.nodes[0].set(lacking(swapped, swapped, httpwire.Error{Code: httpwire.OutsideWindow}))
			}
			holder.kill()
			for range 2 {
				for range 4 {
					f.put(map[string]string{"apple": "back"})
				}
				if update, err := w.Next(t.Context()); err == nil {
					t.Fatalf("it went from epoch %d to %d", update.Since, update.Signed.Epoch)
				}
			}
			f.setAll(faults{noChanges: true})
			wantStep(t, w, swapped, "swapped")
		})
	}
}

func TestAWatchPassesOnlyTheEpochsThatAreGone(t *testing.T) {
	for _, code := range []httpwire.Code{httpwire.OutsideWindow, httpwire.NotHeld} {
		t.Run(string(code), func(t *testing.T) {
			t.Parallel()
			f := newFake(t, fruit)
			f.keep(4)
			w := must(f.client(client.Options{ReadTimeout: time.Hour}).Watch(t.Context(), client.WatchOptions{Prefix: []byte("a")}))
			gone, after := f.put(map[string]string{"apple": "gone"}), f.put(map[string]string{"apple": "after"})
			// What the nodes say of later epochs counts for nothing.
			f.setAll(lacking(gone, gone, httpwire.Error{Code: code, Next: httpwire.Landing{Epoch: after + 3, Expiring: true}}))
			for range 4 {
				if update, err := w.Next(t.Context()); err == nil || errors.Is(err, client.ErrOutsideWindow) {
					t.Fatalf("got %v and %v for an epoch of the window", update, err)
				}
				f.put(map[string]string{"apple": "latest"})
			}
			if _, err := w.NextUpTo(t.Context(), gone); !errors.Is(err, client.ErrOutsideWindow) {
				t.Errorf("got %v for a last epoch that is gone", err)
			}
			wantStep(t, w, after, "after")
		})
	}
}

func TestAWatchWaitsForTheArchivesOfItsKeysAlone(t *testing.T) {
	t.Parallel()
	f := newFake(t, fruit)
	c := f.client(client.Options{ReadTimeout: time.Hour})
	archived, other := must(c.Watch(t.Context(), client.WatchOptions{Prefix: []byte("a")})), must(c.Watch(t.Context(), client.WatchOptions{}))
	first := f.put(map[string]string{"apple": "lost"})
	for i := range 6 {
		f.put(map[string]string{"apple": fmt.Sprint(i + 1)})
	}
	f.keep(1, verify.Piece{Runs: []verify.Run{{First: first + 2}}}, verify.Piece{Lo: []byte("b")})
	f.setAll(lacking(first, first+4, httpwire.Error{Code: httpwire.OutsideWindow}))
	if update, err := archived.Next(t.Context()); err == nil {
		t.Fatalf("it went past its archive to epoch %d", update.Signed.Epoch)
	}
	wantStep(t, other, first+5, "5")
	f.setAll(lacking(first, first+1, httpwire.Error{Code: httpwire.OutsideWindow}))
	wantStep(t, archived, first+2, "2")
}

// With the shorter window, a try aims at just the epoch that was the latest when the call began.
func TestASlowWatchResumesAndStillSkipsOnlyWhatIsGone(t *testing.T) {
	t.Parallel()
	for _, window := range []uint64{13, 20} {
		t.Run(fmt.Sprint(window), func(t *testing.T) { testSlowWatch(t, window) })
	}
}

// A step over a gap takes five epochs, so the oldest of the window never lasts. The caller then takes as long over it.
func testSlowWatch(t *testing.T, window uint64) {
	t.Parallel()
	const stepEpochs = 5
	f := newFake(t, fruit)
	f.keep(window)
	w := must(f.client(client.Options{ReadTimeout: time.Hour}).Watch(t.Context(), client.WatchOptions{Prefix: []byte("a")}))
	var mu sync.Mutex
	var newest, tried uint64
	seal := func(epochs uint64) {
		for range epochs {
			newest = f.put(map[string]string{"apple": fmt.Sprint(newest)})
		}
	}
	seal(2 * window)
	f.setAll(faults{noChanges: true, intercept: func(r *http.Request) *httpwire.Error {
		mu.Lock()
		defer mu.Unlock()
		var q httpwire.Query
		if _ = q.Parse(r.URL.RawQuery); q.MinEpoch == newest+1 {
			seal(1)
		} else if q.Epoch.Set && r.URL.Path != httpwire.PathRoot {
			if q.Epoch.N != tried && (q.Epoch.N != tried+1 || tried < newest-window) {
				seal(stepEpochs)
			}
			if tried = q.Epoch.N; tried < newest-window {
				return httpwire.Errorf(httpwire.OutsideWindow, "gone")
			}
		}
		return nil
	}})
	update := must(w.Next(t.Context()))
	mu.Lock()
	if got, start := update.Signed.Epoch, newest-window; got > start {
		t.Errorf("it went to epoch %d, and the window starts with %d", got, start)
	}
	seal(stepEpochs)
	last := newest
	mu.Unlock()
	for epoch := update.Signed.Epoch + 1; epoch <= last; epoch++ {
		wantStep(t, w, epoch, fmt.Sprint(epoch-1))
	}
}

func TestAStepIntoAKeptPrefixShowsTheDeletesFromBeforeIt(t *testing.T) {
	const key = "a\x00phone"
	f := newFake(t, map[string]string{key: "v"})
	first := f.put(nil)
	delete(f.records, key)
	from := f.put(nil)
	f.config.History = []verify.KeptPrefix{{Prefix: "a", From: from}}
	f.setAll(faults{noChanges: true})
	w := must(f.client(client.Options{}).Watch(t.Context(), client.WatchOptions{}, client.AtEpoch(first)))
	if got := must(w.Next(t.Context())).Changes; len(got) != 1 || string(got[0].Key) != key || !got[0].Deleted {
		t.Errorf("got %+v, want the delete", got)
	}
}

func TestALiarThatAloneIsInReachMakesNoWatchSkip(t *testing.T) {
	for name, test := range map[string]struct {
		code             httpwire.Code
		addresses, seeds int
	}{
		"it calls the epoch gone":   {httpwire.OutsideWindow, 1, 4},
		"it says that all lack it":  {httpwire.NotHeld, 1, 4},
		"it has two addresses":      {httpwire.OutsideWindow, 2, 3},
		"it is the only seed":       {httpwire.OutsideWindow, 1, 1},
		"it makes up a second node": {httpwire.OutsideWindow, 2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFake(t, fruit)
			f.config.Seeds = f.config.Seeds[test.addresses-1:][:test.seeds]
			w := must(f.client(client.Options{ReadTimeout: time.Hour}).Watch(t.Context(), client.WatchOptions{Prefix: []byte("a")}))
			hidden := f.put(map[string]string{"apple": "swapped"})
			f.setAll(lacking(hidden, hidden, httpwire.Error{Code: test.code, Next: httpwire.Landing{Epoch: hidden + 1}}))
			for _, n := range f.nodes[test.addresses:] { // They keep their ports, which another case's liar might get.
				n.set(faults{intercept: func(*http.Request) *httpwire.Error { panic(http.ErrAbortHandler) }})
			}
			var skipped error
			for try := 0; try < 2 && skipped == nil; try++ {
				for range 4 {
					f.put(map[string]string{"apple": "red"})
				}
				if update, err := w.Next(t.Context()); err == nil {
					skipped = fmt.Errorf("it went from epoch %d to %d", update.Since, update.Signed.Epoch)
				}
			}
			if skipped != nil {
				t.Error(skipped)
			}
		})
	}
}

func TestAWatchThatReachesOnlyItsOneSeedPassesAGap(t *testing.T) {
	t.Parallel()
	f := newFake(t, fruit)
	f.config.Seeds = f.config.Seeds[:1]
	w := must(f.client(client.Options{ReadTimeout: time.Hour}).Watch(t.Context(), client.WatchOptions{Prefix: []byte("a")}))
	gone, after := f.put(map[string]string{"apple": "gone"}), f.put(map[string]string{"apple": "after"})
	f.keep(1)
	f.put(nil)
	f.nodes[0].set(lacking(gone, gone, httpwire.Error{Code: httpwire.OutsideWindow}))
	for _, n := range f.nodes[1:] {
		n.kill()
	}
	wantStep(t, w, after, "after")
}

func TestAWatchPassesAGapThoughTheFirstStatementIsOld(t *testing.T) {
	t.Parallel()
	f := newFake(t, fruit)
	f.keep(4)
	w := must(f.client(client.Options{ReadTimeout: time.Hour}).Watch(t.Context(), client.WatchOptions{Prefix: []byte("a")}))
	gone, after := f.put(map[string]string{"apple": "gone"}), f.put(map[string]string{"apple": "after"})
	f.mu.Lock()
	old := codec.Append(nil, f.annexed(f.history, after))
	f.mu.Unlock()
	// The nodes name an epoch that is not sealed yet, which must neither move the watcher nor hold it.
	behind := lacking(gone, gone, httpwire.Error{Code: httpwire.OutsideWindow, Epoch: after + 4})
	behind.instead = func(w http.ResponseWriter, r *http.Request) bool {
		var q httpwire.Query
		if _ = q.Parse(r.URL.RawQuery); r.URL.Path != httpwire.PathAnnex || q.MinEpoch > after {
			return false
		}
		_, _ = w.Write(old)
		return true
	}
	f.setAll(behind)
	if update, err := w.Next(t.Context()); err == nil {
		t.Fatalf("it went from epoch %d to %d", update.Since, update.Signed.Epoch)
	}
	for range 4 {
		f.put(nil)
	}
	wantStep(t, w, after, "after")
}

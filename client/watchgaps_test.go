package client_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/testing/known"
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

// The fake gives no status, as nodes do while the sealers are down.
func TestAWatchPassesOnlyTheEpochsThatAreGone(t *testing.T) {
	for _, code := range []httpwire.Code{httpwire.OutsideWindow, httpwire.NotHeld} {
		t.Run(string(code), func(t *testing.T) {
			t.Parallel()
			f := newFake(t, fruit)
			w := must(f.client(client.Options{ReadTimeout: time.Hour}).Watch(t.Context(), client.WatchOptions{Prefix: []byte("a")}))
			gone, after := f.put(map[string]string{"apple": "gone"}), f.put(map[string]string{"apple": "after"})
			f.setAll(lacking(gone, gone, httpwire.Error{Code: code, Next: httpwire.Landing{Epoch: after}}))
			if code == httpwire.NotHeld {
				if _, err := w.Next(t.Context()); err == nil {
					t.Fatal("it did not wait for an epoch of the window")
				}
			}
			for range 4 {
				f.put(map[string]string{"apple": "latest"})
			}
			wantStep(t, w, after, "after")
		})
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
			if test.addresses > test.seeds {
				known.Bug(t, "lone-liar-makes-a-watch-skip", skipped)
			} else if skipped != nil {
				t.Error(skipped)
			}
		})
	}
}

func TestTwoSeedsTakeAWatchOverAGapAndOneCannotWidenIt(t *testing.T) {
	for _, code := range []httpwire.Code{httpwire.OutsideWindow, httpwire.NotHeld} {
		t.Run(string(code), func(t *testing.T) {
			t.Parallel()
			f := newFake(t, fruit)
			w := must(f.client(client.Options{ReadTimeout: time.Hour}).Watch(t.Context(), client.WatchOptions{Prefix: []byte("a")}))
			gone, after := f.put(map[string]string{"apple": "gone"}), f.put(map[string]string{"apple": "after"})
			f.nodes[0].set(lacking(gone, gone, httpwire.Error{Code: httpwire.OutsideWindow, Next: httpwire.Landing{Epoch: after + 3}}))
			f.nodes[1].set(lacking(gone, gone, httpwire.Error{Code: code, Next: httpwire.Landing{Epoch: after}}))
			f.nodes[2].kill()
			f.nodes[3].kill()
			if code == httpwire.NotHeld {
				if _, err := w.Next(t.Context()); err == nil {
					t.Fatal("it did not wait for an epoch that only one node calls gone")
				}
			}
			for range 4 {
				f.put(map[string]string{"apple": "latest"})
			}
			wantStep(t, w, after, "after")
		})
	}
}

func TestAWatchThatReachesOnlyItsOneSeedPassesAGap(t *testing.T) {
	t.Parallel()
	f := newFake(t, fruit)
	f.config.Seeds = f.config.Seeds[:1]
	w := must(f.client(client.Options{ReadTimeout: time.Hour}).Watch(t.Context(), client.WatchOptions{Prefix: []byte("a")}))
	gone, after := f.put(map[string]string{"apple": "gone"}), f.put(map[string]string{"apple": "after"})
	f.nodes[0].set(lacking(gone, gone, httpwire.Error{Code: httpwire.OutsideWindow, Next: httpwire.Landing{Epoch: after}}))
	for _, n := range f.nodes[1:] {
		n.kill()
	}
	wantStep(t, w, after, "after")
}

package client_test

import (
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// The TypeScript client has the same cases, in js/test/routing.test.js.

// captured returns a client whose map gives every node the addresses of node 4, which has those faults.
func captured(t *testing.T, f *fake, liar faults, options client.Options) *client.Client {
	liar.lieOfMap = func(m *wire.Map) {
		m.Version, m.Peers = 1<<40, slices.Clone(m.Peers)
		for i := range m.Peers {
			m.Peers[i].URL, m.Peers[i].WriteURL = f.nodes[3].reads.URL, f.nodes[3].writes.URL
		}
	}
	f.setAll(faults{lieOfMap: liar.lieOfMap})
	c := f.client(options)
	must(c.Layout(t.Context()))
	f.setAll(faults{})
	f.nodes[3].set(liar)
	return c
}

func TestAFalseMapKeepsNoReadFromTheSeeds(t *testing.T) {
	for name, liar := range map[string]faults{
		"rubbish":  {pass: func(w http.ResponseWriter, _ *http.Request, body []byte) { _, _ = w.Write(append(body, 0)) }},
		"refusals": {refuse: httpwire.OutsideWindow},
		"silence":  {stall: httpwire.PathKey},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFake(t, fruit)
			f.place([]wire.Peer{1, 4}, "g", "p")
			f.config.Seeds = []string{f.nodes[3].reads.URL, f.nodes[1].reads.URL} // The honest one holds nothing.
			c := captured(t, f, liar, client.Options{})
			wantValue(t, c, "apple", "red")
			// The map is then replaced.
			for must(c.Layout(t.Context())).Nodes[0].URL != f.nodes[0].reads.URL {
				wantValue(t, c, "apple", "red")
			}
		})
	}
}

func TestAFalseMapKeepsNoWriteFromItsPrimary(t *testing.T) {
	for name, liar := range map[string]faults{
		"refusals": script(answer(wire.Refused, wire.Overloaded)),
		"silence":  {stall: httpwire.PathWrites},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := captured(t, newFake(t, nil), liar, client.Options{WritePatience: 20 * time.Second})
			if got := must(c.Put(t.Context(), []byte("k"), nil)); got.Outcome != client.Sealed {
				t.Errorf("got %+v, want sealed", got)
			}
		})
	}
}

func TestAWriteLeavesAPrimaryThatIsCutOffFromItsPeers(t *testing.T) {
	for name, toldMap := range map[string]uint64{"it knows of no newer map": 0, "it tells of one that it lacks": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFake(t, nil)
			f.config.Seeds = f.config.Seeds[:1] // So only the backups can tell of the failover.
			old, cutOff := f.shards, script(answer(wire.Refused, wire.NoQuorum))
			cutOff.toldMap, cutOff.lieOfMap = toldMap, func(m *wire.Map) { *m = old }
			f.nodes[0].set(cutOff)
			f.place([]wire.Peer{2, 1, 3}, "g", "p")
			// That is too short a time for the map itself to come into doubt.
			c := f.client(client.Options{WritePatience: 4 * time.Second})
			if got := must(c.Put(t.Context(), []byte("k"), nil)); got.Outcome != client.Sealed {
				t.Errorf("got %+v, want sealed", got)
			}
		})
	}
}

func TestAMapInDoubtIsNotReplacedByThatOfANodeThatIsCutOff(t *testing.T) {
	t.Parallel()
	f := newFake(t, fruit)
	f.config.Seeds = f.config.Seeds[:2]
	old := f.shards
	f.place([]wire.Peer{2, 3, 4}, "g", "p")
	f.put(nil)
	// The map comes from node 2, so a doubt goes to node 1 first.
	f.nodes[0].set(faults{intercept: func(*http.Request) *httpwire.Error { return httpwire.Errorf(httpwire.Unavailable, "away") }})
	c := f.client(client.Options{WritePatience: -1})
	wantValue(t, c, "apple", "red")
	cutOff := script(answer(wire.Refused, wire.NoQuorum))
	cutOff.lag, cutOff.lieOfMap = 1, func(m *wire.Map) { *m = old }
	f.nodes[0].set(cutOff)
	if err := c.ReplaceMap(t.Context()); err != nil {
		t.Fatal(err)
	}
	if got := must(c.Put(t.Context(), []byte("k"), nil)); got.Outcome != client.Sealed {
		t.Errorf("got %+v, want sealed", got)
	}
}

func TestOneNodeDoesNotChooseAReadsError(t *testing.T) {
	f := newFake(t, fruit)
	lie, refusal := lies(f)["changed value"], faults{refuse: httpwire.OutsideWindow}
	f.setAll(refusal)
	f.nodes[0].set(lie)
	wantError(t, f.client(client.Options{}), "apple", client.ErrOutsideWindow)
	f.setAll(lie)
	f.nodes[0].set(refusal)
	wantError(t, f.client(client.Options{}), "apple", client.ErrBadProof)
}

func delayed(by time.Duration) faults {
	return faults{pass: func(w http.ResponseWriter, _ *http.Request, body []byte) {
		time.Sleep(by)
		_, _ = w.Write(body)
	}}
}

func TestAFirstReadHasOneTimeout(t *testing.T) {
	t.Parallel()
	f := newFake(t, fruit)
	f.setAll(delayed(600 * time.Millisecond))
	f.config.Seeds = f.config.Seeds[3:] // It holds nothing.
	if a, err := f.client(client.Options{ReadTimeout: time.Second}).Get(t.Context(), []byte("apple")); err == nil {
		t.Errorf("two waits of 600 ms in a row fitted in a second: got %+v", a)
	}
}

func TestASegmentThatWasReadAheadHasOneTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 4 * time.Second
	f := newFake(t, fruit)
	// The second shard answers too late for one timeout, and in time for a second.
	answersAt := sync.OnceValue(func() time.Time { return time.Now().Add(timeout * 5 / 4) })
	f.setAll(faults{intercept: func(r *http.Request) *httpwire.Error {
		var q httpwire.Query
		if q.Parse(r.URL.RawQuery) == nil && string(q.Start) >= "g" {
			time.Sleep(time.Until(answersAt()))
		}
		return nil
	}})
	shown := errors.New("the range waited for a segment for longer than ReadTimeout")
	for _, err := range f.client(client.Options{ReadTimeout: timeout}).Range(t.Context(), verify.Question{}) {
		if err != nil {
			shown = nil
		}
	}
	if shown != nil {
		t.Error(shown)
	}
}

func (f *fake) pass(epochs int) (newest uint64) {
	for range epochs {
		newest = f.put(nil)
	}
	return newest
}

func TestAWriteIsDatedByTheEpochOfItsPrimary(t *testing.T) {
	f := newFake(t, nil)
	c := f.client(client.Options{})
	must(c.Put(t.Context(), []byte("k"), nil))
	newest := f.pass(10)
	f.place([]wire.Peer{2, 1, 3}, "g", "p")
	must(c.Layout(t.Context()))
	if got := must(c.Put(t.Context(), []byte("k"), nil)); got.Outcome != client.Sealed || got.ID.Epoch != newest {
		t.Errorf("got %+v, want sealed under an id of epoch %d", got, newest)
	}
}

func TestAWriteIsNotDatedByANodeThatIsCutOff(t *testing.T) {
	f := newFake(t, nil)
	f.clock = func() time.Time { return time.Now().Add(-3 * time.Minute) }
	f.put(nil)
	f.clock = time.Now
	newest := f.pass(3) // So few that the primary's stream holds nothing back.
	f.config.Seeds = f.config.Seeds[3:]
	f.nodes[3].set(faults{lag: 3})
	c := f.client(client.Options{})
	if got := must(c.Put(t.Context(), []byte("k"), nil)); got.Outcome != client.Sealed || got.ID.Epoch != newest {
		t.Errorf("got %+v, want sealed under an id of epoch %d", got, newest)
	}
}

func TestEveryWriteAfterAPauseGetsARecentID(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	c := f.client(client.Options{})
	must(c.Put(t.Context(), []byte("k"), nil))
	newest := f.pass(10)
	time.Sleep(4 * time.Second) // For so long a client takes its epoch to be recent.
	f.setAll(delayed(100 * time.Millisecond))
	var puts sync.WaitGroup
	for i := range byte(4) {
		puts.Go(func() {
			if got := must(c.Put(t.Context(), []byte{'k', i}, nil)); got.ID.Epoch < newest {
				t.Errorf("got %+v, want an id of epoch %d", got, newest)
			}
		})
	}
	puts.Wait()
}

func TestReadersBehindAFrontFirstAskAlike(t *testing.T) {
	f := newFake(t, fruit)
	f.config.Front = f.nodes[0].reads.URL
	var readers []*client.Client
	for range 3 {
		readers = append(readers, f.client(client.Options{}))
		wantValue(t, readers[len(readers)-1], "apple", "red")
		f.put(nil)
	}
	var queries sync.Map
	f.setAll(faults{pass: func(w http.ResponseWriter, r *http.Request, body []byte) {
		if r.URL.Path == httpwire.PathKey && !r.URL.Query().Has("attempt") {
			queries.Store(r.URL.RawQuery, true)
		}
		_, _ = w.Write(body)
	}})
	for _, c := range readers {
		wantValue(t, c, "kiwi", "green")
	}
	var distinct []any
	for query := range queries.Range {
		distinct = append(distinct, query)
	}
	if len(distinct) != 1 {
		t.Errorf("they asked %q", distinct)
	}
	f.setAll(faults{lag: 1})
	if _, err := readers[0].Get(t.Context(), []byte("kiwi")); !errors.Is(err, client.ErrStale) {
		t.Errorf("from a front that lags: got %v, want ErrStale", err)
	}
}

func TestAFrontThatGivesAWholeRoundToACutOffNodeIsAskedAgain(t *testing.T) {
	f := newFake(t, fruit)
	f.config.Front = f.nodes[0].reads.URL
	var asked atomic.Int64
	f.nodes[0].set(faults{intercept: func(r *http.Request) *httpwire.Error {
		if r.URL.Query().Has("epoch") && asked.Add(1) <= 3 {
			return httpwire.Errorf(httpwire.FutureEpoch, "not yet")
		}
		return nil
	}})
	if _, err := f.client(client.Options{}).Get(t.Context(), []byte("apple"), client.AtEpoch(1)); err != nil {
		t.Error(err)
	}
}

func TestAFrontThatGivesAWholeRoundToAFaultyNodeIsAskedAgain(t *testing.T) {
	for _, code := range []httpwire.Code{httpwire.FutureEpoch, httpwire.Stale, ""} { // Without a code it lies.
		f := newFake(t, fruit)
		f.config.Front = f.nodes[0].reads.URL
		c := f.client(client.Options{})
		must(c.Get(t.Context(), []byte("apple")))
		f.put(nil)
		var asked atomic.Int64
		f.nodes[0].set(faults{intercept: func(r *http.Request) *httpwire.Error {
			if code != "" && r.URL.Path == httpwire.PathKey && asked.Add(1) <= 3 {
				return httpwire.Errorf(code, "behind")
			}
			return nil
		}, doctor: func(a *httpwire.Answer) {
			if code == "" && len(a.Proof) > 0 && asked.Add(1) <= 3 {
				a.Proof = []byte("false")
			}
		}})
		if _, err := c.Get(t.Context(), []byte("apple"), client.MinEpoch(2)); err != nil {
			t.Errorf("after %q: %v", code, err)
		}
	}
}

func TestAFrontsRootDoesNotVouchForAnotherNodesMap(t *testing.T) {
	f := newFake(t, fruit)
	f.config.Front = f.nodes[0].reads.URL
	c := f.client(client.Options{})
	must(c.Root(t.Context()))
	must(c.Layout(t.Context()))
	old, maps := f.shards, 0
	f.place([]wire.Peer{2, 3, 4}, "g", "p")
	f.nodes[0].set(faults{lieOfMap: func(m *wire.Map) {
		if maps++; maps <= 3 {
			*m = old
		}
	}})
	if got := must(c.Layout(t.Context())).Shards[0].Holders[0]; got != f.nodes[1].reads.URL {
		t.Errorf("the primary is %s, want node 2", got)
	}
}

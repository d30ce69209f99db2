package client_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

var fruit = map[string]string{"apple": "red", "empty": "", "kiwi": "green", "plum": "blue"}

func wantValue(t *testing.T, c *client.Client, key, want string, options ...client.ReadOption) *client.Answer {
	t.Helper()
	a, err := c.Get(t.Context(), []byte(key), options...)
	if err != nil {
		t.Fatalf("Get(%q): %v", key, err)
	}
	if !a.Present || string(a.Value) != want {
		t.Fatalf("Get(%q) = %q, present %v, want %q", key, a.Value, a.Present, want)
	}
	return a
}

func wantError(t *testing.T, c *client.Client, key string, want error, options ...client.ReadOption) {
	t.Helper()
	if a, err := c.Get(t.Context(), []byte(key), options...); !errors.Is(err, want) {
		t.Fatalf("Get(%q) = %+v, %v, want %v", key, a, err, want)
	}
}

func TestGet(t *testing.T) {
	f := newFake(t, fruit)
	c := f.client(client.Options{})
	wantValue(t, c, "empty", "")
	first := wantValue(t, c, "apple", "red")
	if claim, err := c.Verifier().CheckReceipt(first.Receipt()); err != nil || claim.Signed.Epoch != first.Epoch {
		t.Errorf("the receipt gives %+v, %v", claim, err)
	}
	if a := must(c.Get(t.Context(), []byte("fig"))); a.Present {
		t.Errorf("fig is present")
	}
	f.put(nil)
	f.put(map[string]string{"apple": "yellow"})
	second := wantValue(t, c, "apple", "yellow")
	wantValue(t, c, "apple", "red", client.AtEpoch(first.Epoch+1))
	wantValue(t, c, "apple", "red", client.AtRoot(first.Epoch, first.Root))
	wantError(t, c, "apple", client.ErrBadProof, client.AtRoot(first.Epoch, second.Root))
	wantError(t, c, "apple", client.ErrFutureEpoch, client.AtEpoch(99))
	if _, err := c.Get(t.Context(), []byte("apple"), client.FromNode(f.nodes[3].reads.URL)); err == nil {
		t.Errorf("a node without the shard answered")
	}
	c.Close()
	wantError(t, c, "apple", client.ErrClosed)
}

func lies(f *fake) map[string]faults {
	now, before := f.states[len(f.states)-1], f.states[0]
	return map[string]faults{
		"changed value":       {doctor: func(a *httpwire.Answer) { a.Proof = []byte(strings.Replace(string(a.Proof), "red", "rad", 1)) }},
		"another key's proof": {doctor: func(a *httpwire.Answer) { a.Proof = now.prove([]byte("empty")) }},
		"an old absence":      {doctor: func(a *httpwire.Answer) { a.Proof = before.prove([]byte("apple")) }},
		"no proof":            {doctor: func(a *httpwire.Answer) { a.Proof = nil }},
		"an old root as a new one": {doctor: func(a *httpwire.Answer) {
			a.Epoch, a.SignedRoot, a.Proof = 50, before.signed.Bytes(), before.prove([]byte("apple"))
		}},
		"an unsigned root": {doctor: func(a *httpwire.Answer) {
			forged := *now.signed
			forged.Epoch, forged.Checkpoint.Size = 50, 51
			a.Epoch, a.SignedRoot = 50, forged.Bytes()
		}},
	}
}

func TestLiarsAreCaught(t *testing.T) {
	f := newFake(t, fruit)
	for name, lie := range lies(f) {
		t.Run(name, func(t *testing.T) {
			var caught []string
			c := f.client(client.Options{OnBadAnswer: func(node string, _ error) { caught = append(caught, node) }})
			f.setAll(lie)
			wantError(t, c, "apple", client.ErrBadProof)
			if !slices.Contains(caught, f.nodes[0].reads.URL) {
				t.Errorf("caught %v, want the primary among them", caught)
			}
			f.nodes[2].set(faults{})
			if a := wantValue(t, c, "apple", "red"); a.Node != f.nodes[2].reads.URL {
				t.Errorf("the answer is from %s, want the honest node", a.Node)
			}
		})
	}
}

func TestOneGoodReplicaIsEnough(t *testing.T) {
	for name, fault := range map[string]func(*fakeNode){
		"refusing": func(n *fakeNode) { n.set(faults{refuse: httpwire.Recovering}) },
		"stalled":  func(n *fakeNode) { n.set(faults{stall: httpwire.PathKey}) },
		"dead":     (*fakeNode).kill,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFake(t, fruit)
			fault(f.nodes[0])
			fault(f.nodes[1])
			c := f.client(client.Options{})
			for range 20 {
				wantValue(t, c, "kiwi", "green")
			}
		})
	}
}

func TestStartGetSurvivesWhatGetDoes(t *testing.T) {
	lie := func(name string) func(*fakeNode) { return func(n *fakeNode) { n.set(lies(n.fake)[name]) } }
	for name, test := range map[string]struct {
		fault   func(*fakeNode)
		options []client.ReadOption
	}{
		"healthy":   {func(*fakeNode) {}, []client.ReadOption{client.Unchecked()}},
		"refusing":  {func(n *fakeNode) { n.set(faults{refuse: httpwire.Recovering}) }, nil},
		"stalled":   {func(n *fakeNode) { n.set(faults{stall: httpwire.PathKey}) }, nil},
		"dead":      {(*fakeNode).kill, nil},
		"lying":     {lie("changed value"), nil},
		"malformed": {lie("no proof"), []client.ReadOption{client.Unchecked()}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFake(t, fruit)
			c := f.client(client.Options{})
			get := func() (answer *client.Answer, err error) {
				done := make(chan struct{})
				c.StartGet(t.Context(), []byte("apple"), func(a *client.Answer, e error) {
					answer, err = a, e
					close(done)
				}, test.options...)
				<-done
				return answer, err
			}
			for range 2 {
				if a, err := get(); err != nil || string(a.Value) != "red" {
					t.Fatalf("got %+v, %v, want red", a, err)
				}
				test.fault(f.nodes[0])
				test.fault(f.nodes[1])
			}
			c.Close()
			if a, err := get(); !errors.Is(err, client.ErrClosed) {
				t.Errorf("after Close: got %+v, %v", a, err)
			}
		})
	}
}

func TestRefusalsAreReportedAndQuoted(t *testing.T) {
	f := newFake(t, fruit)
	f.setAll(faults{refuse: httpwire.OutsideWindow})
	_, err := f.client(client.Options{}).Get(t.Context(), []byte("kiwi"), client.AtEpoch(0))
	if !errors.Is(err, client.ErrOutsideWindow) || strings.Contains(err.Error(), "\x1b") {
		t.Errorf("got %q, want ErrOutsideWindow without control characters", err)
	}
}

func TestReadsNeverGoBack(t *testing.T) {
	f := newFake(t, fruit)
	c := f.client(client.Options{})
	wantValue(t, c, "apple", "red")
	must(c.Put(t.Context(), []byte("apple"), []byte("mine")))
	f.setAll(faults{lag: 1})
	wantError(t, c, "apple", client.ErrStale)
	f.nodes[1].set(faults{})
	wantValue(t, c, "apple", "mine")

	// The same holds for a key whose shard has been split since.
	f.setAll(faults{})
	f.put(map[string]string{"date": "brown"})
	wantValue(t, c, "date", "brown")
	f.place([]wire.Peer{1, 2, 3}, "c", "g", "p")
	must(c.Layout(t.Context()))
	f.setAll(faults{lag: 1})
	wantError(t, c, "date", client.ErrStale)
}

func TestReadsNeverGoBackBehindARangeFromBeforeASplit(t *testing.T) {
	f := newFake(t, fruit)
	c := f.client(client.Options{})
	wantValue(t, c, "apple", "red")
	f.put(map[string]string{"date": "brown"})
	f.place([]wire.Peer{1, 2, 3}, "c", "g", "p")
	must(c.Layout(t.Context()))
	// The map has the split, and the epoch that answers does not.
	must(scan(t, c, verify.Question{}, func() {}))
	f.setAll(faults{lag: 1})
	wantError(t, c, "date", client.ErrStale)
}

func TestATrueAcknowledgementOfAFarEpochCounts(t *testing.T) {
	f := newFake(t, fruit)
	c := f.client(client.Options{})
	must(c.Put(t.Context(), []byte("apple"), []byte("old")))
	for range 40 {
		f.put(nil)
	}
	must(c.Put(t.Context(), []byte("apple"), []byte("mine")))
	f.setAll(faults{lag: 1})
	wantError(t, c, "apple", client.ErrStale)
	f.setAll(faults{})
	wantValue(t, c, "apple", "mine")
}

func TestOldRootIsNotTheLatest(t *testing.T) {
	f := newFake(t, fruit)
	f.clock = func() time.Time { return time.Now().Add(-time.Hour) }
	epoch := f.put(nil)
	c := f.client(client.Options{})
	wantError(t, c, "apple", client.ErrStale)
	if _, err := c.Root(t.Context()); !errors.Is(err, client.ErrStale) {
		t.Errorf("Root: got %v, want ErrStale", err)
	}
	wantValue(t, c, "apple", "red", client.AtEpoch(epoch))
	wantValue(t, f.client(client.Options{MaxRootAge: 2 * time.Hour}), "apple", "red")
}

func TestForkIsRejected(t *testing.T) {
	f := newFake(t, fruit)
	c := f.client(client.Options{})
	known := must(c.Root(t.Context()))
	fork := newHistory(t)
	for range 5 {
		fork.seal(t, verify.Header{Time: time.Now().Add(time.Second)}, f.shards.Routes, map[string]string{"apple": "forked"})
	}
	f.setAll(faults{history: fork})
	wantError(t, c, "apple", client.ErrBadProof)
	wantError(t, c, "apple", client.ErrBadProof, client.AtEpoch(0))
	wantError(t, f.client(client.Options{KnownRoot: known.Bytes()}), "apple", client.ErrBadProof)
	wantValue(t, f.client(client.Options{}), "apple", "forked") // It is well signed.
}

func TestReadsFollowMovesAndSurviveAFalseMap(t *testing.T) {
	f := newFake(t, fruit)
	f.setAll(faults{lieOfMap: func(m *wire.Map) {
		m.Version = 1 << 40
		for i := range m.Routes {
			m.Routes[i].Primary, m.Routes[i].Members = 4, nil
		}
	}})
	c := f.client(client.Options{})
	wantValue(t, c, "plum", "blue")

	f.setAll(faults{})
	c = f.client(client.Options{})
	wantValue(t, c, "plum", "blue")
	f.place([]wire.Peer{4}, "g", "p")
	if a := wantValue(t, c, "plum", "blue"); a.Node != f.nodes[3].reads.URL {
		t.Errorf("the answer is from %s, want the new holder", a.Node)
	}
}

func TestWaitingReadsShareRequests(t *testing.T) {
	f := newFake(t, fruit)
	c := f.client(client.Options{})
	old := wantValue(t, c, "kiwi", "green").Epoch
	f.put(map[string]string{"kiwi": "gold"})
	f.setAll(faults{stall: httpwire.PathKey})
	var group sync.WaitGroup
	for i := range 100 {
		group.Go(func() {
			want, options := "gold", []client.ReadOption(nil)
			if i%2 == 0 {
				want, options = "green", append(options, client.AtEpoch(old))
			}
			if a, err := c.Get(t.Context(), []byte("kiwi"), options...); err != nil || string(a.Value) != want {
				t.Errorf("got %+v, %v, want %q", a, err, want)
			}
		})
	}
	// Reads have queued for as long as it took to hedge some of them twice.
	f.await(t.Context(), func() bool {
		return min(f.nodes[1].requests[httpwire.PathKey], f.nodes[2].requests[httpwire.PathKey]) >= 4
	})
	f.setAll(faults{})
	group.Wait()
	if batches := f.nodes[0].count(httpwire.PathKeys) + f.nodes[1].count(httpwire.PathKeys) + f.nodes[2].count(httpwire.PathKeys); batches == 0 {
		t.Errorf("no reads were batched")
	}
}

func TestMirrorsShareTheReads(t *testing.T) {
	f := newFake(t, fruit)
	f.setAll(faults{lieOfMap: func(m *wire.Map) { m.Routes[0].Members, m.Routes[0].Caches = []wire.Peer{1, 2}, []wire.Peer{3} }})
	c := f.client(client.Options{})
	must(0, c.ReplaceMap(t.Context()))
	// A busy machine makes a node stall, which rightly costs it its reads for a while.
	from := map[string]int{}
	for began, reads := time.Now(), 0; len(from) != 3 || slices.Min(slices.Collect(maps.Values(from))) <= reads/10; reads++ {
		if time.Since(began) > time.Minute {
			t.Fatalf("the answers came from %v, want over a tenth from each of three nodes", from)
		}
		c.PretendEquallyNear()
		from[wantValue(t, c, "apple", "red", client.Unchecked()).Node]++
	}
}

func alphabet() map[string]string {
	records := map[string]string{}
	for letter := 'a'; letter <= 'z'; letter++ {
		records[string(letter)] = strings.ToUpper(string(letter))
	}
	return records
}

// scan returns the keys of a range, after checking its receipt. It calls between
// after each segment.
func scan(t *testing.T, c *client.Client, q verify.Question, between func(), options ...client.ReadOption) (string, error) {
	t.Helper()
	receipt := &verify.Receipt{Question: q}
	var keys []byte
	records := 0
	for s, err := range c.Range(t.Context(), q, options...) {
		if err != nil {
			return string(keys), err
		}
		for _, r := range s.Records {
			keys, records = append(keys, r.Key...), records+1
		}
		s.AddTo(receipt)
		between()
	}
	if claim, err := c.Verifier().CheckReceipt(receipt); err != nil || len(claim.Range.Records) != records {
		t.Errorf("the receipt of %+v gives %+v, %v", q, claim, err)
	}
	return string(keys), nil
}

func TestRangeSpansShardsAtOneEpoch(t *testing.T) {
	f := newFake(t, alphabet())
	all := strings.Join(slices.Sorted(maps.Keys(alphabet())), "")
	c := f.client(client.Options{})
	epoch := must(c.Root(t.Context())).Epoch
	for _, fences := range [][]string{{"g", "p"}, {"b", "e", "g", "k", "p", "q", "x"}} {
		f.place([]wire.Peer{1, 2, 3}, fences...)
		must(c.Layout(t.Context()))
		for _, limit := range []int{0, 1, 3, 5, 6, 7, 14, 15, 16, 26, 27} {
			want := all
			if limit > 0 {
				want = all[:min(limit, len(all))]
			}
			if got, err := scan(t, c, verify.Question{Limit: limit}, func() {}, client.AtEpoch(epoch)); got != want || err != nil {
				t.Errorf("fences %v, limit %d: got %q, %v, want %q", fences, limit, got, err, want)
			}
		}
	}
	n := 0
	grow := func() { n++; f.put(map[string]string{fmt.Sprint("q", n): ""}) }
	if got, err := scan(t, c, verify.Question{Start: []byte("e"), End: []byte("s"), KeysOnly: true}, grow); got != all[4:18] || err != nil {
		t.Errorf("while records are added: got %q, %v, want %q", got, err, all[4:18])
	}
}

func TestAShortRangeShowsAWriteInItsLaterShard(t *testing.T) {
	f := newFake(t, fruit)
	c := f.client(client.Options{})
	if r := must(c.Put(t.Context(), []byte("pear"), nil)); r.Outcome != client.Sealed {
		t.Fatalf("got %+v", r)
	}
	f.nodes[0].set(faults{lag: 1})
	if got, err := scan(t, c, verify.Question{Start: []byte("h"), Limit: 2}, func() {}); got != "kiwipear" || err != nil {
		t.Errorf("got %q, %v, want kiwi and pear", got, err)
	}
}

func TestRangeFailsRatherThanSkips(t *testing.T) {
	f := newFake(t, alphabet())
	c := f.client(client.Options{})
	last := f.states[1].segment(proof.Question{Start: []byte("y")})
	got, err := scan(t, c, verify.Question{}, func() { f.setAll(faults{doctor: func(a *httpwire.Answer) { a.Proof = last }}) })
	if got != "abc" || !errors.Is(err, client.ErrBadProof) {
		t.Errorf("got %q, %v, want abc and ErrBadProof", got, err)
	}
}

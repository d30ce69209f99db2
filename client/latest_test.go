package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// The TypeScript client has the same cases, in js/test/latest.test.js.

func TestRetiredSealersCannotSignTheLatestRoot(t *testing.T) {
	f := newFake(t, fruit)
	f.replaceSealer()
	succession := f.put(map[string]string{"apple": "new"})
	f.config.RegistryKey = f.key.Bytes()
	// The last epoch that the retired sealer may sign is the one before the succession.
	forged := newHistory(t)
	for range succession {
		forged.seal(t, verify.Header{Time: time.Now()}, f.shards.Routes, map[string]string{"apple": "forged"})
	}
	f.setAll(faults{history: forged})
	wantError(t, f.client(client.Options{}), "apple", client.ErrStale, client.FromNode(f.nodes[0].reads.URL))
	if s, err := f.client(client.Options{}).Root(t.Context()); !errors.Is(err, client.ErrStale) {
		t.Errorf("Root: got %+v, %v, want ErrStale", s, err)
	}
	f.setAll(faults{})
	wantValue(t, f.client(client.Options{}), "apple", "new")
}

func TestNoLatestReadIsOlderThanWhatTheCallerWasShownOrGave(t *testing.T) {
	for name, show := range map[string]func(*testing.T, *fake, *client.Client) *client.Client{
		"a watch step": func(t *testing.T, _ *fake, c *client.Client) *client.Client {
			must(must(c.Watch(t.Context(), client.WatchOptions{RootsOnly: true}, client.AtEpoch(1))).Next(t.Context()))
			return c
		},
		"a saved watch": func(t *testing.T, f *fake, c *client.Client) *client.Client {
			c.ResumeWatch(must(f.client(client.Options{}).Watch(t.Context(), client.WatchOptions{RootsOnly: true})).State(), false)
			return c
		},
		"a root": func(t *testing.T, _ *fake, c *client.Client) *client.Client {
			must(c.Root(t.Context()))
			return c
		},
		"a known root's checkpoint": func(_ *testing.T, f *fake, _ *client.Client) *client.Client {
			return f.client(client.Options{KnownRoot: f.underNewest(0).Bytes()})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFake(t, fruit)
			c := f.client(client.Options{})
			wantValue(t, c, "apple", "red")
			f.put(map[string]string{"apple": "new"})
			c = show(t, f, c)
			f.setAll(faults{lag: 1})
			wantError(t, c, "apple", client.ErrStale)
			f.nodes[2].set(faults{})
			wantValue(t, c, "apple", "new")
		})
	}
}

func TestReadsFromNamedNodesNeverGoBack(t *testing.T) {
	f := newFake(t, fruit)
	c := f.client(client.Options{})
	near, far := client.FromNode(f.nodes[0].reads.URL), client.FromNode(f.nodes[1].reads.URL)
	wantValue(t, c, "apple", "red", near)
	f.put(map[string]string{"apple": "new"})
	wantValue(t, c, "apple", "new", near)
	f.nodes[1].set(faults{lag: 1})
	wantError(t, c, "apple", client.ErrStale, far)
}

func TestARootDatedFarAheadIsNotTheLatest(t *testing.T) {
	f := newFake(t, fruit)
	f.clock = func() time.Time { return time.Now().Add(time.Hour) }
	epoch := f.put(nil)
	c := f.client(client.Options{})
	wantError(t, c, "apple", client.ErrStale)
	wantValue(t, c, "apple", "red", client.AtEpoch(epoch))
	wantValue(t, f.client(client.Options{MaxRootAge: 2 * time.Hour}), "apple", "red")
}

func TestARootAgesFromWhenItWasFirstSeen(t *testing.T) {
	const maxAge = 500 * time.Millisecond
	f := newFake(t, fruit)
	c := f.client(client.Options{MaxRootAge: maxAge})
	due := time.Now().Add(2 * maxAge)
	f.clock = func() time.Time { return due }
	wantValue(t, c, "apple", "red", client.AtEpoch(f.put(nil)))
	time.Sleep(max(time.Until(due), maxAge))
	wantError(t, c, "apple", client.ErrStale)
}

func falselyAcknowledge(outcome wire.Outcome, reason wire.Reason) treatment {
	return func([]wire.Write, func() []wire.Result) []wire.Result {
		return []wire.Result{{Outcome: outcome, Reason: reason, Epoch: 1 << 40}}
	}
}

func TestAFalseAcknowledgementBlocksNoRead(t *testing.T) {
	for _, lie := range []treatment{
		falselyAcknowledge(wire.Sealed, 0), falselyAcknowledge(wire.Superseded, 0), falselyAcknowledge(wire.Refused, wire.ConditionFailed),
	} {
		f := newFake(t, fruit)
		attempts := 0
		f.nodes[0].set(faults{lies: true, write: func(writes []wire.Write, apply func() []wire.Result) []wire.Result {
			if attempts++; attempts > 2 {
				return apply()
			}
			return lie(writes, apply)
		}})
		c := f.client(client.Options{WritePatience: -1})
		if got := must(c.Put(t.Context(), []byte("apple"), []byte("lost"))); got.Outcome != client.Refused || got.Reason != client.Unconfirmed {
			t.Errorf("got %+v, want refused and unconfirmed", got)
		}
		wantValue(t, c, "apple", "red")
		if got, err := scan(t, c, verify.Question{Start: []byte("h")}, func() {}); got != "kiwiplum" || err != nil {
			t.Errorf("Range: got %q, %v", got, err)
		}

		// With patience the write is sent again, and its true acknowledgement counts.
		c = f.client(client.Options{WritePatience: time.Minute})
		if got := must(c.Put(t.Context(), []byte("apple"), []byte("mine"))); got.Outcome != client.Sealed {
			t.Errorf("got %+v, want sealed", got)
		}
		f.setAll(faults{lag: 1})
		wantError(t, c, "apple", client.ErrStale)
		if s, err := c.Root(t.Context()); !errors.Is(err, client.ErrStale) {
			t.Errorf("Root: got %+v, %v, want ErrStale", s, err)
		}
		f.setAll(faults{})
		wantValue(t, c, "apple", "mine")
	}
}

func TestAWriteThatWaitsForItsProofEndsWhenTheCallerDoes(t *testing.T) {
	f := newFake(t, nil)
	c := f.client(client.Options{ReadTimeout: time.Hour})
	must(c.Put(t.Context(), []byte("k"), nil))
	f.nodes[0].set(script(func(_ []wire.Write, apply func() []wire.Result) []wire.Result {
		for _, n := range f.nodes {
			n.faults.stall, n.faults.provesNothing = httpwire.PathOutcomes, true
		}
		return apply()
	}))
	ctx, end := context.WithCancel(t.Context())
	defer end()
	go func() {
		f.await(ctx, func() bool { return f.applied == 2 && f.nodes[0].requests[httpwire.PathOutcomes] > 0 })
		end()
	}()
	if got := must(c.Put(ctx, []byte("k"), nil)); got.Outcome != client.Unknown || got.Reason != client.Canceled {
		t.Errorf("got %+v, want unknown and canceled", got)
	}
}

func TestANewRootIsKeptFromAClientThatHasJustReadTheEpochBefore(t *testing.T) {
	f := newFake(t, fruit)
	c := f.client(client.Options{})
	wantValue(t, c, "apple", "red")
	epoch := f.put(map[string]string{"apple": "new"})
	f.nodes[0].set(faults{lag: 1})
	began := time.Now()
	wantValue(t, c, "apple", "red", client.FromNode(f.nodes[0].reads.URL))
	if root := must(c.Root(t.Context(), client.MinEpoch(epoch))); root.Epoch != epoch || time.Since(began) < client.ArrivalGap {
		t.Errorf("got epoch %d after %v, want %d after at least %v", root.Epoch, time.Since(began), epoch, client.ArrivalGap)
	}
	wantValue(t, c, "apple", "new")
}

package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
)

// A treatment is how a primary treats one attempt.
type treatment func(writes []wire.Write, apply func() []wire.Result) []wire.Result

func honest(_ []wire.Write, apply func() []wire.Result) []wire.Result { return apply() }

func lostRequest([]wire.Write, func() []wire.Result) []wire.Result { return nil }

func lostReply(_ []wire.Write, apply func() []wire.Result) []wire.Result {
	apply()
	return nil
}

func silent([]wire.Write, func() []wire.Result) []wire.Result { return []wire.Result{} }

func answer(outcome wire.Outcome, reason wire.Reason) treatment {
	return func(writes []wire.Write, _ func() []wire.Result) []wire.Result {
		return slices.Repeat([]wire.Result{{Outcome: outcome, Reason: reason}}, len(writes))
	}
}

// script takes one treatment for each attempt, and repeats the last.
func script(steps ...treatment) faults {
	return faults{write: func(writes []wire.Write, apply func() []wire.Result) []wire.Result {
		next := steps[0]
		if len(steps) > 1 {
			steps = steps[1:]
		}
		return next(writes, apply)
	}}
}

func TestOutcomes(t *testing.T) {
	noQuorum, tooOld := answer(wire.Refused, wire.NoQuorum), answer(wire.Unknown, wire.IDTooOld)
	for _, test := range []struct {
		name    string
		steps   []treatment
		outcome client.Outcome
		reason  client.Reason
		applied int
	}{
		{"sealed", []treatment{honest}, client.Sealed, "", 1},
		{"superseded", []treatment{answer(wire.Superseded, 0)}, client.Superseded, "", 0},
		{"overload passes", []treatment{answer(wire.Refused, wire.Overloaded), honest}, client.Sealed, "", 1},
		{"a lost reply is applied once", []treatment{lostReply, honest}, client.Sealed, "", 1},
		{"a lost request", []treatment{lostRequest, honest}, client.Sealed, "", 1},
		{"no result", []treatment{silent, honest}, client.Sealed, "", 1},
		{"only refusals", []treatment{noQuorum}, client.Refused, client.NoQuorum, 0},
		{"an objection is only a node's word", []treatment{answer(wire.Refused, wire.Forbidden), honest}, client.Sealed, "", 1},
		{"refusals hide no write whose reply was lost", []treatment{lostReply, noQuorum}, client.Sealed, "", 1},
		{"a proof ends a doubt", []treatment{answer(wire.Unknown, wire.TimedOut), noQuorum}, client.Refused, client.NoQuorum, 0},
		{"a failed condition settles a doubt", []treatment{lostRequest, answer(wire.Refused, wire.ConditionFailed)}, client.Refused, client.ConditionFailed, 0},
		{"R7: an id that is called old", []treatment{tooOld, honest}, client.Sealed, "", 1},
		{"R7: an id in doubt that is called old", []treatment{lostReply, tooOld, honest}, client.Sealed, "", 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := newFake(t, nil)
			f.nodes[0].set(script(test.steps...))
			patience := time.Minute
			if test.reason == client.NoQuorum || strings.HasPrefix(test.name, "refusals hide") {
				patience = 700 * time.Millisecond
			}
			got := must(f.client(client.Options{WritePatience: patience}).Write(t.Context(), client.Write{Key: []byte("k"), IfAbsent: true}))[0]
			f.mu.Lock()
			defer f.mu.Unlock()
			if got.Outcome != test.outcome || got.Reason != test.reason || f.applied != test.applied {
				t.Errorf("got %+v, applied %d times; want %v, %q, %d times", got, f.applied, test.outcome, test.reason, test.applied)
			}
		})
	}
}

func TestRetryOfIsAppliedOnce(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	w := client.Write{Key: []byte("k"), Value: []byte("v"), IfAbsent: true}
	for _, step := range []struct {
		treatment
		want client.Outcome
	}{{lostReply, client.Unknown}, {answer(wire.Refused, wire.NoQuorum), client.Unknown}, {honest, client.Sealed}} {
		f.setAll(faults{write: step.treatment, provesNothing: step.want == client.Unknown})
		got := must(f.client(client.Options{WritePatience: -1}).Write(t.Context(), w))[0]
		if got.Outcome != step.want {
			t.Fatalf("got %+v, want %v", got, step.want)
		}
		w.RetryOf = must(client.ParseRequestID(got.ID.String()))
	}
	if f.applied != 1 {
		t.Errorf("applied %d times, want once", f.applied)
	}
}

func TestResendOfKeepsTheIDAndStaysRefused(t *testing.T) {
	f := newFake(t, nil)
	f.nodes[0].set(script(answer(wire.Refused, wire.Overloaded), answer(wire.Refused, wire.Overloaded), honest))
	w := client.Write{Key: []byte("k"), Value: []byte("v")}
	for i, want := range []client.Outcome{client.Refused, client.Refused, client.Sealed} {
		got := must(f.client(client.Options{WritePatience: -1}).Write(t.Context(), w))[0]
		if got.Outcome != want || i > 0 && (got.ID.Epoch != w.ResendOf.Epoch || got.ID.Nonce != w.ResendOf.Nonce) {
			t.Fatalf("got %+v, want %v under the id %v", got, want, w.ResendOf)
		}
		w.ResendOf = got.ID
	}
}

func TestWriteFollowsAFailover(t *testing.T) {
	f := newFake(t, nil)
	f.nodes[0].set(faults{stall: httpwire.PathWrites})
	go func() {
		f.await(t.Context(), func() bool { return f.nodes[0].requests[httpwire.PathWrites] > 0 })
		f.place([]wire.Peer{2, 1, 3}, "g", "p")
	}()
	// The request to the old primary would time out only after this.
	ctx, cancel := context.WithTimeout(t.Context(), httpwire.DefaultWait)
	defer cancel()
	if got := must(f.client(client.Options{}).Put(ctx, []byte("k"), nil)); got.Outcome != client.Sealed {
		t.Errorf("got %+v, want sealed", got)
	}
}

func TestWriteToADeadPrimaryIsRefusedUntilItsSuccessorComes(t *testing.T) {
	f := newFake(t, nil)
	f.nodes[0].kill()
	c := f.client(client.Options{WritePatience: -1})
	if got := must(c.Put(t.Context(), []byte("k"), nil)); got.Outcome != client.Refused || got.Reason != client.Unreachable {
		t.Errorf("got %+v, want refused as unreachable", got)
	}
	c = f.client(client.Options{WritePatience: time.Millisecond})
	if got := must(c.Put(t.Context(), []byte("k"), nil)); got.Outcome != client.Refused || got.Reason != client.Unreachable {
		t.Errorf("with both backups up: got %+v, want refused as unreachable", got)
	}
	f.nodes[1].kill()
	f.nodes[2].set(script(answer(wire.Refused, wire.NoQuorum)))
	c = f.client(client.Options{WritePatience: time.Millisecond})
	if got := must(c.Put(t.Context(), []byte("k"), nil)); got.Outcome != client.Refused || got.Reason != client.NoQuorum {
		t.Errorf("with one backup up: got %+v, want refused for no quorum", got)
	}
	f.nodes[2].set(faults{})
	c = f.client(client.Options{})
	must(c.Layout(t.Context()))
	f.place([]wire.Peer{3, 2}, "g", "p")
	if got := must(c.Put(t.Context(), []byte("k"), nil)); got.Outcome != client.Sealed {
		t.Errorf("got %+v, want sealed", got)
	}
}

func TestWritesEndWhenTheCallerDoes(t *testing.T) {
	for _, closing := range []bool{false, true} {
		f := newFake(t, nil)
		f.nodes[0].set(faults{stall: httpwire.PathWrites})
		c := f.client(client.Options{WritePatience: time.Hour})
		ctx, end := context.WithCancel(t.Context())
		defer end()
		if closing {
			end = c.Close
		}
		go func() {
			f.await(ctx, func() bool { return f.nodes[0].requests[httpwire.PathWrites] > 0 })
			end()
		}()
		if got := must(c.Put(ctx, []byte("k"), nil)); got.Outcome != client.Unknown || got.Reason != client.Canceled {
			t.Errorf("closing %v: got %+v, want unknown and canceled", closing, got)
		}
	}
}

func TestBadWritesAreRefusedAlone(t *testing.T) {
	f := newFake(t, nil)
	results := must(f.client(client.Options{}).Write(t.Context(),
		client.Write{},
		client.Write{Key: make([]byte, client.MaxKeyBytes+1)},
		client.Write{Key: []byte("k"), Value: make([]byte, client.MaxValueBytes+1)},
		client.Write{Key: []byte("k"), IfAbsent: true, IfValueHash: new([32]byte)},
		client.Write{Key: make([]byte, client.MaxKeyBytes), Value: make([]byte, client.MaxValueBytes)}))
	for i, got := range results[:4] {
		if got.Outcome != client.Refused || got.Reason != client.BadInput || got.Detail == "" {
			t.Errorf("write %d: got %+v, want refused as bad input", i, got)
		}
	}
	if results[4].Outcome != client.Sealed {
		t.Errorf("the largest write: got %+v, want sealed", results[4])
	}
}

func TestCredentials(t *testing.T) {
	f := newFake(t, nil)
	f.config.Certificate = string(pkitest.NewAuthority(t).KeyPair(t, pki.Identity{Role: pki.Publisher, Name: "stranger"}).PEM())
	if _, err := client.New(f.config, client.Options{}); err == nil {
		t.Errorf("another registry's certificate was accepted")
	}
	f.config.Certificate = ""
	if _, err := f.client(client.Options{}).Put(t.Context(), []byte("k"), nil); !errors.Is(err, client.ErrReadOnly) {
		t.Errorf("got %v, want ErrReadOnly", err)
	}
}

func TestSubmitBatchesWithinItsMemory(t *testing.T) {
	f := newFake(t, nil)
	c := f.client(client.Options{MaxPendingBytes: 1}) // The least allowed holds under half of these.
	writes := make([]client.Write, 3000)
	for i := range writes {
		writes[i] = client.Write{Key: fmt.Appendf(nil, "%c%d", 'a'+i%26, i), Value: make([]byte, 5000)}
	}
	var mu sync.Mutex
	sealed, ids := 0, map[client.RequestID]bool{}
	all := make(chan struct{})
	err := c.Submit(t.Context(), writes, func(_ int, r client.Result) {
		mu.Lock()
		defer mu.Unlock()
		if ids[r.ID] = true; r.Outcome != client.Sealed {
			t.Errorf("got %+v, want sealed", r)
		}
		if sealed++; sealed == len(writes) {
			close(all)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	mu.Lock()
	if sealed < len(writes)/2 {
		t.Errorf("Submit returned with %d writes still pending", len(writes)-sealed)
	}
	mu.Unlock()
	<-all
	if requests := f.nodes[0].count(httpwire.PathWrites); len(ids) != len(writes) || len(f.records) != len(writes) || requests > 30 {
		t.Errorf("%d writes made %d ids, %d records and %d requests", len(writes), len(ids), len(f.records), requests)
	}
}

// BenchmarkSubmit measures the client alone: the primary applies nothing.
func BenchmarkSubmit(b *testing.B) {
	f := newFake(b, nil)
	f.nodes[0].set(script(answer(wire.Sealed, 0)))
	c := f.client(client.Options{MaxPendingBytes: 64 << 20})
	writes := make([]client.Write, 1000)
	for i := range writes {
		writes[i] = client.Write{Key: fmt.Appendf(nil, "%032d", i), Value: make([]byte, 200)}
	}
	var pending sync.WaitGroup
	b.ReportAllocs()
	b.ResetTimer()
	for left := b.N; left > 0; left -= len(writes) {
		batch := writes[:min(left, len(writes))]
		pending.Add(len(batch))
		if err := c.Submit(b.Context(), batch, func(int, client.Result) { pending.Done() }); err != nil {
			b.Fatal(err)
		}
	}
	pending.Wait()
}

package client_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/signing"
)

// answerParts checks each part as a primary would, and applies none.
func (n *fakeNode) answerParts(number uint64, parts []wire.Txn) (runs []httpwire.Run, _ httpwire.Proven) {
	checker := must(signing.NewChecker([]byte(n.config.CA), 20<<20))
	n.mu.Lock()
	defer n.mu.Unlock()
	var claims []claim
	var results []wire.Result
	for i := range parts {
		part, result := &parts[i], wire.Result{Outcome: wire.Sealed, Epoch: uint64(len(n.states) - 1)}
		if err := part.Validate(); err != nil || checker.CheckTxns([]*wire.Txn{part})[0] == nil {
			n.t.Errorf("the client sent a part that is unsigned or invalid (%v): %+v", err, part)
			return nil, httpwire.Proven{}
		}
		if r := n.route(part.Own()[0].Key); r.Primary != n.id || !part.Serves(r.Lo, r.Hi) {
			result = wire.Result{Outcome: wire.Refused, Reason: wire.NotPrimary}
		} else if n.parts = append(n.parts, *part); n.faults.part != nil {
			result = n.faults.part(part)
		}
		claims, results = append(claims, claimOf(part)), append(results, result)
	}
	proven := n.bearOut(claims, results)
	for i, result := range results {
		runs = append(runs, httpwire.Run{Message: number, First: uint32(i), Count: 1, Result: result})
	}
	return runs, proven
}

func puts(keys ...string) (t client.Txn) {
	for _, key := range keys {
		t.Writes = append(t.Writes, client.Write{Key: []byte(key), Value: []byte("value of " + key)})
	}
	return t
}

func isOf(id wire.RequestID, r client.Result) bool {
	return id.Epoch == r.ID.Epoch && id.Nonce == r.ID.Nonce
}

func refusal(reason wire.Reason) wire.Result {
	return wire.Result{Outcome: wire.Refused, Reason: reason}
}

// byFirstKey gives each shard's part one result for each attempt, and repeats the last.
func byFirstKey(results map[string][]wire.Result) faults {
	return faults{part: func(part *wire.Txn) wire.Result {
		key := string(part.Own()[0].Key)
		next := results[key][0]
		if len(results[key]) > 1 {
			results[key] = results[key][1:]
		}
		return next
	}}
}

func TestATransactionEndsInOneOutcome(t *testing.T) {
	type attempts = []wire.Result
	sealed, timedOut := wire.Result{Outcome: wire.Sealed, Epoch: 1}, wire.Result{Reason: wire.TimedOut}
	conflict, noQuorum := refusal(wire.Conflict), refusal(wire.NoQuorum)
	failed := wire.Result{Outcome: wire.Refused, Reason: wire.ConditionFailed, Epoch: 1}
	for _, test := range []struct {
		name    string
		a, z    attempts
		retry   bool
		outcome client.Outcome
		reason  client.Reason
	}{
		{"sealed", attempts{sealed}, attempts{sealed}, false, client.Sealed, ""},
		{"one shard's word settles it", attempts{timedOut}, attempts{noQuorum, sealed}, false, client.Sealed, ""},
		{"a failed condition settles it", attempts{timedOut}, attempts{failed}, false, client.Refused, client.ConditionFailed},
		{"a conflict is retried", attempts{conflict, sealed}, attempts{conflict, sealed}, false, client.Sealed, ""},
		{"only conflicts", attempts{conflict}, attempts{conflict}, false, client.Refused, client.Conflict},
		{"the cause of a conflict", attempts{conflict}, attempts{noQuorum}, false, client.Refused, client.NoQuorum},
		{"a proof ends the doubt at another shard", attempts{timedOut, conflict}, attempts{noQuorum}, false, client.Refused, client.NoQuorum},
		{"none ends that of an id which anyone may sign", attempts{conflict}, attempts{conflict}, true, client.Unknown, client.Conflict},
		{"an objection hides behind no conflict", attempts{refusal(wire.Forbidden)}, attempts{conflict}, false, client.Refused, client.Forbidden},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f, txn, patience := newFake(t, nil), puts("a", "z"), time.Minute
			f.nodes[0].set(byFirstKey(map[string]attempts{"a": test.a, "z": test.z}))
			if test.reason != "" && test.reason != client.ConditionFailed {
				patience = 500 * time.Millisecond
			}
			if test.retry {
				txn.RetryOf = client.RequestID{Nonce: [16]byte{7}}
			}
			got := must(f.client(client.Options{WritePatience: patience}).Commit(t.Context(), txn))
			if got.Outcome != test.outcome || got.Reason != test.reason || test.retry && got.ID != txn.RetryOf {
				t.Errorf("got %+v, want %v, %q", got, test.outcome, test.reason)
			}
			f.mu.Lock()
			defer f.mu.Unlock()
			for _, part := range f.parts {
				if part.Digest() != f.parts[0].Digest() || !isOf(part.ID, got) {
					t.Errorf("the parts %+v and %+v differ", part, f.parts[0])
				}
			}
		})
	}
}

func TestAPartThatHasWaitedLongStillGetsTimeForAFailover(t *testing.T) {
	const patience = time.Second
	f, attempts := newFake(t, nil), 0
	f.setAll(faults{part: func(*wire.Txn) wire.Result {
		if attempts++; attempts > 1 {
			return wire.Result{Outcome: wire.Sealed, Epoch: 1}
		}
		time.Sleep(patience)
		return refusal(wire.NotPrimary)
	}})
	if got := must(f.client(client.Options{WritePatience: patience}).Commit(t.Context(), puts("a"))); got.Outcome != client.Sealed {
		t.Errorf("got %+v", got)
	}
}

func TestPartsFollowTheMap(t *testing.T) {
	for name, fences := range map[string][]string{"a split": {"b", "g", "p"}, "wider shards": {"x"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFake(t, nil)
			c := f.client(client.Options{})
			must(c.Put(t.Context(), []byte("k"), nil))
			f.place([]wire.Peer{2, 3, 1}, fences...)
			// It is sealed once every operation has come.
			seen := map[string]bool{}
			f.setAll(faults{part: func(part *wire.Txn) wire.Result {
				for _, op := range part.Own() {
					seen[string(op.Key)] = true
				}
				if len(seen) < len(part.Ops) {
					return refusal(wire.Conflict)
				}
				return wire.Result{Outcome: wire.Sealed, Epoch: 1}
			}})
			txn := puts("z", "a", "h")
			txn.Checks = []client.Check{{Key: []byte("c")}}
			if got := must(c.Commit(t.Context(), txn)); got.Outcome != client.Sealed {
				t.Errorf("got %+v", got)
			}
		})
	}
}

func TestACheckOfAWrittenKeyBecomesItsCondition(t *testing.T) {
	f := newFake(t, map[string]string{"a": "old"})
	c, txn := f.client(client.Options{}), puts("a", "b")
	for _, key := range []string{"a", "b", "c"} {
		txn.Checks = append(txn.Checks, client.Unchanged(must(c.Get(t.Context(), []byte(key)))))
	}
	must(c.Commit(t.Context(), txn))
	f.mu.Lock()
	defer f.mu.Unlock()
	want := wire.Txn{ID: f.parts[0].ID, Ops: []wire.Op{
		{Key: []byte("a"), Value: []byte("value of a"), Condition: wire.IfValueHash, ValueHash: sha256.Sum256([]byte("old"))},
		{Key: []byte("b"), Value: []byte("value of b"), Condition: wire.IfAbsent},
		{Kind: wire.OpCheck, Key: []byte("c"), Condition: wire.IfAbsent},
	}}
	if f.parts[0].Digest() != want.Digest() {
		t.Errorf("got %+v, want %+v", f.parts[0], want)
	}
}

func TestABadTransactionIsNotSent(t *testing.T) {
	f := newFake(t, nil)
	c, id := f.client(client.Options{}), client.RequestID{Epoch: 1}
	for want, change := range map[string]func(*client.Txn){
		"writes nothing":   func(x *client.Txn) { x.Writes, x.Checks = nil, []client.Check{{Key: []byte("a")}} },
		`key "a" twice`:    func(x *client.Txn) { x.Writes = append(x.Writes, x.Writes[0]) },
		`key "z" twice`:    func(x *client.Txn) { x.Checks = []client.Check{{Key: []byte("z")}, {Key: []byte("z")}} },
		"one condition":    func(x *client.Txn) { x.Writes[0].IfAbsent, x.Writes[0].IfValueHash = true, new([32]byte) },
		"no id of its own": func(x *client.Txn) { x.Writes[0].RetryOf = id },
		"different ids":    func(x *client.Txn) { x.RetryOf, x.ResendOf = id, client.RequestID{Epoch: 2} },
		"two different conditions": func(x *client.Txn) {
			x.Writes[0].IfAbsent, x.Checks = true, []client.Check{{Key: []byte("a"), ValueHash: new([32]byte)}}
		},
		"at most 2097152": func(x *client.Txn) {
			x.Writes[0].Value, x.Writes[1].Value = make([]byte, client.MaxValueBytes), make([]byte, client.MaxValueBytes)
		},
		"has 129 keys": func(x *client.Txn) {
			for i := range client.MaxTxnKeys - 1 {
				x.Checks = append(x.Checks, client.Check{Key: fmt.Append(nil, i)})
			}
		},
	} {
		txn := puts("a", "z")
		change(&txn)
		got := must(c.Commit(t.Context(), txn))
		// A retry that is not sent says nothing of the attempt that it repeats.
		if (got.Outcome == client.Refused) == (txn.RetryOf == id) || got.Reason != client.BadInput || !strings.Contains(got.Detail, want) {
			t.Errorf("got %+v, want %q", got, want)
		}
	}
	if len(f.parts) > 0 {
		t.Errorf("a node got %+v", f.parts)
	}
}

func TestTransactionsAndWritesShareLittleRoom(t *testing.T) {
	f := newFake(t, nil)
	c := f.client(client.Options{MaxPendingBytes: 1})
	var all sync.WaitGroup
	for i := range 12 {
		all.Go(func() {
			txn := puts("a", "h", "z")
			txn.Writes[i%3].Value = make([]byte, client.MaxValueBytes)
			results := append(must(c.Write(t.Context(), puts("b", "y").Writes...)), must(c.Commit(t.Context(), txn)))
			if slices.ContainsFunc(results, func(r client.Result) bool { return r.Outcome != client.Sealed }) {
				t.Errorf("got %+v", results)
			}
		})
	}
	all.Wait()
}

func TestPartsStayTogetherThoughOneNodeIsSlow(t *testing.T) {
	const txns, valueBytes = 100, 1000
	f := newFake(t, nil)
	f.mu.Lock()
	f.shards.Routes[2].Primary = 2
	f.mu.Unlock()
	came, lead := map[byte]int{}, 0
	count := func(part *wire.Txn) wire.Result {
		came[part.Own()[0].Key[0]]++
		lead = max(lead, came['a']-came['z'])
		return wire.Result{Outcome: wire.Sealed, Epoch: 1}
	}
	f.nodes[0].set(faults{part: func(part *wire.Txn) wire.Result { count(part); return wire.Result{Reason: wire.TimedOut} }})
	f.nodes[1].set(faults{part: count, credit: 4 * valueBytes})
	c := f.client(client.Options{WritePatience: -1, MaxCreditWait: time.Hour})
	must(c.Commit(t.Context(), puts("a", "z")))
	var all sync.WaitGroup
	for range txns {
		all.Go(func() {
			txn := puts("a", "z")
			txn.Writes[1].Value = make([]byte, valueBytes)
			must(c.Commit(t.Context(), txn))
		})
	}
	all.Wait()
	// One part's answer ends a transaction, while the other may still be on its way.
	arriving, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	f.await(arriving, func() bool { return came['a'] > txns })
	f.mu.Lock()
	defer f.mu.Unlock()
	if came['a'] != 1+txns || lead > txns/4 {
		t.Errorf("%v parts came, and one node was up to %d ahead", came, lead)
	}
}

func TestPartsThatWaitHoldUpNoPlainWrite(t *testing.T) {
	f := newFake(t, nil)
	came, written := make(chan struct{}), make(chan struct{})
	f.setAll(faults{credit: 1, part: func(*wire.Txn) wire.Result {
		close(came)
		f.mu.Unlock()
		defer f.mu.Lock()
		<-written
		return wire.Result{Outcome: wire.Sealed, Epoch: 1}
	}})
	c := f.client(client.Options{MaxCreditWait: 5 * time.Second})
	go func() {
		defer close(written)
		<-came
		if got := must(c.Put(t.Context(), []byte("b"), nil)); got.Outcome != client.Sealed || got.Attempts != 1 {
			t.Errorf("got %+v", got)
		}
	}()
	must(c.Commit(t.Context(), puts("a")))
	<-written
}

// The part at "a" waits for a partner that never comes. The other transaction shares only a node with it.
func TestALargePartThatWaitsHoldsUpNoOtherTransaction(t *testing.T) {
	t.Parallel()
	const valueBytes = 1 << 20
	f := newFake(t, nil)
	came, over := make(chan struct{}), make(chan struct{})
	f.setAll(faults{credit: valueBytes, part: func(part *wire.Txn) wire.Result {
		if key := part.Own()[0].Key[0]; key == 'a' || key == 'z' {
			if key == 'a' {
				close(came)
			}
			f.mu.Unlock()
			defer f.mu.Lock()
			<-over
		}
		return wire.Result{Outcome: wire.Sealed, Epoch: 1}
	}})
	c := f.client(client.Options{MaxCreditWait: time.Second})
	large := puts("a", "z")
	large.Writes[0].Value = make([]byte, valueBytes)
	var waiting sync.WaitGroup
	waiting.Go(func() { must(c.Commit(t.Context(), large)) })
	<-came
	if got := must(c.Commit(t.Context(), puts("b"))); got.Outcome != client.Sealed {
		t.Errorf("got %+v", got)
	}
	close(over)
	waiting.Wait()
}

func TestALargePartThatWaitsHoldsUpNoOtherLargeOne(t *testing.T) {
	t.Parallel()
	const valueBytes = 1 << 20
	f := newFake(t, nil)
	came, over := make(chan struct{}), make(chan struct{})
	arrive := sync.OnceFunc(func() { close(came) })
	f.setAll(faults{credit: valueBytes, part: func(part *wire.Txn) wire.Result {
		if len(part.Ops) > 1 {
			arrive()
			f.mu.Unlock()
			defer f.mu.Lock()
			<-over
		}
		return wire.Result{Outcome: wire.Sealed, Epoch: 1}
	}})
	c, stranded, other := f.client(client.Options{MaxCreditWait: time.Second}), puts("a", "z"), puts("b")
	stranded.Writes[0].Value, other.Writes[0].Value = make([]byte, valueBytes), make([]byte, valueBytes)
	var waiting sync.WaitGroup
	waiting.Go(func() {
		defer arrive()
		must(c.Commit(t.Context(), stranded))
	})
	<-came
	if got := must(c.Commit(t.Context(), stranded)); got.Reason != client.Overloaded {
		t.Errorf("another for the same shards got %+v, want no credit", got)
	}
	if got := must(c.Commit(t.Context(), other)); got.Outcome != client.Sealed {
		t.Errorf("got %+v", got)
	}
	close(over)
	waiting.Wait()
}

func TestTransactionsWaitUnsentForAShardThatIsDown(t *testing.T) {
	t.Parallel()
	const txns = 50
	f, down, sentInVain := newFake(t, nil), true, map[wire.RequestID]bool{}
	f.setAll(faults{part: func(part *wire.Txn) wire.Result {
		switch last := part.Ops[len(part.Ops)-1].Key[0]; {
		case !down || last != 'z':
			return wire.Result{Outcome: wire.Sealed, Epoch: 1}
		case part.Own()[0].Key[0] == 'z':
			return refusal(wire.NoQuorum)
		}
		sentInVain[part.ID] = true
		return refusal(wire.Conflict)
	}})
	c := f.client(client.Options{WritePatience: 5 * time.Second})
	commit := func(n int, want client.Reason, keys ...string) {
		var all sync.WaitGroup
		for range n {
			all.Go(func() {
				if got := must(c.Commit(t.Context(), puts(keys...))); got.Reason != want || got.Outcome == client.Unknown {
					t.Errorf("%q: got %+v, want %q", keys, got, want)
				}
			})
		}
		all.Wait()
	}
	commit(1, client.NoQuorum, "a", "z")
	var doomed sync.WaitGroup
	doomed.Go(func() { commit(txns, client.NoQuorum, "a", "z") })
	commit(txns, "", "a", "h")
	doomed.Wait()
	f.mu.Lock()
	if down = false; len(sentInVain) > txns/4 {
		t.Errorf("%d of %d transactions were sent", len(sentInVain), txns)
	}
	f.mu.Unlock()
	commit(txns, "", "a", "z")
}

func TestACanceledTransactionEnds(t *testing.T) {
	f := newFake(t, nil)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f.setAll(faults{part: func(*wire.Txn) wire.Result {
		cancel()
		return wire.Result{Reason: wire.TimedOut}
	}})
	got := must(f.client(client.Options{WritePatience: time.Hour}).Commit(ctx, puts("a", "z")))
	if got.Outcome != client.Unknown || got.Reason != client.Canceled {
		t.Errorf("got %+v", got)
	}
}

func TestAnExpiredIDHoldsBackNoOtherTransaction(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	f.setAll(faults{part: func(part *wire.Txn) wire.Result {
		if part.Own()[0].Key[0] == 'a' {
			return wire.Result{Outcome: wire.Unknown, Reason: wire.IDTooOld}
		}
		return wire.Result{Outcome: wire.Sealed, Epoch: 1}
	}})
	c := f.client(client.Options{WritePatience: -1})
	// A shard whose writes have failed for 3 s is taken to be down.
	for began := time.Now(); time.Since(began) < 3500*time.Millisecond; time.Sleep(50 * time.Millisecond) {
		must(c.Commit(t.Context(), puts("a")))
	}
	if got := must(c.Commit(t.Context(), puts("b"))); got.Outcome != client.Sealed {
		t.Errorf("got %+v", got)
	}
}

// Each would hold the node's credit for epochs.
func TestPartsThatWaitForCreditEndWithTheirTransactions(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	f.setAll(faults{credit: 1, part: func(*wire.Txn) wire.Result { return refusal(wire.Forbidden) }})
	var keys, fences []string
	for key := 'a'; key <= 'z'; key++ {
		keys, fences = append(keys, string(key)), append(fences, string(key))
	}
	f.place([]wire.Peer{1, 2, 3}, fences...)
	if got := must(f.client(client.Options{WritePatience: -1, MaxCreditWait: time.Hour}).Commit(t.Context(), puts(keys...))); got.Outcome != client.Refused || got.Reason != client.Forbidden {
		t.Errorf("got %+v", got)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if sent := len(f.nodes[0].parts); sent == len(keys) {
		t.Errorf("all %d parts were sent, though the first was refused for good", sent)
	}
}

func TestARefusalOfAWideTransactionSaysWhy(t *testing.T) {
	t.Parallel()
	var keys []string
	for i := range wire.MaxTxnKeys {
		keys = append(keys, fmt.Sprintf("%0*d", wire.MaxKeyBytes, i))
	}
	f := newFake(t, nil)
	f.setAll(faults{part: func(*wire.Txn) wire.Result { return refusal(wire.BadInput) }})
	c := f.client(client.Options{WritePatience: -1})
	for _, some := range [][]string{keys[:1], keys} {
		if got := must(c.Commit(t.Context(), puts(some...))); got.Reason != client.BadInput || strings.Contains(got.Detail, "memory") != (len(some) > 1) {
			t.Errorf("with %d keys: got %+v", len(some), got)
		}
	}
}

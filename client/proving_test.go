package client_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
	"github.com/shardroot/shardroot/verify"
)

// keeper returns a primary that calls each write refused, and applies it in the last epoch that its signature allows.
func (f *fake) keeper(t *testing.T) faults {
	return faults{write: func(writes []wire.Write, _ func() []wire.Result) []wire.Result {
		w := writes[0]
		go func() {
			f.await(t.Context(), func() bool {
				due := f.beat >= w.Proof.Group.Deadline+fakeLag
				if due {
					f.decide(w.Key, w.Fingerprint(), wire.Result{Outcome: wire.Sealed})
				}
				return due
			})
		}()
		return []wire.Result{refusal(wire.NoQuorum)}
	}}
}

func TestAWriteThatAPrimaryCalledRefusedAndKeptIsNotReportedRefused(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	f.stopped = true
	f.tick(t, 300*time.Millisecond)
	f.nodes[0].set(f.keeper(t))
	if got := must(f.client(client.Options{WritePatience: -1}).Put(t.Context(), []byte("k"), nil)); got.Outcome != client.Sealed {
		t.Errorf("got %+v, want sealed", got)
	}
}

// The second call has signed a later deadline than the id that the third is given knows of.
func TestARetryUnderAnOlderIDOutwaitsEveryEarlierCall(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	w := client.Write{Key: []byte("k")}
	for range 2 {
		ctx, cancel := context.WithCancel(t.Context())
		appeals := 0
		f.setAll(faults{write: answer(wire.Refused, wire.Overloaded), appeal: func(wire.Write) wire.Result {
			f.mu.Lock()
			defer f.mu.Unlock()
			if appeals++; appeals > 2 {
				cancel()
			}
			return refusal(wire.Expired)
		}})
		got := must(f.client(client.Options{WritePatience: time.Millisecond}).Write(ctx, w))[0]
		if cancel(); got.Outcome != client.Unknown {
			t.Fatalf("got %+v, want unknown", got)
		}
		// A caller may also have kept only the fields that earlier releases had.
		w.RetryOf = client.RequestID{Epoch: got.ID.Epoch, Nonce: got.ID.Nonce}
	}
	f.setAll(faults{write: answer(wire.Refused, wire.NoQuorum)})
	got := must(f.client(client.Options{WritePatience: -1}).Write(t.Context(), w))[0]
	f.mu.Lock()
	defer f.mu.Unlock()
	if highest := slices.Max(f.deadlines); got.Outcome != client.Refused || highest < verify.AppealBeats || f.beat-fakeLag <= highest {
		t.Errorf("got %+v in beat %d, after signatures until %v", got, f.beat, f.deadlines)
	}
}

// After a restore, the ids of the old registry name epochs and deadlines that the new one may not reach for years.
func TestARetryUnderAnIDFromTheFarFutureEnds(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	w := client.Write{Key: []byte("k"), RetryOf: client.RequestID{Epoch: 1 << 40, Deadline: 1 << 40}}
	if got := must(newFake(t, nil).client(client.Options{}).Write(ctx, w))[0]; got.Outcome != client.Unknown || ctx.Err() != nil {
		t.Errorf("got %+v and %v, want unknown before the context ends", got, ctx.Err())
	}
}

func TestAShardWithoutAQuorumGetsNoLaterDeadlineUntilItIsBack(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	f.stopped = true
	f.tick(t, 200*time.Millisecond)
	f.nodes[0].set(faults{write: func(writes []wire.Write, apply func() []wire.Result) []wire.Result {
		// On a busy machine the beats may pass before four attempts have come.
		if deadline := writes[0].Proof.Group.Deadline; (f.beat < deadline+3 || len(f.deadlines) < 4) && len(slices.Compact(append(slices.Clone(f.deadlines), deadline))) == 1 {
			return []wire.Result{refusal(wire.NoQuorum)}
		}
		return apply()
	}})
	got := must(f.client(client.Options{WritePatience: time.Minute}).Put(t.Context(), []byte("k"), nil))
	f.mu.Lock()
	defer f.mu.Unlock()
	if got.Outcome != client.Sealed || len(f.deadlines) < 5 || f.deadlines[3] != f.deadlines[0] || got.ID.Deadline <= f.deadlines[0] {
		t.Errorf("got %+v, after signatures until %v", got, f.deadlines)
	}
}

func TestAPatientWriteGetsANewIDOnlyOnceTheOldOneIsProvenRefused(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	f.stopped = true
	f.tick(t, 50*time.Millisecond)
	var first wire.RequestID
	var highest uint64
	f.nodes[0].set(faults{write: func(writes []wire.Write, apply func() []wire.Result) []wire.Result {
		if w := writes[0]; highest == 0 || w.ID == first {
			first, highest = w.ID, max(highest, w.Proof.Group.Deadline)
			return []wire.Result{refusal(wire.Overloaded)}
		} else if f.beat-fakeLag <= highest {
			t.Errorf("a second id came in beat %d, and the first is signed until %d", f.beat, highest)
		}
		return apply()
	}})
	if got := must(f.client(client.Options{WritePatience: time.Hour}).Put(t.Context(), []byte("k"), nil)); got.Outcome != client.Sealed {
		t.Errorf("got %+v, want sealed", got)
	}
}

func TestNothingIsSentWithoutAFreshRoot(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	f.clock, f.stopped = func() time.Time { return time.Now().Add(-time.Minute) }, true
	f.put(nil)
	f.put(nil)
	for _, n := range f.nodes[1:] { // That one node is an epoch ahead does not show that roots are coming.
		n.set(faults{lag: 1})
	}
	var told atomic.Value
	c := f.client(client.Options{WritePatience: 500 * time.Millisecond, OnWait: func(why client.Reason, _ string) { told.Store(why) }})
	for _, got := range []client.Result{must(c.Put(t.Context(), []byte("k"), nil)), must(c.Commit(t.Context(), puts("a", "z")))} {
		if got.Outcome != client.Refused || got.Reason != client.NoRoot || told.Load() != client.NoRoot {
			t.Errorf("got %+v, after a wait for %v", got, told.Load())
		}
	}
	f.mu.Lock()
	if f.stopped = false; len(f.deadlines) > 0 {
		t.Errorf("%d signatures were sent", len(f.deadlines))
	}
	f.mu.Unlock()
	// The roots are still dated a minute back, so it is this machine's clock that is wrong.
	if got := must(f.client(client.Options{}).Put(t.Context(), []byte("k"), nil)); got.Outcome != client.Sealed {
		t.Errorf("once roots come: got %+v, want sealed", got)
	}
}

func TestAWriteInFlightWhenRootsStopEndsUnknown(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	f.stopped = true
	f.put(nil)
	f.nodes[0].set(script(answer(wire.Refused, wire.NoQuorum)))
	if got := must(f.client(client.Options{WritePatience: -1}).Put(t.Context(), []byte("k"), nil)); got.Outcome != client.Unknown || got.Reason != client.NoRoot {
		t.Errorf("got %+v, want unknown for lack of roots", got)
	}
}

func TestAnIDThatHasEndedIsNotCalledRefused(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	f.nodes[0].set(faults{write: func([]wire.Write, func() []wire.Result) []wire.Result {
		f.passBeats(1)
		f.oldestID = uint64(len(f.states) - 1)
		return nil
	}})
	if got := must(f.client(client.Options{WritePatience: -1}).Put(t.Context(), []byte("k"), nil)); got.Outcome != client.Unknown || got.Reason != client.IDTooOld {
		t.Errorf("got %+v, want unknown since the id is too old", got)
	}
}

func TestAWriteForWhichNoNodeOpensAStreamIsRefusedUnsent(t *testing.T) {
	for code, want := range map[httpwire.Code]client.Reason{httpwire.Forbidden: client.Forbidden, httpwire.ConditionFailed: client.Unconfirmed} {
		f := newFake(t, nil)
		f.stopped = true // So no proof could come.
		f.setAll(faults{refuseStream: code})
		options := client.Options{WritePatience: -1}
		if code == httpwire.Forbidden {
			options.WritePatience = time.Hour
		}
		if got := must(f.client(options).Put(t.Context(), []byte("k"), nil)); got.Outcome != client.Refused || got.Reason != want {
			t.Errorf("with %s: got %+v, want refused as %s", code, got, want)
		}
	}
}

// The nodes have the keys of sealers that the config knows as retired, and go on with the log from before that.
func TestRetiredSealersCanNeitherDateAWriteNorDecideOne(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	f.stopped = true
	heir, _, _ := ed25519.GenerateKey(nil) // It never fails.
	next := verify.Succession{Epoch: 100, Sealers: []ed25519.PublicKey{heir}}
	next.Signatures = []verify.Signature{{Bytes: [64]byte(ed25519.Sign(f.sealer, f.key.SuccessionText(next.Epoch, next.Sealers)))}}
	f.config.RegistryKey = must(f.key.Succeed(next)).Bytes()
	c := f.client(client.Options{WritePatience: -1})
	c.TakeRoot(f.states[1].signed)
	if got, err := c.Put(t.Context(), []byte("k"), nil); !errors.Is(err, client.ErrStale) {
		t.Errorf("got %+v and %v, want ErrStale", got, err)
	}
}

func TestWhatTheCredentialForbidsIsRefusedUnsent(t *testing.T) {
	f := newFake(t, nil)
	authority := pkitest.NewAuthority(t)
	f.config.CA = string(authority.Certificate())
	f.config.Certificate = string(authority.KeyPair(t, pki.Identity{Role: pki.Publisher, Name: "acme", Prefixes: [][]byte{[]byte("a")}}).PEM())
	c := f.client(client.Options{})
	for _, got := range []client.Result{must(c.Put(t.Context(), []byte("k"), nil)), must(c.Commit(t.Context(), puts("a", "z")))} {
		if got.Outcome != client.Refused || got.Reason != client.Forbidden || got.Attempts != 0 || got.Detail == "" {
			t.Errorf("got %+v, want it forbidden before any attempt", got)
		}
	}
}

func TestAnotherCredentialLearnsTheOutcomeOfAnIDThatItCannotSign(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	w := client.Write{Key: []byte("k")}
	first := must(f.client(client.Options{}).Write(t.Context(), w))[0]
	authority := pkitest.NewAuthority(t)
	f.config.CA, f.config.Certificate = string(authority.Certificate()), string(authority.KeyPair(t, pki.Identity{Role: pki.Publisher, Name: "heir"}).PEM())
	w.RetryOf = first.ID
	if got := must(f.client(client.Options{}).Write(t.Context(), w))[0]; got.Outcome != client.Sealed || got.Epoch != first.Epoch || got.Attempts != 0 {
		t.Errorf("got %+v, want %+v with no attempt", got, first)
	}
}

func TestThousandsOfRefusalsAreProvenInAFewRequests(t *testing.T) {
	t.Parallel()
	const writes = 3 * httpwire.MaxInquired
	f := newFake(t, nil)
	f.nodes[0].set(script(answer(wire.Refused, wire.NoQuorum)))
	for _, got := range must(f.client(client.Options{WritePatience: -1, MaxCreditWait: time.Hour}).Write(t.Context(), sized("a", writes)...)) {
		if got.Outcome != client.Refused || got.Reason != client.NoQuorum {
			t.Fatalf("got %+v, want refused for no quorum", got)
		}
	}
	if asked := f.nodes[0].count(httpwire.PathOutcomes); asked > 10 {
		t.Errorf("the primary got %d inquiries", asked)
	}
}

// After a power cut a client has open writes in every shard. Asking shard by shard then kept some open for seven minutes.
func TestWhatOneNodeLeavesOpenIsAskedOfTheNextTogether(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	fences, writes := []string{}, []client.Write{{Key: []byte("z")}}
	for i := range 300 {
		fences = append(fences, fmt.Sprintf("a%03d", i))
		writes = append(writes, client.Write{Key: []byte(fences[i])})
	}
	f.place([]wire.Peer{wire.Node(1), wire.Node(2), wire.Node(3)}, fences...)
	partly := script(answer(wire.Refused, wire.NoQuorum))
	partly.lacksLowIDs = true
	f.nodes[0].set(partly)
	for _, got := range must(f.client(client.Options{WritePatience: -1, MaxCreditWait: time.Hour}).Write(t.Context(), writes...)) {
		if got.Outcome != client.Refused || got.Reason != client.NoQuorum {
			t.Fatalf("got %+v, want refused for no quorum", got)
		}
	}
	asked := 0
	for _, n := range f.nodes {
		asked += n.count(httpwire.PathOutcomes)
	}
	if asked > len(writes)/5 {
		t.Errorf("%d shards took %d inquiries", len(fences), asked)
	}
}

func TestAwaitEarlierWritesOutlastsTheFurthestDeadline(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	if err := f.client(client.Options{}).AwaitEarlierWrites(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.beat-fakeLag <= verify.AppealBeats {
		t.Errorf("it returned in beat %d", f.beat)
	}
}

// The first statement is a minute old, as a cut-off node's can be. It seems fresh, since the client's clock is a minute behind.
func TestAwaitEarlierWritesGoesByNoStatementThatProvesOld(t *testing.T) {
	t.Parallel()
	const trueBeat = 60
	f := newFake(t, nil)
	f.stopped = true
	c, ended := f.client(client.Options{}), make(chan error)
	go func() { ended <- c.AwaitEarlierWrites(t.Context()) }()
	f.await(t.Context(), func() bool {
		asked := 0
		for _, n := range f.nodes {
			asked += n.requests[httpwire.PathStatement]
		}
		return asked > len(f.nodes)
	})
	f.mu.Lock()
	f.clock, f.stopped = func() time.Time { return time.Now().Add(time.Minute) }, false
	f.passBeats(trueBeat)
	f.mu.Unlock()
	err := <-ended
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil || f.beat-fakeLag <= trueBeat+verify.AppealBeats {
		t.Errorf("it returned %v in beat %d", err, f.beat)
	}
}

func TestARequestIDKeepsItsDeadlineAsText(t *testing.T) {
	for _, id := range []client.RequestID{{Epoch: 3, Nonce: [16]byte{1}}, {Epoch: 3, Nonce: [16]byte{1}, Deadline: 9}} {
		if got, err := client.ParseRequestID(id.String()); got != id || err != nil {
			t.Errorf("%v came back as %v, %v", id, got, err)
		}
	}
}

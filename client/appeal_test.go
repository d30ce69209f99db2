package client_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

func (n *fakeNode) serveAppeal(w http.ResponseWriter, body []byte) {
	var appeal httpwire.Writes
	if err := codec.Decode(body, &appeal); err != nil {
		return // The client has gone.
	}
	if appeal.RestoreKeys(); len(body) > httpwire.MaxBodyBytes {
		n.t.Errorf("the client sent an appeal of %d bytes", len(body))
	}
	var claims []claim
	for i := range appeal.Writes {
		claims = append(claims, claimOfWrite(&appeal.Writes[i]))
	}
	for _, part := range appeal.Parts {
		appeal.Writes, claims = append(appeal.Writes, part.Own()[0].Write(part.ID)), append(claims, claimOf(&part))
	}
	n.mu.Lock()
	answer := n.faults.appeal
	n.requests[httpwire.PathAppeals]++
	n.mu.Unlock()
	for i, write := range appeal.Writes {
		results := []wire.Result{{Outcome: wire.Refused, Reason: wire.Overloaded}}
		if answer != nil {
			results[0] = answer(write)
		}
		n.mu.Lock()
		frame := httpwire.ProvenResults{Proven: n.bearOut(claims[i:i+1], results)}
		n.mu.Unlock()
		frame.Decided = []httpwire.Decided{{Index: uint32(i), Result: results[0]}}
		_, _ = w.Write(frame.AppendFrame(nil))
	}
}

func TestAWriteThatItsPrimaryRefusesIsBroughtToTheBackups(t *testing.T) {
	for name, test := range map[string]struct {
		answer wire.Result
		want   client.Outcome
	}{
		"one has it sealed":        {wire.Result{Outcome: wire.Sealed, Epoch: 1}, client.Sealed},
		"one names a false epoch":  {wire.Result{Outcome: wire.Sealed, Epoch: 99}, client.Refused},
		"one passes it on in vain": {wire.Result{Outcome: wire.Unknown, Reason: wire.TimedOut}, client.Refused},
		"both refuse":              {wire.Result{Outcome: wire.Refused, Reason: wire.NoQuorum}, client.Refused},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFake(t, fruit)
			f.nodes[0].set(faults{write: func([]wire.Write, func() []wire.Result) []wire.Result {
				return []wire.Result{{Outcome: wire.Refused, Reason: wire.Forbidden}}
			}})
			f.nodes[1].set(faults{lies: test.answer.Epoch == 99, appeal: func(wire.Write) wire.Result { return test.answer }})
			got := must(f.client(client.Options{WritePatience: 300 * time.Millisecond}).Put(t.Context(), []byte("a"), []byte("1")))
			if got.Outcome != test.want || got.Outcome == client.Refused && got.Reason != client.Forbidden {
				t.Errorf("got %+v, want %v", got, test.want)
			}
		})
	}
}

func TestATransactionThatAPrimaryRefusesIsBroughtToAllItsBackups(t *testing.T) {
	for name, test := range map[string]struct {
		held   bool
		answer wire.Result
		want   client.Outcome
	}{
		"it is sealed":                      {true, wire.Result{Outcome: wire.Sealed, Epoch: 1}, client.Sealed},
		"they name a false epoch":           {true, wire.Result{Outcome: wire.Sealed, Epoch: 99}, client.Refused},
		"they pass it on in vain":           {true, wire.Result{Reason: wire.TimedOut}, client.Refused},
		"they try in vain":                  {true, refusal(wire.Conflict), client.Refused},
		"the failed shard's refuse at once": {false, refusal(wire.NoQuorum), client.Refused},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFake(t, fruit)
			whole, otherCame := context.WithCancel(t.Context())
			defer otherCame()
			censor := byFirstKey(map[string][]wire.Result{"a": {refusal(wire.Conflict)}, "z": {refusal(wire.Overloaded)}})
			censor.appeal = func(w wire.Write) wire.Result {
				if w.Key[0] == 'a' {
					otherCame()
				} else if test.held {
					<-whole.Done()
				}
				return test.answer
			}
			censor.lies = test.answer.Epoch == 99
			f.setAll(censor)
			c := f.client(client.Options{WritePatience: 300 * time.Millisecond, ReadTimeout: 3 * time.Second})
			got := must(c.Commit(t.Context(), puts("a", "z")))
			if got.Outcome != test.want || got.Outcome == client.Refused && got.Reason != client.Overloaded {
				t.Errorf("got %+v, want %v", got, test.want)
			}
			if came := whole.Err() != nil; came != test.held {
				t.Errorf("that the other part was appealed is %v", came)
			}
		})
	}
}

func TestTheWidestTransactionIsAppealedInRequestsThatNodesTake(t *testing.T) {
	t.Parallel()
	var keys []string
	for i := range wire.MaxTxnKeys {
		keys = append(keys, fmt.Sprintf("%0*d", wire.MaxKeyBytes, i))
	}
	f, txn := newFake(t, nil), puts(keys...)
	f.place([]wire.Peer{1, 2, 3}, keys[1:]...)
	rest, came := context.WithCancel(t.Context())
	defer came()
	var pleas atomic.Int32 // Each of the two backups holds the first.
	f.setAll(faults{
		part: func(part *wire.Txn) wire.Result {
			if part.Before == 0 {
				return refusal(wire.Forbidden)
			}
			return refusal(wire.Conflict)
		},
		appeal: func(w wire.Write) wire.Result {
			if string(w.Key) == keys[0] && pleas.Add(1) <= 2 {
				<-rest.Done()
			} else if string(w.Key) == keys[len(keys)-1] {
				came()
			}
			return refusal(wire.Conflict)
		},
	})
	for tries := 0; rest.Err() == nil; tries++ { // A slow handshake ends an appeal.
		if got := must(f.client(client.Options{WritePatience: time.Millisecond}).Commit(t.Context(), txn)); tries == 10 {
			t.Fatalf("the last part was never appealed: %+v", got)
		}
	}
}

func TestAWriteThatAPrimaryFalselyCallsDecidedIsAppealed(t *testing.T) {
	for _, lie := range []wire.Result{{Outcome: wire.Sealed, Epoch: 1}, {Outcome: wire.Superseded, Epoch: 1}, {Outcome: wire.Refused, Reason: wire.ConditionFailed, Epoch: 1}} {
		t.Run(fmt.Sprint(lie), func(t *testing.T) {
			t.Parallel()
			f := newFake(t, fruit)
			f.setAll(faults{appeal: func(wire.Write) wire.Result { return wire.Result{Outcome: wire.Sealed} }})
			f.nodes[0].set(faults{
				lies: true, part: func(*wire.Txn) wire.Result { return lie },
				write: func([]wire.Write, func() []wire.Result) []wire.Result { return []wire.Result{lie} },
			})
			options, w := client.Options{WritePatience: 100 * time.Millisecond}, client.Write{Key: []byte("a"), IfAbsent: true}
			for _, got := range []client.Result{must(f.client(options).Write(t.Context(), w))[0], must(f.client(options).Commit(t.Context(), puts("a", "z")))} {
				if got.Outcome != client.Sealed || got.Epoch <= lie.Epoch {
					t.Errorf("got %+v, want it sealed through the backups", got)
				}
			}
		})
	}
}

// Backups call a signature expired before they judge its write, and a later deadline would put the refusal off by half a minute.
func TestAnObjectionIsAppealedBeforeItsDeadlinePasses(t *testing.T) {
	t.Parallel()
	f := newFake(t, fruit)
	f.stopped = true
	f.tick(t, 2*time.Second)
	f.setAll(faults{write: answer(wire.Refused, wire.BadInput), appeal: func(w wire.Write) wire.Result {
		f.mu.Lock()
		defer f.mu.Unlock()
		if w.Proof.Group.Deadline < f.beat {
			return refusal(wire.Expired)
		}
		return refusal(wire.BadInput)
	}})
	got := must(f.client(client.Options{WritePatience: time.Hour}).Put(t.Context(), []byte("a"), nil))
	if got.Outcome != client.Refused || got.Reason != client.BadInput || got.ID.Deadline >= verify.AppealBeats {
		t.Errorf("got %+v, want it refused under its first deadline", got)
	}
}

func TestAnAppealOutlastsACensorOnlyIfTheBackupsWouldTakeIt(t *testing.T) {
	for reason, extends := range map[wire.Reason]bool{wire.NoQuorum: false, wire.Forbidden: false, wire.Expired: true} {
		t.Run(reason.String(), func(t *testing.T) {
			t.Parallel()
			f := newFake(t, fruit)
			f.setAll(faults{write: answer(wire.Refused, wire.Forbidden), appeal: func(wire.Write) wire.Result { return refusal(reason) }})
			got := must(f.client(client.Options{WritePatience: 100 * time.Millisecond}).Put(t.Context(), []byte("a"), nil))
			f.mu.Lock()
			defer f.mu.Unlock()
			if highest := slices.Max(f.deadlines); got.Outcome != client.Refused || got.ID.Deadline != highest || (highest >= verify.AppealBeats) != extends {
				t.Errorf("got %+v, after signatures until %v", got, f.deadlines)
			}
		})
	}
}

package client_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/known"
)

func (n *fakeNode) serveAppeal(w http.ResponseWriter, body []byte) {
	var appeal httpwire.Writes
	if err := codec.Decode(body, &appeal); err != nil {
		return // The client has gone.
	}
	if appeal.RestoreKeys(); len(body) > httpwire.MaxBodyBytes {
		n.t.Errorf("the client sent an appeal of %d bytes", len(body))
	}
	for _, part := range appeal.Parts {
		appeal.Writes = append(appeal.Writes, part.Own()[0].Write(part.ID))
	}
	n.mu.Lock()
	answer := n.faults.appeal
	n.mu.Unlock()
	for i, write := range appeal.Writes {
		result := wire.Result{Outcome: wire.Refused, Reason: wire.Overloaded}
		if answer != nil {
			result = answer(write)
		}
		_, _ = w.Write((&httpwire.Results{Decided: []httpwire.Decided{{Index: uint32(i), Result: result}}}).AppendFrame(nil))
	}
}

func TestAWriteThatItsPrimaryRefusesIsBroughtToTheBackups(t *testing.T) {
	for name, test := range map[string]struct {
		answer wire.Result
		want   client.Outcome
	}{
		"one has it sealed":       {wire.Result{Outcome: wire.Sealed, Epoch: 1}, client.Sealed},
		"one names a false epoch": {wire.Result{Outcome: wire.Sealed, Epoch: 99}, client.Unknown},
		"one may have passed it":  {wire.Result{Outcome: wire.Unknown, Reason: wire.TimedOut}, client.Unknown},
		"both refuse":             {wire.Result{Outcome: wire.Refused, Reason: wire.NoQuorum}, client.Refused},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFake(t, fruit)
			f.nodes[0].set(faults{write: func([]wire.Write, func() []wire.Result) []wire.Result {
				return []wire.Result{{Outcome: wire.Refused, Reason: wire.Forbidden}}
			}})
			f.nodes[1].set(faults{appeal: func(wire.Write) wire.Result { return test.answer }})
			got := must(f.client(client.Options{ReadTimeout: 3 * time.Second}).Put(t.Context(), []byte("a"), []byte("1")))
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
		"they name a false epoch":           {true, wire.Result{Outcome: wire.Sealed, Epoch: 99}, client.Unknown},
		"they may have passed it":           {true, wire.Result{Reason: wire.TimedOut}, client.Unknown},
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
	f.setAll(faults{
		part: func(part *wire.Txn) wire.Result {
			if part.Before == 0 {
				return refusal(wire.Forbidden)
			}
			return refusal(wire.Conflict)
		},
		appeal: func(w wire.Write) wire.Result {
			if string(w.Key) == keys[0] {
				<-rest.Done()
			} else if string(w.Key) == keys[len(keys)-1] {
				came()
			}
			return refusal(wire.Conflict)
		},
	})
	for tries := 0; rest.Err() == nil; tries++ { // A slow handshake ends an appeal.
		if got := must(f.client(client.Options{}).Commit(t.Context(), txn)); tries == 10 {
			t.Fatalf("the last part was never appealed: %+v", got)
		}
	}
}

// byKey is byFirstKey that also answers lone writes.
func byKey(results map[string][]wire.Result) faults {
	f := byFirstKey(results)
	f.write = func(writes []wire.Write, _ func() []wire.Result) []wire.Result {
		return []wire.Result{f.part(writes[0].AsPart())}
	}
	return f
}

func TestObjectionsAreFinalOnlyWhileBackupsUpholdThem(t *testing.T) {
	for _, reason := range []wire.Reason{wire.Forbidden, wire.BadInput} {
		for want, answer := range map[client.Outcome]wire.Result{client.Refused: refusal(reason), client.Sealed: {Outcome: wire.Sealed, Epoch: 1}} {
			t.Run(fmt.Sprint(reason, ",", want), func(t *testing.T) {
				t.Parallel()
				f := newFake(t, fruit)
				relents := []wire.Result{refusal(reason), refusal(reason), {Outcome: wire.Sealed, Epoch: 1}}
				censor := byKey(map[string][]wire.Result{"a": relents, "b": relents, "c": relents})
				censor.appeal = func(wire.Write) wire.Result { return answer }
				f.setAll(censor)
				c := f.client(client.Options{WritePatience: time.Hour})
				must(c.Put(t.Context(), []byte("a"), nil))
				for _, got := range []client.Result{must(c.Put(t.Context(), []byte("b"), nil)), must(c.Commit(t.Context(), puts("c")))} {
					if got.Outcome != want || want == client.Sealed && got.Attempts != len(relents) {
						t.Errorf("got %+v, want %v", got, want)
					}
				}
			})
		}
	}
}

func TestNoObjectionIsFinalWhileOneIsBeingAppealed(t *testing.T) {
	t.Parallel()
	f, sealed := newFake(t, fruit), wire.Result{Outcome: wire.Sealed, Epoch: 1}
	c := f.client(client.Options{WritePatience: time.Hour})
	censor := byKey(map[string][]wire.Result{"a": {refusal(wire.Forbidden)}, "b": {refusal(wire.Forbidden), sealed}})
	other := sync.OnceValue(func() client.Result { return must(c.Put(t.Context(), []byte("b"), nil)) })
	censor.appeal = func(wire.Write) wire.Result {
		other()
		return sealed
	}
	f.setAll(censor)
	if must(c.Put(t.Context(), []byte("a"), nil)); other().Outcome != client.Sealed {
		t.Errorf("got %+v, want it sealed", other())
	}
}

// The epoch that the primary names is signed, and has no such key.
func TestAWriteThatAPrimaryFalselyCallsDecidedIsAppealed(t *testing.T) {
	t.Parallel()
	for _, lie := range []wire.Result{{Outcome: wire.Sealed, Epoch: 1}, {Outcome: wire.Refused, Reason: wire.ConditionFailed, Epoch: 1}} {
		f, censor := newFake(t, fruit), byKey(map[string][]wire.Result{"a": {lie}})
		var appealed atomic.Bool
		censor.appeal = func(wire.Write) wire.Result {
			appealed.Store(true)
			return refusal(wire.NoQuorum)
		}
		f.setAll(censor)
		var shown error
		if got := must(f.client(client.Options{}).Write(t.Context(), client.Write{Key: []byte("a"), IfAbsent: true})); !appealed.Load() {
			shown = fmt.Errorf("no backup heard of a write that ended as %+v", got[0])
		}
		known.Bug(t, "primary-censors-for-ever", shown)
	}
}

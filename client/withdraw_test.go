package client_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// serveWithdrawals answers as a node of format 4 does, unless the test has an answer.
func (n *fakeNode) serveWithdrawals(w http.ResponseWriter) {
	n.mu.Lock()
	answer := n.faults.withdrawal
	n.mu.Unlock()
	if answer == nil {
		w.WriteHeader(http.StatusNotFound)
		return
	}
	_, _ = w.Write((&httpwire.Results{Decided: []httpwire.Decided{{Result: answer()}}}).AppendFrame(nil))
}

func TestARefusalEndsAsTwoMembersSay(t *testing.T) {
	withdrawn := wire.Result{Outcome: wire.Refused, Reason: wire.Withdrawn, Epoch: 1}
	failed := wire.Result{Outcome: wire.Refused, Reason: wire.ConditionFailed, Epoch: 1}
	sealed, busy, down := wire.Result{Outcome: wire.Sealed, Epoch: 1}, refusal(wire.Overloaded), refusal(wire.NoQuorum)
	for name, test := range map[string]struct {
		// The primary answers the write with claim, and its withdrawal with fate. The backups say before until then.
		claim, fate, before, after wire.Result
		want                       client.Outcome
		reason                     client.Reason
	}{
		"it is withdrawn":            {claim: busy, fate: withdrawn, after: withdrawn, want: client.Refused, reason: client.Overloaded},
		"it was sealed":              {claim: busy, before: sealed, want: client.Sealed},
		"its condition failed":       {claim: failed, before: failed, want: client.Refused, reason: client.ConditionFailed},
		"its condition is untested":  {claim: failed, fate: withdrawn, after: withdrawn, want: client.Refused, reason: client.Withdrawn},
		"the shard cannot seal":      {claim: down, before: down, want: client.Refused, reason: client.NoQuorum},
		"only the primary withdraws": {claim: down, fate: withdrawn, want: client.Unknown, reason: client.NoQuorum},
	} {
		for _, kind := range []string{"write", "transaction"} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				f := newFake(t, fruit)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				var ordered atomic.Bool
				f.setAll(faults{withdrawal: func() wire.Result {
					if !ordered.Load() {
						return test.before
					} else if test.want == client.Unknown {
						cancel()
					}
					return test.after
				}})
				liar := byFirstKey(map[string][]wire.Result{"a": {test.claim}})
				liar.write = func([]wire.Write, func() []wire.Result) []wire.Result { return []wire.Result{test.claim} }
				liar.withdrawal = func() wire.Result { ordered.Store(true); return test.fate }
				f.nodes[0].set(liar)
				var got client.Result
				if c := f.client(client.Options{WritePatience: -1}); kind == "write" {
					got = must(c.Put(ctx, []byte("a"), nil))
				} else {
					got = must(c.Commit(ctx, puts("a")))
				}
				if got.Outcome != test.want || got.Reason != test.reason {
					t.Errorf("got %+v, want %v, %q", got, test.want, test.reason)
				}
			})
		}
	}
}

package client_test

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestARetryNamesTheFirstEpochInWhichAConditionFailed(t *testing.T) {
	type attempts = []wire.Result
	timedOut, noQuorum := wire.Result{Reason: wire.TimedOut}, refusal(wire.NoQuorum)
	failed := func(epoch uint64) wire.Result {
		return wire.Result{Outcome: wire.Refused, Reason: wire.ConditionFailed, Epoch: epoch}
	}
	for name, test := range map[string]struct {
		a     attempts // The other shard says at once that it has failed in epoch 3.
		epoch uint64
	}{
		"an earlier failure is told later": {attempts{timedOut, noQuorum, failed(2)}, 2},
		"a later failure":                  {attempts{failed(4)}, 3},
		"the other condition holds":        {attempts{timedOut, refusal(wire.Conflict)}, 3},
		"the other shard stays down":       {attempts{noQuorum}, 0},
		"its primary cannot be reached":    {nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, txn, patience, want := newFake(t, nil), puts("a", "z"), time.Minute, client.Refused
			for c, epoch := f.client(client.Options{}), uint64(0); epoch < 4; {
				epoch = must(c.Put(t.Context(), []byte("k"), nil)).Epoch
			}
			if test.epoch == 0 {
				patience, want = 200*time.Millisecond, client.Unknown
			}
			txn.Writes[0].IfAbsent, txn.Writes[1].IfAbsent, txn.RetryOf = true, true, client.RequestID{Nonce: [16]byte{7}}
			answers := byFirstKey(map[string]attempts{"a": test.a, "z": {failed(3)}})
			if test.a == nil {
				answers.lieOfMap = func(m *wire.Map) { m.Routes[0].Primary = 0 }
			}
			f.setAll(answers)
			if got := must(f.client(client.Options{WritePatience: patience}).Commit(t.Context(), txn)); got.Outcome != want || got.Epoch != test.epoch {
				t.Errorf("got %+v, want %v in epoch %d", got, want, test.epoch)
			}
		})
	}
}

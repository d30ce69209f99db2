package client_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func (n *fakeNode) serveAppeal(w http.ResponseWriter, body []byte) {
	var appeal httpwire.Writes
	if err := codec.Decode(body, &appeal); err != nil || len(appeal.Writes) != 1 {
		return // The client has gone.
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	result := wire.Result{Outcome: wire.Refused, Reason: wire.Overloaded}
	if n.faults.appeal != nil {
		result = n.faults.appeal(appeal.Writes[0])
	}
	_, _ = w.Write((&httpwire.Results{Decided: []httpwire.Decided{{Result: result}}}).AppendFrame(nil))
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

package hearsay

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/nodetest"
)

func TestANodeAsksItsCallersOnlyWhileTheSealersAreSilent(t *testing.T) {
	n := nodetest.New(t)
	h := NewTalk(n.Env, n.Session, n.Shards, n.Recovery, New(nodetest.Self, nil), nil, nil)
	asks := func() bool {
		n.Sent = nil
		h.NoteCaller(2)
		h.Tick()
		return len(n.Sent) == 1 && n.Sent[0].To == 2
	}
	if asks() {
		t.Error("it asked before the sealers had the time to answer")
	}
	if n.Time += askInterval; !asks() {
		t.Error("it did not ask")
	}
	h.NoteBootIs(&wire.BootIs{Boot: nodetest.Boot})
	if n.Time += nodetest.Interval; asks() {
		t.Error("it asked while a notice was about to come")
	}
	n.Seal()
	if n.Time += nodetest.Interval; asks() {
		t.Error("it asked after a notice")
	}
}

package pipeline

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/nodetest"
)

func TestALightBackupsEpochWaitsForABatchForLessThanABeat(t *testing.T) {
	notice := func(l *Log, n *nodetest.Node, leisure bool, primary wire.Peer) {
		m := n.Notice()
		state := nodetest.State(0, primary)
		state.CutEpoch = m.Epoch
		m.Shards = []wire.SealedShard{{ShardState: state}}
		n.Seal()
		l.Noticed(m, leisure)
	}
	for name, then := range map[string]func(*Log, *nodetest.Node){
		"a batch": func(l *Log, n *nodetest.Node) {
			s := n.Serve(nodetest.State(1, nodetest.Self))
			l.AddBatch(s, n.Close(s, "k"))
		},
		"a reader":                  func(l *Log, _ *nodetest.Node) { l.NeedEpoch() },
		"a notice without leisure":  func(l *Log, n *nodetest.Node) { notice(l, n, false, 2) },
		"a cut of a shard it leads": func(l *Log, n *nodetest.Node) { notice(l, n, true, nodetest.Self) },
		"a beat, despite notices": func(l *Log, n *nodetest.Node) {
			for range 2 {
				n.Time += nodetest.Interval / 2
				notice(l, n, true, 2)
			}
		},
	} {
		l, n := newLog(t)
		notice(l, n, true, 2)
		if l.Start(); l.running {
			t.Fatal("the epoch did not wait")
		}
		then(l, n)
		if l.Start(); !l.running || l.Waited() > 0 {
			t.Errorf("after %s: appending is %t, and %v is held against the disk", name, l.running, l.Waited())
		}
	}
}

package lagging

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/recovery"
)

func TestANodeLagsOnlyAfterLosingAShardForLong(t *testing.T) {
	n := nodetest.New(t)
	s := n.Serve(nodetest.State(3, 2))
	m := NewMeter(n.Env, n.Session, n.Shards, n.Peers, func(*recovery.Copy) bool { return false })
	epoch := func() bool {
		n.Time += nodetest.Interval
		n.Pulse(2, wire.Pulse{})
		m.Report()
		return m.Measure()
	}
	if epoch() || len(n.Session.Report().Unready) > 0 {
		t.Fatal("a node that has its shard is reported")
	}
	n.Recovery.Erase(s.Copy)
	for lost := nodetest.Interval; lost <= laggingTime; lost += nodetest.Interval {
		lagging, r := epoch(), n.Session.Report()
		if want := (wire.Lag{Shard: 3, For: lost}); lagging != (lost == laggingTime) || len(r.Lags) != 1 || r.Lags[0] != want {
			t.Fatalf("after %v got %+v, want %+v; lagging: %v", lost, r.Lags, want, lagging)
		}
	}
}

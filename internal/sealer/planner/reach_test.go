package planner

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestOnlyNodesThatCanBeDialledGetAndKeepShards(t *testing.T) {
	w := newWorld(t, 4, 64)
	w.tracker.ExpectProbes()
	probe := func(node int, closed wire.Ports) {
		w.tracker.Probed(&wire.Reach{Node: wire.Node(node), Closed: closed, Counts: closed != 0})
	}
	for node := 5; node <= 30; node++ {
		w.join(nodeInfo(node))
	}
	if w.run(20); len(w.plans) > 0 {
		t.Errorf("before any newcomer was tried there were the changes %v", w.counts)
	}
	w.run(100, func() {
		for node := 6; node <= 30; node++ {
			probe(node, wire.PeerPort)
		}
		probe(5, 0)
	})
	if got, want := w.seats(wire.Node(5)), 64*3/5; got < want*3/4 {
		t.Errorf("the newcomer that answers has %d replicas, want about %d", got, want)
	}
	w.run(250, func() { probe(1, wire.ReadPort) })
	for node := 1; node <= 30; node++ {
		if got := w.seats(wire.Node(node)); (got > 0) != (node >= 2 && node <= 5) {
			t.Errorf("node %d has %d replicas", node, got)
		}
	}
}

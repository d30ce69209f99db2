package sealer_test

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

func TestRemovalsAtOnceStopNoRoots(t *testing.T) {
	t.Parallel()
	w := withEmptyKeepers(t)
	leader := w.leader()
	removed := func(p wire.Peer) bool { return !p.IsSealer() && leader.State().Node(p).Standing == ledger.Gone }
	w.Blocked = func(from, _ wire.Peer, _ wire.Message) bool { return removed(from) }
	for range 5 {
		for _, n := range w.nodes[4:] {
			leader.Amend(wire.Amendment{Remove: n.id})
		}
		w.RunUntil(time.Second, func() bool {
			c := leader.State().Committee
			if !c.Has(c.Keeping, func(p wire.Peer) bool { return !removed(p) }) {
				t.Fatalf("too few are left of the keepers %v", c.All())
			}
			return false
		})
	}
	if w.seals(3); len(leader.State().Committee.All()) != 4 {
		t.Errorf("the keepers are %v, want four", leader.State().Committee.All())
	}
}

package sealer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/testing/known"
)

func TestRemovalsAtOnceStopNoRootsInFormatFour(t *testing.T) {
	defer release.Use(release.InUse())
	release.Use(release.Five - 1)
	w := withEmptyKeepers(t)
	leader := w.leader()
	if format := leader.State().Format; format >= release.Five {
		t.Fatalf("the ledger has format %d", format)
	}
	removed := func(p wire.Peer) bool { return !p.IsSealer() && leader.State().Node(p).Standing == ledger.Gone }
	w.Blocked = func(from, _ wire.Peer, _ wire.Message) bool { return removed(from) }
	var shown error
	for range 5 {
		for _, n := range w.nodes[4:] {
			leader.Amend(wire.Amendment{Remove: n.id})
		}
		w.RunUntil(time.Second, func() bool {
			c := leader.State().Committee
			if !c.Has(c.Keeping, func(p wire.Peer) bool { return !removed(p) }) {
				shown = fmt.Errorf("too few are left of the keepers %v", c.All())
			}
			return false
		})
	}
	known.Bug(t, "removals-at-once-stop-roots", shown)
}

package planner

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// threeSites returns a world in which node n is in site n%3, and a check that no shard has two members in one.
func threeSites(t *testing.T, nodes, shards int) (w *world, apart func()) {
	w = newWorld(t, nodes, shards, func(n *wire.PeerInfo) { n.Site = fmt.Sprint(n.ID.Number() % 3) })
	w.run(5)
	return w, func() {
		for _, s := range w.used() {
			var sites []string
			for _, p := range s.Members {
				sites = append(sites, w.Node(p).Site)
			}
			if slices.Sort(sites); len(slices.Compact(sites)) != 3 {
				t.Fatalf("epoch %d: shard %d is on %v, want one node in each site", w.Epoch, s.Shard, s.Members)
			}
		}
	}
}

func (w *world) drain(nodes ...wire.Peer) {
	for _, p := range nodes {
		w.Apply(&ledger.Entry{Amendment: wire.Amendment{Drain: p}})
	}
}

func (w *world) wantEmpty(nodes ...wire.Peer) {
	w.tb.Helper()
	for _, p := range nodes {
		if seats := w.seats(p); seats > 0 {
			w.tb.Errorf("%v still has %d seats", p, seats)
		}
	}
}

func TestDrainsAtOnceKeepTheSitesApart(t *testing.T) {
	for name, test := range map[string]struct{ newLeaders, secondDown bool }{"both up": {}, "under new leaders": {newLeaders: true}, "one down": {secondDown: true}} {
		t.Run(name, func(t *testing.T) {
			w, apart := threeSites(t, 9, 36)
			w.down[5] = test.secondDown
			w.drain(4, 5, 8)
			w.run(60, apart, func() {
				if test.newLeaders && w.Epoch%5 == 0 {
					w.changeLeader()
				}
			})
			w.wantEmpty(4, 5, 8)
		})
	}
}

func TestADrainWaitsForTheOtherNodeOfItsSite(t *testing.T) {
	w, apart := threeSites(t, 6, 24)
	w.down[6] = true
	w.run(2)
	w.drain(3)
	w.run(20, apart)
	w.down[6] = false
	w.run(60, apart)
	w.wantEmpty(3)
}

func TestADrainWaitsForItsSiteToRestart(t *testing.T) {
	w, apart := threeSites(t, 6, 24)
	w.drain(3)
	w.down[3], w.down[6] = true, true
	w.run(20, apart)
	w.down[3], w.down[6] = false, false
	w.run(60, apart)
	w.wantEmpty(3)
}

func TestADrainWaitsForAnEmptyNodeOfItsSite(t *testing.T) {
	w, apart := threeSites(t, 6, 24)
	w.drain(6)
	w.run(200, apart)
	if holds := len(w.Node(6).Holds); holds > 0 {
		t.Fatalf("node-6 still holds %d shards", holds)
	}
	w.down[6] = true
	w.run(2)
	w.Apply(&ledger.Entry{Amendment: wire.Amendment{Undrain: 6}})
	w.drain(3)
	w.run(20, apart)
	w.down[6] = false
	w.run(60, apart)
	w.wantEmpty(3)
}

func TestADrainEndsThoughItsSiteNeverReturns(t *testing.T) {
	w, _ := threeSites(t, 12, 24)
	w.drain(3)
	for _, p := range []wire.Peer{3, 6, 9, 12} {
		w.down[p] = true
	}
	w.run(outageEpochs + 60)
	w.wantEmpty(3, 6, 9, 12)
}

func TestADrainEndsThoughItsSiteHasNoOtherNode(t *testing.T) {
	w, _ := threeSites(t, 6, 24)
	w.down[6] = true
	w.drain(3)
	w.run(replaceEpochs + 60)
	w.wantEmpty(3, 6)
}

func TestTheLastNumbersAreSpentOnShardsThatNeedThem(t *testing.T) {
	w := newWorld(t, 3, 16)
	w.settings.Scaling.MaxShards = 17
	w.changeLeader()
	w.loads[0].Writes = 3 * uint64(Defaults().SplitWrites) * uint64(testInterval.Seconds()) / 2
	if w.run(20); len(w.used()) != 17 {
		t.Errorf("got %d shards, want the hot one split", len(w.used()))
	}
}

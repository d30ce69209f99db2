package sealer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file tests that a sealer's care about retired ones stops roots only where it must.

// withEmptyKeepers returns a running world with three sealers and eight keepers, of which the first three hold a shard.
func withEmptyKeepers(t *testing.T) *world {
	r := newRegistry(t, committest.Small(), 3, 8, 1)
	w := newWorldOf(t, r, 1)
	for _, p := range w.sealers {
		p.Skew = 0
	}
	startAll(w.sealers...)
	w.seals(4)
	return w
}

// The one that returns hears only the leader, which could as well be a retired sealer.
func TestASealerReturnsBesideADeadOneOnTheOperatorsWordIfItsKeepersAreGone(t *testing.T) {
	t.Parallel()
	w := withEmptyKeepers(t)
	leader, dead, away := w.leader(), w.followers()[0], w.followers()[1]
	away.kill()
	for _, n := range w.nodes[4:] {
		w.offer(wire.Amendment{Remove: n.id})
		w.await("a keeper to leave", time.Minute, func() bool { return !slices.Contains(leader.State().Committee.All(), n.id) })
		n.down = true
	}
	w.seals(2)
	dead.kill()
	away.start()
	w.waitsFor(fmt.Sprint("before ", away.ID, " can trust that no sealer was replaced"))
	away.kill()
	away.lost = []wire.Peer{dead.ID}
	away.start()
	w.seals(3)
}

func TestRootsGoOnWithASealerThatReachesOnlyTheLeader(t *testing.T) {
	t.Parallel()
	for _, sealers := range []int{3, 5} {
		w := agreeingOf(t, sealers, 4, 1)
		leader, followers := w.leader(), w.followers()
		killAll(followers[sealers/2:]...)
		w.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
			return from == followers[0].ID && to != leader.ID || to == followers[0].ID && from != leader.ID
		}
		w.seals(15)
	}
}

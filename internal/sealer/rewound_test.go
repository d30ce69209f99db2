package sealer_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/consensus"
)

// This file puts sealers back with their memory. One seed gives two worlds that are alike. The first goes
// on, and the second is the snapshot, which then meets what the first has left on the keepers.

func TestSealersThatArePutBackAndCommitPastTheTrueMarkSignNothingAgain(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ sealers, nodes, forgetful int }{{1, 3, 0}, {3, 3, 0}, {3, 4, 1}, {5, 9, 4}} {
		for _, entries := range []int{3, 20, 3 * wire.MaxTrail} {
			t.Run(fmt.Sprint(size, entries), func(t *testing.T) {
				t.Parallel()
				first, w := agreeingOf(t, size.sealers, size.nodes, 1), agreeingOf(t, size.sealers, size.nodes, 1)
				first.run(interval / 2)
				first.seals(2)
				first.run(interval / 2)
				w.run(interval / 2)
				w.hideRoots()
				w.roots = first.roots
				for i := size.forgetful; i < size.nodes; i++ {
					w.nodes[i].register = first.nodes[i].register
				}
				for _, p := range w.sealers {
					p.mayFail = true
				}

				w.Blocked = func(_, to wire.Peer, _ wire.Message) bool { return !to.IsSealer() }
				for i := range entries {
					w.leader().Amend(wire.Amendment{Revoke: []wire.Hash{{1, byte(i)}}})
				}
				w.run(interval * 3 / 4)
				w.Blocked = nil
				w.stalls()
				if !slices.ContainsFunc(w.sealers, func(p *process) bool { return errors.Is(p.failure, consensus.ErrRewound) }) {
					t.Fatal("no sealer has found that it was put back")
				}

				// Their own marks are now the highest, and are no base.
				killAll(w.sealers...)
				startAll(w.sealers...)
				w.waitsForTheLog()

				w.sealers[0].restartFrom(first.copyDisks()[0])
				w.Sent, w.anyClock = nil, true
				w.await("roots from the true log", time.Minute, func() bool { return w.newest > first.newest+2 })
			})
		}
	}
}

package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// These scenarios check that the whole window stays provable (R16).

func TestWindowProvesAsManyPastEpochsAsItNames(t *testing.T) {
	l := oneShard
	l.window = 5
	c := scenario(t, l)
	for range 20 { // A shard is pruned once in 16 epochs.
		c.put(keyName(1))
		c.Run(c.interval / 4)
		for _, p := range c.nodes {
			newest := p.node().Reads().Newest().Epoch
			if newest <= c.window {
				continue
			}
			if err := c.ask(p, c.keyAt(newest-c.window, keyName(1))); err != nil {
				t.Errorf("%v at epoch %d, %d epochs back: %v", p.ID, newest, c.window, err)
			}
			if err := c.ask(p, c.keyAt(newest-c.window-1, keyName(1))); refusalOf(err).Code != httpwire.OutsideWindow {
				t.Errorf("%v at epoch %d, %d epochs back: got %v, want outside_window", p.ID, newest, c.window+1, err)
			}
		}
	}
}

func refusalOf(err error) *httpwire.Error {
	if refusal, ok := errors.AsType[*httpwire.Error](err); ok {
		return refusal
	}
	return new(httpwire.Error)
}

// The shard moves from node 3 to node 4 and then splits, so the upper half never
// lists node 3. Yet node 3 has its keys for the epochs before the move.
func TestFormerHolderProvesKeysThatHaveSinceSplitOff(t *testing.T) {
	l, split := oneShard, false
	l.nodes, l.window = 4, 150
	l.planner = func(c *cluster) sealer.Planner {
		return plannerFunc(func(s *ledger.State, h *health.Tracker) []ledger.Change {
			if shard := s.Shard(0); split && len(shardsOf(s)) == 1 && shard.SplitTo == 0 {
				return []ledger.Change{{Kind: ledger.ReserveSplit, Generation: shard.Generation}}
			}
			return c.move(s, h)
		})
	}
	c := scenario(t, l)
	key, former, newcomer := keyName(keyCount-1), c.nodes[2], c.nodes[3]
	c.startWriting(c.interval / 4)
	first := c.put(key)[0].answer.Epoch
	// Node 4 is a learner for some epochs of which it gets no copy.
	c.Blocked = func(from, _ wire.Peer, m wire.Message) bool {
		_, repairs := m.(*wire.RepairRequest)
		return repairs && from == newcomer.ID
	}
	c.mover = former.ID
	c.await("a learner", func() bool { return len(c.shard().Learners) > 0 })
	c.await("its first repair to fail", func() bool { return newcomer.node().Status().FailedRecoveries > 0 })
	last := c.epoch() - 1
	c.Blocked = nil
	c.await("the move", func() bool { return len(c.shard().Leaving) > 0 })
	c.mover, split = 0, true
	c.await("the split", func() bool { return len(c.current) == 2 })
	c.seals(2)

	check := func(when string) {
		for epoch := first; epoch <= last; epoch++ {
			if err := c.ask(former, c.keyAt(epoch, key)); err != nil {
				t.Errorf("%s, the former holder at epoch %d: %v", when, epoch, err)
			}
			err := c.ask(newcomer, c.keyAt(epoch, key))
			if err != nil && !slices.ContainsFunc(refusalOf(err).Nodes, func(n httpwire.Node) bool { return n.ID == former.ID }) {
				t.Errorf("%s, the new holder's refusal of epoch %d names only %v", when, epoch, refusalOf(err).Nodes)
			}
		}
	}
	check("before any restart")
	for _, p := range c.nodes {
		p.CutPower()
		c.seals(3)
		c.everyReplicaServes()
		check(fmt.Sprint("after the restart of ", p.ID))
	}
}

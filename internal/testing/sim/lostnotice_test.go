package sim_test

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This is a limit. Only the sealers have the opening of an epoch whose notice reached no member.
func TestWithoutSealersAShardIsProvenUpToTheLastEpochThatAMemberHeardOf(t *testing.T) {
	c := scenario(t, oneShard)
	c.put(keyName(0))
	c.seals(1)
	c.Run(c.interval / 2)
	heard := c.epoch()
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		_, isNotice := m.(*wire.Notice)
		return isNotice
	}
	last := c.restEpoch()
	c.Run(hearsayTime)
	if err := c.ask(c.nodes[0], c.keyAt(heard, keyName(0))); err != nil {
		t.Errorf("epoch %d, of which the members heard, is refused: %v", heard, err)
	}
	if err := c.ask(c.nodes[0], c.keyAt(last, keyName(0))); err == nil {
		t.Errorf("epoch %d is proven without a sealer, so the manual can promise more", last)
	}
	c.heal()
	c.seals(2)
	c.must(c.ask(c.nodes[0], c.keyAt(last, keyName(0))))
}

// A sealer whose log syncs slowly sends no notice. Readers who have seen the epoch elsewhere wait at its nodes.
func TestANodeKeepsUpWhileItsHomeIsLate(t *testing.T) {
	l := apart
	l.nodes, l.interval = 3, 2*time.Second // Each node is a backup, and there are offbeats.
	c := scenario(t, l)
	write := func(d time.Duration) {
		for end := c.Now() + d; c.Now() < end; c.Run(l.interval / 20) {
			for _, shard := range c.current {
				c.submit(shard.Primary, c.newWrite(c.keyIn(shard, '!')))
			}
		}
	}
	write(2 * l.interval)
	var home wire.Peer
	var behindSince, longest time.Duration
	c.Blocked = func(from, to wire.Peer, m wire.Message) bool {
		_, ok := m.(*wire.Notice)
		if !ok {
			return false
		}
		if to == 1 && (home == 0 || home == from) {
			if home != 0 && behindSince == 0 {
				behindSince = c.Now()
			}
			blocked := home != 0
			home = from
			return blocked
		}
		if to == 1 && longest == 0 {
			longest = c.Now() - behindSince
		}
		return false
	}
	write(3 * l.interval)
	if longest == 0 || longest >= l.interval/2 {
		t.Errorf("the node lacked an epoch for %v", longest)
	}
}

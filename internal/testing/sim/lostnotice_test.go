package sim_test

import (
	"testing"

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

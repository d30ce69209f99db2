package sim_test

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/known"
)

func TestWithoutSealersTheLastEpochIsProvenThoughItsNoticesWereLost(t *testing.T) {
	c := scenario(t, oneShard)
	c.put(keyName(0))
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		_, isNotice := m.(*wire.Notice)
		return isNotice
	}
	epoch := c.restEpoch()
	c.Run(hearsayTime)
	known.Bug(t, "last-epochs-need-a-sealer", c.ask(c.nodes[0], c.keyAt(epoch, keyName(0))))
}

package e2e

import (
	"testing"

	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestCutOffPrimaryIsReplacedAndReturns(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Partitions, o.Spec.WindowEpochs = true, 10_000 })
	flow := startFlow(t, c.Client)
	flow.awaitProgress(t)
	_, holders := c.Holders(t, record(0).Key)
	alone := holders[0].Folder.Self.ID
	c.Network.Partition(func(from, to wire.Peer) bool { return from == alone || to == alone })
	flow.awaitProgress(t)
	c.Network.Partition(nil)
	c.Restart(t)
	flow.awaitProgress(t)
	flow.check(t, c.Client)
}

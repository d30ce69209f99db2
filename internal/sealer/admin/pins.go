package admin

import (
	"context"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// checkCopied refuses to pin an epoch at which no node that is up can prove some shard. Nobody copies
// the window, so repairs may have skipped it on each of them. That must outlast their next reports.
func (d *Desk) checkCopied(ctx context.Context, epoch uint64) error {
	for deadline := time.Now().Add(d.patience()); ; {
		refusal := d.uncopied(epoch)
		if refusal == nil || time.Now().After(deadline) || !wait.For(ctx, evidencePoll) {
			return refusal
		}
	}
}

func (d *Desk) uncopied(epoch uint64) error {
	found, err := wire.As[*wire.Uncopied](d.Sealer.Ask(d.Sealer.Leader(), &wire.UncopiedRequest{Epoch: epoch}))
	if err != nil || len(found.Shards) == 0 {
		return err
	}
	// The reply leaves out the shards that were made later.
	then, err := wire.As[*wire.EpochReply](d.Sealer.Ask(d.Sealer.Leader(), &wire.EpochRequest{Epoch: epoch, Shards: found.Shards}))
	if err != nil || len(then.Shards) == 0 {
		return err
	}
	return wire.Failf(wire.Invalid, "no node that is up has shard %d as of epoch %d, so a pin may not keep it provable: "+
		"start any that is down, or pin a later epoch", then.Shards[0].Shard, epoch)
}

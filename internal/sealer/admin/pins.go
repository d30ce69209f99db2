package admin

import (
	"context"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file confirms a pin as a record is confirmed: once two failure domains have it. Nobody copies the window, so repairs
// may have skipped an epoch on any of them. One copy is enough to commit the pin, since only that has it copied.

// checkCopied refuses to pin an epoch at which no node that is up can prove some shard.
func checkCopied(epoch uint64, found *wire.Uncopied) error {
	if len(found.None) == 0 {
		return nil
	}
	return wire.Failf(wire.Invalid, "no node that is up has shard %d as of epoch %d, so a pin may not keep it provable: "+
		"start any that is down, or pin a later epoch", found.None[0], epoch)
}

// checkCopiedTwice follows the commit. The operator's client repeats the request for as long as it fails.
func checkCopiedTwice(epoch uint64, found *wire.Uncopied) error {
	short := slices.Concat(found.None, found.One)
	if len(short) == 0 {
		return nil
	}
	return wire.Failf(wire.Unavailable, "epoch %d is pinned, but fewer than two failure domains that are up have shard %d as of then: "+
		"start any that is down, and pin it again", epoch, short[0])
}

// awaitCopies waits until the nodes' reports of each epoch pass check, and tries each at least once.
func (d *Desk) awaitCopies(ctx context.Context, state *ledger.State, epochs []uint64, deadline time.Time, check func(uint64, *wire.Uncopied) error) error {
	for _, epoch := range epochs {
		r := &wire.UncopiedRequest{Epoch: epoch}
		if epoch < state.WindowStart() {
			r.PinnedBy = state.Epoch // If it is pinned at all, it was before it left the window.
		} else if slices.Contains(state.Pins, epoch) {
			r.PinnedBy = state.Epoch + 1
		}
		for {
			found, err := d.uncopied(r)
			if err == nil {
				err = check(epoch, found)
			}
			if err == nil {
				break
			} else if time.Now().After(deadline) || !wait.For(ctx, evidencePoll) {
				return err
			}
		}
	}
	return nil
}

// uncopied asks the leader, and leaves out the shards that were made after the epoch.
func (d *Desk) uncopied(r *wire.UncopiedRequest) (*wire.Uncopied, error) {
	found, err := wire.As[*wire.Uncopied](d.Sealer.Ask(d.Sealer.Leader(), r))
	if err != nil || len(found.None)+len(found.One) == 0 {
		return found, err
	}
	then, err := wire.As[*wire.EpochReply](d.Sealer.Ask(d.Sealer.Leader(), &wire.EpochRequest{Epoch: r.Epoch, All: true}))
	if err != nil {
		return nil, err
	}
	existed := map[uint32]bool{}
	for _, sealed := range then.Shards {
		existed[sealed.Shard] = true
	}
	later := func(shard uint32) bool { return !existed[shard] }
	return &wire.Uncopied{None: slices.DeleteFunc(found.None, later), One: slices.DeleteFunc(found.One, later)}, nil
}

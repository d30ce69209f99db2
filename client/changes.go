package client

import (
	"context"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// ChangedSlots proves which pages of a shard differ between two epochs whose
// roots the caller trusts, and that the rest of it is the same. Nodes refuse if
// the shard split between them, or if either epoch is no longer provable.
func (c *Client) ChangedSlots(ctx context.Context, shard verify.Shard, older, newer verify.Header) (slots []uint32, err error) {
	if slots, err = c.changedSlots(ctx, shard, older, newer, nil); err == nil && c.log.holds(newer) {
		c.log.show(newer.Epoch)
	}
	return slots, err
}

func (c *Client) changedSlots(ctx context.Context, shard verify.Shard, older, newer verify.Header, slowerWay func(error) bool) (slots []uint32, err error) {
	r, err := c.beginRead(ctx, []ReadOption{AtRoot(newer.Epoch, newer.Root)})
	if err != nil {
		return nil, err
	}
	q := r.query()
	q.Shard, q.Since = httpwire.Some(uint64(shard.Number)), older.Epoch
	a := newAsk(r, c.asker.OldKeyPace, httpwire.PathChanges, &q, r.holders(shard.Lo),
		func(_ context.Context, n *remote.Node, reply *httpwire.Answer) (err error) {
			if slots, err = c.verifier.CheckChanges(shard.Number, older.Root, newer.Root, reply.Proof); err != nil {
				return remote.BadProof(n, err)
			}
			return nil
		})
	a.Blameless, a.SlowerWay = !c.log.holds(older) || !c.log.holds(newer), slowerWay
	if err := a.Run(ctx, c.asker); err != nil {
		return nil, err
	}
	return slots, nil
}

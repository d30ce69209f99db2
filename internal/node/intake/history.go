package intake

import (
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// This file admits the writes whose history is kept (H1).

const (
	// keptWeight is how many plain writes the planner counts for one under a kept prefix.
	// A shard takes only wire.MaxParts of those in an epoch, and must split at that rate.
	keptWeight = 20
	// maxWaitingWrites can be sealed before their senders stop waiting.
	maxWaitingWrites = 3 * wire.MaxParts
)

// admitKept admits a write under a closed or kept prefix as a part, since only an offer knows its epoch.
func (in *Intake) admitKept(w *wire.Write, t replica.Ticket, busy wire.Reason, again bool) {
	if s := in.shards.Route(w.Key); s != nil && busy == wire.NoReason && (s.WaitingWrites() >= maxWaitingWrites || s.Crowds(w.Key)) {
		busy = wire.Overloaded
		in.count(s, 0, keptWeight, again)
	}
	in.admitPart(detachPart(w.AsPart(), t), busy, again)
}

// weightOf returns how many writes the planner counts for a part's operations.
func (in *Intake) weightOf(own []wire.Op) uint64 {
	for i := range own {
		if own[i].Kind != wire.OpCheck && in.session.Histories().Of(own[i].Key, in.session.Epoch()) != nil {
			return max(keptWeight, uint64(len(own)))
		}
	}
	return uint64(len(own))
}

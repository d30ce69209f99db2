package node

import (
	"bytes"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// This file is a node's share of keeping history (H1 to H3).

const (
	// keptWeight is how many plain writes the planner counts for one under a kept prefix.
	// A shard takes only wire.MaxParts of those in an epoch, and must split at that rate.
	keptWeight = 20
	// maxWaitingWrites can be sealed before their senders stop waiting.
	maxWaitingWrites = 3 * wire.MaxParts
)

// Histories implements replica.Host.
func (h host) Histories() wire.Histories { return h.n.session.Histories() }

// admitKept admits a write under a closed or kept prefix as a part, since only an offer knows its epoch.
func (n *Node) admitKept(w *wire.Write, t replica.Ticket, busy wire.Reason) {
	if s := n.shards.Route(w.Key); s != nil && busy == wire.NoReason && (s.WaitingWrites() >= maxWaitingWrites || s.Crowds(w.Key)) {
		busy = wire.Overloaded
		tracked(s).writes += keptWeight
	}
	n.admitPart(detachPart(w.AsPart(), t), busy)
}

// weightOf returns how many writes the planner counts for a part's operations.
func (n *Node) weightOf(own []wire.Op) uint64 {
	for i := range own {
		if own[i].Kind != wire.OpCheck && n.session.Histories().Of(own[i].Key, n.session.Epoch()) != nil {
			return max(keptWeight, uint64(len(own)))
		}
	}
	return uint64(len(own))
}

// withVersions returns a batch's parts as they are applied, given which operations change their keys.
func withVersions(body *wire.Batch, changes func(*wire.Op) bool) []wire.Txn {
	requests := body.Action.(*wire.Requests)
	if len(requests.Kept) == 0 {
		return requests.Parts
	}
	parts := make([]wire.Txn, len(requests.Parts))
	for i := range parts {
		parts[i] = requests.Parts[i].WithVersions(requests.Kept, body.Judged+1, changes)
	}
	return parts
}

// besideVersions moves a split key within [lo, hi) so that every key stays with its next version, and returns
// nil if it cannot. A final zero goes under any prefix, since a restore keeps its prefixes last.
func besideVersions(at, lo, hi []byte, all wire.Histories, next uint64) []byte {
	key, _ := kept.KeyOf(at)
	h := all.Of(at, wire.NoEpoch)
	switch {
	case !kept.StartsVersions(at) && (h == nil || !h.Separates(at, next)):
		return at
	case bytes.Compare(key, lo) > 0:
		return key
	case page.Below(kept.End(key), hi):
		return kept.End(key)
	}
	return nil
}

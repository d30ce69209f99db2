package offers

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file tells a backup that watches its primary what only the leader sees: whether a seal had
// the shard's offers, and for whose lack of room its transactions wait. The backup judges (R21).

// maxQueuedSenders is how many senders a receipt names.
const maxQueuedSenders = 64

// received reports whether a list counts for a receipt. One that the leader had no time to check does.
func (l cutList) received() bool {
	// An empty list is never checked, and may stand in for the one that was attested.
	return l.seconded && l.verdict != bad && (len(l.Offers.List) > 0 || l.Offers.Sum() == l.Offers.Hash)
}

// noteQueued takes a whole transaction that has found no room.
func (r *record) noteQueued(w *waiter, places []int) {
	for _, p := range w.parts {
		receipt := &r.shard(p.Shard).receipt
		i := slices.IndexFunc(w.parts, func(other waitingPart) bool { return other.at != p.at && other.lacksRoom(places) })
		if i < 0 {
			receipt.Full = true
		} else if sender := w.parts[i].Sender; len(receipt.Queued) < maxQueuedSenders && !slices.Contains(receipt.Queued, sender) {
			receipt.Queued = append(receipt.Queued, sender) // That is the other node's word, and not this primary's.
		}
	}
}

// Receipts answers a node's Watch, which may be nil. It returns nil unless that is about the last seal.
func (b *Book) Receipts(s *ledger.State, from wire.Peer, w *wire.Watch) *wire.Receipts {
	if w == nil || b.last.epoch == 0 || w.Epoch != b.last.epoch {
		return nil
	}
	m := &wire.Receipts{Node: from, Epoch: w.Epoch}
	for _, number := range slices.Compact(slices.Sorted(slices.Values(w.Shards))) {
		shard := s.Shard(number)
		if shard == nil || !slices.Contains(shard.Members, from) {
			continue
		}
		if r := b.last.shard(number).receipt; r.Seq != 0 || !b.last.excuses(shard.Primary, number) {
			r.Shard, r.Work = number, b.last.primary(shard.Primary).work
			m.Shards = append(m.Shards, r)
		}
	}
	return m
}

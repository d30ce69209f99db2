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

// receipts is what one seal had of each shard.
type receipts struct {
	byShard map[uint32]*wire.Receipt
	work    map[wire.Peer]uint32 // by primary
}

func (r *receipts) of(shard uint32) *wire.Receipt {
	if r.byShard == nil {
		r.byShard, r.work = map[uint32]*wire.Receipt{}, map[wire.Peer]uint32{}
	}
	if r.byShard[shard] == nil {
		r.byShard[shard] = &wire.Receipt{Shard: shard}
	}
	return r.byShard[shard]
}

// noteReceived takes a primary's list for a cut of the seal. One that the leader had no time to check counts too.
func (b *Book) noteReceived(s *ledger.State, l *List) {
	// An empty list is never checked, and may stand in for the one that was attested.
	if b.second(s, l) == nil || l.verdict == bad || len(l.Offers.List) == 0 && l.Offers.Sum() != l.Offers.Hash {
		return
	}
	b.last.of(l.Shard).Seq = l.Head.Seq
	b.last.work[l.By.Node] += l.Offers.Work
}

// noteQueued takes a whole transaction that has found no room.
func (r *receipts) noteQueued(w *waiter, places map[uint32]int) {
	for _, p := range w.parts {
		receipt := r.of(p.Shard)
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
		if r := *b.last.of(number); r.Seq != 0 || !b.last.excuses(shard.Primary, number) {
			r.Work = b.last.work[shard.Primary]
			m.Shards = append(m.Shards, r)
		}
	}
	return m
}

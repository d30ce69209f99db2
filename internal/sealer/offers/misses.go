package offers

import (
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file finds the primaries that keep an appealed transaction from being taken (R22). Nobody can
// tell a censor from a primary that is too slow, and another member is the cure for both.

// A record is what the last seal had before it.
type record struct {
	epoch     uint64
	txns      map[wire.Fingerprint]*txn
	favoured  map[wire.Fingerprint]favour // by the seal before
	shards    []shardRecord               // by number; it may be short
	primaries map[wire.Peer]*primaryRecord
	// rounds is how many nodes had parts to offer, and late has those whose rounds were late.
	rounds int
	late   []wire.Peer
	whole  int // transactions that the seal has left
	// strides has those of the nodes that are too slow to offer for every epoch.
	strides map[wire.Peer]uint64
}

type shardRecord struct {
	offers  []wire.Offer // if they were good
	timely  bool         // it has a cut with parts, and no offers that were unchecked
	receipt wire.Receipt
}

type primaryRecord struct {
	unchecked []uint32      // its shards whose offers had no verdict yet
	readyAt   time.Duration // of the last of its timely ones
	work      uint32        // that was received
}

func (r *record) shard(number uint32) *shardRecord {
	if int(number) >= len(r.shards) {
		r.shards = append(r.shards, make([]shardRecord, int(number)+1-len(r.shards))...)
	}
	return &r.shards[number]
}

func (r *record) primary(node wire.Peer) primaryRecord {
	if p := r.primaries[node]; p != nil {
		return *p
	}
	return primaryRecord{}
}

// note takes a primary's list for a cut of the seal.
func (r *record) note(l cutList) {
	shard, primary := r.shard(l.Shard), r.primaries[l.By.Node]
	if primary == nil {
		primary = new(primaryRecord)
		r.primaries[l.By.Node] = primary
	}
	if l.received() {
		shard.receipt.Seq, primary.work = l.Head.Seq, primary.work+l.Offers.Work
	}
	if l.verdict < good && len(l.Offers.List) > 0 {
		primary.unchecked = append(primary.unchecked, l.Shard)
	} else {
		shard.timely, primary.readyAt = true, max(primary.readyAt, l.readyAt)
	}
	if l.verdict == good {
		shard.offers = l.Offers.List
	}
}

// A charge is against a node and not a shard. One that leads several could otherwise miss in each by turns.
type charge struct {
	primary wire.Peer
	part    wire.Fingerprint
}

// A lapse is an epoch that was missed. It has the reporter if there is only one.
type lapse struct {
	epoch    uint64
	reporter wire.Peer
}

type misses struct {
	last   record
	lapses map[charge][]lapse
	told   map[wire.Peer]int // by each node, of the last seal
}

// HearMiss takes a node's word, and reports whether the shard should have another primary. That is so once its
// primary has missed most epochs of one transaction, even if any single reporter lies.
func (b *Book) HearMiss(s *ledger.State, from wire.Peer, m wire.Miss, most int) bool {
	shard := s.Shard(m.Shard)
	if shard == nil || shard.Generation != m.Generation || from == shard.Primary || !slices.Contains(shard.Members, from) ||
		b.last.epoch == 0 || m.Epoch != b.last.epoch {
		return false
	}
	if b.told == nil {
		b.told = map[wire.Peer]int{}
		maps.DeleteFunc(b.lapses, func(_ charge, l []lapse) bool { return l[0].epoch+3*uint64(most) < m.Epoch })
	}
	if b.told[from]++; b.told[from] > wire.MaxAppealed {
		return false
	}
	if b.lapses == nil {
		b.lapses = map[charge][]lapse{}
	}
	if !b.last.blames(shard.Primary, m) {
		return false
	}
	c := charge{shard.Primary, m.Part}
	if l := b.lapses[c]; len(l) == 0 || l[len(l)-1].epoch != m.Epoch {
		epochs := max(1, b.last.strides[shard.Primary]) // To be slow buys a censor no time.
		if len(l) > 0 {
			epochs = min(epochs, m.Epoch-l[len(l)-1].epoch)
		}
		b.lapses[c] = append(l, slices.Repeat([]lapse{{m.Epoch, from}}, int(epochs))...)
	} else {
		for i := range l {
			if l[i].epoch == m.Epoch && l[i].reporter != from {
				l[i].reporter = 0
			}
		}
	}
	alone, doubtful := map[wire.Peer]int{}, 0
	for _, l := range b.lapses[c] {
		if alone[l.reporter]++; l.reporter != 0 {
			doubtful = max(doubtful, alone[l.reporter])
		}
	}
	return len(b.lapses[c])-doubtful >= most
}

// lateForOthers reports whether two other nodes, and a quarter of them, were late too. Another primary is then no cure.
func (r *record) lateForOthers(primary wire.Peer) bool {
	late := len(r.late)
	if slices.Contains(r.late, primary) {
		late--
	}
	return late >= 2 && 4*late >= r.rounds-1
}

// excuses reports whether a shard has missed the seal for a reason that another primary would not cure.
func (r *record) excuses(primary wire.Peer, shard uint32) bool {
	return !r.shard(shard).timely && (r.lateForOthers(primary) || r.epoch%max(1, r.strides[primary]) != 0)
}

// blames reports whether the shard failed to offer the part, or offered it behind one that it outranked.
func (r *record) blames(primary wire.Peer, m wire.Miss) bool {
	offers := r.shard(m.Shard).offers
	i := slices.IndexFunc(offers, func(o wire.Offer) bool { return o.Fingerprint == m.Part })
	rank := r.favoured[m.Part].rank
	if i < 0 {
		return r.favoured[m.Behind].rank < max(1, rank) && !r.excuses(primary, m.Shard)
	}
	return r.txns[m.Part] != nil && r.txns[m.Part].missing == 0 &&
		slices.ContainsFunc(offers[:i], func(o wire.Offer) bool { return r.favoured[o.Fingerprint].rank < rank })
}

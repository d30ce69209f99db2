package offers

import (
	"maps"
	"math"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file keeps the parts that wait in the whole registry to as many as the leader has time for (T11). Each costs
// its loop time at every seal, and no node's own limits know of that. See journal/shedding.md.

// partsPerCore is how many parts take about a quarter of an epoch of each of the leader's cores, unless many are dropped (journal/choice-in-a-job.md).
// Its loop has a share of that work, so only mostCores count.
const partsPerCore, mostCores = 65_536, 4

// partBytes is about what the leader holds for a part that is listed and offered.
const partBytes = 768

// MostParts returns how many may wait, for a leader with so many cores and so much memory for them.
func MostParts(cores int, memoryBytes int64) int {
	return int(min(int64(partsPerCore*min(cores, mostCores)), memoryBytes/partBytes))
}

// A late seal leaves the nodes less time for their offers, so more are dropped, which makes the next seal later still. The room
// therefore shrinks by lateFactor at each late seal, down to leastParts, and grows by timelyFactor at the others.
// A late one counts only if either of the two before was late too, since any short stall and each change of leader makes one.
const leastParts, lateFactor, timelyFactor = 10_240, 0.7, 1.1

// Room returns how many parts may wait, of most, after a seal that was proposed late or not.
func (b *Book) Room(most int, late bool) int {
	waiting := 0
	for _, backlog := range b.backlogs {
		waiting += len(backlog.Parts)
	}
	if b.room == 0 {
		b.room = float64(most)
	}
	if late && (b.wasLate[0] || b.wasLate[1]) {
		b.room = lateFactor * min(b.room, float64(waiting))
	} else {
		b.room *= timelyFactor
	}
	b.room, b.wasLate = min(max(b.room, leastParts), float64(most)), [2]bool{late, b.wasLate[0]}
	return int(b.room)
}

// A share grows by at most mostStep at a seal. Clients keep what was refused, and all that a step lets in comes at once.
const mostStep = 0.11

// Shedding at all nodes needs the word of more than one in witnessPart of those that can lead shards.
const witnessPart = 4

type shedding struct {
	room    float64
	wasLate [2]bool // the last seals, newest first
	// everywhere holds for all nodes. One that lists more than its share of the limit has its own as well, so a liar harms only its own shards.
	everywhere admitted
	atNode     map[wire.Peer]admitted
	salts      map[wire.Queue]uint32
	// sheds are what the last two come to.
	sheds  wire.Sheds
	shedAt map[wire.Peer]wire.Sheds
}

// admitted has the share that is taken of each queue that is shed.
type admitted map[wire.Queue]float64

func (a admitted) of(q wire.Queue) float64 {
	if share, ok := a[q]; ok {
		return share
	}
	return 1
}

// A load counts the waiting parts of each queue that are not shed.
type load map[wire.Queue]float64

func (s *shedding) shedsOf(node wire.Peer) wire.Sheds {
	if own, ok := s.shedAt[node]; ok {
		return own
	}
	return s.sheds
}

// Limit comes before Calls, and sets the shares of transactions that are shed. So many parts
// may wait, and so many nodes can lead shards. No publisher must be able to foresee salt.
func (b *Book) Limit(mostParts, primaries int, salt func() uint32) {
	most := float64(mostParts)
	believed := most * witnessPart / float64(max(primaries, witnessPart*witnessPart))
	all, loads := load{}, map[wire.Peer]load{}
	var demands []float64
	for _, node := range slices.Sorted(maps.Keys(b.backlogs)) {
		parts, own := b.backlogs[node].Parts, load{} // They have no part that is shed already.
		for i := range parts {
			own[wire.QueueOf(parts[i].Sender)]++
		}
		demand := 0.0
		for _, q := range slices.Sorted(maps.Keys(own)) {
			all[q] += own[q] * min(1, believed/float64(len(parts)))
			demand += own[q] * max(1, b.everywhere.of(q)/b.atNode[node].of(q))
		}
		if demands = append(demands, demand); demand > believed || b.atNode[node] != nil {
			loads[node] = own
		}
	}
	quota, atNode := max(believed, level(demands, most)), map[wire.Peer]admitted{}
	for _, node := range slices.Sorted(maps.Keys(loads)) {
		atNode[node] = b.adjust(b.atNode[node], b.everywhere, loads[node], quota, salt)
	}
	align(atNode, loads)
	b.everywhere, b.atNode, b.shedAt = b.adjust(b.everywhere, nil, all, most, salt), atNode, map[wire.Peer]wire.Sheds{}
	b.sheds = b.list(nil)
	for node, own := range atNode {
		b.shedAt[node] = b.list(own)
	}
	if len(b.everywhere)+len(atNode) == 0 {
		b.salts = nil
	}
}

// adjust returns the shares that keep a load to most. Each queue may have as much as any other, and only those that want more are shed.
// The load is what the lesser of two shares has let in.
func (s *shedding) adjust(own, other admitted, waiting load, most float64, salt func() uint32) admitted {
	queues := queuesOf(own, waiting)
	demands := make([]float64, len(queues))
	for i, q := range queues {
		demands[i] = waiting[q] * max(1, other.of(q)/own.of(q))
	}
	fair, next := level(demands, most), admitted{}
	for _, q := range queues {
		before, factor := min(own.of(q), other.of(q)), fair/waiting[q]
		if factor > 1 {
			before, factor = own.of(q), min(math.Sqrt(factor), 2, 1+mostStep/own.of(q)) // What it lets in shows only two seals later.
		} else if before*wire.ShedParts <= 1 {
			// So few could not be too many, unless their publisher tries request ids until the fingerprints suit.
			if s.salts == nil {
				s.salts = map[wire.Queue]uint32{}
			}
			before, s.salts[q] = 1, 1+salt()%(wire.SaltLimit-1)
		}
		if share := before * factor; share < 1 {
			next[q] = max(share, 1.0/wire.ShedParts)
		}
	}
	return next
}

// align gives a queue one share at all nodes whose own are within a factor of alike of the median. They would otherwise differ
// by chance, and a part that some node admits beyond the least waits in vain. Liars move an honest node's by that factor at most.
func align(atNode map[wire.Peer]admitted, loads map[wire.Peer]load) {
	const alike = 1.5
	shares := map[wire.Queue][]float64{}
	for node, own := range atNode {
		for _, q := range queuesOf(own, loads[node]) {
			shares[q] = append(shares[q], own.of(q))
		}
	}
	for _, all := range shares {
		slices.Sort(all)
	}
	for node, own := range atNode {
		for _, q := range queuesOf(own, loads[node]) {
			if median := shares[q][(len(shares[q])-1)/2]; max(own.of(q)/median, median/own.of(q)) <= alike {
				own[q] = median
			}
		}
		if maps.DeleteFunc(own, func(_ wire.Queue, share float64) bool { return share >= 1 }); len(own) == 0 {
			delete(atNode, node)
		}
	}
}

// level returns how much each of some demands may have, if all may have most. It is infinite if they all fit. It sorts them.
func level(demands []float64, most float64) float64 {
	slices.Sort(demands)
	for i, demand := range demands {
		if even := most / float64(len(demands)-i); demand > even {
			return even
		}
		most -= demand
	}
	return math.Inf(1)
}

// list returns what is shed at a node with such shares of its own.
func (s *shedding) list(own admitted) (sheds wire.Sheds) {
	for _, q := range queuesOf(own, s.everywhere) {
		if share := wire.ShedParts - math.Ceil(min(own.of(q), s.everywhere.of(q))*wire.ShedParts); share > 0 {
			sheds = append(sheds, wire.QueueShed{Queue: q, Share: wire.Shed(share), Salt: s.salts[q]})
		}
	}
	return sheds
}

func queuesOf(a, b map[wire.Queue]float64) []wire.Queue {
	queues := slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b))
	slices.Sort(queues)
	return slices.Compact(queues)
}

// largest returns the share for a node that cannot tell the queues apart.
func largest(sheds wire.Sheds) (share wire.Shed) {
	for _, s := range sheds {
		share = max(share, s.Share)
	}
	return share
}

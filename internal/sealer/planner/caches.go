package planner

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file gives caches to shards that are read more than their holders carry.
//
// A cache costs its node little more than the reads that it serves, and the members nothing. But each change
// of a shard's list moves keys from one cache to another. So a shard gets many at once, and loses them late.

const (
	// A shard gets room for surge times its reads at once.
	surge = 3
	// Holders that are overrun cannot tell how many reads their clients hold back,
	// so the shard gets overrunGrowth times the room that those have.
	overrunGrowth = 48
	// That takes floodReads a second for each core. Fewer overrun a node only when it has other troubles, as after a power cut.
	floodReads = 300
	// A node counts for the square of its spare share of its machine, since a read also costs a busy machine more, and for at least leastSpare.
	leastSpare = 0.35
	// The members of hot shards become caches only for a shard that has under fewCaches.
	fewCaches = 16
	// maxGrowth bounds the growth for reads that were counted.
	maxGrowth = 10
	// New caches have a backlog to clear, for as long again as they took to fill, and more caches would only bring another.
	// They are not taken to be overrun until they have served for warmEpochs.
	warmEpochs = 3
	// Machines that are only busy bring more caches after busyEpochs.
	busyEpochs = 5
	// For surgePlans after a shard got caches, or split while it had some, its holders' pace says nothing of their speed.
	// That takes one part in surgePart of the reads that a core carries. A node that fewer have overrun is just slow.
	surgePlans, surgePart = 12, 8
	// Caches go when for calmEpochs the rest could carry headroom times the reads, and if those are at most keptShare of all.
	headroom   = 1.5
	calmEpochs = 10
	keptShare  = 0.25
	// Reads stop while a client or a machine stalls, and then come in a burst. So no cache goes
	// while the need is below steadyShare of what it was in one of the last steadyEpochs.
	steadyEpochs = 4
	steadyShare  = 0.75
	// What a read costs a machine is not known beforehand, and grows with its other
	// load. So caches also stay while fewer would be over easyBusy, and more
	// come when they are headroom times that. Beyond 1/leastShare of the policy's
	// reads each, the load must be another's, and more caches would not help.
	easyBusy   = 0.4
	leastShare = 32
	// A machine that is over fullBusy would keep its readers waiting, so one that caches another shard already comes first.
	fullBusy = 0.7
	// The fullest one in shunnedPart of the machines, if they are over that, cache only for a shard that has under fewCaches.
	// So do the slowest, unless they have time to spare.
	shunnedPart = 4
	// maxCached bounds the shards that gain caches in one epoch.
	maxCached = 8
)

// capacity returns the reads a second that h carries with ease.
func (r *round) capacity(h *host) float64 {
	if !h.up {
		return 0
	}
	return float64(max(1, h.cores) * r.policy.MirrorReads)
}

// Relieve returns the first caches of the shards that have been overrun since the
// last plan, whose survey it uses.
func (p *Planner) Relieve(state *ledger.State, heard *health.Tracker) (reliefs []ledger.FirstCaches) {
	r := p.latest
	if r == nil || state.BeatsSince(r.state.Epoch) > 1 || len(state.Nodes) > len(r.hosts) {
		return nil
	}
	heat := heard.Heat()
	r.markFeeders(heat)
	usual := r.usualLoad(heat)
	for _, s := range r.shards {
		now := state.Shard(s.Shard.Shard)
		if !now.InRoot() || !usual.standsOut(s, heat[now.Shard]) || len(now.Caches) > 0 || s.awaitsCaches(state) || len(reliefs) == maxCached {
			continue
		}
		s.Shard, s.heat, s.strain, s.cachesDue = now, heat[now.Shard], 1, state.Epoch+1
		r.noteOverrun(s, usual)
		if caches := r.chooseCaches(r.overrunBy(s, r.membersCapacity(s))); len(caches) > 0 {
			reliefs = append(reliefs, ledger.FirstCaches{Shard: now.Shard, Caches: caches})
		}
	}
	return reliefs
}

// awaitsCaches reports whether some have been proposed that a state may yet lack.
func (s *shard) awaitsCaches(state *ledger.State) bool {
	return s.cachesDue > 0 && state.BeatsSince(s.cachesDue-1) == 0
}

// A shortfall is how many more reads a second a shard should have room for.
type shortfall struct {
	*shard
	wanted float64
}

// overrunBy goes only by the work that readers have really caused, since anyone may be one.
func (r *round) overrunBy(s *shard, capacity float64) shortfall {
	growth := float64(overrunGrowth - 1)
	if s.heat.OverrunReads < s.heat.OverrunCores*min(floodReads, float64(r.policy.MirrorReads)) {
		growth = 1
	}
	return shortfall{s, growth * min(capacity, s.heat.OverrunCores*float64(r.policy.MirrorReads))}
}

func (r *round) planCaches() {
	var short []shortfall
	heat := r.health.Heat()
	r.markFeeders(heat)
	usual := r.usualLoad(heat)
	for _, s := range r.shards {
		if s.noteReads(); len(s.Caches) == 0 {
			if s.awaitsCaches(r.state) {
				continue
			}
			if s.strain, s.flooded = 1, false; s.heat.Reads == 0 && s.demand() <= float64(r.policy.MirrorReads) {
				s.servedEpochs, s.lastEasyRoom = 0, 0
				continue
			}
		}
		overrun := r.overrun(s, usual)
		lasting := min(r.easyRoom(s), s.lastEasyRoom)
		s.lastEasyRoom = r.easyRoom(s)
		switch capacity := r.trimCaches(s, usual); {
		case overrun:
			r.noteOverrun(s, usual)
			short = append(short, r.overrunBy(s, capacity))
		case s.counted() > capacity: // A strain that the members have shown says nothing of caches, and so only keeps those.
			short = append(short, shortfall{s, min(surge*s.demand(), maxGrowth*capacity) - capacity})
		case s.servedEpochs > busyEpochs && lasting > headroom*capacity && r.mayGrowMuch(s) && !usual.full:
			short = append(short, shortfall{s, r.easyRoom(s) - capacity})
		}
	}
	slices.SortStableFunc(short, func(a, b shortfall) int { return cmp.Compare(b.demand(), a.demand()) })
	for _, s := range short[:min(len(short), maxCached)] {
		for _, p := range r.chooseCaches(s) {
			r.propose(s.shard, ledger.Change{Kind: ledger.AddCache, Node: p})
			s.cachesDue = r.state.Epoch + 1
		}
	}
}

// mayGrowMuch reports whether there is room for so many more caches that it is worth moving all the keys.
func (r *round) mayGrowMuch(s *shard) bool {
	return headroom*float64(len(s.Caches)) <= float64(min(ledger.MaxCaches, len(r.lightest)))
}

// noteOverrun remembers that the shard's holders carry less than the policy says,
// or they would be overrun again once the caches were trimmed to it.
func (r *round) noteOverrun(s *shard, usual usualLoad) {
	s.flooded = s.flooded || len(s.Caches) == 0 && usual.isSudden(s, s.heat)
	s.strain, s.calmEpochs = max(s.strain, min(maxGrowth, s.heat.OverrunCores*float64(r.policy.MirrorReads)/s.heat.OverrunReads)), 0
}

func (s *shard) counted() float64 { return max(s.reads, s.heat.Reads) }

// demand returns the shard's reads a second, weighed by what they cost its holders.
func (s *shard) demand() float64 { return max(1, s.strain) * s.counted() }

// easyRoom returns the capacity with which the shard's holders would be at ease,
// if all their work were its reads. Since some is not, it is reached in steps, from above.
func (r *round) easyRoom(s *shard) float64 {
	return min(s.heat.BusyCores/easyBusy*float64(r.policy.MirrorReads), leastShare*s.counted())
}

func (r *round) membersCapacity(s *shard) (capacity float64) {
	for _, p := range s.Members {
		capacity += r.capacity(r.host(p))
	}
	return capacity
}

// overrun reports whether the shard's readers are waiting for lack of holders.
// Without caches they may all be asking the primary.
func (r *round) overrun(s *shard, usual usualLoad) bool {
	if s.servedEpochs++; len(s.Caches) == 0 {
		return usual.standsOut(s, s.heat)
	}
	return s.servedEpochs > warmEpochs && 2*s.heat.Overrun > len(s.Caches) && (!usual.full || !usual.explains(s.heat))
}

// servers returns the nodes among which the shard's reads may be divided.
func (s *shard) servers() []wire.Peer { return slices.Concat(s.Members, s.Caches) }

// markFeeders notes the hosts that have caches to supply, or soon will. All of a hot shard's readers wait for those.
func (r *round) markFeeders(heat map[uint32]health.Heat) {
	for _, s := range r.shards {
		if len(s.Caches) > 0 || heat[s.Shard.Shard].Overrun > 0 {
			for _, p := range s.Members {
				r.host(p).feeding = true
			}
		}
	}
}

// markSurges notes the hosts whose pace is not to be judged.
func (r *round) markSurges() {
	for _, s := range r.shards {
		if s.surgeLeft > 0 {
			s.surgeLeft--
			for _, p := range s.servers() {
				r.host(p).surging = r.host(p).surging || s.counted()*surgePart >= float64(r.policy.MirrorReads)
			}
		}
	}
}

// trimCaches dismisses the caches that are of no more use, and returns what the shard's other nodes carry.
func (r *round) trimCaches(s *shard, usual usualLoad) (capacity float64) {
	all, need := r.membersCapacity(s), max(headroom*s.demand(), r.easyRoom(s))
	ordinary := usual.ordinary(s.counted())
	if ordinary { // Its holders would be as busy without it.
		need = 0
	}
	for _, p := range s.Caches {
		all += r.capacity(r.host(p))
	}
	capacity = r.membersCapacity(s)
	// While a flood lasts, it would overrun the primary again. Under fewCaches, the members would send the pages again.
	if s.flooded && len(s.Caches) > 0 && headroom*s.counted() >= max(floodReads, usual.worthwhile(s)) {
		need = max(need, capacity+(all-capacity)*min(1, fewCaches/float64(len(s.Caches))))
	}
	s.needs[r.beat%steadyEpochs] = need
	// After a full stop the reads that are counted say little.
	restarted := len(s.Caches) > 0 && r.justRestarted(s)
	// So they do while caches refuse them, since clients then hold the rest back.
	surplus := len(s.Caches) > 0 && !restarted && (ordinary || !s.heat.Refusing) && need <= max(capacity, keptShare*all)
	due := surplus && s.calmEpochs >= calmEpochs && need >= steadyShare*slices.Max(s.needs[:])
	// Those that stay are spread evenly over the list, so that each keeps the keys that it has.
	// Of each run it is the likeliest home, or the members would have to send all the pages again.
	members, passed, kept := capacity, 0.0, wire.Peer(0)
	for _, p := range s.Caches {
		h := r.host(p)
		h.caching, passed = true, passed+r.capacity(h)
		needless := (capacity-members)*(all-members) >= (need-members)*passed
		gone := h.downFor > learnerSilence && !restarted || h.unwanted()
		if !gone && (!due || !needless) {
			capacity, kept = capacity+r.capacity(h), p
			continue
		}
		if !gone && kept != 0 && r.capacity(h) == r.capacity(r.host(kept)) && wire.HomeRank(s.Shard.Shard, p) < wire.HomeRank(s.Shard.Shard, kept) {
			p, kept = kept, p
		}
		r.propose(s, ledger.Change{Kind: ledger.Dismiss, Node: p})
	}
	if s.calmEpochs++; !surplus || due {
		s.calmEpochs = 0
	}
	servers := s.servers()
	for _, p := range servers {
		r.host(p).hotReads += s.demand() / float64(len(servers))
	}
	return capacity
}

// A machine is what nodes have in common when they share cores: their address
// without its port, and their failure domain.
type machine struct{ host, domain string }

func (h *host) machine() machine {
	return machine{strings.TrimRight(h.Addr, "0123456789"), h.Domain}
}

// usualBound returns the most that a measure comes to on all but one in shunnedPart of the hosts.
func (r *round) usualBound(of func(*host) float64) float64 {
	all := []float64{0}
	for _, h := range r.lightest {
		all = append(all, of(h))
	}
	slices.Sort(all)
	return all[len(all)-1-len(r.lightest)/shunnedPart]
}

// chooseCaches makes up a shortfall. It takes the lightest nodes, first those that have nothing to do with a hot shard
// and cores to spare. A machine gets one node of a shard at most, since a second would add no core.
func (r *round) chooseCaches(short shortfall) (chosen []wire.Peer) {
	s, reads := short.shard, short.wanted
	taken, count := map[machine]bool{}, len(s.Caches)
	for _, p := range slices.Concat(s.Followers(), s.Caches) {
		taken[r.host(p).machine()] = true
	}
	busy := map[machine]float64{}
	for _, h := range r.lightest {
		if h.hotReads > 0 {
			busy[h.machine()] += h.hotReads
		}
	}
	const all = math.MaxFloat32
	mostTaken := max(fullBusy, r.usualBound(func(h *host) float64 { return h.taken }))
	mostDelay := max(easyDelay, r.usualBound(func(h *host) float64 { return h.delay }))
	// A hot spot that has just moved away leaves every machine looking busy, and a
	// shard that got only a few caches would wait for those before it got more.
	for _, pass := range [...]struct {
		busiest float64 // the share of a machine that hot shards may have
		loaded  float64 // the share that other work, or its host, may take
	}{{0, easyBusy}, {0, fullBusy}, {1 / headroom, easyBusy}, {1 / headroom, fullBusy}, {0, all}, {1 / headroom, all}, {all, easyBusy}, {all, all}} {
		for _, h := range r.lightest {
			if reads <= 0 || count == ledger.MaxCaches {
				break
			}
			m := h.machine()
			if shunned := h.taken > mostTaken || h.delay > mostDelay; h.taken-busy[m]/r.capacity(h) > pass.loaded || shunned && (count >= fewCaches || pass.busiest < all) {
				continue
			}
			if taken[m] || busy[m] > pass.busiest*r.capacity(h) || pass.busiest == 0 && h.caching || slices.Contains(s.Leaving, h.ID) ||
				h.feeding && (count >= fewCaches || pass.busiest < 1) {
				continue
			}
			chosen, s.surgeLeft = append(chosen, h.ID), surgePlans
			spare := max(r.capacity(h)-busy[m], r.capacity(h)/headroom) * max(leastSpare, (1-h.taken)*(1-h.taken))
			taken[m], count, reads, s.servedEpochs = true, count+1, reads-spare, 0
			h.hotReads += r.capacity(h) / surge
		}
	}
	return chosen
}

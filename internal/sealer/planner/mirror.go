package planner

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file gives mirrors to shards that are read more than their holders carry.

const (
	// A copy takes seconds, so a shard gets room for surge times its reads at once.
	surge = 3
	// Holders that are overrun cannot tell how many reads their clients hold back,
	// so the shard gets overrunGrowth times the room that those have. Many copies cost the
	// holders no more than one does, and a second round of them costs as much again.
	overrunGrowth = 48
	// maxGrowth bounds the growth for reads that were counted.
	maxGrowth = 10
	// New mirrors have cold caches and a backlog to clear. They are not taken to be
	// overrun until all have served for warmEpochs.
	warmEpochs = 3
	// For surgePlans after a shard got mirrors, or split while it had some, its holders' pace says nothing of their speed.
	surgePlans = 12
	// Mirrors go when for calmEpochs the rest could carry headroom times the reads.
	headroom   = 1.5
	calmEpochs = 10
	// Reads stop while a client or a machine stalls, and then come in a burst. So no mirror goes
	// while the need is below steadyShare of what it was in one of the last steadyEpochs.
	steadyEpochs = 4
	steadyShare  = 0.75
	// What a read costs a machine is not known beforehand, and grows with its other
	// load. So mirrors also stay while fewer holders would be over easyBusy, and more
	// come when they are headroom times that. Beyond 1/leastShare of the policy's
	// reads each, the load must be another's, and more mirrors would not help.
	easyBusy   = 0.4
	leastShare = 32
	// A copy takes a second or two of a core. A machine that is over easyBusy already is late with its own shards
	// meanwhile. So such machines are taken only as far as the counted reads call for: twice the holders at a time
	// for a shard that is overrun, and for ease only one part in easeGrowth more, down to 1/loadedShare of the reads each.
	easeGrowth, loadedShare = 4, 8
	// A copy of over quickCopyBytes holds up any small machine. Unless the reads that are counted need more,
	// only one in wavePart makes one at a time, so that the registry's other shards stay on time.
	quickCopyBytes, wavePart = 32 << 20, 16
	// None goes while over one in loadingPart have yet to serve, for loadTime after their restarts.
	loadingPart, loadTime = 4, 5 * time.Minute
	// maxMirrored bounds the shards that gain mirrors in one epoch.
	maxMirrored = 8
)

// capacity returns the reads a second that h carries with ease.
func (r *round) capacity(h *host) float64 {
	if !h.up {
		return 0
	}
	return float64(max(1, h.cores) * r.policy.MirrorReads)
}

// Relieve returns the first mirrors of the shards that have been overrun since the
// last plan, whose survey it uses.
func (p *Planner) Relieve(state *ledger.State, heard *health.Tracker) (reliefs []ledger.FirstMirrors) {
	r := p.latest
	if r == nil || state.Epoch > r.state.Epoch+1 || len(state.Nodes) > len(r.hosts) {
		return nil
	}
	heat := heard.Heat()
	for _, s := range r.shards {
		now := state.Shard(s.Shard.Shard)
		if !now.InRoot() || heat[now.Shard].Overrun == 0 || len(now.Mirrors) > 0 || s.mirrorsDue > state.Epoch || len(reliefs) == maxMirrored {
			continue
		}
		s.Shard, s.heat, s.strain, s.mirrorsDue = now, heat[now.Shard], 1, state.Epoch+1
		r.noteOverrun(s)
		if mirrors := r.chooseMirrors(r.overrunBy(s, r.membersCapacity(s))); len(mirrors) > 0 {
			reliefs = append(reliefs, ledger.FirstMirrors{Shard: now.Shard, Mirrors: mirrors})
		}
	}
	return reliefs
}

// A shortfall is how many more reads a second a shard should have room for.
type shortfall struct {
	*shard
	wanted float64
	needed float64 // the part of that for which loaded machines may be taken
}

// overrunBy goes only by the work that readers have really caused, since anyone may be one.
func (r *round) overrunBy(s *shard, capacity float64) shortfall {
	overrun := min(capacity, s.heat.OverrunCores*float64(r.policy.MirrorReads))
	return shortfall{s, (overrunGrowth - 1) * overrun, max(capacity, surge*s.counted())}
}

func (r *round) planMirrors() {
	var short []shortfall
	for _, s := range r.shards {
		if len(s.Mirrors) == 0 {
			if s.mirrorsDue > r.state.Epoch {
				continue
			}
			if s.strain = 1; s.heat.Reads == 0 && s.demand() <= float64(r.policy.MirrorReads) {
				s.servedEpochs, s.lastEasyRoom = 0, 0
				continue
			}
		}
		overrun := r.overrun(s)
		lasting := min(r.easyRoom(s), s.lastEasyRoom)
		s.lastEasyRoom = r.easyRoom(s)
		switch capacity := r.trimMirrors(s); {
		case overrun:
			r.noteOverrun(s)
			short = append(short, r.overrunBy(s, capacity))
		case s.owedWave && s.mostlyOverrun(): // Cold mirrors do not show what warm ones carry, so nothing is noted.
			short = append(short, r.overrunBy(s, capacity))
		case s.demand() > capacity:
			short = append(short, shortfall{s, min(surge*s.demand(), maxGrowth*capacity) - capacity, min(headroom*s.demand()-capacity, surge*s.counted())})
		case s.servedEpochs > warmEpochs && lasting > headroom*capacity:
			short = append(short, shortfall{s, r.easyRoom(s) - capacity, min(loadedShare*s.counted()-capacity, capacity/easeGrowth)})
		}
	}
	slices.SortStableFunc(short, func(a, b shortfall) int { return cmp.Compare(b.demand(), a.demand()) })
	for _, s := range short[:min(len(short), maxMirrored)] {
		for _, p := range r.chooseMirrors(s) {
			r.propose(s.shard, ledger.Change{Kind: ledger.AddMirror, Node: p})
			s.mirrorsDue = r.state.Epoch + 1
		}
	}
}

// noteOverrun remembers that the shard's holders carry less than the policy says,
// or they would be overrun again once the mirrors were trimmed to it.
func (r *round) noteOverrun(s *shard) {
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
// Without mirrors they may all be asking the primary.
func (r *round) overrun(s *shard) bool {
	if s.servedEpochs++; len(s.Mirrors) == 0 {
		return s.heat.Overrun > 0
	}
	for _, p := range s.Mirrors {
		if r.host(p).up && !r.health.Serves(p, s.Shard.Shard) {
			s.servedEpochs = 0
		}
	}
	if s.servedEpochs > warmEpochs {
		s.owedWave = false
	}
	return s.servedEpochs > warmEpochs && s.mostlyOverrun()
}

func (s *shard) mostlyOverrun() bool { return 2*s.heat.Overrun > len(s.Members)+len(s.Mirrors) }

// markSurges notes the hosts whose pace is not to be judged.
func (r *round) markSurges() {
	for _, s := range r.shards {
		if s.surgeLeft > 0 {
			s.surgeLeft--
			for _, p := range s.Followers() {
				r.host(p).surging = true
			}
		}
	}
}

// trimMirrors dismisses the mirrors that are of no more use, and returns what the
// other holders carry. Mirrors that are still copying count.
func (r *round) trimMirrors(s *shard) (capacity float64) {
	capacity = r.membersCapacity(s)
	surplus, need := false, max(headroom*s.demand(), r.easyRoom(s))
	s.needs[r.state.Epoch%steadyEpochs] = need
	due := s.calmEpochs >= calmEpochs && need >= steadyShare*slices.Max(s.needs[:])
	// After a full stop the reads that are counted say little, and a mirror loads its copy sooner than another makes one.
	failing, restarted := r.failingMirrors(s), len(s.Mirrors) > 0 && r.justRestarted(s)
	if restarted || r.mirrorsLoad(s) {
		due, s.calmEpochs = false, 0
	}
	for _, p := range s.Mirrors {
		h := r.host(p)
		h.mirroring = true
		needless := capacity >= need
		surplus = surplus || needless
		// A node's own shards come before another's readers.
		unfit := h.room < 0 || slices.Contains(failing, p)
		if unfit {
			r.shun(s, h)
		}
		silent := h.downFor > learnerSilence && !r.loading(h) && !restarted
		if needless && due || silent || unfit || h.unwanted() {
			r.propose(s, ledger.Change{Kind: ledger.Dismiss, Node: p})
		} else {
			capacity += r.capacity(h)
		}
	}
	if s.calmEpochs++; !surplus || due {
		s.calmEpochs = 0
	}
	followers := s.Followers()
	for _, p := range followers {
		r.host(p).hotReads += s.demand() / float64(len(followers))
	}
	return capacity
}

// mirrorsLoad reports whether many of the shard's mirrors have lately restarted, and do not serve it yet.
func (r *round) mirrorsLoad(s *shard) bool {
	var loading int
	for _, p := range s.Mirrors {
		h := r.host(p)
		if h.BootCount > 1 && r.state.Epoch-h.BootEpoch < r.epochsIn(loadTime) && !r.health.Serves(p, s.Shard.Shard) {
			loading++
		}
	}
	return loading*loadingPart > len(s.Mirrors)
}

// failingMirrors returns those whose copies have long made no progress, though the members are well. They
// would count as capacity, and keep the shard from being found overrun. They get a learner's patience.
func (r *round) failingMirrors(s *shard) []wire.Peer {
	stalled := slices.DeleteFunc(slices.Clone(s.Mirrors), func(p wire.Peer) bool { return !r.health.Stalled(p, s.Shard.Shard) })
	if s.servedEpochs > 0 || len(s.Mirrors) == 0 {
		s.mirrorStalls = 0
	} else if len(stalled) > 0 && s.healthy {
		s.mirrorStalls++
	}
	if s.mirrorStalls <= learnerSilence<<min(len(s.shunned), 16) {
		return nil
	}
	s.mirrorStalls = 0
	return stalled
}

// A machine is what nodes have in common when they share cores: their address
// without its port, and their failure domain.
type machine struct{ host, domain string }

func (h *host) machine() machine {
	return machine{strings.TrimRight(h.Addr, "0123456789"), h.Domain}
}

// chooseMirrors makes up a shortfall. It takes the lightest
// nodes, first those that have nothing to do with a hot shard. A machine gets one
// holder of a shard at most, since a second would add copying and no core.
func (r *round) chooseMirrors(short shortfall) (chosen []wire.Peer) {
	if r.size(short.shard) > quickCopyBytes {
		var all float64
		for _, h := range r.lightest {
			all += r.capacity(h)
		}
		wave := max(short.needed, all/wavePart)
		short.wanted, short.owedWave = min(short.wanted, wave), short.wanted > wave
	}
	s, reads := short.shard, short.wanted
	taken, count := map[machine]bool{}, len(s.Mirrors)
	for _, p := range s.Followers() {
		taken[r.host(p).machine()] = true
	}
	busy := map[machine]float64{}
	for _, h := range r.lightest {
		if h.hotReads > 0 {
			busy[h.machine()] += h.hotReads
		}
	}
	// A hot spot that has just moved away leaves every machine looking busy, and a
	// shard that got only a few mirrors would wait for those before it got more.
	for _, pass := range [...]struct {
		busiest float64 // the share of a machine that hot shards may have
		loaded  bool    // it may be over easyBusy with other work
	}{{0, false}, {0, true}, {1 / headroom, false}, {1 / headroom, true}, {math.Inf(1), false}, {math.Inf(1), true}} {
		for _, h := range r.lightest {
			if reads <= 0 || count == ledger.MaxMirrors || pass.loaded && short.wanted-reads >= short.needed {
				break
			}
			m := h.machine()
			if _, shunned := s.shunned[h.ID]; shunned || !r.affords(h, s) {
				continue
			}
			if loaded := h.taken-busy[m]/r.capacity(h) > easyBusy; loaded && !pass.loaded {
				continue
			}
			if taken[m] || busy[m] > pass.busiest*r.capacity(h) || pass.busiest == 0 && h.mirroring || slices.Contains(s.Leaving, h.ID) {
				continue
			}
			chosen, s.surgeLeft = append(chosen, h.ID), surgePlans
			r.charge(h, s)
			taken[m], count, reads, s.servedEpochs = true, count+1, reads-max(r.capacity(h)-busy[m], r.capacity(h)/headroom), 0
			h.hotReads += r.capacity(h) / surge
		}
	}
	return chosen
}

package planner

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/placement"
)

// This file weighs the shards and the nodes.

const (
	// A record costs a node recordBytes beyond its key and value, and a replica
	// costs slotBytes of opening key for each slot, however empty it is.
	recordBytes = 64
	slotBytes   = 512
	// A store takes up to diskFactor times its records.
	diskFactor = 1.6
	// A new copy takes copyFactor times, which is all that a last copy waits for.
	copyFactor = 1.1
	// trendEpochs is about how many epochs a shard's load is averaged over.
	trendEpochs = 4
	// growthEpochs is the same for its growth, which must be seen early.
	growthEpochs = 2
	// foresight is for how long a shard is expected to go on growing as it does.
	foresight = 30 * time.Second
	// A read costs about readCost writes.
	readCost = 0.5
	// loadShare is what a mean node's load weighs, when its data weighs 1.
	loadShare = 0.5
)

// A trend is what the Planner remembers of a shard.
type trend struct {
	reports               uint64 // since its range last changed
	slots, records, bytes uint64
	memoryBytes           uint64
	outgrown              bool    // it has grown while full, and is still full
	narrow                bool    // at its last report
	fromLog               bool    // it is a half of a narrow shard, and has yet to show whether it got the writes
	writes                float64 // a second, at its last report
	load                  float64 // writes a second, averaged, with reads at their cost
	growth                float64 // of its size, a second, averaged
	hotEpochs             uint64  // in a row with writes that a split would divide
	calmEpochs            uint64  // in a row with more caches than it needs
	servedEpochs          uint64  // in a row in which it was much read, and got no new cache
	cachesDue             uint64  // the epoch after that in which caches were last proposed for it
	surgeLeft             int     // of surgePlans
	strain                float64 // how many times slower than the policy says its holders were found to be

	needs        [steadyEpochs]float64 // the capacity that it needed in each of the last epochs
	lastEasyRoom float64
	flooded      bool    // its caches came for a sudden flood
	usualReads   float64 // a second, averaged over usualEpochs; zero until the first plan

	splitEpochs uint64 // for which a split has been reserved
	splitAfter  uint64 // the beat before which none is tried again

	mergeEpochs, mergeAfter uint64 // the same for a merge
	mostRecords             uint64

	shortEpochs uint64 // in a row in which under two members held its cut
	repairing   bool   // its learners are for members that were away, and go if those return

	moveEpochs uint64                  // for which it has had learners that do not just stand by
	successors map[wire.Peer]wire.Peer // by member, the learner that is to replace it
	// shunned has the epoch at which each node was dismissed for not catching up, or for lack of room.
	shunned map[wire.Peer]uint64
	// tooSmall has the last epoch at which each node said that it cannot hold a pin of the shard.
	tooSmall map[ledger.NodeBoot]uint64
}

// seat returns who will have a member's seat once the moves under way have ended.
func (t *trend) seat(member wire.Peer) wire.Peer { return cmp.Or(t.successors[member], member) }

// divide makes t the trend of the lower half of a split, and returns the upper's.
func (t *trend) divide() (upper trend) {
	t.reports, t.outgrown, t.mostRecords = 0, false, 0
	upper = trend{repairing: t.repairing, flooded: t.flooded, growth: t.growth, strain: t.strain, needs: t.needs, successors: maps.Clone(t.successors)}
	if t.fromLog, upper.fromLog = t.narrow, t.narrow; t.narrow {
		t.load, t.growth = 0, 0 // Appends go on in the upper half.
	} else {
		t.load, t.growth, upper.growth = t.load/2, t.growth/2, t.growth/2
	}
	return upper
}

// A shard is a shard in use, during one round.
type shard struct {
	*ledger.Shard
	*trend
	healthy  bool    // every member holds the sealed cut, and one leads
	fresh    bool    // its primary has reported on this very epoch
	reads    float64 // a second, in the last epoch
	heat     health.Heat
	weight   float64 // what a replica adds to a host's
	coming   float64 // what it will add beyond that, within foresight
	changing bool    // the plan has a change for it
	moving   bool    // it has a learner that does not just stand by
	copying  bool    // it has one that has yet to hold it, or that the plan seats
	copies   int     // its members and learners that are up and hold the sealed cut
	lastCopy bool    // it is to be copied ahead of all else
	// stranded has its members that are up, and have long been unable to get the sealed cut.
	stranded []wire.Peer
}

// A host is a node, during one round.
type host struct {
	*ledger.Node
	up     bool // with a working disk
	steady bool // it has been so for a while; one in a crash loop never is
	usable bool // it may be given shards
	// dialable says that others can reach it, and shutIn that they have long been unable to.
	dialable, shutIn bool
	// unbroken says that it has been up since about when this leader began to plan.
	unbroken bool
	// slow says that its delay is long, and far longer than the others'.
	slow bool

	lapse    ledger.Lapse
	downFor  uint64 // the count of that, unless it is back
	inOutage bool
	expected bool // others of its outage have just returned
	overdue  bool // its shards wait for it no longer
	dead     bool // it is given up

	cores  int
	delay  float64 // see health.Tracker.Delay; averaged
	taken  float64 // the share of them that is in use, by anyone
	room   float64 // the bytes that it can take without running short; negative if it is short already
	memory float64 // the same for the memory that replicas cannot do without

	// weight and leads are of the shards that it is a member of, and that it is
	// the preferred primary of, once the moves under way have ended.
	weight, leads float64
	carried       float64 // leads, with the shards that it leads for others who cannot, and without those that others lead for it
	ledLoad       float64 // the load of the latter, as of the start of the round
	replicas      int
	caching       bool
	feeding       bool               // it is a member of a hot shard
	surging       bool               // see surgePlans
	coming        float64            // the weight that those shards will gain within foresight
	hotReads      float64            // that it serves a second for shards that are much read
	copying       float64            // the share of its room for copies that is taken
	saving        float64            // the part of that which is for last copies
	peers         map[wire.Peer]bool // made on first use
}

func (h *host) forecast() float64 { return h.weight + h.coming }

// unwanted reports whether the host's replicas must go elsewhere.
func (h *host) unwanted() bool { return h.dead || h.shutIn || h.Standing != ledger.Active }

// lost reports whether they are given up, so that a copy in any site is better than waiting.
// A drain does not make a node lost sooner.
func (h *host) lost() bool { return h.dead && !h.up }

// A round is the making of one plan.
type round struct {
	*Planner
	state  *ledger.State
	health *health.Tracker

	shards   []*shard // in use, by ascending number
	numbered []shard
	hosts    []host  // by number
	lightest []*host // the usable ones, by ascending weight

	outage         bool
	perSite        int // the most members of a shard that one site should have
	records, bytes uint64
	meanWeight     float64 // of a host
	meanForecast   float64
	medianDelay    float64
	wanted, behind int // the hosts that are to hold shards, and that are behind
	searchesLeft   int
	starved        bool // a split waits for want of spare numbers
	prefers        int
	peerBound      bool // a move was turned down only for the peers that it would make
	roomBound      bool // since this was last cleared, one was turned down only for lack of room

	changes  []ledger.Change
	reserved int // places in it that are kept for last copies
}

func (r *round) host(p wire.Peer) *host { return &r.hosts[p.Number()] }

func (p *Planner) survey(state *ledger.State, heard *health.Tracker) *round {
	r := &round{Planner: p, state: state, health: heard, searchesLeft: maxSearches}
	r.wanted = r.surveyHosts()
	r.surveyShards()
	r.weigh(max(1, r.wanted))
	r.markSurges()
	r.weighPaces()
	slices.SortFunc(r.lightest, byWeight)
	return r
}

func byWeight(a, b *host) int {
	if a.weight != b.weight {
		return cmp.Compare(a.weight, b.weight)
	}
	return cmp.Compare(a.ID, b.ID)
}

// surveyHosts returns how many nodes are to hold shards.
func (r *round) surveyHosts() (wanted int) {
	r.hosts = make([]host, len(r.state.Nodes))
	for i, n := range r.state.Nodes {
		if n == nil {
			continue
		}
		steady := r.health.Steady(r.state, n.ID)
		h := &r.hosts[i]
		*h = host{Node: n, up: steady > 0 && n.Standing != ledger.Gone, cores: r.health.Cores(n.ID), room: float64(r.health.Room(n.ID))}
		h.memory = float64(r.health.MemoryRoom(n.ID))
		h.steady = h.up && steady >= min(settleEpochs, time.Duration(r.earlier))*r.interval
		h.unbroken = h.up && steady >= time.Duration(r.earlier-rehomeEpochs)*r.interval
		h.dialable, h.shutIn = r.health.Dialable(n), h.up && r.health.UnreachableFor(n.ID) > r.policy.ReplaceAfter
		if h.usable = h.steady && h.dialable && n.Standing == ledger.Active; h.usable {
			r.lightest = append(r.lightest, h)
		}
	}
	r.noteLapses()
	r.judgeLapses()
	sites := map[string]bool{}
	for i := range r.hosts {
		if h := &r.hosts[i]; h.Node != nil && !h.unwanted() && (h.dialable || !h.up || len(h.Holds) > 0) {
			if sites[h.Site] = true; h.up || len(h.Holds) > 0 {
				wanted++
			}
		}
	}
	r.perSite = placement.PerSite(max(1, len(sites)))
	return wanted
}

func (r *round) surveyShards() {
	r.numbered = make([]shard, len(r.state.Shards))
	r.followChanges()
	heat := r.health.Heat()
	for _, status := range r.health.Shards(r.state) {
		s := &r.numbered[status.Shard]
		*s = shard{Shard: r.state.Shards[status.Shard], trend: &r.trends[status.Shard], reads: r.perSecond(status.Reads), heat: heat[status.Shard]}
		s.healthy = status.Led && int(status.Healthy) == len(s.Members)
		r.assess(s, int(status.Copies))
		if status.Led && status.SlotsUsed > 0 {
			_, s.fresh = r.health.Holds(r.state, status.Shard, s.Primary)
		}
		if s.fresh || s.reports == 0 && status.SlotsUsed > 0 {
			r.observe(s, status.Load)
		}
		if r.shards = append(r.shards, s); !s.Absorbed() {
			r.records, r.bytes = r.records+s.records, r.bytes+s.bytes
		}
	}
}

// followChanges carries the trends over the splits and moves that have ended.
func (r *round) followChanges() {
	// A split may be reserved on one beat and sealed on its offbeat, so that no plan sees it under way.
	uppers := map[string]*ledger.Shard{}
	for _, s := range r.state.Shards {
		if s.InRoot() && s.FirstEpoch > r.previous {
			uppers[string(s.Lo)] = s
		}
	}
	for number, s := range r.state.Shards {
		if t := &r.trends[number]; s != nil {
			if upper := uppers[string(s.Hi)]; upper != nil && s.InRoot() && s.SplitEpoch == upper.FirstEpoch {
				if len(s.Caches) > 0 {
					t.surgeLeft = surgePlans
				}
				r.trends[upper.Shard], t.splitEpochs = t.divide(), 1
			}
		} else if t.reports > 0 || t.successors != nil {
			*t = trend{} // Its number is spare again.
		}
	}
	for number, s := range r.state.Shards {
		maps.DeleteFunc(r.trends[number].successors, func(member, learner wire.Peer) bool {
			return !slices.Contains(s.Members, member) || !slices.Contains(s.Learners, learner)
		})
		maps.DeleteFunc(r.trends[number].shunned, func(_ wire.Peer, since uint64) bool { return r.beat > since+r.epochsIn(learnerPatience) })
	}
}

func (r *round) perSecond(count uint64) float64 { return float64(count) / r.interval.Seconds() }

// observe adds a report to a shard's trend.
func (r *round) observe(s *shard, load wire.Load) {
	writes := r.perSecond(load.Writes) + r.perSecond(load.ExtraWeight)
	// A shard that has just split reports the traffic of both halves.
	if justSplit := s.splitEpochs > 0 && s.reports == 0; justSplit {
		writes = 0
	}
	before, grew := r.size(s), s.reports > 0 && load.Records > s.records
	s.slots, s.records, s.bytes, s.writes = uint64(load.SlotsUsed), load.Records, load.Bytes, writes
	s.memoryBytes, s.mostRecords = load.MemoryBytes, max(s.mostRecords, load.Records)
	// A move or a failover may keep the shard from splitting now, and it may not grow again.
	s.outgrown = (grew || s.outgrown) && r.fullness(s) >= 1
	if s.reports > 0 {
		s.growth += (max(0, r.size(s)-before)/r.interval.Seconds() - s.growth) / growthEpochs
	}
	s.reports, s.narrow, s.fromLog = s.reports+1, load.Narrow, s.fromLog && s.reports == 0
	s.load += (writes + readCost*s.reads/float64(1+len(s.Caches)) - s.load) / trendEpochs
	if s.hotEpochs++; writes < float64(r.policy.SplitWrites) || load.Narrow {
		s.hotEpochs = 0
	}
}

func (r *round) size(s *shard) float64 {
	return float64(s.bytes + recordBytes*s.records + slotBytes*r.slots)
}

// affords reports whether h can take a replica of s, and not be short of disk or memory.
func (r *round) affords(h *host, s *shard) bool {
	factor := diskFactor
	if s.lastCopy {
		factor = copyFactor
	}
	return h.room >= factor*r.size(s) && h.memory >= float64(s.memoryBytes)
}

// charge takes the room for a replica of s from h.
func (r *round) charge(h *host, s *shard) {
	h.room, h.memory = h.room-diskFactor*r.size(s), h.memory-float64(s.memoryBytes)
}

// weigh gives the shards their weights and the hosts theirs. Load is measured
// against the mean node's or against what makes a shard split, whichever is more,
// so that skew in a load that troubles nobody moves nothing.
func (r *round) weigh(hosts int) {
	var size, load float64
	for _, s := range r.shards {
		size += r.size(s) * float64(len(s.Members))
		load += s.load * float64(len(s.Members))
	}
	size, load = size/float64(hosts), max(load/float64(hosts), float64(r.policy.SplitWrites))
	for _, s := range r.shards {
		s.weight = r.size(s)/size + loadShare*min(1, s.load/load)
		r.meanWeight += s.weight * float64(len(s.Members)) / float64(hosts)
		s.coming = s.growth * foresight.Seconds() / size
		r.meanForecast += (s.weight + s.coming) * float64(len(s.Members)) / float64(hosts)
		r.host(s.Members[0]).leads += s.weight
		r.host(s.Members[0]).ledLoad += s.load
		for _, p := range s.Members {
			r.host(p).coming += s.coming
			r.host(p).weight += s.weight
			r.host(p).replicas++
		}
	}
}

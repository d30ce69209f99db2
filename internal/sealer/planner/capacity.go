package planner

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/placement"
)

// This file takes work from the nodes that are measured to be slow. Each is counted
// as leading more than it does, and later as holding more, and the usual evening out
// does the rest. See journal/capacity.md.

const (
	// maxHandicap takes every primary from one of six nodes or more. A slow disk, or a node that is behind, gets
	// diskHandicap, which does so from one of three.
	maxHandicap, diskHandicap = 1.5, 2
	// A slow processor is relieved until it is busy for reliefPercent of the time, or as the median
	// one is. That leaves room for its first reports to have been too low. The others take on at most
	// maxGain of an even share, and only while they are busy for up to easyPercent.
	reliefPercent, easyPercent = 50, 55
	maxGain                    = 0.25
	// Up to restingPercent they take on restingGain.
	restingPercent, restingGain = 35, 0.5
	// Up to idlePercent a node has time to spare, however it compares.
	idlePercent = 45
	// A handicap is raised at most every reactionEpochs, the time until primaries have
	// moved and the node's reports show it. A node that has gained some gets as long.
	reactionEpochs = 5
	// Large shards take long to hand over, and make their new primaries slow in turn. So a node is
	// first watched for one plan for each doubtBytes that a core leads, up to maxDoubtPlans.
	doubtBytes, maxDoubtPlans = 512 << 20, 5
	// A node that keeps up with the others loses a handicap of 1 in forgiveTime. A
	// slow disk looks well once it is spared, so it gets diskProbation first, as does a node that was behind.
	forgiveTime   = time.Minute
	diskProbation = time.Minute
	// A node that leads nothing, and is still slow after lastingSlowness, gives up
	// burdenStep of a mean node's replicas, and as much again each time.
	// One that is still behind holds its primaries' senders up, and begins after lastingLag.
	lastingSlowness, lastingLag = time.Minute, 10 * time.Second
	burdenStep                  = 0.3
	maxBurden                   = 1 + tolerance
	// Lagging nodes are relieved while they are at most one in laggingPart, each of that part of its replicas at a time.
	laggingPart = 4
	// Copies are dear, so it takes burdenTime to lose a burden of 1.
	burdenTime = time.Hour
	// A node makes the terms of at most reliefSlots slots a core in one epoch, for
	// the shards that it takes from slow nodes.
	reliefSlots = 4096
)

// A pace is what the Planner remembers of a node's speed.
type pace struct {
	// handicap is how many mean nodes' primaries it is counted as leading beside its
	// own, and burden the same for replicas.
	handicap, burden     float64
	busyPercent          uint8
	unreachable, lagging bool
	changedAt            uint64 // the epoch at which the handicap last rose, or it was given a primary
	forgiveFrom          uint64 // the end of a slow disk's probation
	backups              int    // that could take its shards when that began
	slowEpochs           uint64 // in which it was slow with nothing left to lead
	suspicion            uint64 // see lastingly
	lagEpochs            uint64 // in which it was behind even so, during this probation
}

// weighPaces updates the handicaps and burdens, and adds them to the hosts.
func (r *round) weighPaces() {
	r.paces = append(r.paces, make([]pace, len(r.hosts)-len(r.paces))...)
	nodes, medianBusy := r.health.Nodes(r.state)
	meanLeads := r.meanWeight / placement.Replicas
	for _, n := range nodes {
		h, p := r.host(n.Node), &r.paces[n.Node.Number()]
		h.taken = float64(n.MachinePercent) / 100
		// Readers would take whatever time a surging node's primaries left, and more caches are on their way.
		if !r.lastingly(h, n.SlowProcessor && !h.surging) {
			n.SlowProcessor, n.Behind = false, false
		}
		switch p.busyPercent, p.unreachable, p.lagging = n.BusyPercent, n.Unreachable, n.Lagging; {
		case n.Unreachable:
			p.handicap = maxHandicap
		case n.SlowDisk || n.Behind:
			r.spare(h)
		case n.SlowProcessor && (p.changedAt == 0 || r.state.BeatsSince(p.changedAt) >= reactionEpochs):
			// So much of its work is to go that it has time to spare.
			excess := (1 - float64(max(medianBusy, reliefPercent))/float64(n.BusyPercent)) * (h.weight + health.LeadCost*h.leads)
			wanted := h.leads - excess/health.LeadCost
			// Evening out compares it with the nodes that take its shards, as they will be afterwards.
			gain := min((h.leads-wanted)/meanLeads/float64(r.backupsOf(h)), maxGain)
			p.handicap, p.changedAt = max(p.handicap, min(1+tolerance+gain-wanted/meanLeads, maxHandicap)), r.state.Epoch
		case !n.SlowProcessor && n.BusyPercent <= max(medianBusy, idlePercent) && r.beat >= p.forgiveFrom:
			p.handicap = max(0, p.handicap-r.interval.Seconds()/forgiveTime.Seconds())
			p.burden = max(0, p.burden-r.interval.Seconds()/burdenTime.Seconds())
		}
		if slow := n.SlowDisk || n.SlowProcessor; slow && h.leads < meanLeads*tolerance {
			p.slowEpochs++
		} else if p.slowEpochs > 0 {
			p.slowEpochs--
		}
		// Its primaries slow their senders down for it, so it is behind only now and then.
		if r.beat >= p.forgiveFrom {
			p.lagEpochs = 0
		} else if n.Behind && h.leads < meanLeads*tolerance {
			p.lagEpochs++
		}
		if p.slowEpochs > r.epochsIn(lastingSlowness) || p.burden == 0 && p.lagEpochs > r.epochsIn(lastingLag) {
			p.burden, p.slowEpochs = min(max(p.burden, tolerance)+burdenStep, maxBurden), 0
		}
	}
	for i, p := range r.paces {
		h := &r.hosts[i]
		h.leads, h.weight = h.leads+p.handicap*meanLeads, h.weight+p.burden*r.meanWeight
	}
}

// lastingly notes whether h is slow in this plan, and reports whether it is and has been for long enough.
func (r *round) lastingly(h *host, slow bool) bool {
	p := &r.paces[h.ID.Number()]
	doubt := 2 * min(r.bytes/uint64(max(1, len(r.lightest)*h.cores))/doubtBytes, maxDoubtPlans)
	if slow {
		p.suspicion = min(p.suspicion, 2*doubt) + 2
	} else if p.suspicion > 0 {
		p.suspicion--
	}
	return slow && p.suspicion > doubt
}

// spare has h give up all its primaries, for a probation.
func (r *round) spare(h *host) {
	p := &r.paces[h.ID.Number()]
	if r.beat >= p.forgiveFrom {
		p.backups = r.backupsOf(h)
	}
	p.handicap, p.forgiveFrom = diskHandicap, r.beat+r.epochsIn(diskProbation)
}

// backupsOf returns how many nodes back up the shards that h is to lead, or 1 if none does.
func (r *round) backupsOf(h *host) int {
	backups := map[wire.Peer]bool{}
	for _, number := range h.Holds {
		if members := r.numbered[number].Members; members[0] == h.ID {
			for _, p := range members[1:] {
				backups[p] = true
			}
		}
	}
	return max(1, len(backups))
}

// mayRelieve reports whether to may take s from a host that has a handicap. A new primary has terms to make and
// pages to read, so one that is nearly as busy would only be the next in trouble. So would one that leads much,
// however pressed the other is, unless it is one of so few that they must.
func (r *round) mayRelieve(s *shard, to *host) bool {
	from, p := &r.paces[s.Members[0].Number()], &r.paces[to.ID.Number()]
	meanLeads := r.meanWeight / placement.Replicas
	switch {
	case from.handicap == 0:
		return true
	case r.beat < from.forgiveFrom:
		return to.leads <= meanLeads*(1+max(maxGain, 2/float64(from.backups)))
	case p.busyPercent <= restingPercent:
		return to.leads+s.weight <= meanLeads*(1+restingGain)
	}
	return p.busyPercent <= easyPercent && to.leads+s.weight <= meanLeads*(1+maxGain)
}

// relieveSlowNodes is spreadPrimaries for the nodes with a handicap. It moves far more in one epoch, and
// does not wait for shards to be whole or for their copies to end: a fault is when nodes most need it.
func (r *round) relieveSlowNodes() {
	taken := map[*host]uint64{}
	for s := range inTurn(r, r.shards) {
		borrowed := r.borrowedBySpared(s)
		if r.paces[s.Members[0].Number()].handicap == 0 && !borrowed || s.changing {
			continue
		}
		if r.full() {
			return
		}
		to := r.leastLeading(s.Members[1:], func(h *host) bool {
			return h.usable && s.successors[h.ID] == 0 && r.health.Serves(h.ID, s.Shard.Shard) && (r.paces[s.Members[0].Number()].unreachable || !r.health.Behind(h.ID))
		})
		if to == nil || taken[to] >= reliefSlots*uint64(max(1, to.cores)) {
			continue
		}
		if borrowed && to.ID != s.Primary && to.leads <= r.meanWeight/placement.Replicas*(1+restingGain) || r.evensLeads(s, to) {
			taken[to] += s.slots
			r.prefer(s, to)
		}
	}
}

// borrowedBySpared reports whether a node that is to lead nothing leads s, in place of a preferred member that is down.
func (r *round) borrowedBySpared(s *shard) bool {
	return s.Primary != 0 && !r.host(s.Members[0]).up && s.Primary != s.Members[0] && r.beat < r.paces[s.Primary.Number()].forgiveFrom
}

// relieveLaggards moves the replicas that a lagging node has lost to other nodes. Its burden rises by as much,
// so they return only slowly. When many nodes lag, the load is too great, and copies would add to it.
func (r *round) relieveLaggards() {
	laggards := slices.DeleteFunc(slices.Clone(r.lightest), func(h *host) bool { return !r.paces[h.ID.Number()].lagging })
	if len(laggards)*laggingPart > len(r.lightest) {
		return
	}
	for _, from := range laggards {
		p := &r.paces[from.ID.Number()]
		r.spare(from)
		// Each replica that goes leaves more for the others, so only some go at a time.
		room := from.replicas/laggingPart + 1
		for _, number := range from.Holds {
			room -= oneIf(r.numbered[number].successors[from.ID] != 0)
		}
		for number := range inTurn(r, from.Holds) {
			s := &r.numbered[number]
			if room <= 0 || !slices.Contains(s.Members, from.ID) || r.health.Serves(from.ID, number) || r.health.Stalled(from.ID, number) || !r.movable(s) {
				continue
			}
			if r.addLearner(s, from, r.recipient(s, from, func(to *host) bool { return r.keepsSites(s, from, to) && !r.busy(to, s) })) {
				r.unseat(s)
				p.burden, room = min(max(p.burden, tolerance)+s.weight/r.meanWeight, maxBurden), room-1
			}
		}
	}
}

package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/placement"
)

// This file takes work from the nodes whose delay is long. Each gets a quota of primaries, and later counts
// as holding more replicas than it does. See journal/one-delay.md and journal/capacity.md.

const (
	// A node leads at most mostLeads times the mean for the sake of slow ones, since its memory is for the pages that it leads.
	// Unless they are behind or its own delay is at most restingDelay, it stops at usualLeads.
	mostLeads, usualLeads, restingDelay = 1.5, 1.25, 0.35
	// If so many are behind or away that the others must lead more, each may pass its share by evenSlack.
	evenSlack = 1.1
	// A slow node is relieved until its delay is aimedDelay, or the median. Up to easyDelay it has time to spare, however it compares.
	aimedDelay, easyDelay = 0.5, 0.45
	// Others take its shards until their own delay would be fullDelay, or fullestDelay if its own is still longer by farDelay.
	fullDelay, fullestDelay, farDelay = 0.6, 0.85, 0.25
	// A node that is behind with ownFactor times the median delay has a reason of its own, and gives up all its primaries. Up to one
	// in behindPart are then relieved by any node that is not behind. With less, the time that it was left with would be lacking on the others.
	behindPart, ownFactor = 8, 3
	// It takes reactionEpochs until primaries have moved and the reports show it.
	reactionEpochs = 2
	// A large shard starts cold on its new primary, which reads all its pages, and the delays of nodes that have them scatter widely.
	// So those are averaged over one more plan for each doubtBytes that a core leads, up to maxDoubtPlans, and each adds doubtMargin
	// to the thresholds. Busy nodes scatter too, and get busyDoubtPlans at least. An average must be lastingFactor times the median one.
	doubtBytes, maxDoubtPlans, busyDoubtPlans = 512 << 20, 5, 2
	doubtMargin, lastingFactor                = 0.03, 1.4
	// While a node has time to spare, its quota grows by a mean node's primaries in forgiveTime, and up to three times as fast while it rests.
	// If it was behind, that begins after a probation. A slow disk or link looks well once it is spared, so it gets longProbation.
	forgiveTime, probation, longProbation = time.Minute, 20 * time.Second, 90 * time.Second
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
	// A node takes shards of at most reliefSlots slots a core from slow nodes in one epoch, since it may have their terms to make.
	reliefSlots = 4 * 4096
)

// A pace is what the Planner remembers of a node's speed.
type pace struct {
	// handicap is how many mean nodes' primaries its quota is short of mostLeads. It counts as holding burden mean nodes' replicas more.
	handicap, burden float64
	// carried is the host's at this plan, and measured what it was in the time that its delay is from.
	carried, measured    float64
	pressed              bool    // it is behind for a reason of its own, or has a slow disk
	delay                float64 // averaged
	suspect              bool    // it seemed to be so at the last plan
	unreachable, lagging bool
	changedAt            uint64 // the epoch at which the handicap last rose, or it was given a primary
	forgiveFrom          uint64 // the end of its probation
	slowEpochs           uint64 // in which it was slow with nothing left to lead
	lagEpochs            uint64 // in which it was behind even so, during this probation
}

func (r *round) meanLeads() float64 { return r.meanWeight / placement.Replicas }

// quota returns the weight of the shards that h may lead, if it has a handicap.
func (r *round) quota(h *host) float64 {
	return (mostLeads - r.paces[h.ID.Number()].handicap) * r.meanLeads()
}

// passesQuota reports whether h would lead too much with so much more.
func (r *round) passesQuota(h *host, more float64) bool {
	return r.paces[h.ID.Number()].handicap > 0 && h.carried+more > r.quota(h)+r.meanLeads()/1e6
}

// carrier returns the node that leads s, or is about to.
func (r *round) carrier(s *shard) *host {
	if first := r.host(s.Members[0]); s.Primary == 0 || s.Primary == first.ID || first.up && r.health.Serves(first.ID, s.Shard.Shard) && !r.health.Starting(first.ID) {
		return first
	}
	return r.host(s.Primary)
}

// weighPaces updates the handicaps and burdens.
func (r *round) weighPaces() {
	r.paces = append(r.paces, make([]pace, len(r.hosts)-len(r.paces))...)
	for _, s := range r.shards {
		r.carrier(s).carried += s.weight
	}
	nodes, medianNow := r.health.Paces(r.state)
	doubt, meanLeads := r.averageDelays(nodes, medianNow), r.meanLeads()
	slow := map[wire.Peer]bool{}
	for _, n := range nodes {
		h, p := r.host(n.Node), &r.paces[n.Node.Number()]
		h.taken = float64(n.MachinePercent) / 100
		now, margin := r.health.Delay(n.Node), doubtMargin*float64(doubt)
		// Readers would take whatever time a surging node's primaries left, and more caches are on their way.
		n.Behind = n.Behind && !h.surging && now > max(health.Behind+2*margin, ownFactor*max(medianNow, r.medianDelay))
		// On a dense node one stall, as for a collection, can fill two gaps and so one plan.
		n.Behind, p.suspect = n.Behind && (p.suspect || doubt <= busyDoubtPlans), n.Behind
		if doubt > 0 { // Helping a peer is then no excuse, since large shards take minutes to copy.
			n.SlowProcessor = h.delay > max(health.Slow+margin, lastingFactor*r.medianDelay) && now > max(health.Slow, medianNow) && !r.health.Starting(n.Node)
		}
		n.SlowProcessor = n.Behind || n.SlowProcessor && !h.surging
		h.slow, slow[n.Node] = n.SlowProcessor || n.SlowDisk, n.SlowProcessor
		p.pressed, p.unreachable, p.lagging = n.Behind || n.SlowDisk, n.Unreachable, n.Lagging
		if r.earlier == 0 {
			p.carried, p.measured = h.carried, h.carried
		}
		p.measured, p.carried = p.measured+(p.carried-p.measured)/float64(1+doubt), h.carried
		r.behind += oneIf(now > health.Behind)
		switch {
		case n.Unreachable:
			p.handicap = mostLeads
		case n.SlowDisk:
			r.spare(h)
		case n.Behind:
			p.handicap, p.forgiveFrom = mostLeads, max(p.forgiveFrom, r.beat+r.epochsIn(probation))
		case n.SlowProcessor && (p.changedAt == 0 || r.state.BeatsSince(p.changedAt) >= reactionEpochs+doubt):
			// So much of its work is to go that it has time to spare. While the others have none, the delay rises far faster than the work.
			work := h.carried + h.weight/health.LeadCost*float64(oneIf(r.medianDelay <= aimedDelay))
			kept := max(0, h.carried-work*(1-max(r.medianDelay, aimedDelay)/h.delay))
			p.handicap, p.changedAt = max(p.handicap, mostLeads-kept/meanLeads), r.state.Epoch
		case !n.SlowProcessor && !n.Lagging && max(h.delay, now) <= max(r.medianDelay, easyDelay):
			p.handicap = max(0, min(p.handicap, mostLeads-h.carried/meanLeads)) // It keeps what it bears.
			// Its time cannot be spared while the others are slow.
			if r.beat >= p.forgiveFrom || r.medianDelay > health.Slow && h.delay <= restingDelay {
				p.handicap = max(0, p.handicap-max(1, 3*(1-h.delay/restingDelay))*r.interval.Seconds()/forgiveTime.Seconds())
				p.burden = max(0, p.burden-r.interval.Seconds()/burdenTime.Seconds())
			}
		}
		if !h.slow && !n.Unreachable && !n.Lagging && now <= max(medianNow, easyDelay) && h.carried >= meanLeads*(1-tolerance/4) {
			p.handicap = 0 // The trouble has passed before anyone could help.
		}
		if h.slow && h.leads < meanLeads*tolerance {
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
	r.health.NoteSlow(slow)
	for i, p := range r.paces {
		r.hosts[i].weight += p.burden * r.meanWeight
	}
}

// averageDelays gives the hosts their delays, and returns over how many more plans those are averaged.
func (r *round) averageDelays(nodes []wire.NodeStatus, medianNow float64) (doubt uint64) {
	cores := 0
	for _, n := range nodes {
		cores += max(1, r.host(n.Node).cores)
	}
	if doubt = min(r.bytes/uint64(max(1, cores))/doubtBytes, maxDoubtPlans); medianNow > aimedDelay {
		doubt = max(doubt, busyDoubtPlans)
	}
	delays := make([]float64, 0, len(nodes))
	for _, n := range nodes {
		p := &r.paces[n.Node.Number()]
		if r.earlier == 0 {
			p.delay = medianNow
		}
		// A long stall says no more than a short one of how the node will do.
		p.delay += (min(r.health.Delay(n.Node), max(2*health.Behind, ownFactor*medianNow)) - p.delay) / float64(1+doubt)
		r.host(n.Node).delay, delays = p.delay, append(delays, p.delay)
	}
	if slices.Sort(delays); len(delays) > 0 {
		r.medianDelay = delays[(len(delays)-1)/2]
	}
	return doubt
}

// spare has h give up all its primaries, for a long probation.
func (r *round) spare(h *host) {
	p := &r.paces[h.ID.Number()]
	p.handicap, p.forgiveFrom = mostLeads, r.beat+r.epochsIn(longProbation)
}

// delayWith returns the delay that h is expected to have with what it has just been given, and so much more.
func (r *round) delayWith(h *host, more float64) float64 {
	p := &r.paces[h.ID.Number()]
	return max(h.delay, r.health.Delay(h.ID)) + max(h.delay, r.medianDelay)*max(0, h.carried+more-min(p.carried, p.measured))/r.meanLeads()
}

// mayRelieve reports whether to may take s from a host that is past its quota. A new primary has terms to make and
// pages to read, so one that is nearly as slow would only be the next in trouble. So would one that leads much,
// however pressed the other is, unless it is one of so few that they must.
func (r *round) mayRelieve(s *shard, from, to *host) bool {
	giver, taker, delay := &r.paces[from.ID.Number()], &r.paces[to.ID.Number()], r.delayWith(to, s.weight)
	switch {
	case giver.unreachable || taker.unreachable:
		return !taker.unreachable // Without clients a shard takes no writes, so any load elsewhere is better.
	case r.passesQuota(to, s.weight) || r.health.Delay(to.ID) > health.Behind:
		return false
	case giver.pressed || giver.lagging:
		even := r.meanLeads() * float64(r.wanted) / float64(max(1, len(r.lightest)-min(r.behind, max(1, len(r.lightest)/laggingPart))))
		return (delay <= fullestDelay || r.behind <= max(1, len(r.lightest)/behindPart)) && to.carried <= max(evenSlack*even, mostLeads*r.meanLeads()-s.weight)
	case to.delay <= restingDelay:
		return delay <= fullDelay && to.carried+s.weight <= mostLeads*r.meanLeads()
	}
	return delay <= max(fullDelay, min(fullestDelay, from.delay-farDelay)) && to.carried+s.weight <= usualLeads*r.meanLeads()
}

// relieveSlowNodes takes primaries from the nodes that are past their quotas, the slowest first. It moves far more in one epoch
// than spreadPrimaries, and does not wait for shards to be whole or for their copies to end: a fault is when nodes most need it.
func (r *round) relieveSlowNodes() {
	var slow []*host
	for i := range r.hosts {
		if h := &r.hosts[i]; h.Node != nil && r.passesQuota(h, 0) {
			slow = append(slow, h)
		}
	}
	slices.SortStableFunc(slow, func(a, b *host) int { return cmp.Compare(b.delay, a.delay) })
	taken := map[*host]uint64{}
	for _, from := range slow {
		for number := range inTurn(r, from.Holds) {
			s := &r.numbered[number]
			if r.full() || !r.passesQuota(from, 0) {
				break
			} else if s.changing || r.carrier(s) != from {
				continue
			}
			to := r.leastLeading(s.Members[1:], func(h *host) bool {
				return h != from && h.usable && s.successors[h.ID] == 0 && r.health.Serves(h.ID, number) &&
					taken[h] < reliefSlots*uint64(max(1, h.cores)) && r.mayRelieve(s, from, h)
			})
			if to != nil {
				taken[to] += s.slots
				r.prefer(s, to)
			}
		}
	}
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

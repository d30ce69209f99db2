package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file decides how long to wait for a node that is down. The ledger keeps the time, so no change
// of leader restarts a wait. See journal/churn.md.

const (
	// restartTime is how long a member may be away before its shards get learners.
	restartTime = 30 * time.Second
	// A node whose reports went through the last leader reaches the new one within rehomeEpochs.
	rehomeEpochs = 2
	// A lapse is kept for lapseMemory after the node is back, in case it goes again.
	lapseMemory = time.Minute
	// An outage is at least minOutage members, and over one in outageShare, that went down within
	// restartTime in several failure domains. So is most of a site. Their disks will most likely return.
	minOutage, outageShare = 3, 5
	// Those nodes are awaited for outageTime, or outagePatience times ReplaceAfter if that is less.
	outageTime, outagePatience = 15 * time.Minute, 12
)

// noteLapses gives the hosts their lapses, and plans the changes to those.
func (r *round) noteLapses() {
	for _, a := range r.state.Lapses {
		r.host(a.Node).lapse = a
	}
	notes := []ledger.Change{{Kind: ledger.NoteDown}, {Kind: ledger.NoteBack}, {Kind: ledger.ForgetLapse}}
	down, back, forget := &notes[0], &notes[1], &notes[2]
	for i := range r.hosts {
		h := &r.hosts[i]
		if h.Node == nil || h.Standing == ledger.Gone {
			continue
		}
		switch noted := h.lapse.Down > 0 && h.lapse.Back == 0; {
		case !h.steady && noted:
			h.downFor = h.lapse.Down
		case !h.steady && !h.unbroken && r.earlier > 0: // A new leader has yet to hear the nodes.
			down.Holders = append(down.Holders, h.CurrentBoot())
		case noted && h.BootCount == 1 && r.state.BeatsSince(h.BootEpoch) <= h.lapse.Down: // It had yet to start.
			h.lapse, forget.Holders = ledger.Lapse{}, append(forget.Holders, h.CurrentBoot())
		case noted:
			back.Holders = append(back.Holders, h.CurrentBoot())
		case h.lapse.Back > r.epochsIn(lapseMemory):
			forget.Holders = append(forget.Holders, h.CurrentBoot())
		}
	}
	r.changes = slices.DeleteFunc(notes, func(c ledger.Change) bool { return len(c.Holders) == 0 })
}

// restartEpochs is the count that a lapse has just before restartTime is over. It begins once the node is silent.
func (p *Planner) restartEpochs() uint64 {
	return max(2, p.epochsIn(max(0, restartTime-health.Silence(p.interval)))) - 1
}

// longAway reports whether h is in or just back from a lapse that was more than a restart.
func (r *round) longAway(h *host) bool { return h.lapse.Down >= r.restartEpochs() }

// judgeLapses decides which of the hosts that are down are still awaited, and which are given up.
func (r *round) judgeLapses() {
	replaceAfter := r.epochsIn(r.policy.ReplaceAfter) + settleEpochs
	r.findOutages(min(r.epochsIn(outageTime), outagePatience*replaceAfter))
	for i := range r.hosts {
		if h := &r.hosts[i]; h.Node != nil {
			h.overdue = !h.inOutage && h.downFor >= r.restartEpochs()
			h.dead = !h.inOutage && h.downFor > replaceAfter || h.Standing == ledger.Gone
		}
	}
}

// missedHosts returns the hosts that may be part of an outage, and how many hosts are members at all. Those
// are the ones that some shard lacks now, with no learner. Ones that have just returned from a long lapse
// count too, or the last of a site would be replaced while the first were starting.
func (r *round) missedHosts() (missed []*host, members int) {
	const member, alone = 1, 2
	marks := make([]uint8, len(r.hosts))
	for _, s := range r.state.Shards {
		if s == nil {
			continue
		}
		for _, p := range s.Members {
			if marks[p.Number()] |= member; len(s.Learners) == 0 {
				marks[p.Number()] |= alone
			}
		}
	}
	for i, mark := range marks {
		if h := &r.hosts[i]; mark != 0 && h.Standing != ledger.Gone {
			if members++; mark&alone != 0 && (!h.up && h.downFor > 0 || r.longAway(h)) {
				missed = append(missed, h)
			}
		}
	}
	return missed, members
}

// A crowd is some hosts that have lapses, such as the missed ones of a site.
type crowd struct {
	ages []uint64 // of their lapses, ascending
	down int      // those that are not back
}

func (c crowd) with(h *host) crowd { return crowd{append(c.ages, h.age()), c.down + oneIf(!h.up)} }

// age returns how many epochs ago the host's lapse began.
func (h *host) age() uint64 { return h.lapse.Down + h.lapse.Back }

// together counts those of a crowd that went down within restartTime of h.
func (r *round) together(c crowd, h *host) int {
	from, _ := slices.BinarySearch(c.ages, h.age()-min(h.age(), r.restartEpochs()))
	to, _ := slices.BinarySearch(c.ages, h.age()+r.restartEpochs()+1)
	return to - from
}

// findOutages marks the hosts that are down in an outage which has lasted for at most limit epochs, or is ending.
func (r *round) findOutages(limit uint64) {
	missed, members := r.missedHosts()
	if len(missed) == 0 {
		return
	}
	slices.SortFunc(missed, func(a, b *host) int { return cmp.Compare(a.age(), b.age()) })
	var all, returning crowd
	sites, domains, ending := map[string]crowd{}, map[string]crowd{}, false
	for _, h := range missed {
		all, sites[h.Site], domains[h.Domain] = all.with(h), sites[h.Site].with(h), domains[h.Domain].with(h)
		ending = ending || h.up && h.lapse.Down > limit
	}
	upIn, up := map[string]int{}, 0
	for i := range r.hosts {
		if h := &r.hosts[i]; h.up {
			upIn[h.Site]++
			if up++; h.lapse.Down > 0 && h.lapse.Back <= r.restartEpochs() {
				returning = returning.with(h)
			}
		}
	}
	slices.Sort(returning.ages)
	for _, h := range missed {
		together, site := r.together(all, h), sites[h.Site]
		wide := together >= minOutage && together*outageShare > members && (h.Domain == "" || together > r.together(domains[h.Domain], h))
		// A site may also be shut down node by node.
		dark := up > upIn[h.Site] && 2*max(site.down, r.together(site, h)) > max(2, site.down+upIn[h.Site])
		h.inOutage = (wide || dark) && h.downFor > 0 && (h.downFor <= limit || ending)
		h.expected = h.inOutage && r.together(returning, h) > 0
		r.outage = r.outage || h.inOutage
	}
}

package failover

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/failover/rule"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/assert"
)

// This file gathers complaints, puts them to the rule in package rule, and returns its grants (R8).

const (
	// complaintLife is how long a complaint counts unless it is repeated.
	complaintLife = 1500 * time.Millisecond
	// foundingWait is how long a shard's first grant waits for its preferred member.
	foundingWait = 3 * time.Second
	// regrantAfter is when a proposed grant that has not applied is proposed again.
	regrantAfter = 300 * time.Millisecond
)

type complaint struct {
	wire.Complaint
	by ledger.NodeBoot
	at time.Duration
}

// complaints are those about one generation of one shard.
type complaints struct {
	generation uint64
	since      time.Duration // the first of them
	pairedAt   time.Duration // since when two have stood
	cutSeq     uint64
	cutAt      time.Duration // since when two have stood at that cut
	notBefore  time.Duration
	late       bool        // their grant is only for batches that have grown too old
	complaints []complaint // at most one for each member
}

// of returns a member's complaint, or nil.
func (g *complaints) of(p wire.Peer) *complaint {
	if i := slices.IndexFunc(g.complaints, func(c complaint) bool { return c.by.Node == p }); i >= 0 {
		return &g.complaints[i]
	}
	return nil
}

// twoSay reports whether two members agree on something. Any one may lie.
func (g *complaints) twoSay(says func(complaint) bool) bool {
	first := slices.IndexFunc(g.complaints, says)
	return first >= 0 && slices.ContainsFunc(g.complaints[first+1:], says)
}

func (a *Arbiter) hearComplaint(w *Work, from *ledger.Node, c wire.Complaint, now time.Duration) {
	shard := a.state.Shard(c.Shard)
	if shard == nil || c.Generation != shard.Generation || !slices.Contains(shard.Members, from.ID) {
		return
	}
	g := a.complaintsByShard[c.Shard]
	if g == nil || g.generation != c.Generation {
		g = &complaints{generation: c.Generation, since: now}
		a.complaintsByShard[c.Shard] = g
	}
	g.complaints = slices.DeleteFunc(g.complaints, func(old complaint) bool { return now-old.at > complaintLife || !a.state.IsCurrent(old.by) })
	// Complaints of a primary that is only bypassed may stand for long, and say nothing of when it fell silent or stopped sealing.
	paired := g.twoSay(func(c complaint) bool { return !c.Bypassed })
	if !paired {
		g.pairedAt = now
	}
	if !paired || g.cutSeq != shard.Cut.Seq {
		g.cutSeq, g.cutAt = shard.Cut.Seq, now
	}
	g.complaints = append(slices.DeleteFunc(g.complaints, func(old complaint) bool { return old.by.Node == from.ID }), complaint{c, from.CurrentBoot(), now})
	if len(g.complaints) >= 2 && now >= g.notBefore {
		a.judge(w, shard, g, now)
	}
}

// judge adds the grant that the rule allows for two or more complaints, if it allows one.
func (a *Arbiter) judge(w *Work, shard *ledger.Shard, g *complaints, now time.Duration) {
	c := a.caseOf(shard)
	a.addComplaints(c, shard, g, now)
	censors := g.twoSay(func(c complaint) bool { return c.Ignored })
	c.Gone = c.Gone || censors || g.twoSay(func(c complaint) bool { return c.Accuses })
	next := a.rule.Decide(c, now)
	if next == 0 || shard.Primary == 0 && next != shard.Members[0] && now-g.since < foundingWait {
		return
	}
	to, supporter := g.of(next), (*complaint)(nil)
	for i := range g.complaints {
		if other := &g.complaints[i]; other != to && (supporter == nil || supporter.by.Node == shard.Primary) {
			supporter = other
		}
	}
	assert.That(to != nil && supporter != nil && to.by.Node != supporter.by.Node, "a grant goes to a member that has complained, and another supports it")
	g.notBefore, g.late = now+regrantAfter, to.Late && supporter.Late
	if censors {
		a.log.Warn("both backups say that a primary ignores a write", "primary", shard.Primary, "shard", shard.Shard)
		a.ban(w, shard.Primary, ledger.AllShards, censorBan)
	} else if next != shard.Primary && g.twoSay(func(c complaint) bool { return c.Ignored || c.Unserved || c.Bypassed }) {
		if c.Excused {
			a.log.Info("a shard's writes have long needed appeals, so another member takes it", "primary", shard.Primary, "shard", shard.Shard)
		} else {
			a.log.Warn("a primary does not serve its publishers, and loses the shard", "primary", shard.Primary, "shard", shard.Shard)
		}
		a.ban(w, shard.Primary, shard.Shard, shardBan)
	}
	w.Grants = append(w.Grants, ledger.Grant{
		Shard: shard.Shard, Generation: shard.Generation, Holds: to.Holds,
		To: to.by, Supporter: supporter.by, Accused: to.Accuses && supporter.Accuses,
	})
}

// caseOf returns what this sealer itself knows of a shard's primary. A later boot of that node is like any other member.
func (a *Arbiter) caseOf(shard *ledger.Shard) *rule.Case {
	c := &rule.Case{Shard: shard.Shard, Generation: shard.Generation, CutSeq: shard.Cut.Seq, Preferred: shard.Members[0], Gone: true}
	if p := shard.Primary; p != 0 && a.state.Node(p).Boot == shard.PrimaryBoot {
		c.Primary, c.Gone = p, !a.health.Answers(a.state, p)
	}
	return c
}

func (a *Arbiter) memberOf(shard *ledger.Shard, p wire.Peer) rule.Member {
	return rule.Member{Node: p, Unfitness: a.unfitness(shard, p), Strained: a.health.Strained(p)}
}

// addComplaints adds what the members say.
func (a *Arbiter) addComplaints(c *rule.Case, shard *ledger.Shard, g *complaints, now time.Duration) {
	own := g.of(c.Primary)
	heardAt, _ := a.health.Heard(c.Primary)
	c.Late = !g.twoSay(func(c complaint) bool { return !c.Late })
	c.Unheard = own == nil && heardAt <= g.pairedAt && g.twoSay(func(c complaint) bool { return !c.Late && !c.Bypassed && !c.Heard })
	c.Excused = !g.twoSay(func(c complaint) bool { return !c.Excused })
	if g.twoSay(func(c complaint) bool { return !c.Bypassed }) {
		c.Unsealed = now - g.cutAt
	}
	c.Gone = c.Gone || own != nil && own.Gone || g.twoSay(func(c complaint) bool { return c.Gone })

	// The shard's number orders its backups, so that they share a dead node's shards.
	members := slices.Clone(shard.Members)
	if shard.Shard%2 == 1 {
		slices.Reverse(members[1:])
	}
	for _, p := range members {
		if said := g.of(p); said != nil && said.Able && said.Holds == shard.Cut {
			m := a.memberOf(shard, p)
			m.Strained = m.Strained || said.Behind
			c.Able = append(c.Able, m)
		}
	}
}

// unfitness is zero for a node that may lead a shard, and higher the less it should. A banned
// node has failed some clients, one that they cannot reach fails all, and a faulty one may do harm.
func (a *Arbiter) unfitness(shard *ledger.Shard, p wire.Peer) int {
	switch {
	case a.state.IsFaulty(p):
		return 3
	case a.health.Unreachable(p):
		return 2
	case a.banned(p, shard.Shard):
		return 1
	}
	return 0
}

package sealer

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file turns complaints into grants (R8).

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
	since      time.Duration
	notBefore  time.Duration
	late       bool        // their grant is only for batches that have grown too old
	complaints []complaint // at most one for each member
}

func (s *Sealer) hearComplaint(from *ledger.Node, c wire.Complaint) {
	shard, now := s.ledger.Shard(c.Shard), s.env.Now()
	if shard == nil || c.Generation != shard.Generation || !slices.Contains(shard.Members, from.ID) {
		return
	}
	g := s.complaintsByShard[c.Shard]
	if g == nil || g.generation != c.Generation {
		g = &complaints{generation: c.Generation, since: now}
		s.complaintsByShard[c.Shard] = g
	}
	g.complaints = append(slices.DeleteFunc(g.complaints, func(old complaint) bool {
		return old.by.Node == from.ID || now-old.at > complaintLife || !s.ledger.IsCurrent(old.by)
	}), complaint{c, from.CurrentBoot(), now})
	if len(g.complaints) < 2 || now < g.notBefore {
		return
	}
	chosen := s.successor(shard, g.complaints)
	if chosen < 0 {
		return
	}
	to, supporter := g.complaints[chosen], g.complaints[(chosen+1)%len(g.complaints)]
	if shard.Primary == 0 && to.by.Node != shard.Members[0] && now-g.since < foundingWait {
		return
	}
	g.notBefore, g.late = now+regrantAfter, to.Late && supporter.Late
	if to.Ignored && supporter.Ignored {
		s.env.Log().Warn("both backups say that a primary ignores a write", "primary", shard.Primary, "shard", c.Shard)
		s.impose(ban{shard.Primary, allShards}, censorBan)
	}
	s.pending.Grants = append(s.pending.Grants, ledger.Grant{
		Shard: c.Shard, Generation: c.Generation, Holds: to.Holds,
		To: to.by, Supporter: supporter.by, Accused: to.Accuses && supporter.Accuses,
	})
}

// unfitness is zero for a node that may lead a shard, and higher the less it should. A
// node that clients cannot reach, or that ignores them, takes no writes, and a faulty one may do harm.
func (s *Sealer) unfitness(shard *ledger.Shard, p wire.Peer) int {
	switch {
	case s.ledger.IsFaulty(p):
		return 3
	case s.health.Unreachable(p), s.banned(p, allShards), s.banned(p, shard.Shard):
		return 2
	}
	return 0
}

// successor returns the index of the complaint whose sender should lead, or -1.
// The preferred member comes first. The boot that has just failed to lead comes after the others, and
// the unfit last. The shard's number picks among equals, so that they share a dead node's shards.
func (s *Sealer) successor(shard *ledger.Shard, complaints []complaint) int {
	chosen, least := -1, 0
	members := slices.Clone(shard.Members)
	if shard.Shard%2 == 1 {
		slices.Reverse(members[1:])
	}
	for _, member := range members {
		i := slices.IndexFunc(complaints, func(c complaint) bool { return c.by.Node == member && c.Able && c.Holds == shard.Cut })
		unfitness := s.unfitness(shard, member)
		if member == shard.Primary && s.ledger.Node(member).Boot == shard.PrimaryBoot {
			unfitness = max(unfitness, 1)
		}
		if i >= 0 && (chosen < 0 || unfitness < least) {
			chosen, least = i, unfitness
		}
	}
	return chosen
}

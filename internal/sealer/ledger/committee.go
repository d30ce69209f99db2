package ledger

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
)

// KeeperAbsence is how long a silent keeper stays when no node can take its place, and the others make a
// founding quorum. Then the committee shrinks, if it still can.
const KeeperAbsence = 10 * time.Minute

// FirstCommittee returns the keepers of a ledger that has none: a new registry's, or one from before there were
// keepers. It leaves out nodes that have never run, unless too few have.
//
// No keeper can be exchanged before an upgrade's first start, and a dead one may be drawn. So the
// other nodes that have run fill the committee up, until a leader has seen which of them answer.
func (s *State) FirstCommittee() keeper.Committee {
	candidates := s.everyCandidate()
	neverRan := func(c keeper.Candidate) bool { return s.Node(c.ID).BootCount == 0 }
	for i := range candidates {
		if wire.IsSealed(s.Epoch) && neverRan(candidates[i]) {
			candidates[i].Fitness = keeper.Absent
		}
	}
	var none keeper.Committee
	var keepers []wire.Peer
	for len(candidates) > 0 && len(keepers) < keeper.MaxKeepers {
		for _, chosen := range none.Choose(candidates, s.Sealers, 0) {
			keepers = append(keepers, chosen.ID)
		}
		candidates = slices.DeleteFunc(candidates, func(c keeper.Candidate) bool { return neverRan(c) || slices.Contains(keepers, c.ID) })
	}
	return *none.Begin(keepers[:min(len(keepers), keeper.MaxKeepers)])
}

// NextCommittee returns what the leader should propose as Entry.Committee, or nil. s must be applied state, and
// proposing twice does no harm.
//
// silence says for how long a node has been silent. It is zero for a keeper that answers its marks, and for
// any other node only if that is known to be up with a working disk.
func (s *State) NextCommittee(silence func(wire.Peer) time.Duration) *keeper.Committee {
	c := s.Committee
	if len(c.Former) > 0 {
		return c.End()
	}
	eligible := s.mayKeep()
	c, chosen := s.chooseKeepers(silence, eligible)
	if !couldFound(chosen) || c.TooFew(len(chosen), len(s.Sealers)) {
		// A drained keeper or a volunteer stays for as long as it is needed. None is taken back, since it may be switched off at any time.
		c, chosen = s.chooseKeepers(silence, func(n *Node) bool { return eligible(n) || slices.Contains(s.Committee.Keepers, n.ID) })
	}
	next := c.Toward(chosen, len(s.Sealers))
	if next == nil && c.Full < s.Committee.Full {
		return c.Begin(c.Keepers)
	}
	return next
}

// mayKeep returns which nodes may become keepers. Each keeper raises the quorums for good, and a volunteer may leave
// at any time. So volunteers are left out, unless the other nodes are too few for a committee.
func (s *State) mayKeep() func(*Node) bool {
	unmarked := s.unmarkedVolunteers()
	own := func(n *Node) bool { return !n.drained() && !n.IsVolunteer() && unmarked[n.Domain] <= 0 }
	domains := map[string]bool{}
	for _, n := range s.Nodes {
		if n != nil && n.Standing != Gone && n.BootCount > 0 && own(n) {
			if domains[n.domain()] = true; len(domains) == keeper.MinKeepers {
				return own
			}
		}
	}
	return func(n *Node) bool { return !n.drained() }
}

// unmarkedVolunteers counts, by domain, the nodes that open invitations have admitted through release 17d23150. Nothing else
// tells those from the operator's own, which may share a domain with marked ones. A node gets its mark before it first runs.
func (s *State) unmarkedVolunteers() map[string]int {
	unmarked := map[string]int{}
	for _, i := range s.Invitations {
		if i.Admitted > 0 && i.Place.Domain != "" {
			unmarked[i.Place.Domain] += int(i.Admitted)
		}
	}
	for i := 0; i < len(s.Nodes) && len(unmarked) > 0; i++ {
		if n := s.Nodes[i]; n != nil && (n.IsVolunteer() || n.BootCount == 0) && unmarked[n.Domain] > 0 {
			unmarked[n.Domain]--
		}
	}
	return unmarked
}

// domain returns the node's failure domain. One without any is in a domain of its own.
func (n *Node) domain() string {
	if n.Domain == "" {
		return n.ID.String()
	}
	return n.Domain
}

func (n *Node) drained() bool { return n.Standing == Draining && len(n.Holds) == 0 }

// chooseKeepers returns the best committee among some of the nodes, and the present one with the Full that they allow.
func (s *State) chooseKeepers(silence func(wire.Peer) time.Duration, eligible func(*Node) bool) (keeper.Committee, []keeper.Candidate) {
	c := s.Committee
	var candidates []keeper.Candidate
	present, fit := map[wire.Peer]bool{}, 0
	for _, p := range c.Keepers {
		n := s.Node(p)
		if present[p] = true; n == nil || n.Standing == Gone || !eligible(n) {
			continue
		}
		candidate := n.candidate()
		if silent := silence(p); silent >= KeeperAbsence {
			candidate.Fitness = keeper.Absent
		} else if silent > 0 {
			candidate.Fitness = keeper.Silent
		} else if candidate.Fitness == keeper.Fit {
			fit++
		}
		candidates = append(candidates, candidate)
	}
	// A full committee in good order spares a large registry the look at every node.
	if fit == keeper.MaxKeepers && len(c.Choose(candidates, s.Sealers, s.Epoch)) == fit {
		return c, candidates
	}
	for _, n := range s.Nodes {
		if n != nil && n.Standing != Gone && eligible(n) && !present[n.ID] && silence(n.ID) == 0 {
			candidates = append(candidates, n.candidate())
		}
	}
	// Only an operator's changes to the registry lower Full, and no silence does.
	every := slices.DeleteFunc(s.everyCandidate(), func(k keeper.Candidate) bool { return !eligible(s.Node(k.ID)) })
	c.Full = min(max(c.Full, len(c.Keepers)), len(keeper.Committee{}.Choose(every, s.Sealers, 0)))
	chosen := c.Choose(candidates, s.Sealers, s.Epoch)
	if !couldFound(chosen) || c.Dwindling(chosen) {
		// A restart of the sealers, or two more deaths, would now stop sealing. So the silent ones get no more time, if that helps.
		for i := range candidates {
			if candidates[i].Fitness == keeper.Silent {
				candidates[i].Fitness = keeper.Absent
			}
		}
		if fewer := c.Choose(candidates, s.Sealers, s.Epoch); couldFound(fewer) {
			chosen = fewer
		}
	}
	return c, chosen
}

// everyCandidate returns the registry's nodes, as if all of them answered.
func (s *State) everyCandidate() (candidates []keeper.Candidate) {
	for _, n := range s.Nodes {
		if n != nil && n.Standing != Gone {
			candidates = append(candidates, n.candidate())
		}
	}
	return candidates
}

func couldFound(committee []keeper.Candidate) bool {
	answering := 0
	for _, candidate := range committee {
		if candidate.Fitness < keeper.Silent {
			answering++
		}
	}
	return answering >= keeper.Founding(len(committee))
}

func (n *Node) candidate() keeper.Candidate {
	if n.Standing == Draining {
		return keeper.Candidate{PeerInfo: &n.PeerInfo, Fitness: keeper.Leaving}
	}
	return keeper.Candidate{PeerInfo: &n.PeerInfo}
}

// RemovalMustWait reports whether p is a keeper that cannot be removed until the committee has settled.
// Two removals may each have been checked while the other's keeper still counted.
func (s *State) RemovalMustWait(p wire.Peer) bool {
	gone := func(q wire.Peer) bool { return s.Node(q) != nil && s.Node(q).Standing == Gone }
	keepers := s.Committee.All()
	return slices.Contains(keepers, p) && !gone(p) && (len(s.Committee.Former) > 0 || slices.ContainsFunc(keepers, gone))
}

// FirstKeepers returns those of a new registry's FirstCommittee.
func FirstKeepers(g *wire.Genesis) []wire.PeerInfo {
	l := &Ledger{State: State{Sealers: g.Sealers}}
	for _, info := range g.Nodes {
		l.putNode(info)
	}
	l.Committee = l.FirstCommittee()
	return l.KeeperInfos()
}

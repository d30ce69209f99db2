package node

import (
	"bytes"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replication"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// onNotice moves the node to a sealed epoch.
func (n *Node) onNotice(from wire.Peer, m *wire.Notice) {
	first, histories := !n.session.Informed(), n.session.Histories()
	if n.hearsay.Defers(m) || !n.session.Notice(from, m) {
		return
	}
	n.commits.ExposeOverdue(n.session.Epoch())
	n.signatures.AllowUnsigned(m.Unsigned)
	if !slices.Equal(histories, m.Histories) {
		for _, s := range n.shards.All() {
			s.Evict() // What waits was admitted under the last list, and is judged again.
		}
	}
	n.reads.Heard(m.Epoch)
	n.env.Learn(m.Peers)
	n.hearsay.Sealed(m)
	n.cache.Notice(m)

	changed := first || len(m.Shards) != len(n.shards.All())
	var newcomers []replication.Newcomer
	n.recovery.Sealed(m.Epoch, n.session.WindowStart(), m.Pins)
	for i := range m.Shards {
		sh := n.shards.Add(m.Shards[i].Shard)
		was := *sh.State()
		if first {
			was = wire.ShardState{} // The node has not acted on what it had by hearsay.
		}
		newcomers = replication.AppendNewcomers(newcomers, sh, &was, &m.Shards[i].ShardState)
		changed = n.setState(sh, was, &m.Shards[i].ShardState) || changed
	}
	n.timeline.Sealed(m.Epoch, m.Age)
	if changed {
		n.shards.Reorder()
		n.peers.Meet()
	}
	for _, sh := range n.shards.All() {
		if !sh.Listed() {
			sh.Unlist()
			n.shards.Touch(sh)
		}
		sh.LearnSplits(n.shards.StateOf)
	}
	n.schedule.Sealed(m)
	n.delay.Sealed()
	n.parts.Sealed(n.env.Now() - n.schedule.SealedAt())
	n.commits.Lull(n.schedule.Lull())
	if m.Interim {
		n.appeals.InterimSealed()
	} else {
		n.reportPace()
	}
	// Readers who have seen the epoch elsewhere wait for it, so it is checked while the loop retires its cuts.
	steady := !changed && !slices.ContainsFunc(n.shards.All(), func(s *shards.Shard) bool { return !s.Ready() })
	if steady {
		n.readers.Publish(m)
	}
	n.intake.NewEpoch()
	n.advanceTouched()
	n.intake.CountHeld() // What has just been sealed would otherwise count as unfinished until the next review.
	n.ids.Sealed(m)
	if changed {
		n.links.Welcome(newcomers)
	}
	if n.log.Noticed(m, n.schedule.AtLeisure()); !steady {
		n.readers.Publish(m)
	}
	if n.reportHealth(); steady && n.schedule.AtLeisure() {
		n.session.SpareHealth()
	}
	n.upkeep.Age()
	n.appeals.ForgetRates()
	n.appeals.Sealed()
	n.appeals.Review() // What they pass on is then in time for the round.
	n.terms.Warm()
	n.peers.Stir()
}

func (n *Node) onAssignment(m *wire.Assignment) {
	if !n.session.Informed() || m.Epoch != n.session.Epoch() {
		return
	}
	n.env.Learn(m.Peers)
	var newcomers []replication.Newcomer
	changed := false
	for i := range m.Shards {
		state := &m.Shards[i]
		s := n.shards.Get(state.Shard)
		if s != nil && s.Listed() && supersedes(state, s.State()) {
			newcomers = replication.AppendNewcomers(newcomers, s, s.State(), state)
			changed = n.setState(s, *s.State(), state) || changed
		}
	}
	if changed || len(newcomers) > 0 {
		n.shards.Reorder()
		n.peers.Meet()
		n.links.Welcome(newcomers)
	}
	n.cache.Assign(m)
	n.reads.Assign(m)
}

// supersedes reports whether next is the later of two states of one epoch, within
// which generations and lists of caches only grow.
func supersedes(next, old *wire.ShardState) bool {
	return next.Generation > old.Generation || len(next.Caches) > len(old.Caches)
}

// setState gives a shard committed state, and reports whether its range or its
// holders changed. A shard that has come back may have missed such changes.
func (n *Node) setState(s *shards.Shard, old wire.ShardState, state *wire.ShardState) bool {
	followed := s.Follows()
	s.List()
	// A follower that misses this notice could otherwise get the commit batch only by asking the sealers.
	n.links.Feed(s, s.SetState(state, n.session.Epoch()))
	n.shards.Touch(s)
	if old.Generation != state.Generation {
		// Writes that wait may now belong to another node or to a new half, and
		// the new primary's first batches may have come too early to be kept.
		s.Evict()
		n.peers.ReviewQuorum(s)
		n.reshapes.NewGeneration(s)
		n.parts.NewGeneration(s)
		n.schedule.NewGeneration(s, old.Primary == state.Primary)
		n.links.NewGeneration(s)
		if p := n.peers.Get(old.Primary); s.Leads() && p != nil && n.peers.Failing(p) {
			n.schedule.Rescue(s)
		}
	}
	return followed != s.Follows() || !bytes.Equal(old.Hi, state.Hi) || !slices.Equal(old.Members, state.Members) ||
		!slices.Equal(old.Learners, state.Learners) ||
		old.AbsorbedEpoch != state.AbsorbedEpoch || old.FirstSeq != state.FirstSeq
}

// onHearsay moves the node to what its peers have confirmed, while no sealer sends it a notice.
func (n *Node) onHearsay(confirmed []*wire.Notice) {
	newest := confirmed[len(confirmed)-1]
	n.session.Hearsay(newest)
	n.reads.Heard(n.session.Root().Epoch)
	n.recovery.Heard(newest.Epoch, n.session.WindowStart(), newest.Pins)
	for _, notice := range confirmed {
		for i := range notice.Shards {
			s := n.shards.Add(notice.Shards[i].Shard)
			s.List()
			s.SetState(&notice.Shards[i].ShardState, notice.Epoch)
		}
	}
	n.shards.Reorder()
	for _, s := range n.shards.All() {
		if !s.Listed() {
			s.Unlist()
		}
		s.LearnSplits(n.shards.StateOf)
		n.shards.Touch(s)
	}
	n.advanceTouched()
	n.log.AddEpoch()
	n.readers.PublishHearsay(confirmed)
	n.upkeep.Age()
}

package node

import (
	"bytes"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// onNotice moves the node to a sealed epoch.
func (n *Node) onNotice(from wire.Peer, m *wire.Notice) {
	first, histories := !n.session.Informed(), n.session.Histories()
	if n.defersToHearsay(m) || !n.session.Notice(from, m) {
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
	n.hearsay.record.Sealed(m)

	changed := first || len(m.Shards) != len(n.shards.All())
	var newcomers []newcomer
	n.recovery.Sealed(m.Epoch, n.session.WindowStart(), m.Pins)
	for i := range m.Shards {
		sh := n.shards.Add(m.Shards[i].Shard)
		was := *sh.State()
		if first {
			was = wire.ShardState{} // The node has not acted on what it had by hearsay.
		}
		newcomers = appendNewcomers(newcomers, sh, &was, &m.Shards[i].ShardState)
		changed = n.setState(sh, was, &m.Shards[i].ShardState) || changed
	}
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
	if endsRound := n.parts.Sealed(); !m.Interim {
		n.schedule.Sealed(m)
		n.commits.Lull(n.env.Now() + n.session.Interval()/10)
		pace := n.meter.EndEpoch()
		pace.Behind, pace.LogWait, pace.Lagging = n.queue.Delay() > n.session.Interval()/2, n.commits.EndEpoch(), n.measureLag()
		n.session.Report().Pace = &pace
	} else if endsRound {
		n.appeals.HalfSealed()
		n.schedule.HalfSealed()
	}
	// Readers who have seen the epoch elsewhere wait for it, so it is checked while the loop retires its cuts.
	steady := !changed && !slices.ContainsFunc(n.shards.All(), func(s *shard) bool { return !s.Ready() })
	if steady {
		n.readers.Publish(m)
	}
	n.intake.NewEpoch()
	n.advanceTouched()
	n.ids.Sealed(m)
	if changed {
		n.welcome(newcomers)
		n.recovery.ReviewMirrors()
	}
	if n.log.AddEpoch(); !steady {
		n.readers.Publish(m)
	}
	n.reportHealth()
	n.ageShards()
	n.appeals.ForgetRates()
	n.terms.Warm()
}

func (n *Node) onAssignment(m *wire.Assignment) {
	if !n.session.Informed() || m.Epoch != n.session.Epoch() {
		return
	}
	n.env.Learn(m.Peers)
	var newcomers []newcomer
	changed := false
	for i := range m.Shards {
		state := &m.Shards[i]
		s := n.shards.Get(state.Shard)
		if listed := s != nil && s.Listed(); listed && supersedes(state, s.State()) || !listed && slices.Contains(state.Mirrors, n.config.Self) {
			s = n.shards.Add(state.Shard)
			if s.Member() && len(state.Mirrors) > len(s.State().Mirrors) {
				n.heat.ExpectCopy()
			}
			newcomers = appendNewcomers(newcomers, s, s.State(), state)
			changed = n.setState(s, *s.State(), state) || changed
		}
	}
	if changed || len(newcomers) > 0 {
		n.shards.Reorder()
		n.peers.Meet()
		n.welcome(newcomers)
		n.recovery.ReviewMirrors()
	}
	n.reads.Assign(m)
}

// supersedes reports whether next is the later of two states of one epoch, within
// which generations and lists of mirrors only grow.
func supersedes(next, old *wire.ShardState) bool {
	return next.Generation > old.Generation || len(next.Mirrors) > len(old.Mirrors)
}

// setState gives a shard committed state, and reports whether its range or its
// holders changed. A shard that has come back may have missed such changes.
func (n *Node) setState(s *shard, old wire.ShardState, state *wire.ShardState) bool {
	followed := s.Follows()
	s.List()
	// A follower that misses this notice could otherwise get the commit batch only by asking the sealers.
	n.feed(s, s.SetState(state, n.session.Epoch()))
	n.shards.Touch(s)
	if slices.ContainsFunc(state.Mirrors, func(p wire.Peer) bool { return !slices.Contains(old.Mirrors, p) }) {
		n.heat.Mirrored(s)
	}
	if old.Generation != state.Generation {
		// Writes that wait may now belong to another node or to a new half, and
		// the new primary's first batches may have come too early to be kept.
		s.Evict()
		n.peers.ReviewQuorum(s)
		n.reshapes.NewGeneration(s)
		n.parts.NewGeneration(s)
		n.schedule.NewGeneration(s, old.Primary == state.Primary)
		tracked(s).flow.refundSeq = 0
		if p := n.peers.Get(old.Primary); s.Leads() && p != nil && n.peers.Failing(p) {
			// Reading the shard's heads ahead, and spilling to make room for them, would take half of the core from its first batches.
			n.commits.PutOffTidying(n.schedule.Rescue(s) + n.session.Interval()/2)
		}
	}
	return followed != s.Follows() || !bytes.Equal(old.Hi, state.Hi) || !slices.Equal(old.Members, state.Members) ||
		!slices.Equal(old.Learners, state.Learners) || !slices.Equal(old.Mirrors, state.Mirrors) ||
		old.AbsorbedEpoch != state.AbsorbedEpoch || old.FirstSeq != state.FirstSeq
}

// reportHealth adds the once-an-epoch part to the next report.
func (n *Node) reportHealth() {
	r := n.session.Report()
	r.HasHealth, r.Stuck, r.Unready, r.Stalled, r.Loads = true, n.room.Unfit() || n.peers.Stutters(), nil, nil, nil
	r.Cores, r.Found = uint32(n.env.Cores()), n.recovery.ReviewListings()
	r.Room, r.MemoryRoom, r.Hold = n.room.DiskLeft(), n.room.MemoryLeft(), n.hold.Report(n.surveyHold())
	reads := n.heat.TakeEpoch()
	r.Gaps, r.Lags = n.recovery.Gaps(), nil
	elapsed := min(n.env.Now()-n.healthAt, n.config.Settings.EpochInterval)
	n.healthAt = n.env.Now()
	for _, s := range n.shards.All() {
		if !s.Listed() || !s.Follows() {
			tracked(s).lag = wire.Lag{}
			continue
		}
		read := reads[s.Shard()]
		unready := !s.Ready() || !s.Linked()
		if unready && n.peers.CopyStalled(s) {
			r.Stalled, tracked(s).lag.Stalled = append(r.Stalled, s.Shard()), tracked(s).lag.Stalled+elapsed
		} else if !unready && s.Member() && n.recovery.PinTooLarge(s.Copy) {
			r.Stalled = append(r.Stalled, s.Shard())
		}
		if unready {
			tracked(s).lag.Shard, tracked(s).lag.For = s.Shard(), tracked(s).lag.For+elapsed
			r.Unready, r.Lags = append(r.Unready, s.Shard()), append(r.Lags, tracked(s).lag)
			continue
		}
		tracked(s).lag = wire.Lag{}
		writes := n.intake.TakeWrites(s)
		narrow := n.reshapes.EndEpoch(s, writes)
		// Backups give the size too, so that a shard is counted while it has no primary.
		if v := s.Base().Version; read > 0 || slices.Contains(s.State().Members, n.config.Self) {
			r.Loads = append(r.Loads, wire.Load{
				Shard: s.Shard(), SlotsUsed: uint32(v.SlotsUsed()), Records: uint64(v.Records()), Bytes: uint64(v.Bytes()),
				Writes: writes, Reads: read, Narrow: narrow, MemoryBytes: uint64(n.room.Weight(s)),
			})
		}
	}
}

package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
)

// This file holds back what Raft has committed until it is kept. A group that has been stopped by a
// founding may go on committing, but no quorum of keepers marks that, so it is never applied.

const (
	// askInterval is how often a request to the keepers or the sealers is repeated.
	askInterval = 200 * time.Millisecond
	// stallTimeout is how long an entry may wait for the keepers before sealing counts as stopped.
	stallTimeout = 2 * time.Second
	// maxTold bounds the words on what is kept that wait for their entries. Later ones follow.
	maxTold = 64
)

// ErrRewound means that the keepers have recorded another entry than this sealer's group has committed.
var ErrRewound = errors.New("the keepers have another entry than this sealer, as if its machine had been put back with its memory; start it again")

// committeeAt returns the keepers that the log names up to an index, which is at least the applied one.
func (r *Replica) committeeAt(index uint64) keeper.Committee {
	committee := r.state.Committee()
	for _, entry := range r.log.Entries(r.applied, index) {
		committee = committee.After(r.Exchange(entry))
	}
	return committee
}

// ask sends a request to the nodes that need it, and likewise to the sealers' own keepers.
func (r *Replica) ask(nodes []wire.Peer, request wire.Message, needs func(wire.Peer) bool) {
	r.state.Locate(nodes)
	for _, p := range slices.Concat(nodes, r.Sealers) {
		if !needs(p) {
			continue
		}
		if r.keepers.Asked(p, r.timing.clock); p != r.Self {
			r.env.Send(p, request)
			continue
		}
		r.keeper.Ask(request, func(a *wire.KeeperAnswer) {
			r.hearKeeper(r.Self, a)
			r.advance()
		})
	}
}

func (r *Replica) askToMark(m wire.LogMark) {
	request := r.Notary.Mark(m)
	request.Trail = r.log.Trail(m.Index)
	nodes := r.committeeAt(m.Index).All()
	for _, p := range r.tried {
		if r.Leading() != 0 && !slices.Contains(nodes, p) {
			nodes = append(nodes, p)
		}
	}
	r.ask(nodes, request, func(p wire.Peer) bool { return !r.keepers.Marked(p, m) })
}

// Try has a leader send its marks to some more nodes, in place of those of the last call. An answer ends a node's Silence, and keeps nothing.
func (r *Replica) Try(nodes []wire.Peer) { r.tried = nodes }

func (r *Replica) hearKeeper(from wire.Peer, a *wire.KeeperAnswer) {
	if !r.keepers.Expects(from) {
		return
	}
	credible := func(m wire.LogMark) bool { return from.IsSealer() || r.harmless(m) }
	checked := r.Notary.Check(&a.Register, credible)
	if !checked && a.Round != 0 {
		// A sealer may have retired after it prepared a ballot. The keeper's mark counts, and a founder's attempts pass that ballot.
		a = new(*a)
		a.Prepared = wire.SignedMark{}
		checked = r.Notary.Check(&a.Register, credible)
	}
	if !checked {
		r.keepers.Doubt(from)
		return
	}
	r.keepers.Hear(from, a, r.timing.clock)
	r.keepers.Refute(r.log.Mark(r.log.Kept()))
}

// harmless reports whether a mark or a prepared ballot could do no harm if it were false. It must stop no group,
// and may move a base only further along this sealer's log. A high ballot on an old entry would drop later ones.
func (r *Replica) harmless(m wire.LogMark) bool {
	promise, highest := r.keepers.Highest()
	if m.Index == 0 {
		return !promise.Less(m.Ballot)
	}
	return m.Ballot.Less(highest.Ballot) || m.Ballot == highest.Ballot && (m.Index < r.log.Kept() && !highest.Less(m) || r.log.Reaches(m))
}

// stray returns the first entry that the group has marked and that this sealer's log does not have, or zero. The sealer is
// then behind, and goes by its leader's word. Or a machine was put back together with its memory, the one way in which a
// boot can forget. The group's true marks must then not count for what it has made up since.
func (r *Replica) stray() wire.LogMark {
	return r.keepers.Stray(r.group.ballot, r.applied, func(m wire.LogMark) bool { return r.log.Mark(m.Index) == m })
}

// hearKept takes another sealer's word that an entry is kept, so that one which cannot reach the keepers goes on.
func (r *Replica) hearKept(m wire.LogMark) {
	if g := r.group; g != nil && g.ballot == m.Ballot && m.Index > g.kept && len(g.told) < maxTold && !slices.Contains(g.told, m) {
		g.told = append(g.told, m)
	}
}

// heedKept goes by those words once the log has their very entries.
func (r *Replica) heedKept() {
	g := r.group
	g.told = slices.DeleteFunc(g.told, func(m wire.LogMark) bool {
		if r.log.Mark(m.Index) == m {
			g.kept = max(g.kept, m.Index)
		}
		return m.Index <= r.log.Last()
	})
}

// mark sends the keepers the newest entry that is committed, and reports whether it did. Only such an entry
// is on most sealers' disks, so that the next founder is sure to find it.
func (r *Replica) mark() bool {
	g := r.group
	// A sealer that has lost its group may be far behind. Its mark would hide that a keeper was emptied meanwhile.
	if g == nil || g.committed <= r.applied || r.leaderless() {
		return false
	}
	m := r.log.Mark(min(g.committed, r.log.Kept()+1+wire.MaxTrail))
	if m == r.asked && r.timing.clock < r.askAgain || r.stray().Index != 0 {
		return false
	}
	r.asked, r.askAgain = m, r.timing.clock+askInterval
	r.askToMark(m)
	return true
}

// applyKept applies the entries up to the last that is kept, and reports whether anything happened.
func (r *Replica) applyKept() bool {
	g := r.group
	if g == nil || g.members == nil {
		behind := r.applied < r.log.Kept()
		if err := r.applyUpTo(r.log.Kept()); err != nil {
			r.fail(err)
		}
		return behind
	}
	r.heedKept()
	stray := r.stray()
	astray := stray.Index != 0
	if astray && stray.Index <= g.committed {
		r.fail(ErrRewound)
		return false
	}
	// Each entry is judged by its own committee, and brings all before it along.
	committee := r.state.Committee()
	for index := r.applied + 1; index <= g.committed && !astray; index++ {
		if entry := r.log.Entry(index); len(entry) > 0 {
			committee = committee.After(r.Exchange(entry))
		}
		if index > g.kept && r.keepers.ToKeep(committee, r.log.Mark(index), r.timing.clock).Short == 0 {
			g.kept = index
		}
	}
	before, waiting := r.applied, len(g.held)
	for len(g.held) > 0 && r.applyHeld(g.held[0].GetEntries()) {
		request := g.held[0].Message
		g.held = slices.Delete(g.held, 0, 1)
		r.respond(request)
	}
	if r.applied != before {
		r.keepers.Refute(r.log.Mark(r.log.Kept()))
	}
	return r.applied != before || len(g.held) != waiting
}

// applyHeld applies those of some committed entries that are kept, and reports whether all are.
func (r *Replica) applyHeld(entries []*raftpb.Entry) bool {
	g := r.group
	for _, e := range entries {
		if e.GetIndex() > g.kept || r.failed {
			return false
		} else if e.GetIndex() <= r.applied {
			continue
		}
		if e.GetType() == raftpb.EntryConfChangeV2 {
			r.applySwap(e)
		}
		g.appliedTerm = e.GetTerm()
		// The group addressed this boot before the entry was kept, so nothing that was kept before the boot follows it.
		r.current = r.current || g.appliedFromLeader()
		r.log.Keep(e.GetIndex())
		if err := r.applyUpTo(e.GetIndex()); err != nil {
			r.fail(err)
		}
	}
	return !r.failed
}

// applyUpTo brings the state to an index that is kept.
func (r *Replica) applyUpTo(index uint64) error {
	r.applying = true
	defer func() { r.applying = false }()
	for r.applied < index {
		r.applied++
		if entry := r.log.Entry(r.applied); len(entry) > 0 {
			if err := r.state.Apply(entry); err != nil {
				return fmt.Errorf("apply entry %d: %w", r.applied, err)
			}
		}
	}
	return nil
}

// stalled reports whether an entry has waited too long for the keepers.
func (r *Replica) stalled() bool {
	return r.group != nil && len(r.group.held) > 0 && r.timing.clock-r.group.held[0].since > stallTimeout
}

// Silence returns for how long a keeper has left this sealer's requests unanswered.
func (r *Replica) Silence(p wire.Peer) time.Duration { return r.keepers.Silence(p, r.timing.clock) }

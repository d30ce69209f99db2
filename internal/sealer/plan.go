package sealer

import (
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/succession"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file chooses the changes that go with a seal.

// A Planner decides splits, moves and mirrors. The sealer itself hands primaries
// back and releases leaving holders.
type Planner interface {
	// Plan returns changes for the seal that follows state. The leading sealer
	// calls it once an epoch, perhaps in a job, and calls never overlap. Changes
	// may come too late for the seal or not fit when it is applied, so it should
	// plan from state and not from what it asked for before.
	Plan(state *ledger.State, health *health.Tracker) []ledger.Change
}

// A Reliever is a Planner that can also act between seals.
type Reliever interface {
	// Relieve returns the first mirrors of the shards that are overrun. Its calls
	// overlap neither each other nor Plan's.
	Relieve(state *ledger.State, health *health.Tracker) []ledger.FirstMirrors
}

const (
	// maxChanges bounds each of the planned changes, handbacks, releases and relistings of one
	// seal. A new generation costs its shard the batches that are not yet sealed.
	maxChanges = 256
	// steadyEpochs is how long a node is up before it gets its shards back.
	steadyEpochs = 2
	// A shard's handbacks are at least minHandbackGap epochs apart. The gap doubles
	// up to maxHandbackGap while they do not last, as when the preferred member
	// reaches the sealers but not its backups.
	minHandbackGap = 4
	maxHandbackGap = 256
	// A primary that must go gets maxOutrun seals before one leaves out its cut, so
	// that a successor who is always the last to attest can take over.
	maxOutrun = 2
)

// A handback is a shard's last one.
type handback struct {
	to                 wire.Peer
	epoch, gap, outrun uint64
}

// A draftPlan is the Planner's work for one seal.
type draftPlan struct {
	epoch   uint64 // of that seal
	running bool
	changes []ledger.Change
}

func (s *Sealer) needsPlan() bool {
	return s.Planner != nil && !s.draft.running && s.draft.epoch != s.ledger.Epoch+1
}

// planAhead runs the Planner in a job, late enough in the epoch for the nodes
// to have reported, so that the seal need not wait for it.
func (s *Sealer) planAhead() {
	if !s.needsPlan() {
		return
	}
	state := s.ledger.Freeze()
	s.draft = draftPlan{epoch: state.Epoch + 1, running: true}
	var changes []ledger.Change
	s.env.Go(machine.Urgent, func() { changes = s.Planner.Plan(state, s.health) }, func() {
		s.draft.running, s.draft.changes = false, changes
	})
}

func (s *Sealer) hearHeat(heat []wire.Heat) {
	for _, h := range heat {
		if shard := s.ledger.Shard(h.Shard); h.Overrun && shard != nil && len(shard.Mirrors) == 0 {
			s.overrun = true
		}
	}
}

// relieve proposes mirrors for the shards that are overrun, so that they are copied
// while the next seal is awaited.
func (s *Sealer) relieve() {
	reliever, ok := s.Planner.(Reliever)
	if !ok || !s.overrun || s.draft.running {
		return
	}
	s.overrun, s.draft.running = false, true
	state := s.ledger.Freeze()
	var entry ledger.Entry
	s.env.Go(machine.Urgent, func() { entry.Reliefs = reliever.Relieve(state, s.health) }, func() {
		if s.draft.running = false; len(entry.Reliefs) > 0 {
			s.log.Propose(codec.Append(nil, &entry))
		}
	})
}

// plan returns the seal of some cuts, with its changes.
func (s *Sealer) plan(cuts []ledger.Cut) *ledger.Seal {
	seal := &ledger.Seal{Cuts: cuts}
	var planned, handbacks, releases []ledger.Change
	if s.needsPlan() {
		planned = s.Planner.Plan(s.ledger.Freeze(), s.health)
	} else if s.draft.epoch == s.ledger.Epoch+1 {
		planned = s.draft.changes
	}
	for _, shard := range s.ledger.Shards {
		if shard == nil {
			continue
		}
		switch {
		case len(handbacks) >= maxChanges:
		case s.ledger.IsFaulty(shard.Members[0]):
			handbacks = s.preferAnother(handbacks, shard)
		case shard.Primary == 0 || shard.Primary == shard.Members[0] && s.unfitness(shard, shard.Primary) == 0:
		case s.mayTakeOver(shard, shard.Members[0]):
			handbacks = s.handBack(handbacks, shard, seal)
		case s.unfitness(shard, shard.Primary) > 0:
			// The preferred member would relieve it, but is down or unfit itself.
			if i := slices.IndexFunc(shard.Members, func(p wire.Peer) bool { return s.mayTakeOver(shard, p) }); i >= 0 {
				handbacks = append(handbacks, ledger.Change{Kind: ledger.Prefer, Shard: shard.Shard, Generation: shard.Generation, Node: shard.Members[i]})
			}
		}
		if len(shard.Leaving) > 0 && len(releases) < maxChanges {
			releases = s.release(releases, shard)
		}
	}
	seal.Changes = slices.Concat(planned[:min(len(planned), maxChanges)], handbacks, releases, s.health.Relistings(&s.ledger.State, maxChanges))
	return seal
}

// mayTakeOver reports whether p is steady, and either fit to lead, or fitter than the primary and the best that there is.
func (s *Sealer) mayTakeOver(shard *ledger.Shard, p wire.Peer) bool {
	steady := func(p wire.Peer) bool { return s.health.Steady(&s.ledger.State, p) >= steadyEpochs*s.interval() }
	unfitness := s.unfitness(shard, p)
	fitter := func(other wire.Peer) bool { return s.unfitness(shard, other) < unfitness && steady(other) }
	return steady(p) && (unfitness == 0 || unfitness < s.unfitness(shard, shard.Primary) && !slices.ContainsFunc(shard.Members, fitter))
}

// mustGo reports whether a shard's primary is unfit, or holds up a move.
func (s *Sealer) mustGo(shard *ledger.Shard) bool {
	return s.unfitness(shard, shard.Primary) > 0 || s.ledger.Node(shard.Primary).Standing != ledger.Active || len(shard.Learners) > 0
}

// preferAnother appends the change that puts a member who is not faulty first, so that
// a faulty node loses all its shards and gets none back. It keeps a primary who is not.
func (s *Sealer) preferAnother(changes []ledger.Change, shard *ledger.Shard) []ledger.Change {
	for _, member := range append([]wire.Peer{shard.Primary}, shard.Members...) {
		if member != 0 && !s.ledger.IsFaulty(member) {
			return append(changes, ledger.Change{Kind: ledger.Prefer, Shard: shard.Shard, Generation: shard.Generation, Node: member})
		}
	}
	return changes
}

// handBack appends the change that makes the preferred member primary, if that
// member holds the cut that seal leaves the shard at.
func (s *Sealer) handBack(changes []ledger.Change, shard *ledger.Shard, seal *ledger.Seal) []ledger.Change {
	state, preferred, last := &s.ledger.State, shard.Members[0], s.handbacks[shard.Shard]
	// The gap speaks against one member alone, and even that one is better than an unfit primary.
	if last.to != preferred || s.unfitness(shard, shard.Primary) > 0 {
		last.gap = min(last.gap, minHandbackGap)
	}
	if state.Epoch < last.epoch+last.gap {
		return changes
	}
	nodeBoot, holds := s.health.Holds(state, shard.Shard, preferred)
	seq := shard.Cut.Seq
	if i, sealing := slices.BinarySearchFunc(seal.Cuts, shard.Shard, func(c ledger.Cut, n uint32) int { return cmp.Compare(c.Shard, n) }); sealing {
		switch attester, attested := s.pool.attester(&seal.Cuts[i], preferred); {
		case attested:
			nodeBoot, holds, seq = attester, true, seal.Cuts[i].Head.Seq
		case !holds || !s.mustGo(shard):
			return changes
		case last.outrun < maxOutrun:
			last.outrun++
			s.handbacks[shard.Shard] = last
			return changes
		default:
			// Its batches end with the generation, as any unsealed ones do, and are sent again.
			seal.Cuts = slices.Delete(seal.Cuts, i, i+1)
		}
	}
	h := succession.HandBack{Shard: shard.Shard, Epoch: state.Epoch, To: preferred, Holds: len(state.Node(preferred).Holds), Behind: s.health.Behind(preferred)}
	if !holds || !s.mustGo(shard) && !s.succession.AllowHandBack(h, s.env.Now()) {
		return changes
	}
	next := handback{to: preferred, epoch: state.Epoch, gap: minHandbackGap}
	if state.Epoch < last.epoch+2*last.gap+minHandbackGap {
		next.gap = min(max(2*last.gap, minHandbackGap), maxHandbackGap)
	}
	s.handbacks[shard.Shard] = next
	return append(changes, ledger.Change{
		Kind: ledger.HandBack, Shard: shard.Shard, Generation: shard.Generation, Holders: []ledger.NodeBoot{nodeBoot}, HoldsSeq: seq,
	})
}

// release appends the change that lets the oldest leaving holder that R12 and the proof window
// do not need delete its data. Only one goes with each seal, since two may count on each other's copies.
func (s *Sealer) release(changes []ledger.Change, shard *ledger.Shard) []ledger.Change {
	state := &s.ledger.State
	if !slices.ContainsFunc(shard.Left, state.Outlived) {
		return changes
	}
	var holders []ledger.NodeBoot
	for _, member := range shard.Members {
		if nodeBoot, holds := s.health.Holds(state, shard.Shard, member); holds {
			holders = append(holders, nodeBoot)
		}
	}
	if len(holders) < 2 {
		return changes
	}
	for i, p := range shard.Leaving {
		// A shard that stood still after the holder left has the same cut at later epochs, which the members may have lost.
		if !state.Outlived(shard.Left[i]) || state.Node(p).Standing != ledger.Gone && s.health.KeepingIn(state, shard, p) != nil {
			continue
		}
		return append(changes, ledger.Change{
			Kind: ledger.Release, Shard: shard.Shard, Generation: shard.Generation, Node: p,
			Holders: holders[:2], HoldsSeq: shard.Cut.Seq,
		})
	}
	return changes
}

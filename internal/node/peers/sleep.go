package peers

import (
	"math"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file lets quiet shards sleep (docs/failover.md). Two peers whose shared shards all sleep send each other hardly any pulse.
// The primary of such a shard tells its home that it lives instead, and the home has the backups ask if that stops.
// A node with few writes and many backups does so too, and the two backups of its shards do not pulse to each other.

const (
	// A shard sleeps once nothing has happened to it for awakeBeats.
	awakeBeats = 3
	// A doubt, or trouble that has passed, keeps peers awake for wakeTime.
	wakeTime = 3 * time.Second
	// A node whose peers all sleep reviews its shards with each notice, and otherwise after calmBeats of
	// machine.Beat. If it is dormant too, it waits restingBeats, which is a little longer than a notice takes.
	calmBeats, restingBeats = 2, 9
	// With watchedBackups, signs of life to the home save more pulses than they cost.
	watchedBackups = 4
	// From workingPercent on, a node's backups must know how busy it is, to choose which of them computes first.
	workingPercent = 25
)

// An activity is what has last happened to a shard.
type activity struct {
	cut        wire.Position
	generation uint64
	// It is awake until writtenUntil, and all its holders need each other's pulses until unsettledUntil.
	writtenUntil, unsettledUntil time.Duration
}

var activityOf = shards.NewLocal[activity]()

// awake reports whether a shard has, or has lately had, anything under way, and whether that was more than plain writes.
func (ps *Set) awake(s *shards.Shard) (awake, unsettled bool) {
	a, state, now := activityOf(s), s.State(), ps.env.Now()
	if !s.Listed() || !s.Follows() {
		s.Asleep = true
		return false, false
	}
	until := now + awakeBeats*ps.session.Interval()
	if !s.Ready() || !s.Linked() || s.Missing() || s.Accusation() != nil || s.Lack != wire.NoReason || !s.Quorum || s.Unanswered().Work > 0 ||
		state.Primary == 0 || state.Primary == ps.session.Self() && !s.Leads() || a.generation != state.Generation ||
		len(state.Followers()) > len(state.Members) || state.SplitTo != 0 || state.Absorbs != nil {
		a.generation, a.unsettledUntil = state.Generation, until
	} else if s.Head().Position != state.Cut || s.IntakeBytes() > 0 || a.cut != state.Cut {
		if a.cut, a.writtenUntil = state.Cut, until; s.Cold || s.AwaitsCommit() {
			a.unsettledUntil = until
		}
	}
	s.Asleep = now >= max(a.writtenUntil, a.unsettledUntil)
	return !s.Asleep, now < a.unsettledUntil
}

// Calm reports whether every peer sleeps, so that the node's pulses and reviews are far apart.
func (ps *Set) Calm() bool { return ps.calm }

// Light reports whether nothing is amiss, and nothing is under way but a few writes.
func (ps *Set) Light() bool { return ps.light }

// Stir has a calm node review its shards now.
func (ps *Set) Stir() {
	if ps.Calm() {
		ps.PulseBy(0)
	}
}

// Advanced follows any event of a shard. If that has woken it, its other holders hear so at once.
func (ps *Set) Advanced(s *shards.Shard) {
	if !s.Asleep {
		return
	}
	if awake, _ := ps.awake(s); awake {
		ps.PulseBy(0)
	}
}

// Wake keeps all peers awake for a while, since something is amiss.
func (ps *Set) Wake() {
	if ps.awakeUntil = ps.env.Now() + wakeTime; slices.ContainsFunc(ps.ordered, func(p *Peer) bool { return p.lulled }) {
		ps.PulseBy(0)
	}
}

// Doubt takes word that some nodes or sealers are late with their signs of life.
func (ps *Set) Doubt(from wire.Peer, m *wire.Doubt) {
	now, homeless := ps.env.Now(), slices.Contains(m.Nodes, ps.session.Home())
	for _, p := range ps.ordered {
		if !p.Sparse() {
			continue
		}
		// A node passes a peer's word on too, and just once, if that concerns its own home.
		if from.IsSealer() && slices.ContainsFunc(m.Nodes, wire.Peer.IsSealer) || homeless && now >= ps.homelessUntil {
			ps.env.Send(p.ID, m)
		}
		if homeless && now >= ps.homelessUntil && p.leads || from.IsSealer() && slices.Contains(m.Nodes, p.ID) {
			p.doubtedUntil = now + wakeTime
			p.Doubt(now - wire.AliveSlack)
			ps.PulseBy(0)
		}
	}
	if homeless && now >= ps.homelessUntil {
		ps.homelessUntil = now + wakeTime
	}
}

// amiss reports whether this node needs the pulses of all its peers, given what it says of its own health.
func (ps *Set) amiss(own *wire.Pulse) bool {
	if ps.busy || own.Stuck || own.SlowDisk || own.Stutters || own.Lack != wire.NoReason || !ps.session.Settled() ||
		slices.ContainsFunc(ps.ordered, ps.Failing) {
		ps.awakeUntil = ps.env.Now() + wakeTime
	}
	return ps.env.Now() < ps.awakeUntil
}

// rest follows a pulse. It puts the next one off if all is calm, and has the home watch a primary whose backups do not.
func (ps *Set) rest(host Repose) {
	now := ps.env.Now()
	ps.calm = ps.light && !host.Busy && !ps.anyAwake && !slices.ContainsFunc(ps.ordered, func(p *Peer) bool { return !p.lulled })
	switch soonest := func(p *Peer) bool { return p.owedPulse < ps.pulses+calmBeats }; {
	case ps.calm && host.Dormant:
		ps.stride, ps.pulseAt = restingBeats, now+restingBeats*PulseInterval
	case ps.light && !host.Busy && !slices.ContainsFunc(ps.ordered, soonest):
		ps.stride, ps.pulseAt = calmBeats, now+ps.untilAlive()
	}
	switch watched := slices.ContainsFunc(ps.ordered, func(p *Peer) bool { return p.led && (p.lulled || p.spared) }); {
	case watched && ps.watcher == 0:
		ps.watcher, ps.aliveAt = ps.session.Home(), now
		ps.TellAlive()
	case !watched && ps.watcher != 0:
		ps.env.Send(ps.watcher, &wire.Alive{Last: true})
		ps.watcher, ps.aliveAt = 0, math.MaxInt64
	}
}

// A Repose is what the rest of the node has to say about a calm.
type Repose struct {
	Busy    bool // some part needs its reviews
	Dormant bool // nothing has needed the node for long
}

// TellAlive sends the node's home a sign of life, if one is due.
func (ps *Set) TellAlive() {
	if now := ps.env.Now(); now >= ps.aliveAt {
		ps.env.Send(ps.watcher, new(wire.Alive))
		ps.aliveAt = now + ps.untilAlive()
	}
}

// untilAlive returns the time to the next multiple of wire.AliveInterval, on which the process's other timers fall too.
func (ps *Set) untilAlive() time.Duration {
	return machine.TickInterval + machine.UntilStep(ps.beatTime().Add(machine.TickInterval), wire.AliveInterval)
}

// beatTime returns the time of day by which the node has its beats. Few busy nodes fit on one machine,
// so those need no offsets, and their pulses then wake each of them together.
func (ps *Set) beatTime() time.Time {
	if ps.busy && len(ps.ordered) > 0 {
		return ps.env.Wall()
	}
	return ps.env.Wall().Add(machine.Offset(ps.session.Self()))
}

// rouseOthers has the sealers wake this node's backups, since one of them cannot be woken directly.
// They may have lost sight of this node too, and a failover needs their word.
func (ps *Set) rouseOthers(p *Peer) {
	if p.Sparse() && p.led && !p.Broken() {
		ps.env.Send(ps.session.Home(), &wire.Doubt{Nodes: []wire.Peer{ps.session.Self()}})
	}
}

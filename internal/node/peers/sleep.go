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

const (
	// A shard sleeps once nothing has happened to it for awakeBeats.
	awakeBeats = 3
	// A doubt, or trouble that has passed, keeps peers awake for wakeTime.
	wakeTime = 3 * time.Second
	// A node whose peers all sleep reviews its shards with each notice, and otherwise after calmBeats of
	// machine.Beat. If it is dormant too, it waits restingBeats, which is a little longer than a notice takes.
	calmBeats, restingBeats = 2, 9
)

// An activity is what has last happened to a shard.
type activity struct {
	head       wire.Position
	generation uint64
	until      time.Duration
}

var activityOf = shards.NewLocal[activity]()

// awake reports whether a shard has, or has lately had, anything under way.
func (ps *Set) awake(s *shards.Shard) bool {
	a, state, now := activityOf(s), s.State(), ps.env.Now()
	if !s.Listed() || !s.Follows() {
		s.Asleep = true
		return false
	}
	busy := !s.Ready() || !s.Linked() || s.Head().Position != state.Cut || s.Missing() || s.IntakeBytes() > 0 || s.Unanswered().Work > 0 ||
		s.Commits > 0 || s.Accusation() != nil || s.Lack != wire.NoReason || !s.Quorum || state.Primary == ps.session.Self() && !s.Leads() ||
		state.Primary == 0 || len(state.Followers()) > len(state.Members) || state.SplitTo != 0 || state.Absorbs != nil
	if busy || a.head != state.Cut || a.generation != state.Generation {
		*a = activity{state.Cut, state.Generation, now + awakeBeats*ps.session.Interval()}
	}
	s.Asleep = now >= a.until
	return !s.Asleep
}

// Calm reports whether every peer sleeps, so that the node's pulses and reviews are far apart.
func (ps *Set) Calm() bool { return ps.stride > 1 }

// Stir has a calm node review its shards now.
func (ps *Set) Stir() {
	if ps.Calm() {
		ps.PulseBy(0)
	}
}

// Advanced follows any event of a shard. If that has woken it, its other holders hear so at once.
func (ps *Set) Advanced(s *shards.Shard) {
	if s.Asleep && ps.awake(s) {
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
		if !p.Asleep() {
			continue
		}
		// A node passes a peer's word on too, and just once, if that concerns its own home.
		if from.IsSealer() && slices.ContainsFunc(m.Nodes, wire.Peer.IsSealer) || homeless && now >= p.doubtedUntil {
			ps.env.Send(p.ID, m)
		}
		if homeless || from.IsSealer() && slices.Contains(m.Nodes, p.ID) {
			p.doubtedUntil = now + wakeTime
			p.Rouse(now - wire.AliveSlack)
			ps.PulseBy(0)
		}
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
	if !host.Busy && now >= ps.awakeUntil && !ps.anyAwake && !slices.ContainsFunc(ps.ordered, func(p *Peer) bool { return !p.lulled }) {
		if ps.stride = calmBeats; host.Dormant {
			ps.stride = restingBeats
		}
		ps.pulseAt = now + time.Duration(ps.stride)*PulseInterval
		if !host.Dormant {
			ps.pulseAt = now + untilAlive(ps.env.Wall())
		}
	}
	switch watched := slices.ContainsFunc(ps.ordered, func(p *Peer) bool { return p.lulled && p.led }); {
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
		ps.aliveAt = now + untilAlive(ps.env.Wall())
	}
}

// untilAlive returns the time to the next multiple of wire.AliveInterval, on which the process's other timers fall too.
func untilAlive(wall time.Time) time.Duration {
	return machine.TickInterval + machine.UntilStep(wall.Add(machine.TickInterval), wire.AliveInterval)
}

// rouseOthers has the sealers wake this node's backups, since one of them cannot be woken directly.
// They may have lost sight of this node too, and a failover needs their word.
func (ps *Set) rouseOthers(p *Peer) {
	if p.Asleep() && p.led && !p.Broken() {
		ps.env.Send(ps.session.Home(), &wire.Doubt{Nodes: []wire.Peer{ps.session.Self()}})
	}
}

// Package peers knows the other nodes that share a shard with this one: which are up, what each last said
// of itself in a pulse, and so whom a shard can count on. It also drafts this node's own pulses.
//
// A [Set] belongs to the node's loop. It sends nothing: package replication takes each draft along.
package peers

import (
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/liveness"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/local"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A Peer is a node that shares a shard with this one.
type Peer struct {
	liveness.Peer
	ID wire.Peer
	// Draft, unless nil, is the pulse that is about to go to it. Other parts add their lists to that.
	Draft *wire.Pulse

	gone        atomic.Bool   // it was silent at the last review; repairs read this
	suspected   bool          // it was failing at the last review
	owedPulse   uint64        // the number of the pulse that it was last told to expect
	led         bool          // it follows this node in some shard, or relies on it, as of the last pulse
	reliesUntil time.Duration // it leaves the attesting of some shard to this node
	// needed says that this node needs its pulses, and lulled that it has been told to expect none for long.
	needed, lulled bool
	// leads says that this node follows it in some shard, and spared that it gets sparse pulses though it follows this node.
	leads, spared bool
	doubtedUntil  time.Duration
	locals        local.Values
}

// NewLocal returns a function that finds a part's own state in a peer. It is for the initializer of a package's variable.
func NewLocal[T any]() func(*Peer) *T {
	key := local.NewKey[T]()
	return func(p *Peer) *T { return key.In(&p.locals) }
}

// Suspected reports whether p was failing at the last review.
func (p *Peer) Suspected() bool { return p.suspected }

// Lacks reports whether p has said that it is recovering or repairing a shard.
func (p *Peer) Lacks(shard uint32) bool { return Lists(p.Pulse.Unready, shard) }

// Lists reports whether one of a pulse's ascending lists has a shard.
func Lists(ascending []uint32, shard uint32) bool {
	_, found := slices.BinarySearch(ascending, shard)
	return found
}

// A Set is a node's peers.
type Set struct {
	env     machine.Env
	session *session.Session
	shards  *shards.Table

	byID    map[wire.Peer]*Peer
	ordered []*Peer
	// reviewAt is when the first peer that stays silent will be taken for dead.
	reviewAt time.Duration
	absence  liveness.Absence // this node's own

	pulseAt time.Duration
	pulses  uint64
	writes  uint64 // a fading sum of those taken
	busy    bool   // as of the last pulse

	// stride is how many beats may pass from the last pulse, at pulsedAt, to the next.
	stride        uint64
	pulsedAt      time.Duration
	light, calm   bool          // as of that pulse
	homelessUntil time.Duration // no further doubt of the home is heeded before this
	anyAwake      bool          // of the shards, as of that pulse
	awakeUntil    time.Duration // no peer sleeps before this
	watcher       wire.Peer     // the sealer that expects a wire.Alive by aliveAt, or zero
	aliveAt       time.Duration
}

// NewSet returns a set that has met nobody.
func NewSet(env machine.Env, session *session.Session, table *shards.Table) *Set {
	return &Set{env: env, session: session, shards: table, stride: 1, aliveAt: math.MaxInt64}
}

// Get returns a peer, or nil if id is this node or shares no shard with it.
func (ps *Set) Get(id wire.Peer) *Peer { return ps.byID[id] }

// All returns the peers in the order of their names.
func (ps *Set) All() []*Peer { return ps.ordered }

// Meet brings the list of peers in line with the shards' holders.
func (ps *Set) Meet() {
	met := map[wire.Peer]*Peer{}
	for _, s := range ps.shards.All() {
		if !s.Listed() || !s.Follows() {
			continue
		}
		for _, id := range s.State().Followers() {
			if met[id] = ps.byID[id]; met[id] == nil {
				met[id] = &Peer{Peer: liveness.Meet(ps.env.Now()), ID: id}
			}
		}
	}
	delete(met, ps.session.Self())
	ps.byID, ps.ordered = met, nil
	for _, id := range slices.Sorted(maps.Keys(met)) {
		ps.ordered = append(ps.ordered, met[id])
	}
}

// Hear notes a message from p, and the pulse that came with it, if any.
func (ps *Set) Hear(p *Peer, pulse *wire.Pulse) {
	p.Hear(ps.env.Now())
	epoch := ps.session.Epoch()
	boot, recent := p.Pulse.Boot, epoch-min(epoch, 1+ps.session.EpochsIn(PulseInterval))
	if pulse == nil || !p.TakePulse(pulse, recent, ps.env.Now()) {
		return
	}
	if pulse.Boot != boot {
		p.owedPulse = 0
	}
	if pulse.Asks || pulse.Wakes && p.lulled {
		p.owedPulse = 0
		ps.PulseBy(0)
	}
	for _, id := range pulse.Silent {
		ps.hearSilent(p, id)
	}
	if pulse.Stuck && !p.suspected {
		ps.reviewAt = 0
	}
}

// hearSilent takes p's word that a peer is dead, if p shares a shard with it.
func (ps *Set) hearSilent(p *Peer, id wire.Peer) {
	other := ps.byID[id]
	if other == nil || !p.MayGiveUp(&other.Peer, ps.env.Now()) {
		return
	}
	if slices.ContainsFunc(ps.shards.All(), func(s *shards.Shard) bool {
		return s.Listed() && slices.Contains(s.State().Members, p.ID) && slices.Contains(s.State().Members, id)
	}) {
		p.GiveUp(&other.Peer)
		ps.reviewAt = 0
	}
}

// Down takes word that a connection has broken, and reports whether that is news of a peer.
func (ps *Set) Down(id wire.Peer) bool {
	p := ps.byID[id]
	return p != nil && p.Break()
}

// Silent reports whether p has shown no progress for too long.
func (ps *Set) Silent(p *Peer) bool { return p.Silent(ps.env.Now()) }

// Failing reports whether p seems unable to do its work. Whether anyone would do better is for the sealers to say.
func (ps *Set) Failing(p *Peer) bool { return ps.Silent(p) || p.Deaf(ps.env.Now()) || p.Pulse.Stuck }

// Able reports whether a peer is known to be up and to hold a shard.
func (ps *Set) Able(id wire.Peer, shard uint32) bool {
	p := ps.byID[id]
	return p != nil && p.Pulse.Boot != 0 && !ps.Silent(p) && !p.Lacks(shard)
}

// Proves reports whether an able peer has checked its copy too.
func (ps *Set) Proves(id wire.Peer, shard uint32) bool {
	return ps.Able(id, shard) && !Lists(ps.byID[id].Pulse.Unchecked, shard)
}

// Agree reports whether most of the peers are heard, if there are any, and none has named a later epoch than this node has.
func (ps *Set) Agree() bool {
	heard := 0
	for _, p := range ps.ordered {
		if p.Pulse.Epoch > ps.session.Epoch() {
			return false
		} else if p.Heard(ps.env.Now()) {
			heard++
		}
	}
	return 2*heard >= len(ps.ordered)
}

// ReviewDue reports whether some peer may have begun to fail since the last Review.
func (ps *Set) ReviewDue() bool { return ps.env.Now() >= ps.reviewAt }

// Due returns when the next review, pulse or sign of life is.
func (ps *Set) Due() time.Duration { return min(ps.pulseAt, ps.reviewAt, ps.aliveAt) }

// Review logs those that have begun to fail, and sets the time of the next review.
func (ps *Set) Review() {
	now := ps.env.Now()
	ps.reviewAt = math.MaxInt64
	for _, p := range ps.ordered {
		failing := ps.Failing(p)
		if failing && !p.suspected && p.Pulse.Boot != 0 {
			ps.env.Log().Info("a peer is failing", "peer", p.ID, "broken", p.Broken(), "silent_for", p.Unheard(now), "stuck", p.Pulse.Stuck,
				"deaf", p.Deaf(now), "epochs_behind", ps.session.Epoch()-min(ps.session.Epoch(), p.Pulse.Epoch))
		}
		// A repair that waits for a dead peer would keep its shard from having a quorum.
		if silent := ps.Silent(p); p.gone.Swap(silent) != silent && silent {
			ps.env.Abandon(p.ID)
			ps.rouseOthers(p)
			ps.pulseAt = min(ps.pulseAt, now+machine.TickInterval) // The others may be waiting to hear of it.
		}
		if p.suspected = failing; !failing {
			ps.reviewAt = min(ps.reviewAt, p.Deadline())
		}
	}
}

// Ticked takes the time between two ticks, and reports whether the process was paused.
// It then blames itself for that time, and not its peers.
func (ps *Set) Ticked(gap time.Duration) (paused bool) {
	planned := time.Duration(ps.stride-1) * PulseInterval
	if ps.watcher != 0 {
		planned = min(planned, wire.AliveInterval-PulseInterval)
	}
	if gap-planned <= PauseThreshold {
		ps.absence.Run(gap)
		return false
	}
	ps.absence.Pause(gap)
	ps.Wake()
	for _, p := range ps.ordered {
		p.Excuse(gap, ps.env.Now())
	}
	return true
}

// Stutters reports whether this node runs too seldom to lead.
func (ps *Set) Stutters() bool { return ps.absence.Stutters() }

// Steady reports whether it is well clear of that.
func (ps *Set) Steady() bool { return ps.absence.Steady() }

// BytesOf returns what one of a pulse's lists of sizes says of a shard.
func BytesOf(list []wire.ShardBytes, shard uint32) (sizeBytes int64, ok bool) {
	if i := slices.IndexFunc(list, func(e wire.ShardBytes) bool { return e.Shard == shard }); i >= 0 {
		return list[i].Bytes, true
	}
	return 0, false
}

// MaxMessageBytes is the size at which a message to a peer takes no further batch, aid or terms.
const MaxMessageBytes = 1 << 20

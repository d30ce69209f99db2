// Package complaints tells the sealers what a member sees of its primary. It decides nothing: see docs/failover.md.
package complaints

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// Room says whether the node's own disk or memory is in the way. See space.Room.
type Room interface {
	Full() bool
	Declines(s *shards.Shard) bool
	StuckIn(s *shards.Shard) bool
}

// Appeals says how a primary has dealt with what publishers have brought to this backup. See appeals.Docket.
type Appeals interface {
	FailedIn(s *shards.Shard) (ignored, overdue bool)
	Bypassed(s *shards.Shard) (bypassed, excused bool)
}

// Config describes an Observer.
type Config struct {
	Env     machine.Env
	Session *session.Session
	Peers   *peers.Set
	Room    Room
	Appeals Appeals
	Start   Start
	// Late reports whether the node has lately been behind, and Delay returns how long its batches now wait for a core.
	Late  func() bool
	Delay func() time.Duration
}

// An Observer keeps no state of its own, so a complaint ends with its cause. It belongs to the node's loop.
type Observer struct {
	env     machine.Env
	session *session.Session
	peers   *peers.Set
	room    Room
	appeals Appeals
	start   Start
	late    func() bool
	delay   func() time.Duration
}

// New returns an Observer.
func New(c Config) *Observer {
	return &Observer{env: c.Env, session: c.Session, peers: c.Peers, room: c.Room, appeals: c.Appeals, start: c.Start, late: c.Late, delay: c.Delay}
}

// Complain adds a complaint to the next report, if s seems to need a new generation (R8).
func (o *Observer) Complain(s *shards.Shard) {
	state, fails := s.State(), o.PrimaryFails(s)
	c := wire.Complaint{Shard: s.Shard(), Generation: state.Generation, Holds: state.Cut, Accuses: s.Accusation() != nil}
	c.Ignored, c.Unserved = o.appeals.FailedIn(s)
	if c.Late = !fails && !c.Accuses && !c.Ignored && !c.Unserved; c.Late && !o.hopeless(s) {
		c.Late = false
		if c.Bypassed, c.Excused = o.appeals.Bypassed(s); !c.Bypassed {
			return
		}
	}
	behind := c.Late && o.behind(s)
	c.Behind = behind || o.late() || o.peers.Stutters()
	c.Able = s.Ready() && s.Holds() && !o.room.StuckIn(s) && s.Quorum && (s.Leads() || !behind) && !o.givesWay(s)
	if p := o.peers.Get(state.Primary); p != nil {
		c.Gone, c.Heard = p.Broken() || p.Lacks(s.Shard()), p.Heard(o.env.Now())
	} else {
		c.Gone = !s.Leads() || !s.Ready() || o.room.Full() || o.room.Declines(s)
	}
	if o.primaryStutters(s) {
		c.Gone, c.Able = true, c.Able && !s.Leads()
	}
	o.session.Report().Complaints = append(o.session.Report().Complaints, c)
}

// hopeless reports whether a batch has waited so long that only a new generation lets the shard go on.
func (o *Observer) hopeless(s *shards.Shard) bool {
	return s.LifeSpent(o.session.Settings()) >= 1 || s.Stale(o.session.JudgedLag())
}

// behind reports whether this node is too late with its own computing to do better than a late primary.
// It would have the shard's terms to make too, so the new generation goes to the same primary.
func (o *Observer) behind(s *shards.Shard) bool {
	unsealed := s.After(s.State().Cut.Seq)
	return len(unsealed) > 0 && unsealed[0].Version == nil || o.delay() > o.session.Interval()
}

// PrimaryFails reports whether the primary of s seems unable to lead it.
func (o *Observer) PrimaryFails(s *shards.Shard) bool {
	state := s.State()
	if o.primaryStutters(s) {
		return true
	}
	if state.Primary == o.session.Self() {
		return !s.Leads() || o.room.StuckIn(s) || !s.Quorum
	}
	p := o.peers.Get(state.Primary)
	// A primary that hears no backup refuses writes, however well it is heard.
	return p == nil || o.peers.Failing(p) || p.Lacks(s.Shard()) || p.Pulse.Boot != 0 && p.Pulse.Boot != state.PrimaryBoot
}

// primaryStutters reports whether the primary of s says that it runs too seldom. A backup that
// stutters too would do no better, as when the two share a host.
func (o *Observer) primaryStutters(s *shards.Shard) bool {
	if p := o.peers.Get(s.State().Primary); p != nil {
		return p.Pulse.Stutters && o.peers.Steady()
	}
	return s.Leads() && o.peers.Stutters()
}

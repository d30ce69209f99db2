// Package sealer is the sealer's state machine.
//
// Every sealer applies the committed log to a ledger, signs each epoch, stores
// it, answers lookups, and is home to the nodes that report to it. The one that
// leads also gathers what the homes relay, and proposes grants and seals.
//
// Each of those jobs is a package below this one, with its own state. Sealer gives them
// their events in order, and does the work that they return. ARCHITECTURE.md lists them.
package sealer

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/amendments"
	"github.com/shardroot/shardroot/internal/sealer/archiving"
	"github.com/shardroot/shardroot/internal/sealer/assurance"
	"github.com/shardroot/shardroot/internal/sealer/cadence"
	"github.com/shardroot/shardroot/internal/sealer/chronicler"
	"github.com/shardroot/shardroot/internal/sealer/clock"
	"github.com/shardroot/shardroot/internal/sealer/consensus"
	"github.com/shardroot/shardroot/internal/sealer/crosscheck"
	"github.com/shardroot/shardroot/internal/sealer/failover"
	"github.com/shardroot/shardroot/internal/sealer/foresight"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/home"
	"github.com/shardroot/shardroot/internal/sealer/keepers"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/lookups"
	"github.com/shardroot/shardroot/internal/sealer/presence"
	"github.com/shardroot/shardroot/internal/sealer/proposer"
	"github.com/shardroot/shardroot/internal/sealer/relay"
	"github.com/shardroot/shardroot/internal/sealer/signing"
	"github.com/shardroot/shardroot/internal/sealer/steps"
	"github.com/shardroot/shardroot/internal/sealer/view"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// The errors that end a sealer and need an operator. The parts that raise them say what to do.
var (
	ErrHistoryLost = crosscheck.ErrHistoryLost
	ErrRetired     = amendments.ErrRetired
	ErrFalseLog    = amendments.ErrFalseLog
)

// A Sealer is a machine.Machine.
type Sealer struct {
	Config
	env      machine.Env
	others   []wire.Peer // it grows with the seats, on the loop
	health   *health.Tracker
	clock    *clock.Clock
	claims   claims
	timeline timeline

	// Who the sealers and the keepers are.
	amendments *amendments.Follower
	assurance  *assurance.Guard
	presence   *presence.Tracker
	keepers    *keepers.Roster

	// What becomes of each committed epoch.
	signer     signing.Signer
	signing    *signing.Collector
	views      *view.Builder
	home       *home.Home
	chronicler *chronicler.Chronicler
	crosscheck *crosscheck.Checker
	lookups    *lookups.Service

	// What the log is to hold.
	outbox    relay.Outbox
	proposer  *proposer.Proposer
	cadence   *cadence.Cadence
	failover  *failover.Arbiter
	archiving *archiving.Office
	oldSteps  steps.Old

	log    *consensus.Replica
	seer   foresight.Seer
	ledger *ledger.Ledger // nil until an empty sealer gets a snapshot
	// current is the log's Current, as of the last step.
	current bool
	// interim says that the last seal which was applied was not a regular one.
	interim bool
	// stirred says that more than heartbeats and check-ins has happened since the last tick.
	stirred bool
	// public and waiting are all that Answer may see of the above.
	public     atomic.Pointer[public]
	lastSealed atomic.Pointer[ledger.State] // for Nodes
	waiting    atomic.Pointer[wait]
}

// Receive implements machine.Machine.
func (s *Sealer) Receive(from wire.Peer, m wire.Message) {
	defer s.step()
	if from.IsSealer() && !slices.Contains(s.others, from) {
		return
	}
	if reply, meant := s.assurance.Hear(from, m); meant {
		if s.stirred = true; reply != nil {
			s.env.Send(from, reply)
		}
		return
	}
	if alive, ok := m.(*wire.Alive); ok {
		s.home.HearAlive(from, alive)
		return
	}
	if !from.IsSealer() {
		if s.stirred = true; !s.log.Receive(from, m) {
			s.host(from, m)
		}
		return
	}
	s.presence.Hear(from, s.env.Now())
	s.home.HearSealer(from)
	switch m := m.(type) {
	case *wire.Consensus:
		s.doSeats(from, s.amendments.HearLog(m))
		s.toLog(from, m)
	case *wire.RootSignature:
		s.stirred = true
		s.doSigning(from, s.signing.Hear(m, s.env.Now()))
	case *wire.Openings:
		s.views.Hear(m)
	case *wire.CheckInRequest:
		answer := s.clock.Answer(m)
		if s.current {
			answer.Epoch = s.ledger.Epoch
		}
		s.env.Send(from, answer)
	case wire.ForNode:
		s.passToNode(from, m)
	case *wire.Doubt:
		s.home.Rouse(m.Nodes)
	case *wire.HoldCost:
		s.archiving.Hear(from, m)
	case *wire.CannotCall:
		if s.presence.HearCannotCall(from, s.log.Leading() != 0, s.env.Now()) {
			s.log.Resign("the others cannot reach it at its recorded address")
		}
	case *wire.CheckIn:
		if s.clock.Hear(from, m) {
			s.log.TimedRoundTrip(from, s.env.Now()-m.Asked)
		}
	case *wire.Relay:
		s.stirred = true
		s.crosscheck.Take(m.ShownRoot)
		if m.Seats != nil {
			s.doSeats(from, s.amendments.HearSeats(m.Seats))
		}
		s.gather(m)
	default:
		s.toLog(from, m)
	}
}

// host takes a node's message.
func (s *Sealer) host(from wire.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Hello:
		s.crosscheck.Take(m.ShownRoot)
	case *wire.Report:
		s.crosscheck.Take(m.ShownRoot)
	case *wire.CheckIn:
		s.clock.Hear(from, m)
	}
	if !s.current {
		return
	}
	if relayed, ok := s.home.Hear(from, m); ok {
		s.outbox.Add(relayed)
	}
}

// PeerDown implements machine.Machine.
func (s *Sealer) PeerDown(p wire.Peer) {
	if p.IsSealer() {
		s.log.PeerDown(p)
	}
}

// Tick implements machine.Machine.
func (s *Sealer) Tick() {
	s.stirred = false
	if err := s.amendments.CheckLog(); err != nil {
		s.env.Fail(err)
		return
	}
	s.followSeats()
	s.broadcast(s.amendments.Canvass(s.env.Now()))
	s.doAssurance(s.assurance.Tick(s.env.Now()))
	s.log.Tick()
	s.step()
	if s.current {
		s.clock.Tick(&s.ledger.State)
	} else {
		s.clock.Tick(nil)
	}
	s.watchSealers()
	s.broadcast(s.home.Watch())
	s.publishWait()
	s.chargeMemory()
	if !s.current {
		s.doSeats(0, s.amendments.RecallKey())
		return
	}
	s.doSigning(0, s.signing.Tick(s.env.Now()))
	s.broadcast(s.crosscheck.Tick(s.ledger.Epoch, s.log.Leading() != 0))
	if consent := s.amendments.Consent(s.env.Now()); consent != nil {
		s.toLeader(&wire.Relay{Amendment: consent})
	}
	if s.proposer.Flush() {
		s.reviewKeepers()
		s.proposer.Pace()
		s.step()
	}
	s.callLeader()
	s.chronicler.Backfill(s.others)
	s.publish()
}

// TickDue implements machine.Sleeper. Retries and checks ahead of a seal ride on the
// ticks that the log needs, which are at most a tenth of a second apart.
func (s *Sealer) TickDue() time.Duration {
	if s.stirred || !s.current || s.outbox.Waits() || s.log.Leader() != s.public.Load().Leader {
		return 0
	}
	return min(s.log.TickDue(), s.presence.TickDue(), s.proposer.TickDue(), s.home.WatchDue())
}

// step starts whatever the last event made possible.
func (s *Sealer) step() {
	if !s.current && s.log.Current() {
		s.current = true
		s.signing.ResetWait(s.env.Now())
		s.cadence.Start(s.env.Now() + crosscheck.ListenFor(s.interval()))
		s.show()
	}
	s.outbox.Flush(s.log.Leader(), s.env.Now(), s.toLeader)
	s.foresee()
	s.views.Build(s.home.Wanted, func(state *ledger.State) {
		s.passed(state, built)
		s.show()
	})
	// A sealer that trails leaves its nodes to another.
	if s.home.Due() && !s.presence.Trails(s.log.Leader(), s.interval(), s.env.Now()) {
		s.home.Notify()
	}
	if e := s.views.Shown(); e != nil && !s.home.Due() && !s.home.Notifying() {
		s.passed(e.State, notified)
	}
	s.chronicler.Write(s.log, s.ledger, s.views.Building() || s.home.Notifying())
}

// show makes the newest epoch public, once it is built and a majority has signed it.
func (s *Sealer) show() {
	if !s.current {
		return
	}
	if e := s.views.Show(s.signing); e != nil {
		s.passed(e.State, shown)
		s.lookups.Remember(e)
		s.publish()
		s.home.Show(e)
	}
}

// A steppingEnv is the parts'. It follows each of their jobs with a step, so that no part need know who waits for it.
type steppingEnv struct {
	machine.Env
	sealer *Sealer
}

func (e steppingEnv) Go(class machine.Class, work, done func()) {
	e.Env.Go(class, work, func() {
		done()
		e.sealer.stirred = true
		e.sealer.step()
	})
}

// doSigning does the work that signing has left. A sealer that is not current shows no signature (R14).
func (s *Sealer) doSigning(heard wire.Peer, w signing.Work) {
	if s.current {
		s.broadcast(w.Broadcast)
		for _, m := range w.Replies {
			s.env.Send(heard, m)
		}
	}
	if w.Err != nil {
		s.env.Fail(w.Err)
	} else if w.Signed != nil {
		s.chronicler.Signed(w.Signed)
	}
	if w.Whole {
		s.show()
	}
}

// broadcast sends m, unless it is nil, to the other sealers.
func (s *Sealer) broadcast(m wire.Message) {
	if m == nil {
		return
	}
	for _, p := range s.others {
		s.env.Send(p, m)
	}
}

func (s *Sealer) interval() time.Duration { return s.Settings.EpochInterval }

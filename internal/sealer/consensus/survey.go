package consensus

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/consensus/founding"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
)

// This file is what a troubled sealer does. It tells the others its stance, which has a leader
// swap it in, and carries out the steps of its founder.

const (
	// A sealer is troubled after troubleTimeout without a leader. It leaves an election that could
	// succeed alone until electionBackstop.
	troubleTimeout, electionBackstop = 1500 * time.Millisecond, 8 * time.Second
	// waitLogInterval is how often a sealer says what it is waiting for.
	waitLogInterval = 5 * time.Second
	// maxDisplacements is how often a process takes its seat back from another
	// boot. A dead boot's late survey explains one; a living twin never stops.
	maxDisplacements = 3
	// anyRound is that of every survey and prepare. An answer to either proves itself by its ballots.
	anyRound = 1
)

// ErrTwin means that another process is running as this sealer.
var ErrTwin = errors.New("another process is running as this sealer")

type surveys struct {
	nextAt, logAt time.Duration
	ledUntil      time.Duration             // a leader has answered a survey until then
	seen          [wire.MaxSealers]sighting // by seat

	seated        bool              // a leader has addressed this boot since it was last displaced
	displacements map[wire.Boot]int // by the boot that took the seat
}

type sighting struct {
	boot wire.Boot
	at   time.Duration
}

func (r *Replica) sight(boot wire.Boot) {
	r.surveys.seen[seatOf(uint64(boot))] = sighting{boot, r.timing.clock}
}

// leaderless reports whether this sealer has had no leader that most members follow, for troubleTimeout.
func (r *Replica) leaderless() bool { return r.timing.clock-r.timing.ledAt > troubleTimeout }

// stopped reports whether a founder has prepared a higher ballot than this sealer's group has, if it has one.
func (r *Replica) stopped() bool {
	promise, _ := r.keepers.Highest()
	return r.group == nil || r.group.ballot.Less(promise)
}

func (r *Replica) troubled() bool { return r.stopped() || r.leaderless() }

// mayElect reports whether most members of the group are still there, so that it needs no founding. A
// member that has no snapshot does not know the others, and leaves that judgement to the one that brought it in.
func (r *Replica) mayElect() bool {
	g, now := r.group, r.timing.clock
	runs := func(id uint64) bool {
		seen := r.surveys.seen[seatOf(id)]
		return uint64(seen.boot) == id && now-seen.at <= troubleTimeout+2*r.timing.distance(seatOf(id))
	}
	hostHopes := func() bool { return runs(g.host) && !r.founder.GivenUp(wire.Boot(g.host), now) }
	return !r.stopped() && now-r.timing.ledAt < electionBackstop && (g.most(runs) || g.members == nil && hostHopes())
}

func (r *Replica) stance() *wire.Stance {
	phase, _ := r.founder.Phase()
	s := &wire.Stance{
		Boot: r.boot, Floor: r.floor(), Troubled: r.troubled(), Busy: phase != founding.Surveying || r.mayElect(),
		Earlier: r.log.Earlier(), Partial: r.disk.partial, Lost: r.Lost, FirstStart: r.FirstStart(),
	}
	if s.Promise, _ = r.keepers.Highest(); s.Earlier.Index == 0 {
		s.Kept = r.log.Mark(r.log.Kept())
	}
	return s
}

// hearStance takes a troubled sealer's survey, or the answer of one that is not troubled.
func (r *Replica) hearStance(from wire.Peer, m *wire.Consensus) {
	s, g := m.Stance, r.group
	if s == nil || s.Boot != newBoot(uint64(s.Boot), slices.Index(r.Sealers, from)) {
		return
	}
	r.sight(s.Boot)
	r.founder.Hear(from, s, r.timing.clock)
	if !s.Troubled {
		r.noteHolder(s)
		return
	}
	if g != nil && g.leader() != uint64(s.Boot) && r.Leader() == from {
		r.timing.leaderGone() // Its seat has a new boot.
	}
	if g != nil && !g.ballot.Less(s.Floor) {
		r.swapIn(s.Boot)
	}
	// A troubled sealer's own surveys are its answers.
	if own := r.stance(); !own.Troubled {
		if r.Leading() != 0 && !r.stalled() {
			own.Holder = wire.Boot(g.holder(seatOf(uint64(s.Boot))))
		}
		r.send(from, &wire.Consensus{Kind: wire.Survey, Stance: own})
	}
}

// noteHolder takes a leader's answer, and counts the times that it has given this boot's seat to another.
func (r *Replica) noteHolder(answer *wire.Stance) {
	s := &r.surveys
	if answer.Holder != 0 {
		s.ledUntil = r.timing.clock + founding.StanceLife
	}
	if !s.seated || !r.leaderless() || answer.Holder == r.boot || answer.Holder != newBoot(uint64(answer.Holder), seatOf(uint64(r.boot))) {
		return
	}
	s.seated = false
	// Twins take the seat in turns, so their counts rise together. Only the higher boot gives up.
	if s.displacements[answer.Holder]++; s.displacements[answer.Holder] > maxDisplacements && answer.Holder < r.boot {
		r.fail(ErrTwin)
	}
}

// found takes the founder's next step, or repeats its present one, and reports whether it did either.
func (r *Replica) found() bool {
	now := r.timing.clock
	if r.logWaiting(); !r.troubled() {
		return false
	}
	r.founder.Hear(r.Self, r.stance(), now)
	if !r.founder.Step(now) && now < r.surveys.nextAt {
		return false
	}
	r.surveys.nextAt = now + askInterval
	switch phase, base := r.founder.Phase(); phase {
	case founding.Surveying:
		r.ask(r.namedKeepers(), &wire.KeeperSurvey{Round: anyRound}, func(wire.Peer) bool { return true })
	case founding.Preparing:
		r.ask(r.namedKeepers(), r.Notary.Prepare(anyRound, base.Ballot), func(wire.Peer) bool { return true })
	case founding.Marking:
		r.askToMark(base)
	case founding.Founded:
		r.startGroup(base)
		return true
	}
	stance := r.stance()
	for _, p := range r.Sealers {
		if p != r.Self {
			r.send(p, &wire.Consensus{Kind: wire.Survey, Stance: stance})
		}
	}
	return true
}

// namedKeepers returns all that are keepers at some entry which could be the base.
func (r *Replica) namedKeepers() []wire.Peer {
	if r.log.Empty() {
		return nil
	}
	committee := r.state.Committee()
	named := committee.All()
	for _, entry := range r.Unapplied() {
		committee = committee.After(r.Exchange(entry))
		named = append(named, committee.Keepers...)
	}
	slices.Sort(named)
	return slices.Compact(named)
}

// startGroup starts Raft at a base that is kept, with the boots that the founder has chosen.
func (r *Replica) startGroup(base wire.LogMark) {
	if err := r.continueFrom(base, nil); err != nil {
		r.fail(err)
		return
	}
	members := new(raftpb.ConfState)
	for seat, boot := range r.founder.Boots() {
		members.Voters = append(members.Voters, max(uint64(boot), vacant(seat)))
	}
	r.env.Log().Info("the sealer founds a group", "ballot", base.Ballot.Count, "entry", base.Index)
	r.enter(base.Ballot, members)
	r.campaign()
}

// Swapping reports whether a swap has yet to be completed. Until then the group cannot spare another member.
func (r *Replica) Swapping() bool {
	return r.group != nil && len(r.group.members.GetVotersOutgoing()) > 0
}

// Waiting says what keeps this sealer from applying entries, as in "sealing waits for ...". It is
// empty if nothing does. The peers are those that could end the wait.
func (r *Replica) Waiting() (string, []wire.Peer) {
	if r.Unheeding != nil && !r.current {
		if what, among := r.Unheeding(); what != "" {
			return what, among
		}
	}
	switch {
	case r.timing.clock < r.surveys.ledUntil: // The others go on, and this sealer is about to be swapped in.
	case r.troubled() && (r.Leader() == 0 || r.group.leads() && r.leaderless() || r.stalled()):
		return r.founder.Awaited()
	case r.stalled() && r.stray().Index != 0:
		return founding.AwaitingLog(r.stray()), nil
	case r.stalled():
		next := r.applied + 1
		lack := r.keepers.ToKeep(r.committeeAt(next), r.log.Mark(next), r.timing.clock)
		return founding.Awaiting(lack), lack.Among
	}
	return "", nil
}

func (r *Replica) logWaiting() {
	now := r.timing.clock
	if !r.troubled() && !r.stalled() {
		r.surveys.logAt = 0
	} else if r.surveys.logAt == 0 {
		r.surveys.logAt = now + waitLogInterval
	} else if now >= r.surveys.logAt {
		r.surveys.logAt = now + waitLogInterval
		if what, _ := r.Waiting(); what != "" {
			r.env.Log().Warn("sealing waits for " + what)
		}
	}
}

// foundersLog is a Replica as its founder sees it.
type foundersLog Replica

func (f *foundersLog) CommitteeAt(m wire.LogMark) (keeper.Committee, bool) {
	if !f.log.Reaches(m) {
		return keeper.Committee{}, false
	}
	return (*Replica)(f).committeeAt(m.Index), true
}

func (f *foundersLog) Lacks(m wire.LogMark, signedRoots [][]byte) bool {
	return f.state.Lacks(f.log.Entries(f.applied, m.Index), signedRoots)
}

func (f *foundersLog) HasSealed(m wire.LogMark) bool {
	return f.state.HasSealed(f.log.Entries(f.applied, m.Index))
}

func (f *foundersLog) End() wire.LogMark { return f.log.Mark(f.log.Last()) }

func (f *foundersLog) Current() bool { return f.current }

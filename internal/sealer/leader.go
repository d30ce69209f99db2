package sealer

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/offers"
	"github.com/shardroot/shardroot/internal/sealer/steps"
	"github.com/shardroot/shardroot/internal/sealer/succession"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file is the leader's part: it gathers what the homes relay, checks the
// attestations, and proposes a seal every interval.

const (
	// The seal is planned in the last 1/planAheadPart of an epoch.
	planAheadPart = 4
	// Claims are checked in rounds at least checkAheadPause apart, and as late as can
	// be, since earlier ones are often overtaken: for twice as long as the last epoch's
	// checks took, but between these parts of an epoch.
	leastCheckPart, mostCheckPart = 10, 3
	checkAheadPause               = 80 * time.Millisecond
	// minCheckBatch is the fewest reports that are worth a core and its pairings.
	minCheckBatch = 256
	// takeoverGrace lets the homes repeat their reports to a new leader.
	takeoverGrace = 40 * time.Millisecond
	// A seal that is late by over 1/latePart of an epoch starts a new rhythm.
	latePart = 4
	// usualCutBytes sizes the buffer of a seal entry.
	usualCutBytes = 352
	// maxPending bounds the registrations that wait for one entry.
	maxPending = 1 << 16
)

type leadership struct {
	term      uint64        // numbers this stretch of leadership, or is zero
	ledSince  time.Duration // since when it has heard the homes
	ledUntil  time.Duration
	sealAt    time.Duration // when the next epoch is due, whoever leads
	notBefore time.Duration
	proposed  uint64 // the epoch that is on its way through the log

	pool     pool
	offers   offers.Book
	checking bool
	checkAt  time.Duration
	// How long the checks took for the coming seal, and for the last.
	checkTime, lastCheckTime time.Duration

	pending           ledger.Entry // what the next tick proposes
	complaintsByShard map[uint32]*complaints
	succession        *succession.Rule
	handbacks         map[uint32]handback
	draft             draftPlan
	slowDisk          slowDisk
	oldSteps          steps.Old
	overrun           bool // a shard without mirrors has been reported so
}

// gather takes what a home relayed. It may come just before this sealer knows
// that it leads.
func (s *Sealer) gather(r *wire.Relay) {
	if s.ledger == nil {
		return
	}
	if r.Amendment != nil {
		s.amend(*r.Amendment)
	}
	state := &s.ledger.State
	for _, m := range r.Messages {
		node := state.Node(m.Node)
		switch {
		case node == nil:
		case m.Hello != nil:
			if m.Hello.Replaces == node.Boot && len(s.pending.Registrations) < maxPending {
				s.pending.Registrations = append(s.pending.Registrations, ledger.Registration{Node: m.Node, Hello: *m.Hello})
				s.offers.HearHello(node, m.Hello)
			}
		case m.Report != nil && m.Report.Boot == node.Boot:
			s.health.Hear(node.CurrentBoot(), m.Report)
			s.succession.Hear(node.ID, node.Boot)
			for i := range m.Report.Attestations {
				s.pool.add(state, node.CurrentBoot(), &m.Report.Attestations[i], s.judgedLag())
				s.offers.Hear(state, node.CurrentBoot(), &m.Report.Attestations[i], s.env.Now())
			}
			s.offers.HearBacklog(state, m.Node, m.Report.Backlog, s.env.Now())
			if s.hearHeat(m.Report.Heat); m.Report.SlowDisk {
				s.hearSlowDisk(m.Node)
			}
			if m.Report.Relieves {
				s.hearRelief()
			}
			for _, c := range m.Report.Complaints {
				s.hearComplaint(node, c)
			}
			s.hearMisses(node, m.Report.Misses)
		}
	}
}

// amend dates a change and proposes it. One that comes too early is offered again.
func (s *Sealer) amend(a wire.Amendment) {
	if now, ok := s.clock.Now(); ok && s.log.Leading() != 0 && !s.crosscheck.Beyond(s.ledger.Epoch) {
		if a.UnixMilli = now.UnixMilli(); a.AllowMerges {
			a.IDSeals = s.Settings.NoticedSeals()
		}
		s.log.Propose(codec.Append(nil, &ledger.Entry{Amendment: a}))
	}
}

// lead does the leader's work for one tick.
func (s *Sealer) lead() {
	now, term, pending := s.env.Now(), s.log.Leading(), s.pending
	s.pending = ledger.Entry{}
	if term == 0 {
		// Over long links the complaints come well before a new leader's first entry is kept.
		// The ledger tests each grant when it is applied, so they need not wait for that.
		if s.term = 0; len(pending.Grants) > 0 && !s.crosscheck.Beyond(s.ledger.Epoch) {
			s.log.ProposeAhead(codec.Append(nil, &ledger.Entry{Grants: pending.Grants, Bans: pending.Bans}))
		}
		return
	}
	if term != s.term {
		s.term, s.proposed, s.notBefore = term, 0, now+takeoverGrace
		if s.ledUntil == 0 || now-s.ledUntil > s.interval() {
			s.ledSince = now
		}
	}
	s.ledUntil = now
	if s.crosscheck.Beyond(s.ledger.Epoch) {
		s.pending.Registrations = pending.Registrations
		return
	}
	if len(pending.Registrations)+len(pending.Grants)+len(pending.Bans) > 0 {
		s.log.Propose(codec.Append(nil, &pending))
	}
	s.reviewKeepers()
	s.relieve()
	s.pace()
}

// reviewKeepers proposes the next change of the committee, if one is needed.
func (s *Sealer) reviewKeepers() {
	review := s.keepers.Review(&s.ledger.State, s.env.Now())
	if review == nil {
		return
	}
	s.log.Try(review.Try)
	if next := review.Next; next != nil && s.log.Propose(codec.Append(nil, &ledger.Entry{Committee: next})) && len(next.Former) > 0 {
		s.env.Log().Info("the keepers change", "to", wire.Names(next.Keepers))
	}
}

// pace starts a check or a seal if it is time for one.
func (s *Sealer) pace() {
	now, interval, roundEnd := s.env.Now(), s.interval(), s.roundEnd()
	checkAhead := min(max(2*s.lastCheckTime, interval/leastCheckPart), interval/mostCheckPart)
	switch {
	case s.checking || s.term == 0 || s.proposed > s.ledger.Epoch || s.ledger.Handover != nil:
	case now >= max(s.sealAt, s.notBefore):
		s.check(s.seal)
	case now >= max(roundEnd, s.notBefore):
		s.check(s.sealHalf)
	case s.interimDue():
		s.check(s.sealInterim)
	default:
		if now >= s.sealAt-interval/planAheadPart {
			s.planAhead()
		}
		if now >= max(roundEnd-checkAhead, s.checkAt) {
			s.checkAt = now + checkAheadPause
			s.check(s.pace)
		} else if now >= max(roundEnd-interval/mostCheckPart, s.checkAt) && s.offers.Any() {
			s.checkAt = min(now+checkAheadPause, roundEnd-checkAhead)
			s.checkOffers(s.pace) // Nothing overtakes those, and a backlog brings far more than the last epoch had.
		}
	}
}

// rhythm notes that an epoch was sealed. The proposer keeps its own schedule, so
// that the time a commit takes does not add up; the others count from now.
func (s *Sealer) rhythm(now time.Duration) {
	if s.proposed != s.ledger.Epoch && !s.interim {
		s.sealAt = now + s.interval()
	}
}

// check gives a verdict to each shard's best candidate, next to offers, and calls then.
func (s *Sealer) check(then func()) {
	done := func() { s.checkOffers(then) }
	candidates := s.pool.unchecked(&s.ledger.State)
	if len(candidates) == 0 {
		done()
		return
	}
	batches := min(s.env.Cores(), (len(candidates)+minCheckBatch-1)/minCheckBatch)
	seeds := make([][32]byte, batches)
	for i := range seeds {
		_, _ = s.env.Rand().Read(seeds[i][:]) // It never fails.
	}
	failed := make([][]*candidate, batches)
	s.checking = true
	startedAt := s.env.Now()
	s.env.Go(machine.Urgent, func() {
		s.env.Parallel(batches, func(i int) {
			failed[i] = s.misfits(candidates[i*len(candidates)/batches:(i+1)*len(candidates)/batches], rand.NewChaCha8(seeds[i]))
		})
	}, func() {
		s.checking, s.checkTime = false, s.checkTime+s.env.Now()-startedAt
		for _, c := range candidates {
			c.verdict = good
		}
		for _, c := range slices.Concat(failed...) {
			s.pool.reject(c)
			s.env.Log().Warn("an attestation's terms do not fit its commitment", "node", c.by.Node, "shard", c.Shard, "seq", c.Head.Seq)
		}
		done()
	})
}

// misfits returns the candidates that fail condition 8, for either half of a split.
func (s *Sealer) misfits(candidates []*candidate, random *rand.ChaCha8) (failed []*candidate) {
	var owners []*candidate
	var shards []uint32
	var reports []commitment.Report
	add := func(c *candidate, shard uint32, m wire.Commitment) {
		owners, shards, reports = append(owners, c), append(shards, shard), append(reports, commitment.Report(m))
	}
	for _, c := range candidates {
		if add(c, c.Shard, c.Commitment); c.Split != nil {
			add(c, c.Split.Child, c.Split.Commitment)
		}
	}
	for _, i := range s.checker.CheckReports(shards, reports, random) {
		failed = append(failed, owners[i])
	}
	return failed
}

// cuts returns what the next seal can have.
func (s *Sealer) cuts() []ledger.Cut {
	return s.pool.cuts(&s.ledger.State, s.ledger.JudgedFrom(s.Settings.JudgedLag()))
}

// seal proposes the next epoch with whatever is checked. It waits for no shard (R3).
func (s *Sealer) seal() {
	// Nodes time their batches by the root's time, so it leaves out how long the check took.
	late := max(0, s.env.Now()-s.sealAt)
	if late > s.interval()/latePart {
		late = 0
	}
	if !s.propose(s.plan(s.cuts()), late) {
		return
	}
	s.checkTime, s.lastCheckTime = 0, s.checkTime
	if now := s.env.Now(); now-s.sealAt > s.interval()/latePart {
		s.sealAt = now
	}
	s.sealAt += s.interval()
}

// propose makes seal the next epoch, dated so long ago, and reports whether it is in the log.
func (s *Sealer) propose(seal *ledger.Seal, ago time.Duration) bool {
	now, dated := s.clock.Now()
	if s.log.Leading() != s.term || s.crosscheck.Beyond(s.ledger.Epoch) || !dated {
		return false
	}
	seal.Epoch, seal.JudgedLag, seal.IDSeals = s.ledger.Epoch+1, s.Settings.JudgedLag(), s.Settings.IDSeals()
	s.clock.Date(seal, &s.ledger.State, now, ago)
	if s.ledger.StepsOwed && s.stock.surveyed && s.stock.end > s.ledger.StepsFrom && s.stock.lack.What == "" {
		s.oldSteps.Offer(s.env, seal, &s.ledger.State, s.roots, s.interval())
	}
	s.offers.Choose(&s.ledger.State, seal, s.granting)
	if !s.log.Propose(codec.Append(make([]byte, 0, len(seal.Cuts)*usualCutBytes), &ledger.Entry{Seal: seal})) {
		return false
	}
	s.proposed = seal.Epoch
	s.callTurns(seal)
	return true
}

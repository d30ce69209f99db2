package sealer

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/consensus/founding"
	"github.com/shardroot/shardroot/internal/sealer/consensus/quorum"
)

// This file keeps a retired sealer from giving this one a log. A sealer that was away cannot tell it from a present one.
// So it heeds the others only while enough sealers, or else enough keepers, have just shown that it missed no succession.

const (
	// assuranceLife is how long an answer counts, from when it was asked for.
	assuranceLife = 5 * time.Second
	// The keepers are asked, every assuranceRetry, while too few answers are as young as assuranceRenewal.
	assuranceRenewal, assuranceRetry = 1500 * time.Millisecond, 200 * time.Millisecond
	// The round of such a survey is its time plus assuranceRound, which sets it apart from the log's.
	assuranceRound = 1 << 62
)

type assurance struct {
	assuredAt map[wire.Peer]time.Duration
	assureAt  time.Duration
}

// takeAssurance notes that p knew of no further succession after it was asked.
func (s *Sealer) takeAssurance(p wire.Peer, asked time.Duration) {
	if asked <= s.env.Now() {
		s.assuredAt[p] = max(s.assuredAt[p], asked)
	}
}

// assuranceLack returns the keepers whose answers are missing, if those count only up to some age.
func (s *Sealer) assuranceLack(age time.Duration, lost []wire.Peer) (lack quorum.Lack) {
	// A sealer without a log knows no keepers, and can only believe whoever gives it one.
	if release.InUse() < release.Five || s.ledger == nil {
		return lack
	}
	answered := func(p wire.Peer) bool {
		at, heard := s.assuredAt[p]
		return heard && s.env.Now()-at <= age
	}
	// Most sealers have consented to a retirement, and one of those may be the retired one.
	if unheard := slices.DeleteFunc(slices.Clone(s.others), answered); len(unheard) == 0 || len(unheard) < s.majority()-1 {
		return lack
	}
	lack.Short, lack.Among = s.ledger.Committee.Lacks(s.ledger.Committee.Keeping, func(p wire.Peer) bool { return answered(p) || slices.Contains(lost, p) })
	return lack
}

// toLog gives the log another sealer's message. Without assurance it passes on only surveys, less their
// claims, so that a start loses no time. Nor does the sender's word that keepers are lost count here.
func (s *Sealer) toLog(from wire.Peer, m wire.Message) {
	if s.Seats.Replaced(from) {
		return
	} else if s.assuranceLack(assuranceLife, s.Lost).Short > 0 {
		m = withoutClaims(m)
	}
	s.log.Receive(from, m)
}

// withoutClaims returns what is left of m that says nothing about the log, or nil.
func withoutClaims(m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.KeeperSurvey:
		return m
	case *wire.KeeperAnswer:
		if m.Register == (wire.Register{}) {
			return m
		}
	case *wire.Consensus:
		if s := m.Stance; m.Kind == wire.Survey && s != nil {
			return &wire.Consensus{Kind: wire.Survey, Stance: &wire.Stance{
				Boot: s.Boot, Floor: s.Floor, Troubled: s.Troubled, Earlier: s.Earlier, Partial: s.Partial,
				// Nobody founds beside a busy sealer, and so not while a group's log is left out here.
				Busy: s.Busy || s.Kept.Ballot != wire.Ballot{},
			}}
		}
	}
	return nil
}

// seekAssurance asks the keepers for their newest roots, which have the successions, unless the sealers are enough.
func (s *Sealer) seekAssurance() {
	now := s.env.Now()
	if now < s.assureAt || s.assuranceLack(assuranceRenewal, nil).Short == 0 {
		return
	}
	s.assureAt = now + assuranceRetry
	keepers := s.ledger.Committee.All()
	(*replicated)(s).Locate(keepers)
	for _, p := range keepers {
		s.env.Send(p, &wire.KeeperSurvey{Round: assuranceRound + uint64(now)})
	}
}

// hearAssurance reports whether m answers such a survey, and then takes it.
func (s *Sealer) hearAssurance(from wire.Peer, m wire.Message) bool {
	a, isAnswer := m.(*wire.KeeperAnswer)
	if !isAnswer || a.Round < assuranceRound {
		return false
	}
	if s.ledger != nil && slices.Contains(s.ledger.Committee.All(), from) {
		s.Seats.HearRoot(a.Root)
		s.takeAssurance(from, time.Duration(a.Round-assuranceRound))
	}
	return true
}

// awaitedAssurance says which keepers must answer before this sealer heeds the others, or nothing. While it
// hears too few of those for a root, the log says so.
func (s *Sealer) awaitedAssurance() (string, []wire.Peer) {
	heard := slices.DeleteFunc(slices.Clone(s.others), func(p wire.Peer) bool { _, fresh := s.clock.Last(p); return !fresh })
	if lack := s.assuranceLack(assuranceLife, s.Lost); lack.Short > 0 && 1+len(heard) >= s.majority() {
		return founding.Awaiting(lack), lack.Among
	}
	return "", nil
}

// checkLog returns ErrFalseLog if the seats have shown the log to be false.
func (s *Sealer) checkLog() error {
	if s.ledger != nil && s.Seats.Refutes(s.logSuccessions, s.ledger.Epoch, s.logSeats) {
		return ErrFalseLog
	}
	return nil
}

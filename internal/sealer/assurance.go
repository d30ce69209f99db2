package sealer

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file keeps a retired sealer from giving this one a log. A sealer that was away cannot tell it from a present one.
// So it heeds the others at once only while enough sealers, or else enough keepers, have just shown that it missed no
// succession. Otherwise it first holds an inquiry, in which any one node can show it a succession. It does not wait for
// nodes that stay silent, since all that it knows may have been removed. It does wait for a majority of the sealers, which
// roots need anyway, and whose answers any one of them can pass on (journal/retired-keys.md).

const (
	// assuranceLife is how long an answer counts, from when it was asked for.
	assuranceLife = 5 * time.Second
	// The keepers are asked, every assuranceRetry, while too few answers are as young as assuranceRenewal.
	assuranceRenewal, assuranceRetry = 1500 * time.Millisecond, 200 * time.Millisecond
	// The round of such a survey is its time plus assuranceRound, which sets it apart from the log's.
	assuranceRound = 1 << 62
	// inquiryLength lets an inquiry that starts with a renewal end before the old answers lapse.
	inquiryLength = 3 * time.Second
	// After inquiryWidening, up to maxInquired nodes are asked beside the keepers.
	inquiryWidening, maxInquired = 500 * time.Millisecond, 64
)

type assurance struct {
	assuredAt map[wire.Peer]time.Duration
	assureAt  time.Duration
	// inquiryAt is when the present inquiry began, and offeredAt when a sealer last sent something for the log.
	inquiryAt, offeredAt time.Duration
}

// takeAssurance notes that p knew of no further succession after it was asked.
func (s *Sealer) takeAssurance(p wire.Peer, asked time.Duration) {
	if asked <= s.env.Now() {
		s.assuredAt[p] = max(s.assuredAt[p], asked)
	}
}

// answered returns a test of whose answers are at most so old.
func (s *Sealer) answered(age time.Duration) func(wire.Peer) bool {
	return func(p wire.Peer) bool {
		at, heard := s.assuredAt[p]
		return heard && s.env.Now()-at <= age
	}
}

// assured reports whether enough have answered, if answers count only up to some age.
func (s *Sealer) assured(age time.Duration) bool {
	// Most sealers have consented to a retirement, and one of those may be the retired one.
	if unheard := slices.DeleteFunc(slices.Clone(s.others), s.answered(age)); len(unheard) == 0 || len(unheard) < s.majority()-1 {
		return true
	} else if s.ledger == nil {
		return false
	}
	short, _ := s.ledger.Committee.Lacks(s.ledger.Committee.Keeping, s.answered(age))
	return short == 0
}

// seconded reports whether this sealer, another, and those that have answered are a majority.
func (s *Sealer) seconded(other wire.Peer) bool {
	count := 2
	for _, p := range s.others {
		if p != other && !s.Seats.Replaced(p) && s.answered(assuranceLife)(p) {
			count++
		}
	}
	return count >= s.majority()
}

// toLog gives the log another sealer's message. During an inquiry it passes on only surveys, less their
// claims, so that a start loses no time.
func (s *Sealer) toLog(from wire.Peer, m wire.Message) {
	if s.Seats.Replaced(from) {
		return
	}
	now := s.env.Now()
	if now-s.offeredAt > assuranceLife {
		s.inquiryAt = now // This sealer may have been paused or cut off, and then nobody could answer it.
	}
	if s.offeredAt = now; (now-s.inquiryAt < inquiryLength || !s.seconded(from)) && !s.assured(assuranceLife) {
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
				Boot: s.Boot, Floor: s.Floor, Troubled: s.Troubled, Earlier: s.Earlier, Partial: s.Partial, FirstStart: s.FirstStart,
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
	if s.assured(assuranceRenewal) {
		s.inquiryAt = now
		return
	} else if now < s.assureAt {
		return
	}
	s.assureAt = now + assuranceRetry
	if s.majority() > 2 && now-s.inquiryAt >= inquiryWidening {
		s.spread(&wire.Vouching{Asker: s.Self, Boot: s.log.Boot(), Asked: now, Successions: s.Seats.Successions()})
	}
	if s.ledger == nil {
		return
	}
	asked := s.ledger.Committee.All()
	if now-s.inquiryAt >= inquiryWidening {
		asked = append(asked, s.nodesBeside(asked)...)
	}
	(*replicated)(s).Locate(asked)
	for _, p := range asked {
		s.env.Send(p, &wire.KeeperSurvey{Round: assuranceRound + uint64(now)})
	}
}

func (s *Sealer) spread(question *wire.Vouching) {
	for _, p := range s.others {
		if p != question.Asker {
			s.env.Send(p, question)
		}
	}
}

// hearVouching answers a question, or takes an answer. It passes either on by at most one step.
func (s *Sealer) hearVouching(from wire.Peer, m *wire.Vouching) {
	switch {
	case m.By == wire.Signature{}:
		if answer := s.Seats.Vouch(*m, s.Signer); answer != nil {
			s.env.Send(from, answer)
		}
		if from == m.Asker {
			s.spread(m)
		}
	case slices.Contains(s.others, m.Asker):
		s.env.Send(m.Asker, m)
	case m.Asker == s.Self && m.Boot == s.log.Boot() && m.Successions <= s.Seats.Successions():
		if p := s.Seats.Voucher(m); p != 0 {
			s.takeAssurance(p, m.Asked)
		}
	}
}

// nodesBeside returns up to maxInquired nodes that are not keepers, spread from the oldest to the newest.
func (s *Sealer) nodesBeside(keepers []wire.Peer) (some []wire.Peer) {
	fits := func(n *ledger.Node) bool {
		return n != nil && n.Standing != ledger.Gone && !slices.Contains(keepers, n.ID)
	}
	for nodes := range slices.Chunk(s.ledger.Nodes, len(s.ledger.Nodes)/maxInquired+1) {
		if i := slices.IndexFunc(nodes, fits); i >= 0 {
			some = append(some, nodes[i].ID)
		}
	}
	return some
}

// hearAssurance reports whether m answers such a survey, and then takes it.
func (s *Sealer) hearAssurance(from wire.Peer, m wire.Message) bool {
	a, isAnswer := m.(*wire.KeeperAnswer)
	if !isAnswer || a.Round < assuranceRound {
		return false
	}
	if s.ledger != nil && s.ledger.Node(from) != nil {
		s.Seats.HearRoot(a.Root)
		s.takeAssurance(from, time.Duration(a.Round-assuranceRound))
	}
	return true
}

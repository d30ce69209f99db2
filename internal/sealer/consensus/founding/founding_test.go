package founding_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/consensus/founding"
	"github.com/shardroot/shardroot/internal/sealer/consensus/quorum"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
)

var (
	sealers   = []wire.Peer{wire.Sealer(1), wire.Sealer(2), wire.Sealer(3)}
	committee = keeper.Committee{Keepers: []wire.Peer{1, 2, 3, 4}}
)

func mark(count, index uint64) wire.LogMark {
	return wire.LogMark{Ballot: wire.Ballot{Count: count}, Index: index, Hash: wire.Hash{1}}
}

// A scene is the first sealer's founder, whose log is kept up to entry 5 and ends at 10, with peers that answer at once.
type scene struct {
	now       time.Duration
	stances   map[wire.Peer]*wire.Stance
	registers map[wire.Peer]*wire.Register
	laterRoot bool
	unsealed  bool
	// meddle, unless nil, is called before each round of answers.
	meddle func(founding.Phase)
}

func (s *scene) CommitteeAt(m wire.LogMark) (keeper.Committee, bool) {
	return committee, 5 <= m.Index && m.Index <= 10
}

func (s *scene) Lacks(wire.LogMark, [][]byte) bool { return s.laterRoot }
func (s *scene) HasSealed(wire.LogMark) bool       { return !s.unsealed }
func (s *scene) Current() bool                     { return false }
func (s *scene) End() wire.LogMark                 { return mark(0, 10) }

func newScene() *scene {
	s := &scene{stances: map[wire.Peer]*wire.Stance{}, registers: map[wire.Peer]*wire.Register{}}
	for i, p := range sealers {
		s.stances[p] = &wire.Stance{Boot: wire.Boot(i + 1), Troubled: true, Kept: mark(1, 5)}
	}
	for _, p := range append(committee.All(), sealers...) {
		s.registers[p] = &wire.Register{Mark: wire.SignedMark{LogMark: mark(1, 7)}}
	}
	return s
}

// upgrading gives the sealers logs of an earlier release, which end at the given indexes.
func (s *scene) upgrading(ends ...uint64) {
	for i, p := range sealers {
		s.stances[p].Kept, s.stances[p].Earlier = wire.LogMark{}, wire.LogPosition{Term: 2, Index: ends[i]}
	}
	for _, r := range s.registers {
		*r = wire.Register{}
	}
}

// first has no keeper show a mark, and gives the sealers a log without a seal and the given rights.
func (s *scene) first(rights ...wire.FirstStart) {
	s.unsealed = true
	for i, p := range sealers {
		s.stances[p].Kept, s.stances[p].FirstStart = mark(0, 5), rights[i]
	}
	for _, r := range s.registers {
		*r = wire.Register{}
	}
}

// play returns the founder once it has founded, or before a step could time out.
func (s *scene) play() *founding.Founder {
	keepers := quorum.New(sealers, nil)
	f := founding.New(sealers[0], s, keepers, rand.NewPCG(1, 1))
	for ; s.now < 2500*time.Millisecond; s.now += 50 * time.Millisecond {
		phase, base := f.Phase()
		if phase == founding.Founded {
			break
		} else if s.meddle != nil {
			s.meddle(phase)
		}
		for p, stance := range s.stances {
			f.Hear(p, stance, s.now)
		}
		request := []wire.Message{
			&wire.KeeperSurvey{Round: 1},
			&wire.KeeperPrepare{Round: 1, Prepared: wire.SignedMark{LogMark: base}},
			&wire.KeeperMark{Mark: wire.SignedMark{LogMark: base}},
		}[phase]
		for _, p := range append(committee.All(), sealers...) {
			if keepers.Asked(p, s.now); s.registers[p] != nil {
				keeper.Step(s.registers[p], request)
				keepers.Hear(p, keeper.Answer(*s.registers[p], request, nil), s.now)
			}
		}
		f.Step(s.now)
	}
	return f
}

func TestFounding(t *testing.T) {
	at := func(s *scene, want founding.Phase, do func()) {
		s.meddle = func(phase founding.Phase) {
			if phase == want {
				do()
			}
		}
	}
	gone := func(s *scene, peers ...wire.Peer) {
		for _, p := range peers {
			delete(s.registers, p)
			delete(s.stances, p)
		}
	}
	const none, allowed, over = wire.FirstStartUnallowed, wire.FirstStartAllowed, wire.FirstStartOver
	const notHere = "; sealer-1 lacks that, and 'ready' on the other sealers' machines says whether they do too"
	falsely := func(s *scene) { s.registers[1].Mark.LogMark = mark(2, 4) }
	for name, c := range map[string]struct {
		arrange func(*scene)
		// base is zero if it must not found. It then says that it awaits something, and has prepared a ballot or not.
		base     wire.LogMark
		awaits   string
		prepares bool
	}{
		"all agree":                  {arrange: func(*scene) {}, base: mark(2, 7)},
		"one keeper knows more":      {arrange: func(s *scene) { s.registers[4].Mark.Index = 9 }, base: mark(2, 9)},
		"a sealer's keeper does":     {arrange: func(s *scene) { s.registers[sealers[2]].Mark.Index = 9 }, base: mark(2, 9)},
		"a sealer has applied more":  {arrange: func(s *scene) { s.stances[sealers[1]].Kept.Index = 8 }, base: mark(2, 8)},
		"a later group marked less":  {arrange: func(s *scene) { s.registers[2].Mark.LogMark = mark(3, 6) }, base: mark(4, 6)},
		"a founder died":             {arrange: func(s *scene) { s.registers[2].Prepared.LogMark = mark(5, 0) }, base: mark(6, 7)},
		"a machine is down":          {arrange: func(s *scene) { gone(s, 4, sealers[2]) }, base: mark(2, 7)},
		"a mark precedes the ballot": {arrange: func(s *scene) { at(s, founding.Preparing, func() { s.registers[1].Mark.Index = 8 }) }, base: mark(2, 8)},
		"a straggler knows more": {arrange: func(s *scene) {
			late := s.registers[4]
			late.Mark.Index = 9
			gone(s, 4)
			at(s, founding.Preparing, func() {
				if s.now > 700*time.Millisecond {
					s.registers[4] = late
				}
			})
		}, base: mark(2, 9)},
		"another was told that keepers are lost": {arrange: func(s *scene) { gone(s, 3, 4); s.stances[sealers[1]].Lost = []wire.Peer{3, 4} }, base: mark(2, 7)},
		"a keeper is empty":                      {arrange: func(s *scene) { *s.registers[4] = wire.Register{} }, base: mark(2, 7)},

		"one is down, one lost":   {arrange: func(s *scene) { gone(s, 3, 4); s.stances[sealers[1]].Lost = []wire.Peer{4} }, awaits: "1 more of the keepers node-3, since the marks of node-4 are gone"},
		"one is down, one empty":  {arrange: func(s *scene) { gone(s, 3); *s.registers[4] = wire.Register{} }, awaits: "1 more of the keepers node-3, since the marks of node-4 are gone"},
		"two are empty":           {arrange: func(s *scene) { *s.registers[3], *s.registers[4] = wire.Register{}, wire.Register{} }, awaits: "the operator's word that no sealer has a newer disk, since the marks of node-3,node-4 are gone"},
		"two keepers are down":    {arrange: func(s *scene) { gone(s, 3, 4) }, awaits: "1 more of the keepers node-3,node-4"},
		"two sealers are down":    {arrange: func(s *scene) { gone(s, sealers[1:]...) }, awaits: "1 more of the sealers sealer-2,sealer-3"},
		"two sealers are calm":    {arrange: func(s *scene) { s.stances[sealers[1]].Troubled, s.stances[sealers[2]].Troubled = false, false }, awaits: "1 more of the sealers sealer-2,sealer-3"},
		"two sealers cannot sync": {arrange: func(s *scene) { s.registers[sealers[1]], s.registers[sealers[2]] = nil, nil }, awaits: "1 more of the sealers sealer-2,sealer-3"},
		"another is busy":         {arrange: func(s *scene) { s.stances[sealers[2]].Busy = true }, awaits: "the sealers to choose a leader"},
		"the log is too short":    {arrange: func(s *scene) { s.registers[4].Mark.Index = 11 }, awaits: "a sealer whose disk has the log up to entry 11" + notHere},
		"its own disk is old":     {arrange: func(s *scene) { s.registers[4].Mark.Index, s.stances[sealers[1]].Kept.Index = 11, 11 }, awaits: "a sealer whose disk has the log up to entry 11" + notHere},
		"its own disk is empty":   {arrange: func(s *scene) { s.registers[4].Mark.Index, s.stances[sealers[0]].Kept = 11, wire.LogMark{} }, awaits: "sealer-2, or another whose disk has the log, since that of sealer-1 is empty; 'ready' on its machine says what it needs"},
		"a node has a later root": {arrange: func(s *scene) { s.laterRoot = true }, awaits: "a sealer whose disk has the newest root that the nodes hold" + notHere},
		"it turns out too short":  {arrange: func(s *scene) { at(s, founding.Preparing, func() { s.registers[1].Mark.Index = 11 }) }, awaits: "a sealer whose disk has the log up to entry 11" + notHere, prepares: true},
		"keepers miss the ballot": {arrange: func(s *scene) { at(s, founding.Preparing, func() { gone(s, 3, 4) }) }, awaits: "1 more of the keepers node-3,node-4", prepares: true},
		"keepers miss the base":   {arrange: func(s *scene) { at(s, founding.Marking, func() { gone(s, 2, 3, 4) }) }, awaits: "2 more of the keepers node-2,node-3,node-4", prepares: true},

		"a first start": {arrange: func(s *scene) { s.first(none, allowed, allowed) }, base: mark(1, 5)},
		"one right to a first start": {arrange: func(s *scene) { s.first(allowed, none, none) },
			awaits: "the operator's word that this registry has never had a root, since most sealers have no right to a first start; see 'shardroot first-start --help'"},
		"one folder knows of a root": {arrange: func(s *scene) { s.first(allowed, allowed, over) },
			awaits: "a sealer whose disk has the log, since this registry has had roots and cannot start again from its first folders"},

		"a false group":                {arrange: falsely, base: mark(3, 7)},
		"a false group, a dead keeper": {arrange: func(s *scene) { falsely(s); gone(s, 4) }, awaits: "1 more of the keepers node-4, since the marks of node-1 are gone"},
		"a false group with a sealer":  {arrange: func(s *scene) { falsely(s); s.stances[sealers[2]].Kept = mark(2, 4) }, awaits: "a sealer whose disk has the log up to entry 4" + notHere},
		"a false group by one's word": {arrange: func(s *scene) {
			falsely(s)
			s.stances[sealers[1]].Kept.Index, s.stances[sealers[2]].Kept.Index = 4, 4
		}, awaits: "a sealer whose disk has the log up to entry 4" + notHere},

		"an upgrade":                     {arrange: func(s *scene) { s.upgrading(9, 9, 8) }, base: mark(1, 10)},
		"an upgrade of a shorter log":    {arrange: func(s *scene) { s.upgrading(8, 9, 8) }, awaits: "a sealer whose disk has the log" + notHere},
		"an upgrade without one sealer":  {arrange: func(s *scene) { s.upgrading(9, 9, 9); gone(s, sealers[2]) }, awaits: "sealer-3, since an upgrade compares the logs of all sealers"},
		"an upgrade without a lost one":  {arrange: func(s *scene) { s.upgrading(9, 9, 9); gone(s, sealers[2]); s.stances[sealers[1]].Lost = sealers[2:] }, base: mark(1, 10)},
		"an upgrade with one empty disk": {arrange: func(s *scene) { s.upgrading(9, 9, 0); s.stances[sealers[2]].Partial = true }, base: mark(1, 10)},
		"an upgrade with two": {arrange: func(s *scene) {
			s.upgrading(9, 0, 0)
			s.stances[sealers[1]].Partial, s.stances[sealers[2]].Partial = true, true
		}, awaits: "the disks of sealer-2,sealer-3, since an upgrade needs whole logs on most sealers"},
		"an upgrade whose founder has lost its disk": {arrange: func(s *scene) {
			s.upgrading(9, 0, 8)
			s.stances[sealers[1]].Partial, s.registers[1].Mark.LogMark = true, wire.LogMark{Ballot: wire.Ballot{Count: 1}, Index: 12}
			// That mark was made only after a founding quorum had promised.
			s.registers[2].Prepared.Ballot.Count, s.registers[3].Prepared.Ballot.Count = 1, 1
		}, base: mark(2, 10)},
		"an upgrade that another sealer has taken": {arrange: func(s *scene) {
			s.upgrading(9, 0, 8)
			s.stances[sealers[1]].Kept = wire.LogMark{Ballot: wire.Ballot{Count: 1}, Index: 12}
		}, awaits: "a sealer whose disk has the log" + notHere},
		"an upgrade that was made before": {arrange: func(s *scene) { s.upgrading(9, 9, 9); s.registers[1].Mark.LogMark = mark(1, 30) }, awaits: "a sealer whose disk has the log up to entry 30" + notHere},
	} {
		s := newScene()
		c.arrange(s)
		f := s.play()
		phase, base := f.Phase()
		base.Ballot.Founder = 0
		awaited, _ := f.Awaited()
		prepared := s.registers[1].Prepared.Ballot.Founder != 0
		if c.base.Index != 0 && (phase != founding.Founded || base != c.base) {
			t.Errorf("%s: it is in phase %d with %+v and waits for %q, want it to found on %+v", name, phase, base, awaited, c.base)
		} else if c.base.Index == 0 && (phase == founding.Founded || awaited != c.awaits || prepared != c.prepares) {
			t.Errorf("%s: it is in phase %d, waits for %q and has prepared: %v; want %q and %v", name, phase, awaited, prepared, c.awaits, c.prepares)
		}
	}
}

func TestAFounderGivesWayToAHigherBallot(t *testing.T) {
	s := newScene()
	s.meddle = func(phase founding.Phase) {
		if phase == founding.Preparing && s.now < time.Second {
			s.registers[4].Prepared.LogMark = mark(7, 0)
		}
	}
	if s.play(); s.now < 1500*time.Millisecond || s.registers[1].Mark.Ballot.Count == 2 {
		t.Errorf("it went on until %v, and marked %+v", s.now, s.registers[1].Mark.LogMark)
	}
}

package model

import (
	"io"
	"log"
	"maps"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Times are in milliseconds.
const (
	tick, election, trouble, foundingTimeout = 100, 600, 1500, 2000
)

// Among those who answer as keepers, the sealers are numbered after the nodes.
const firstSeat = 64

var quiet = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

type phase int

const (
	idle phase = iota
	surveying
	preparing
	marking
)

// A Sealer is one boot.
type Sealer struct {
	*process
	seat int
	id   uint64 // its low byte is the seat
	disk Disk

	group   Ballot
	raft    *raft.RawNode
	log     *raft.MemoryStorage
	conf    *pb.ConfState
	applied State
	held    []*pb.Message       // raft's requests to apply
	pending []pending           // their entries
	marks   [firstSeat + 8]Mark // what each keeper has told this sealer
	highest Ballot              // the highest promise seen
	heard   map[uint64]int      // when each boot last answered the leader

	ledAt, campaignAt, proposeAt, snapshotAt, prepareAt int
	changing                                            uint64 // the index of the last change proposed

	phase   phase
	since   int
	ballot  Ballot
	answers map[int]Register
	willing map[int]uint64 // the boots that agree to a founding, by seat
	boots   map[int]uint64 // those that had agreed when the ballot was prepared
	base    State
}

type pending struct {
	State
	entry *pb.Entry
	at    int
}

func (s *Sealer) leading() bool {
	return s.raft != nil && s.raft.BasicStatus().RaftState == raft.StateLeader
}

func (s *Sealer) troubled() bool {
	return s.raft == nil || s.w.now-s.ledAt > trouble || s.group.Less(s.highest)
}

func (s *Sealer) tick() {
	w := s.w
	switch {
	case s.leading():
		s.lead()
	case s.raft != nil && w.now >= s.campaignAt:
		s.campaignAt = w.now + election + w.rand.IntN(election)
		_ = s.raft.Campaign()
	}
	s.advance()
	s.mark()
	s.found()
}

func (s *Sealer) hearsMost(voters []uint64) bool {
	heard := 0
	for _, id := range voters {
		if id == s.id || s.w.now-s.heard[id] < election {
			heard++
		}
	}
	return len(voters) == 0 || heard > len(voters)/2
}

func (s *Sealer) lead() {
	w := s.w
	s.raft.Tick()
	if (s.hearsMost(s.conf.GetVoters()) || w.Flaw == HalfHeard && len(s.conf.GetVotersOutgoing()) > 0) && s.hearsMost(s.conf.GetVotersOutgoing()) {
		s.ledAt = w.now
	} else if w.now-s.ledAt > trouble { // Resign, as consensus.standDown does.
		_ = s.raft.Step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: &s.id, To: &s.id, Term: new(s.raft.BasicStatus().GetTerm() + 1)})
		return
	}
	if w.now >= s.snapshotAt {
		s.snapshotAt = w.now + 1000
		for _, id := range s.conf.GetVoters() {
			s.raft.ReportSnapshot(id, raft.SnapshotFailure)
		}
	}
	if term, _ := s.log.Term(s.applied.Index); term != s.raft.BasicStatus().GetTerm() {
		return
	}
	if w.now >= s.proposeAt {
		s.proposeAt = w.now + w.Epoch
		data := entry(seal, w.rand.Uint64())
		w.proposedAt[string(data)] = w.now
		_ = s.raft.Propose(data)
		s.advance()
	}
	// One change at a time, and only once the last is applied.
	if s.applied.Index < s.changing {
		return
	}
	var change []byte
	switch next := w.wantedKeepers(s.applied.Keepers); {
	case s.applied.Old != 0:
		change = entry(endExchange, 0)
	case next != s.applied.Keepers && w.Flaw == NoJoint:
		change = entry(swap, uint64(next))
	case next != s.applied.Keepers:
		change = entry(beginExchange, uint64(next))
	case int(s.applied.Seats) < w.wantedSeats:
		change = entry(seats, uint64(w.wantedSeats))
	default:
		return
	}
	_ = s.raft.Propose(change)
	s.advance()
	s.changing, _ = s.log.LastIndex()
}

// admit swaps a seat's member for a new boot, by Raft's own change of membership.
func (s *Sealer) admit(id uint64) {
	seat := id & 255
	if seat >= s.applied.Seats || int(seat) == s.seat || slices.Contains(s.conf.GetVoters(), id) ||
		len(s.conf.GetVotersOutgoing()) > 0 || slices.ContainsFunc(s.disk.Entries, func(e *pb.Entry) bool {
		return e.GetIndex() > s.applied.Index && e.GetType() != pb.EntryNormal
	}) {
		return
	}
	changes := []*pb.ConfChangeSingle{{Type: pb.ConfChangeAddNode.Enum(), NodeId: &id}}
	for _, old := range s.conf.GetVoters() {
		if old&255 == seat {
			changes = append(changes, &pb.ConfChangeSingle{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: &old})
		}
	}
	_ = s.raft.ProposeConfChange(&pb.ConfChangeV2{Changes: changes})
	s.advance()
}

// enter starts Raft afresh. The disk stays as it is until a snapshot comes.
func (s *Sealer) enter(group Ballot, snapshot *pb.Snapshot) {
	s.group, s.log, s.held, s.pending, s.conf, s.changing = group, raft.NewMemoryStorage(), nil, nil, nil, 0
	s.heard, s.ledAt, s.campaignAt, s.phase = map[uint64]int{}, s.w.now, s.w.now+election, idle
	if snapshot != nil {
		s.restore(snapshot)
		must(s.log.SetHardState(&pb.HardState{Term: new(uint64(1)), Commit: new(s.applied.Index)}))
	}
	var err error
	s.raft, err = raft.NewRawNode(&raft.Config{
		ID: s.id, Storage: s.log, Applied: snapshot.GetMetadata().GetIndex(), HeartbeatTick: 1, ElectionTick: math.MaxInt32 / 2,
		PreVote: true, AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 64, Logger: quiet,
	})
	must(err)
}

func (s *Sealer) restore(snapshot *pb.Snapshot) {
	must(s.log.ApplySnapshot(snapshot))
	s.applied, s.conf, s.pending = parseState(snapshot.GetData()), snapshot.GetMetadata().GetConfState(), nil
	s.disk = Disk{Group: s.group, Snapshot: s.applied, Register: s.disk.Register}
	s.w.shown(s.applied)
}

func (s *Sealer) takeRaft(group Ballot, m *pb.Message) {
	if m.GetTo() != s.id || group.Less(s.group) || group.Less(s.disk.Group) {
		return
	}
	if group != s.group {
		s.enter(group, nil)
	}
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		if m.GetTerm() >= s.raft.BasicStatus().GetTerm() {
			s.ledAt, s.campaignAt = s.w.now, s.w.now+election+s.w.rand.IntN(election)
		}
	case pb.MsgAppResp, pb.MsgHeartbeatResp, pb.MsgVoteResp:
		s.heard[m.GetFrom()] = s.w.now
	case pb.MsgPreVote:
		if lead := s.raft.BasicStatus().Lead; lead != 0 && lead != m.GetFrom() && s.w.now-s.ledAt < election-tick {
			return
		}
	}
	_ = s.raft.Step(m)
	s.advance()
}

func (s *Sealer) deliver(messages ...*pb.Message) {
	for _, m := range messages {
		if group := s.group; m.GetTo() == s.id {
			_ = s.raft.Step(m)
		} else {
			s.toSeat(int(m.GetTo()&255), func(to *Sealer) { to.takeRaft(group, proto.CloneOf(m)) })
		}
	}
}

func (s *Sealer) advance() {
	committed := false
	for s.raft != nil && s.raft.HasReady() {
		for _, m := range s.raft.Ready().Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				if !raft.IsEmptySnap(m.GetSnapshot()) {
					s.restore(m.GetSnapshot())
				}
				if entries := m.GetEntries(); len(entries) > 0 {
					must(s.log.Append(entries))
					s.disk.Entries = slices.Concat(s.disk.Entries[:entries[0].GetIndex()-s.disk.Snapshot.Index-1], entries)
				}
				s.deliver(m.GetResponses()...)
			case raft.LocalApplyThread:
				s.held, committed = append(s.held, m), true
				for _, e := range m.GetEntries() {
					if last := s.committed(); e.GetIndex() > last.Index {
						s.pending = append(s.pending, pending{last.next(e), e, s.w.now})
					}
				}
			default:
				s.deliver(m)
			}
		}
		s.apply()
	}
	if committed {
		s.mark()
	}
}

func (s *Sealer) committed() State {
	if len(s.pending) == 0 {
		return s.applied
	}
	return s.pending[len(s.pending)-1].State
}

// mark sends the newest committed entry to its committee.
func (s *Sealer) mark() {
	at := s.committed()
	if s.w.Flaw == MarkEarly && s.leading() {
		all := s.disk.states()
		at = all[len(all)-1]
	} else if len(s.pending) == 0 {
		return
	}
	s.ask(at.Keepers|at.Old, Register{Promise: s.group, Mark: Mark{s.group, at.Index, at.Hash}})
}

func (s *Sealer) kept(group Ballot, at State) bool {
	var nodes, seats Set
	for i, m := range s.marks {
		switch {
		case m.Ballot != group || m.Index < at.Index:
		case i < firstSeat:
			nodes |= 1 << i
		case i-firstSeat < int(at.Seats):
			seats |= 1 << (i - firstSeat)
		}
	}
	all, few := int(at.Seats), meetingQuorum
	if s.phase == marking && s.w.EmptyNodes != 0 {
		few = keepQuorum // Or else a registry that has applied entries could look new once a node is emptied.
	}
	switch s.w.Flaw {
	case MostSealers:
		all = keepQuorum(all)
	case OneOfFour:
		few = func(int) int { return 1 }
	case ReliefForAll:
		few = func(k int) int { return k - foundingQuorum(k) + 1 }
	}
	return at.quorum(nodes|s.w.Lost, keepQuorum) || seats.Len() >= all && at.quorum(nodes, few)
}

// answer is the sealer's own keeper. What it has applied counts as a mark, since that was kept.
func (s *Sealer) answer(ask Register) Register {
	if s.w.Flaw != NoPromise || ask.Mark != (Mark{}) {
		s.disk.Register = s.disk.Register.Step(ask)
	}
	r := s.disk.Register
	if applied := (Mark{s.disk.Group, s.disk.Snapshot.Index, s.disk.Snapshot.Hash}); ask.Mark == (Mark{}) && r.Mark.Less(applied) {
		r.Mark = applied
	}
	return r
}

// apply takes the committed entries up to the last that is kept.
func (s *Sealer) apply() {
	n := len(s.pending)
	for n > 0 && s.w.Flaw != ApplyAtCommit && !s.kept(s.group, s.pending[n-1].State) {
		n--
	}
	for _, p := range s.pending[:n] {
		s.applied = p.State
		s.w.shown(p.State)
		s.notify(p.State)
		s.sendNotices(p.entry)
		s.w.waits = append(s.w.waits, s.w.now-p.at)
		changed := p.entry.GetType() == pb.EntryConfChangeV2
		if changed {
			change := new(pb.ConfChangeV2)
			must(proto.Unmarshal(p.entry.GetData(), change))
			s.conf = s.raft.ApplyConfChange(change)
			s.w.Joins++
		}
		// Raft ignores a snapshot that does not list its receiver, so each change needs a new one.
		if changed || p.Index >= s.disk.Snapshot.Index+12 {
			_, err := s.log.CreateSnapshot(p.Index, s.conf, p.bytes())
			must(err)
			_ = s.log.Compact(s.disk.Snapshot.Index)
			s.disk = Disk{s.group, p.State, s.disk.Entries[p.Index-s.disk.Snapshot.Index:], s.disk.Register}
		}
	}
	s.pending = s.pending[n:]
	for len(s.held) > 0 && s.held[0].GetEntries()[len(s.held[0].GetEntries())-1].GetIndex() <= s.applied.Index {
		m := s.held[0]
		s.held = s.held[1:]
		s.deliver(m.GetResponses()...)
	}
}

func (s *Sealer) takeAnswer(keeper int, asked, r Register) {
	if s.highest.Less(r.Promise) {
		s.highest, s.prepareAt = r.Promise, s.w.now+trouble+s.w.rand.IntN(trouble)
	}
	s.marks[keeper] = r.Mark
	if s.phase == surveying && asked == (Register{}) ||
		s.phase == preparing && asked == (Register{Promise: s.ballot}) && (r.Promise == s.ballot || s.w.Flaw == NoPromise) {
		s.answers[keeper] = r
	}
	if s.raft != nil {
		s.apply()
		s.advance()
	}
	s.proceed()
}

func (s *Sealer) takeSurvey(from *Sealer, group Ballot) {
	if s.leading() && !s.group.Less(group) {
		s.admit(from.id)
	}
	if s.troubled() {
		s.send(from.process, func() {
			if from.phase != idle {
				from.willing[s.seat] = s.id
				from.proceed()
			}
		})
	}
}

// found starts or repeats the present step of a founding.
func (s *Sealer) found() {
	if s.phase != idle && s.w.now-s.since > foundingTimeout || s.phase == surveying && !s.troubled() {
		s.phase = idle
	}
	if s.phase == idle && s.troubled() {
		s.begin(surveying)
		s.willing = map[int]uint64{s.seat: s.id}
	}
	var named Set
	if s.phase != idle {
		for _, at := range s.disk.states() {
			named |= at.Keepers | at.Old
		}
	}
	switch s.phase {
	case surveying:
		s.ask(named, Register{})
	case preparing:
		s.ask(named, Register{Promise: s.ballot})
	case marking:
		s.ask(s.base.Keepers|s.base.Old, Register{Promise: s.ballot, Mark: Mark{s.ballot, s.base.Index, s.base.Hash}})
	}
	if group := s.disk.Group; s.phase == surveying || s.phase != idle && s.w.EmptyNodes != 0 {
		for seat := range s.w.wantedSeats {
			if seat != s.seat {
				s.toSeat(seat, func(to *Sealer) { to.takeSurvey(s, group) })
			}
		}
	}
}

func (s *Sealer) begin(p phase) { s.phase, s.since, s.answers = p, s.w.now, map[int]Register{} }

// findBase returns the ledger at the highest mark, if this sealer has it and enough of its keepers have answered.
func (s *Sealer) findBase() (State, bool) {
	highest, have := Mark{Index: s.w.genesis.Index, Hash: s.w.genesis.Hash}, s.w.Lost
	var seats Set
	for keeper, r := range s.answers {
		if keeper < firstSeat {
			have |= 1 << keeper
		} else if seats |= 1 << (keeper - firstSeat); s.w.Flaw == UnaskedSealers {
			continue
		}
		if highest.Less(r.Mark) {
			highest = r.Mark
		}
	}
	base, ok := s.disk.find(highest)
	if all := s.disk.states(); !ok && s.w.Flaw == OwnLog && len(all) > 0 {
		base, ok = all[len(all)-1], true
	}
	need := foundingQuorum
	if s.w.Flaw == MajorityFounds || s.w.Flaw == NoSurvey && s.phase == surveying {
		need = keepQuorum
	}
	return base, ok && !s.awaitsWord(base, highest) && base.quorum(have, need) && (seats&(1<<base.Seats-1)).Len() >= keepQuorum(int(base.Seats))
}

// awaitsWord reports whether the keepers that are silent or show no mark could have kept an entry by themselves.
// The rule is on only where nodes are emptied, which shows that the other histories are safe without it.
func (s *Sealer) awaitsWord(base State, highest Mark) bool {
	if s.w.EmptyNodes == 0 || s.w.word || s.w.Flaw == TrustEmptied || highest.Ballot == (Ballot{}) {
		return false
	}
	var remember Set
	for keeper, r := range s.answers {
		if keeper < firstSeat && r.Mark != (Mark{}) && !r.Emptied {
			remember |= 1 << keeper
		}
	}
	return slices.ContainsFunc([]Set{base.Keepers, base.Old}, func(keepers Set) bool {
		return keepers != 0 && (keepers&^remember).Len() >= meetingQuorum(keepers.Len())
	})
}

// hasNewest reports whether the sealer's own keeper shows a founder all that was ever applied.
func (s *Sealer) hasNewest() bool {
	mark := s.answer(Register{}).Mark
	return !s.down && mark.Index >= s.w.newest.Index
}

func (s *Sealer) proceed() {
	switch s.phase {
	case surveying:
		if base, ok := s.findBase(); ok && len(s.willing) > int(base.Seats)/2 && s.w.now >= s.prepareAt && s.troubled() {
			s.ballot = Ballot{max(s.highest.N, s.group.N, s.disk.Group.N) + 1, s.id}
			s.highest, s.prepareAt = s.ballot, s.w.now+trouble+s.w.rand.IntN(trouble)
			s.boots = maps.Clone(s.willing)
			s.begin(preparing)
			s.found()
		}
	case preparing:
		if base, ok := s.findBase(); ok {
			s.base = base
			s.begin(marking)
			s.found()
		}
	case marking:
		if !s.kept(s.ballot, s.base) && s.w.Flaw != NoFoundingMark {
			return
		}
		if s.w.Flaw == LateBoots || s.w.EmptyNodes == 0 { // As in awaitsWord, the other histories do without the rule.
			s.boots = s.willing
		}
		conf := new(pb.ConfState)
		for seat := range int(s.base.Seats) { // A silent seat gets an id that no process has.
			conf.Voters = append(conf.Voters, max(s.boots[seat], 256+uint64(seat)))
		}
		s.w.Foundings++
		s.enter(s.ballot, &pb.Snapshot{Data: s.base.bytes(), Metadata: &pb.SnapshotMetadata{Index: new(s.base.Index), Term: new(uint64(1)), ConfState: conf}})
		_ = s.raft.Campaign()
		s.advance()
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

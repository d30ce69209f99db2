package consensus

import (
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file runs Raft. It lives in memory alone, and never counts election ticks, because
// it would draw its timeouts from a source that no seed controls.

// Limits on what Raft sends and holds.
const (
	maxAppendBytes      = 1 << 20
	maxInflightMessages = 64
	maxInflightBytes    = 16 << 20
	maxUncommittedBytes = 64 << 20
)

// baseTerm is the term of the snapshot that a group starts from. Its first leader has a higher one.
const baseTerm = 1

// ErrContradicted means that a group lacks an entry which this sealer knows to be kept.
var ErrContradicted = errors.New("the other sealers have gone on from an older log than this sealer's, as they can if too many keepers have lost their disks or were named as lost")

// quietLogger drops Raft's commentary; the Replica logs what an operator needs.
var quietLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// A boot is a sealer's id in Raft. Its low byte is the seat, and its top bit is set.
func newBoot(random uint64, seat int) wire.Boot {
	return wire.Boot((random|1<<63)&^0xff | uint64(seat))
}

// vacant returns the id of a seat that no boot has.
func vacant(seat int) uint64 { return 1<<8 | uint64(seat) }

func seatOf(id uint64) int { return int(id & 0xff) }

// A group is this boot's part in one instance of Raft. No boot enters the same group twice.
type group struct {
	ballot   wire.Ballot
	id, host uint64 // this boot, and the member that first addressed it
	raft     *raft.RawNode
	memory   *raft.MemoryStorage
	members  *raftpb.ConfState // nil until the snapshot comes; the log is then the group's
	role     raft.StateType

	appends []*raftpb.Message // Raft's requests to store, which wait for the next write
	held    []held            // and its requests to apply, which wait for the keepers

	committed, kept uint64
	told            []wire.LogMark // other sealers have called these kept
	appliedTerm     uint64
	swapping        bool // this leader has proposed a swap that it has not applied

	yielding  bool   // it has given up its last campaign
	yieldedIn uint64 // the term in which it last did that

	inheritance inheritance

	// A leader has these for each member.
	heard     map[uint64]time.Duration
	snapshots map[uint64]transfer
}

// A transfer is the last snapshot that a member was sent.
type transfer struct {
	lostAt  time.Duration // when it counts as lost, or zero once it has
	timeout time.Duration
}

type held struct {
	*raftpb.Message
	since time.Duration
}

func (g *group) leader() uint64 { return g.raft.BasicStatus().Lead }
func (g *group) term() uint64   { return g.raft.BasicStatus().GetTerm() }
func (g *group) leads() bool    { return g.leader() == g.id }

func (g *group) appliedFromLeader() bool {
	return g.leader() != 0 && g.appliedTerm == g.term() && g.appliedTerm > baseTerm
}

// voters returns the members of both halves of a joint configuration.
func (g *group) voters() []uint64 {
	return slices.Concat(g.members.GetVoters(), g.members.GetVotersOutgoing())
}

// most reports whether something holds for most members, in both halves of a joint configuration.
func (g *group) most(holds func(id uint64) bool) bool {
	for _, half := range [][]uint64{g.members.GetVoters(), g.members.GetVotersOutgoing()} {
		count := 0
		for _, id := range half {
			if id == g.id || holds(id) {
				count++
			}
		}
		if len(half) > 0 && count <= len(half)/2 {
			return false
		}
	}
	return g.members != nil
}

// A storage makes Raft's snapshots when they are needed. So each is of applied state and
// lists the present members, without which its receiver would ignore it.
type storage struct {
	*raft.MemoryStorage
	r *Replica
}

func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	r, g := s.r, s.r.group
	if r.applying {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	hash := r.log.Mark(r.applied).Hash
	return &raftpb.Snapshot{
		Data:     append(r.state.Snapshot(), hash[:]...),
		Metadata: &raftpb.SnapshotMetadata{Index: new(r.applied), Term: new(g.appliedTerm), ConfState: g.members},
	}, nil
}

// enter starts Raft afresh. A founder gives the members, and its state is at the base. Any other
// leaves its log alone until the snapshot comes.
func (r *Replica) enter(ballot wire.Ballot, members *raftpb.ConfState) {
	g := &group{
		ballot: ballot, id: uint64(r.boot), memory: raft.NewMemoryStorage(), members: members,
		heard: map[uint64]time.Duration{}, snapshots: map[uint64]transfer{},
	}
	if members != nil {
		g.committed, g.kept, g.appliedTerm = r.applied, r.applied, baseTerm
		check(g.memory.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(r.applied), Term: new(g.appliedTerm), ConfState: members}}))
		check(g.memory.SetHardState(&raftpb.HardState{Term: new(g.appliedTerm), Commit: new(r.applied)}))
	}
	g.raft = must(raft.NewRawNode(&raft.Config{
		ID: g.id, Storage: storage{g.memory, r}, Applied: g.committed,
		HeartbeatTick: 1, ElectionTick: math.MaxInt32 / 2, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		MaxCommittedSizePerReady: maxInflightBytes, MaxUncommittedEntriesSize: maxUncommittedBytes,
		Logger: quietLogger,
	}))
	r.group = g
	r.timing.entered()
	r.keepers.See(ballot, wire.LogMark{})
	if _, attempt := r.founder.Phase(); !ballot.Less(attempt.Ballot) {
		r.founder.Reset()
	}
}

// floor returns the ballot below which this boot enters no group.
func (r *Replica) floor() wire.Ballot {
	if r.group != nil && r.log.Ballot().Less(r.group.ballot) {
		return r.group.ballot
	}
	return r.log.Ballot()
}

// hearRaft gives Raft a peer's message. One that addresses this boot from a higher group brings it into that.
func (r *Replica) hearRaft(from wire.Peer, c *wire.Consensus) {
	m := new(raftpb.Message)
	if c.Ballot.Less(r.floor()) || c.Ballot.Count == 0 || proto.Unmarshal(c.Raft, m) != nil || m.GetTo() != uint64(r.boot) ||
		seatOf(m.GetFrom()) != slices.Index(r.Sealers, from) || !wellFormed(m) {
		return
	}
	if r.group == nil || r.group.ballot != c.Ballot {
		r.env.Log().Info("the sealer enters a group", "ballot", c.Ballot.Count, "by", from.String())
		r.enter(c.Ballot, nil)
		r.group.host = m.GetFrom()
	}
	g := r.group
	r.sight(wire.Boot(m.GetFrom()))
	switch m.GetType() {
	case raftpb.MsgPreVote:
		if r.loyal(m.GetFrom()) {
			return
		}
	case raftpb.MsgPreVoteResp:
		if g.yielding && !m.GetReject() {
			return
		}
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if m.GetTerm() >= g.term() {
			r.timing.follow(seatOf(m.GetFrom()))
			if r.surveys.seated = true; r.inherit(from, m) {
				return
			}
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		// Only a reply shows that the link works both ways. A sealer that cannot
		// hear its leader still sends it requests for votes.
		g.heard[m.GetFrom()] = r.timing.clock
	}
	r.guard(func() { r.step(m) })
	// A vote that is refused must leave a rival's own timeout as it is.
	if m.GetType() == raftpb.MsgVote && g.raft.BasicStatus().GetVote() == m.GetFrom() {
		r.timing.campaignIn(electionTimeout, electionSpread)
	}
}

// guard ends the process with an error if Raft panics, as it does when a peer contradicts what is committed.
func (r *Replica) guard(call func()) {
	defer func() {
		if problem := recover(); problem != nil {
			r.fail(fmt.Errorf("another sealer has broken the rules of Raft: %v", problem))
		}
	}()
	call()
}

func (r *Replica) step(m *raftpb.Message) {
	if err := r.group.raft.Step(m); err != nil {
		r.env.Log().Debug("raft dropped a message", "type", m.GetType(), "error", err)
	}
}

// takeReady sorts what Raft has asked for, and reports whether there was anything.
func (r *Replica) takeReady() bool {
	g := r.group
	if g == nil || !g.raft.HasReady() {
		return false
	}
	ready := g.raft.Ready()
	if ready.SoftState != nil {
		r.roleChanged(ready.RaftState)
	}
	for _, m := range ready.Messages {
		switch {
		case r.failed:
		case m.GetTo() == raft.LocalAppendThread:
			if err := r.absorb(m); err != nil {
				r.fail(err)
			}
			g.appends = append(g.appends, m)
		case m.GetTo() == raft.LocalApplyThread:
			g.held = append(g.held, held{m, r.timing.clock})
			g.committed = max(g.committed, m.GetEntries()[len(m.GetEntries())-1].GetIndex())
		default:
			r.deliver(m)
		}
	}
	return true
}

// absorb puts a request to store into memory, where the next write finds it.
func (r *Replica) absorb(m *raftpb.Message) error {
	g := r.group
	if snapshot := m.GetSnapshot(); !raft.IsEmptySnap(snapshot) {
		meta := snapshot.GetMetadata()
		state, last := g.splitSnapshot(snapshot)
		if err := r.continueFrom(last, state); err != nil {
			return err
		}
		check(g.memory.ApplySnapshot(&raftpb.Snapshot{Metadata: meta}))
		g.members, g.appliedTerm, g.committed, g.kept = meta.GetConfState(), meta.GetTerm(), r.applied, max(g.kept, r.applied)
		r.current = r.current || g.appliedFromLeader()
	}
	if g.members == nil && len(m.GetEntries()) > 0 {
		return errors.New("another sealer has sent entries before any snapshot")
	}
	check(g.memory.Append(m.GetEntries()))
	for _, e := range m.GetEntries() {
		if e.GetIndex() <= r.log.Kept() {
			return ErrContradicted
		}
		g.kept = min(g.kept, e.GetIndex()-1) // That was said of the entry which this one replaces.
		// A swap is no part of the state, and means nothing to a later group.
		if e.GetType() == raftpb.EntryNormal {
			r.log.Append(e.GetIndex(), e.GetData())
		} else {
			r.log.Append(e.GetIndex(), nil)
		}
	}
	return nil
}

// continueFrom makes the log that of m's group, up to m, which is kept. The sealer's own entries are
// applied if they lead there, since its archive may lack their epochs. Otherwise it takes state.
func (r *Replica) continueFrom(m wire.LogMark, state []byte) error {
	r.disk.flaw, r.disk.partial = nil, false
	switch {
	case r.log.Reaches(m):
		r.log.Continue(m)
		return r.applyUpTo(m.Index)
	case m.Index <= r.log.Kept() && r.log.Earlier().Index == 0:
		return ErrContradicted
	}
	r.log.Replace(m, state)
	r.applied = m.Index
	return r.state.Restore(state)
}

// deliver passes on a message that Raft made.
func (r *Replica) deliver(m *raftpb.Message) {
	g, seat := r.group, seatOf(m.GetTo())
	if m.GetType() == raftpb.MsgPreVoteResp && !m.GetReject() {
		r.yieldTo(m.GetTo())
	}
	switch {
	case m.GetTo() == g.id:
		r.guard(func() { r.step(m) })
	case m.GetTo() == vacant(seat) || seat >= len(r.Sealers) || r.Sealers[seat] == r.Self:
	case m.GetType() == raftpb.MsgSnap:
		timeout := min(max(2*g.snapshots[m.GetTo()].timeout, snapshotTimeout), maxSnapshotTimeout)
		g.snapshots[m.GetTo()] = transfer{r.timing.clock + timeout, timeout}
		fallthrough
	case m.GetType() == raftpb.MsgApp:
		r.send(r.Sealers[seat], &wire.Consensus{Kind: wire.RaftLog, Raft: must(proto.Marshal(m))})
	default:
		r.send(r.Sealers[seat], &wire.Consensus{Kind: wire.RaftSignal, Raft: must(proto.Marshal(m))})
	}
}

// respond tells Raft that one of its requests is done.
func (r *Replica) respond(request *raftpb.Message) {
	for _, m := range request.GetResponses() {
		r.deliver(m)
	}
}

// swapIn has the group give a seat to the boot that now speaks from it. One swap runs at a time.
func (r *Replica) swapIn(boot wire.Boot) {
	g, id := r.group, uint64(boot)
	if r.Leading() == 0 || r.stalled() || g.swapping || len(g.members.GetVotersOutgoing()) > 0 || slices.Contains(g.members.GetVoters(), id) {
		return
	}
	changes := []*raftpb.ConfChangeSingle{{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &id}}
	if old := g.holder(seatOf(id)); slices.Contains(g.members.GetVoters(), old) {
		changes = append(changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &old})
	}
	g.swapping = g.raft.ProposeConfChange(&raftpb.ConfChangeV2{Changes: changes}) == nil
}

// holder returns the member that has a seat, or will once the swap under way is complete.
func (g *group) holder(seat int) uint64 {
	for _, id := range g.members.GetVoters() {
		if seatOf(id) == seat {
			return id
		}
	}
	return vacant(seat)
}

// applySwap takes either entry of a swap.
func (r *Replica) applySwap(e *raftpb.Entry) {
	g, change := r.group, new(raftpb.ConfChangeV2)
	check(proto.Unmarshal(e.GetData(), change)) // wellFormed has tried that.
	before := g.voters()
	r.guard(func() { g.members, g.swapping = g.raft.ApplyConfChange(change), false })
	after := g.voters()
	for _, id := range slices.Concat(before, after) {
		if !slices.Contains(after, id) {
			delete(g.heard, id)
			delete(g.snapshots, id)
		} else if !slices.Contains(before, id) {
			g.heard[id] = r.timing.clock
		}
	}
}

// must and check are for calls that fail only if this package is wrong, such as those of a MemoryStorage.
func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(fmt.Sprintf("consensus: %v", err))
	}
}

// Package consensus keeps the sealers' replicated log: etcd's raft, its file,
// its timing, and the admission of restarted sealers (R14).
//
// A Group is part of a machine.Machine, and all its methods run on the loop.
// Raft never counts election ticks here, because it would draw its timeouts from
// a source that no seed controls.
package consensus

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// Limits on what raft sends and holds.
const (
	maxAppendBytes      = 1 << 20
	maxInflightMessages = 64
	maxInflightBytes    = 16 << 20
	maxUncommittedBytes = 64 << 20
)

// A State is what the log replicates. An error from it ends the process.
type State interface {
	// Apply takes the next committed entry.
	Apply(entry []byte) error
	// Restore replaces the state with a snapshot.
	Restore(snapshot []byte) error
}

// Config names a group's members.
type Config struct {
	Self    wire.Peer
	Sealers []wire.Peer // in the same order on every sealer
	// Lost is the operator's word that these peers are gone for good, and that the other
	// sealers hold everything that was committed. Those then suffice to admit this one.
	Lost []wire.Peer
	// TrustDisk is the operator's word that what this sealer has lost is held by another.
	// It then votes for the furthest log, once all that are not Lost have answered.
	TrustDisk bool
	// CheckEntry, unless nil, is shown each stored entry before Open rewrites the log.
	CheckEntry func(entry []byte) error
	// Foreign, unless nil, reports whether a stored snapshot is another group's. It may run in a job.
	Foreign func(snapshot []byte) bool
	// Accepted, unless nil, is called once Open has not refused the log, before it writes or restores anything.
	Accepted func() error
}

// Check refuses a Config with which no group could work.
func (c *Config) Check() error {
	if !slices.Contains(c.Sealers, c.Self) {
		return fmt.Errorf("%v is not one of this registry's sealers", c.Self)
	}
	for _, p := range c.Lost {
		if p == c.Self {
			return fmt.Errorf("%v is called lost, but is the sealer that starts here", p)
		} else if p.IsSealer() && !slices.Contains(c.Sealers, p) {
			return fmt.Errorf("%v is called lost, but is not one of this registry's sealers", p)
		}
	}
	left := slices.DeleteFunc(slices.Clone(c.Sealers), func(p wire.Peer) bool { return slices.Contains(c.Lost, p) })
	if len(left) <= len(c.Sealers)/2 {
		return fmt.Errorf("only %d of %d sealers are not called lost, and a root needs most of them", len(left), len(c.Sealers))
	}
	return nil
}

// A Group is one sealer's part in the replicated log.
type Group struct {
	Config
	env   machine.Env
	state State

	raft    *raft.RawNode // nil until this boot is admitted
	log     memory
	facts   facts
	applied wire.LogPosition
	current bool
	busy    bool // advance is on the stack

	writer
	sparing
	admission
	ending
	timing
}

// Open reads the log in dir, restores state from its snapshot, and starts to
// ask for admission. Without a whole log the sealer starts as a learner.
func Open(env machine.Env, disk vfs.FS, dir string, config Config, state State) (*Group, error) {
	if err := config.Check(); err != nil {
		return nil, err
	}
	g := &Group{Config: config, env: env, state: state}
	g.disk, g.path, g.firstPath = disk, disk.PathJoin(dir, liveDir, logName), disk.PathJoin(dir, logName)
	r, err := g.read()
	if err == nil && g.Accepted != nil {
		err = g.Accepted()
	}
	if err != nil {
		return nil, err
	}
	if r.flaw != nil {
		env.Log().Warn("the sealer's log is missing, unreadable or damaged; it stays as it is, and the sealer catches up from the others before it votes", "err", r.flaw.Error())
	}
	g.clockAt, g.roundTrips = env.Now(), map[wire.Peer]*[4]time.Duration{}
	if err := g.adopt(r); err != nil || g.flaw != nil {
		return g, err
	}
	// What was read may never have been synced, and may end in a torn record.
	return g, g.write(g.log.image(g.facts), true)
}

// Close releases the log file. No job may be running.
func (g *Group) Close() error {
	if g.file == nil {
		return nil
	}
	return g.file.Close()
}

func raftID(p wire.Peer) uint64 { return uint64(p.Number()) }

// Leader returns the sealer that this one follows or is, or zero.
func (g *Group) Leader() wire.Peer {
	if g.raft == nil || g.raft.BasicStatus().Lead == raft.None {
		return 0
	}
	return wire.Sealer(int(g.raft.BasicStatus().Lead))
}

// Leading returns the term in which this sealer leads, once it has applied
// everything that earlier leaders committed, and otherwise zero.
func (g *Group) Leading() uint64 {
	if g.Leader() != g.Self || g.applied.Term != g.raft.BasicStatus().GetTerm() {
		return 0
	}
	return g.applied.Term
}

// Current reports whether the state holds everything that was committed before
// this process started. Until then it must be shown to nobody (R14).
func (g *Group) Current() bool { return g.current }

// AppliedFromLeader reports whether the present leader proposed the last entry that was applied.
func (g *Group) AppliedFromLeader() bool { return g.fromLeader(g.applied.Term) }

// Applied returns the index of the last entry that the state holds.
func (g *Group) Applied() uint64 { return g.applied.Index }

// Stored returns the log's snapshot and the entries after it, which need not be committed.
func (g *Group) Stored() (snapshot []byte, entries [][]byte) {
	whole := g.log.image(g.facts)
	for _, e := range whole.Entries {
		if len(e.GetData()) > 0 {
			entries = append(entries, e.GetData())
		}
	}
	return whole.Snapshot, entries
}

// Propose offers an entry, which must not be empty. It reports whether this
// sealer put it in its log; if so it is applied unless the leadership ends.
func (g *Group) Propose(entry []byte) bool {
	if g.Leading() == 0 {
		return false
	}
	defer g.advance()
	return g.raft.Propose(entry) == nil
}

// Receive takes a message from another sealer.
func (g *Group) Receive(from wire.Peer, m *wire.Consensus) {
	seat := slices.Index(g.Sealers, from)
	if seat < 0 || from == g.Self || len(m.Boots) != len(g.Sealers) {
		return
	}
	defer g.advance()
	g.runClock()
	g.learnBoots(m.Boots)
	switch {
	case m.Boots[seat] != g.facts.Boots[seat]: // The sender has been replaced.
		g.tellBoots(from, m)
	case m.Kind == wire.Poll:
		g.answerPoll(from)
	case m.Kind == wire.PollAnswer:
		g.takeAnswer(from, m)
	case !slices.Equal(m.Boots, g.facts.Boots):
		g.tellBoots(from, m)
	case m.Kind == wire.Resigned:
		g.PeerDown(from)
	case (m.Kind == wire.RaftLog || m.Kind == wire.RaftSignal) && g.raft != nil:
		g.step(from, m.Raft)
	}
}

// step gives raft a peer's message, unless R14 or a living leader forbids it.
func (g *Group) step(from wire.Peer, data []byte) {
	m := new(raftpb.Message)
	if proto.Unmarshal(data, m) != nil || m.GetFrom() != raftID(from) || m.GetTo() != raftID(g.Self) || !g.wellFormed(m) {
		return
	}
	switch m.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if !g.mayVoteFor(wire.LogPosition{Term: m.GetLogTerm(), Index: m.GetIndex()}) ||
			m.GetType() == raftpb.MsgPreVote && g.Loyal(from) {
			return
		}
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if m.GetTerm() >= g.raft.BasicStatus().GetTerm() {
			g.followLeader(from)
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		// Only a reply shows that the link works both ways. A sealer that cannot
		// hear its leader still sends it requests for votes.
		g.heard[from] = g.clock
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
	default:
		return
	}
	defer func() {
		// Raft panics when a peer contradicts what is committed here, as after a
		// mistaken override.
		if problem := recover(); problem != nil {
			g.fail(fmt.Errorf("the log of %v contradicts this sealer's: %v", from, problem))
		}
	}()
	g.stepRaft(m)
	// A vote that is refused must leave a rival's own timeout as it is.
	if m.GetType() == raftpb.MsgVote && g.raft.BasicStatus().GetVote() == m.GetFrom() {
		g.campaignIn(electionTimeout, electionSpread)
	}
}

func (g *Group) stepRaft(m *raftpb.Message) {
	if err := g.raft.Step(m); err != nil {
		g.env.Log().Debug("raft dropped a message", "type", m.GetType(), "error", err)
	}
}

// startRaft begins to take part, from the log as it is in memory.
func (g *Group) startRaft() {
	f := &g.facts
	f.Commit = min(max(f.Commit, g.applied.Index, g.log.snapshotIndex()), g.log.last().Index)
	err := g.log.SetHardState(&raftpb.HardState{Term: new(f.Term), Vote: new(f.Vote), Commit: new(f.Commit)})
	if err == nil {
		g.raft, err = raft.NewRawNode(&raft.Config{
			ID: raftID(g.Self), Storage: g.log, Applied: g.applied.Index,
			HeartbeatTick: 1, ElectionTick: math.MaxInt32 / 2, PreVote: true,
			AsyncStorageWrites: true, DisableProposalForwarding: true,
			MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
			MaxCommittedSizePerReady: maxInflightBytes, MaxUncommittedEntriesSize: maxUncommittedBytes,
			Logger: quietLogger,
		})
	}
	if err != nil {
		g.fail(err)
	}
	g.heard, g.snapshotSent = map[wire.Peer]time.Duration{}, map[wire.Peer]time.Duration{}
	g.leaderHeard = never
	g.campaignIn(firstCampaign, retrySpread)
}

// advance does whatever raft has asked for.
func (g *Group) advance() {
	if g.busy {
		return
	}
	g.busy = true
	for g.raft != nil && g.raft.HasReady() {
		ready := g.raft.Ready()
		if ready.SoftState != nil {
			g.roleChanged(ready.RaftState)
		}
		var committed []*raftpb.Message
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				g.queue = append(g.queue, m)
			case raft.LocalApplyThread:
				committed = append(committed, m)
			default:
				g.deliver(m)
			}
		}
		g.flush()
		for _, m := range committed {
			g.apply(m)
		}
	}
	g.busy = false
	g.flush()
}

func (g *Group) apply(m *raftpb.Message) {
	for _, e := range m.GetEntries() {
		if g.raft == nil {
			return
		}
		if e.GetIndex() <= g.applied.Index {
			continue
		}
		g.applied = wire.LogPosition{Term: e.GetTerm(), Index: e.GetIndex()}
		g.current = g.current || g.fromLeader(e.GetTerm())
		if len(e.GetData()) > 0 {
			if err := g.state.Apply(e.GetData()); err != nil {
				g.fail(fmt.Errorf("apply entry %d: %w", e.GetIndex(), err))
			}
		}
	}
	for _, response := range m.GetResponses() {
		g.deliver(response)
	}
}

func (g *Group) restore(snap *raftpb.Snapshot) error {
	g.applied = wire.LogPosition{Term: snap.GetMetadata().GetTerm(), Index: snap.GetMetadata().GetIndex()}
	return g.state.Restore(snap.GetData())
}

// deliver passes on a message that raft made.
func (g *Group) deliver(m *raftpb.Message) {
	if g.raft == nil {
		return
	}
	to := wire.Sealer(int(m.GetTo()))
	if to == g.Self {
		g.stepRaft(m)
		return
	}
	kind := wire.RaftSignal
	switch m.GetType() {
	case raftpb.MsgSnap:
		kind, g.snapshotSent[to] = wire.RaftLog, g.clock
	case raftpb.MsgApp:
		kind = wire.RaftLog
	}
	g.send(to, &wire.Consensus{Kind: kind, Raft: must(proto.Marshal(m))})
}

func (g *Group) send(to wire.Peer, m *wire.Consensus) {
	m.Boots = g.facts.Boots
	g.env.Send(to, m)
}

// fail ends the process, and takes no further part if Fail returns.
func (g *Group) fail(err error) {
	g.raft, g.failed = nil, true
	g.env.Fail(err)
}

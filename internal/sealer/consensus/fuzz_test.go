package consensus

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// A target is a lone sealer with a clock, which may give up.
type target struct {
	lone
	now     time.Duration
	failure error
}

func (s *target) Now() time.Duration { return s.now }
func (s *target) Fail(err error)     { s.failure = err }

func (s *target) tick() {
	s.now += heartbeatInterval
	for s.group.Tick(); len(s.jobs) > 0; s.jobs = s.jobs[1:] {
		s.jobs[0]()
	}
}

func (s *target) tellRaft(n int, data []byte) {
	s.tell(n, wire.Consensus{Kind: wire.RaftLog, Raft: data})
}

// newTarget returns an admitted sealer that has reached role.
func newTarget(t *testing.T, role raft.StateType) *target {
	disk, s, r := vfs.NewMem(), new(target), records()
	r[1].Boots = []wire.SealerBoot{{Count: 1, ID: 1}}
	err := durable.WriteFile(disk, logName, frame.Append(frame.Append(nil, r[0]), r[1]))
	if err == nil {
		s.group, err = Open(s, disk, "", Config{Self: wire.Sealer(1), Sealers: []wire.Peer{wire.Sealer(1), wire.Sealer(2), wire.Sealer(3)}}, s)
	}
	if err != nil {
		t.Fatal(err)
	}
	for n := 2; n <= 3; n++ {
		s.tell(n, wire.Consensus{Kind: wire.PollAnswer, Term: 2, Last: s.group.log.last()})
	}
	for steps := 0; s.group.role != role; steps++ {
		grant := &raftpb.Message{From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(3))}
		switch {
		case steps > 100:
			t.Fatalf("the sealer is a %v, and does not become a %v", s.group.role, role)
		case s.group.role == raft.StateFollower:
			s.tick()
			continue
		case s.group.role == raft.StatePreCandidate:
			grant.Type = raftpb.MsgPreVoteResp.Enum()
		default:
			grant.Type = raftpb.MsgVoteResp.Enum()
		}
		s.tellRaft(2, must(proto.Marshal(grant)))
	}
	return s
}

// nearly returns n most of the time, so that messages get past raft's first checks.
func nearly(random *rand.Rand, n uint64) *uint64 {
	switch random.IntN(16) {
	case 0:
		return nil
	case 1:
		return new([]uint64{0, 1, math.MaxInt64, math.MaxUint64}[random.IntN(4)])
	case 2, 3, 4, 5:
		return new(n + random.Uint64N(7) - 3)
	}
	return &n
}

// oddMessage returns a message from sealer n that is close to one that g could expect.
func oddMessage(random *rand.Rand, g *Group, n int) *raftpb.Message {
	term, last := g.facts.Term+random.Uint64N(2), g.log.last()
	kinds := []raftpb.MessageType{
		raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgSnap, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp,
		raftpb.MessageType(random.IntN(len(raftpb.MessageType_name) + 1)),
	}
	m := &raftpb.Message{
		Type: &kinds[random.IntN(len(kinds))], From: new(uint64(n)), To: new(uint64(1)), Term: nearly(random, term),
		LogTerm: nearly(random, last.Term), Index: nearly(random, last.Index), Commit: nearly(random, last.Index),
		Reject: new(random.IntN(4) == 0), RejectHint: nearly(random, last.Index),
	}
	for i := range random.Uint64N(4) {
		m.Entries = append(m.Entries, &raftpb.Entry{
			Term: nearly(random, term), Index: nearly(random, last.Index+1+i), Type: new(raftpb.EntryType(random.IntN(12) % 10 / 3)), Data: []byte("x"),
		})
	}
	if random.IntN(8) == 0 {
		m.Context = make([]byte, random.IntN(12))
	}
	if random.IntN(4) > 0 {
		voters := [][]uint64{{1, 2, 3}, {1, 2, 3}, {1, 2, 3}, {1}, {2, 3}, {0, 1, 1, math.MaxUint64}, nil}
		m.Snapshot = &raftpb.Snapshot{Data: []byte("x"), Metadata: &raftpb.SnapshotMetadata{
			Term: nearly(random, term), Index: nearly(random, last.Index+2), ConfState: &raftpb.ConfState{Voters: voters[random.IntN(len(voters))]},
		}}
	}
	return m
}

// hearOddMessages gives a sealer data, and then the messages that seed stands for. A peer that
// contradicts the sealer's log may make it stop with an error, but nothing may make it panic.
func hearOddMessages(t *testing.T, seed uint64, data []byte) (s *target) {
	random := rand.New(rand.NewPCG(seed, 0))
	s = newTarget(t, []raft.StateType{raft.StateFollower, raft.StatePreCandidate, raft.StateCandidate, raft.StateLeader}[seed%4])
	defer func() {
		if problem := recover(); problem != nil {
			m := new(raftpb.Message)
			_ = proto.Unmarshal(data, m) // This only makes the report easier to read.
			t.Errorf("seed %d: panic: %v, after %v", seed, problem, m)
		}
	}()
	s.tellRaft(2, data)
	for i := 0; i < 30 && s.failure == nil; i++ {
		n := 2 + random.IntN(2)
		data = must(proto.Marshal(oddMessage(random, s.group, n)))
		switch random.IntN(10) {
		case 0:
			data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		case 1:
			data = data[:random.IntN(len(data))]
		}
		s.tellRaft(n, data)
		s.group.Propose([]byte("x"))
		s.tick()
	}
	return s
}

func TestNoRaftMessageMakesASealerPanic(t *testing.T) {
	const seeds = 4000
	moved := 0
	for seed := range uint64(seeds) {
		if hearOddMessages(t, seed, nil).group.Applied() > founding.Index {
			moved++
		}
	}
	if moved < seeds/4 {
		t.Errorf("only %d of %d runs applied an entry, so the messages do not reach raft", moved, seeds)
	}
}

func FuzzRaftMessages(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed, must(proto.Marshal(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(3)),
			LogTerm: new(uint64(2)), Index: new(uint64(2)), Commit: new(uint64(3)), Entries: records()[2].Entries,
		})))
	}
	f.Fuzz(func(t *testing.T, seed uint64, data []byte) { hearOddMessages(t, seed, data) })
}

package consensus_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// nearly returns n most of the time, so that messages get past Raft's first checks.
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

// oddMessage returns a message that is close to one which could follow a true one.
func oddMessage(random *rand.Rand, model *raftpb.Message, ids []uint64, last uint64) *raftpb.Message {
	term := model.GetTerm() + random.Uint64N(2)
	kinds := []raftpb.MessageType{
		raftpb.MsgApp, raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgSnap, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp,
		raftpb.MessageType(random.IntN(len(raftpb.MessageType_name) + 1)),
	}
	m := &raftpb.Message{
		Type: &kinds[random.IntN(len(kinds))], From: model.From, To: model.To, Term: nearly(random, term),
		LogTerm: nearly(random, model.GetTerm()), Index: nearly(random, last), Commit: nearly(random, last+1),
		Reject: new(random.IntN(4) == 0), RejectHint: nearly(random, last),
	}
	anyID := func() *uint64 { return nearly(random, ids[random.IntN(len(ids))]+random.Uint64N(2)<<8) }
	for i := range random.Uint64N(4) {
		e := &raftpb.Entry{Term: nearly(random, term), Index: nearly(random, last+1+i), Type: new(raftpb.EntryType(random.IntN(12) % 10 / 3)), Data: []byte("x")}
		if e.GetType() == raftpb.EntryConfChangeV2 {
			changes := []*raftpb.ConfChangeSingle{{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: anyID()}, {Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: anyID()}}
			e.Data, _ = proto.Marshal(&raftpb.ConfChangeV2{Changes: changes[:random.IntN(3)]})
		}
		m.Entries = append(m.Entries, e)
	}
	if random.IntN(8) == 0 {
		m.Context = make([]byte, random.IntN(12))
	}
	if random.IntN(4) > 0 {
		voters := [][]uint64{ids, ids, ids, ids[:1], ids[1:], {0, 1, 1, math.MaxUint64}, nil}
		m.Snapshot = &raftpb.Snapshot{Data: make([]byte, []int{1, 69, 69}[random.IntN(3)]), Metadata: &raftpb.SnapshotMetadata{
			Term: nearly(random, term), Index: nearly(random, last+2),
			ConfState: &raftpb.ConfState{Voters: voters[random.IntN(len(voters))], VotersOutgoing: voters[4+random.IntN(3)], AutoLeave: new(random.IntN(8) == 0)},
		}}
		if random.IntN(2) == 0 {
			m.Snapshot.Metadata.ConfState.VotersOutgoing = nil
		}
	}
	return m
}

// hearOddMessages sends data, and then the messages that seed stands for, after true ones from the start on. A peer
// that contradicts a sealer's log may make it stop with an error, but the world fails the test if any panics.
func hearOddMessages(t *testing.T, seed uint64, data []byte) (heeded bool) {
	w, random := newWorld(t, seed, 3, 3, 3), rand.New(rand.NewPCG(seed, 0))
	ids, from := make([]uint64, 3), time.Duration(seed%4)*300*time.Millisecond
	w.Sent = func(sender, to wire.Peer, message wire.Message) {
		c, ok := message.(*wire.Consensus)
		m := new(raftpb.Message)
		if !ok || c.Raft == nil || proto.Unmarshal(c.Raft, m) != nil || m.GetTo() == 0 || w.Now() < from || c.Tenures != nil || w.at(to).log == nil {
			return
		}
		ids[sender.Number()-1] = m.GetFrom()
		if given := new(raftpb.Message); data != nil && proto.Unmarshal(data, given) == nil {
			given.From, given.To = m.From, m.To // No fuzzer could guess a boot.
			data, _ = proto.Marshal(given)
		} else if data == nil {
			data, _ = proto.Marshal(oddMessage(random, m, ids, w.at(to).log.Applied()))
			if random.IntN(10) == 0 {
				data[random.IntN(len(data))] ^= 1 << random.IntN(8)
			}
		}
		odd := &wire.Consensus{Kind: wire.RaftLog, Ballot: c.Ballot, Kept: c.Kept, Raft: data, Tenures: []uint32{1}}
		odd.Kept.Index += random.Uint64N(3)
		odd.Ballot.Count += uint64(random.IntN(60) / 59)
		data = nil
		w.After(0, func() { w.Send(sender, to, odd) })
	}
	start(w.sealers()...)
	w.World.Run(from + time.Second)
	return w.forked != nil
}

func TestNoRaftMessageMakesASealerPanic(t *testing.T) {
	for part := range uint64(4) {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			t.Parallel()
			runs, heeded := 40**seeds, uint64(0)
			for seed := range runs {
				if hearOddMessages(t, part*runs+seed, nil) {
					heeded++
				}
			}
			if heeded < runs/4 {
				t.Errorf("the messages changed only %d of %d runs, so they do not reach Raft", heeded, runs)
			}
		})
	}
}

func FuzzRaftMessages(f *testing.F) {
	for seed := range uint64(4) {
		data, _ := proto.Marshal(&raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(3)), Entries: []*raftpb.Entry{{Data: []byte("x")}}})
		f.Add(seed, data)
	}
	f.Fuzz(func(t *testing.T, seed uint64, data []byte) { hearOddMessages(t, seed, data) })
}

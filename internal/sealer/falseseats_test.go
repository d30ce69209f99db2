package sealer_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// This file tests seats that a present sealer has signed, though the log does not have them.

func readdressed(seat wire.PeerInfo, host string) wire.Amendment {
	seat.Addr, seat.URL = host+":1", "http://"+host+":2"
	return wire.Amendment{Nodes: []wire.PeerInfo{seat}}
}

// falseLog cuts a sealer off while another is replaced. The retired one then poses as its leader, with
// a log in which it has kept its seat and moved twice. It returns the first sealer, still cut off.
func (w *world) falseLog() (misled *process) {
	leader, misled, retired := w.leader(), w.followers()[0], w.followers()[1]
	var boots []wire.SealerBoot
	var last wire.LogPosition
	w.Sent = func(from, _ wire.Peer, m wire.Message) {
		var r raftpb.Message
		if c, ok := m.(*wire.Consensus); ok && from == misled.ID && proto.Unmarshal(c.Raft, &r) == nil && r.GetType() == raftpb.MsgAppResp {
			boots, last = c.Boots, wire.LogPosition{Term: r.GetTerm(), Index: r.GetIndex()}
		}
	}
	w.seals(1)
	w.run(interval / 2)
	w.Sent = w.overhear
	w.isolate(misled.ID)
	retired.kill()
	w.seatSuccessor(retired, leader)

	lie := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(retired.ID.Number())), To: new(uint64(misled.ID.Number())),
		Term: new(last.Term + 1), LogTerm: new(last.Term), Index: new(last.Index), Commit: new(last.Index + 2),
	}
	for i := range uint64(2) {
		entry := &ledger.Entry{Amendment: readdressed(w.genesis.Sealers[retired.ID.Number()-1], fmt.Sprint("liar", i, ".example"))}
		lie.Entries = append(lie.Entries, &raftpb.Entry{Term: lie.Term, Index: new(last.Index + 1 + i), Data: codec.Append(nil, entry)})
	}
	data, err := proto.Marshal(lie)
	if err != nil {
		w.Fatal(err)
	}
	misled.Receive(retired.ID, &wire.Consensus{Kind: wire.RaftLog, Boots: boots, Raft: data})
	w.await("it to sign the false seats", interval, func() bool { return misled.Seats.Introduction() != nil })
	return misled
}

func TestAFalseLogsSeatsDoNotUndoARetirement(t *testing.T) {
	w := running(t, 5)
	misled := w.falseLog()
	leader := w.leader()
	leader.Receive(misled.ID, &wire.Relay{Seats: misled.Seats.Introduction()})
	if got, want := leader.Seats.Seats(), leader.State().Sealers; !slices.Equal(got, want) {
		t.Errorf("the leader has the seats %v, want %v", got, want)
	}
}

func TestASealerThatWasGivenAFalseLogIsCorrected(t *testing.T) {
	w := running(t, 5)
	misled := w.falseLog()
	misled.mayFail = true
	leader := w.leader()
	misled.Receive(leader.ID, &wire.Relay{Seats: leader.Seats.Introduction()})
	var shown error
	if !slices.Equal(misled.Seats.Seats(), leader.State().Sealers) {
		shown = errors.New("it has heard a present sealer, and keeps the false seats")
	}
	known.Bug(t, "seats-outlive-the-log-that-had-them", shown)
}

func TestSeatsChangeAgainAfterTheOverrideHasDroppedAReaddress(t *testing.T) {
	w := agreeing(t)
	leader, other, lagging := w.leader(), w.followers()[0], w.followers()[1]
	seat := func(p *process) wire.PeerInfo { return w.genesis.Sealers[p.ID.Number()-1] }
	w.isolate(lagging.ID)
	leader.Amend(readdressed(seat(leader), "first.example"))
	w.await("the new address", interval/2, func() bool { return other.Seats.Introduction() != nil })
	for _, p := range []*process{leader, other} {
		p.wipe()
		p.trustDisk = true
	}
	w.Blocked = nil
	startAll(leader, other)
	w.seals(3)
	w.offer(readdressed(seat(other), "second.example"))
	w.seals(2)
	state := w.leader().State()
	moved := state.Sealers[state.Seat(other.ID)]
	if moved.Tenure == 0 {
		t.Fatal("the second sealer was not readdressed")
	}
	var shown error
	if !slices.Contains(leader.Seats.Seats(), moved) {
		shown = errors.New("a sealer does not take the address that its own log has")
	}
	known.Bug(t, "seats-outlive-the-log-that-had-them", shown)
}

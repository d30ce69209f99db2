package sealer_test

import (
	"crypto/sha256"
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
	var ballot wire.Ballot
	ids := map[wire.Peer]uint64{}
	var last wire.LogPosition
	w.Sent = func(from, _ wire.Peer, m wire.Message) {
		var r raftpb.Message
		if c, ok := m.(*wire.Consensus); ok && proto.Unmarshal(c.Raft, &r) == nil && r.GetType() == raftpb.MsgAppResp {
			if ids[from] = r.GetFrom(); from == misled.ID {
				ballot, last = c.Ballot, wire.LogPosition{Term: r.GetTerm(), Index: r.GetIndex()}
			}
		}
	}
	w.seals(1)
	w.run(interval / 2)
	w.Sent = w.overhear
	kept := w.nodes[0].register.Mark.LogMark
	w.isolate(misled.ID)
	retired.kill()
	w.seatSuccessor(retired, leader)

	lie := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(ids[retired.ID]), To: new(ids[misled.ID]),
		Term: new(last.Term + 1), LogTerm: new(last.Term), Index: new(last.Index), Commit: new(last.Index + 2),
	}
	for i := range uint64(2) {
		entry := &ledger.Entry{Amendment: readdressed(w.genesis.Sealers[retired.ID.Number()-1], fmt.Sprint("liar", i, ".example"))}
		lie.Entries = append(lie.Entries, &raftpb.Entry{Term: lie.Term, Index: new(last.Index + 1 + i), Data: codec.Append(nil, entry)})
		kept.Index, kept.Hash = kept.Index+1, sha256.Sum256(codec.Append(kept.Hash[:], entry))
	}
	data, err := proto.Marshal(lie)
	if err != nil {
		w.Fatal(err)
	}
	misled.Receive(retired.ID, &wire.Consensus{Kind: wire.RaftLog, Ballot: ballot, Kept: kept, Raft: data})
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

func TestAReaddressOutlastsTheDisksOfMostSealers(t *testing.T) {
	w := agreeing(t)
	leader, other, lagging := w.leader(), w.followers()[0], w.followers()[1]
	w.isolate(lagging.ID)
	leader.Amend(readdressed(w.genesis.Sealers[leader.ID.Number()-1], "first.example"))
	w.await("the new address", interval/2, func() bool { return other.Seats.Introduction() != nil })
	leader.wipe()
	other.wipe()
	w.Blocked = nil
	startAll(leader, other)
	w.waitsForTheLog()
}

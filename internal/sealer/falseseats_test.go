package sealer_test

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/seating"
	"github.com/shardroot/shardroot/verify"
)

// This file tests what a retired sealer can tell one that has missed its retirement.

func readdressed(seat wire.PeerInfo, host string) wire.Amendment {
	seat.Addr, seat.URL = host+":1", "http://"+host+":2"
	return wire.Amendment{Nodes: []wire.PeerInfo{seat}}
}

// falseLog cuts a sealer off, and replaces another on the operator's false word that the first is off. The retired one
// then poses as its leader, with a log in which it has kept its seat and moved twice. It returns the first sealer, still cut off.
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
	w.seatSuccessor(retired, leader, misled.ID).start()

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
	w.run(interval / 4)
	misled.Receive(leader.ID, &wire.Relay{Seats: leader.Seats.Introduction()})
	if w.run(interval); !slices.Equal(misled.Seats.Seats(), leader.State().Sealers) || !errors.Is(misled.failure, sealer.ErrFalseLog) {
		t.Fatalf("it has the seats %v, and ended with %v", misled.Seats.Seats(), misled.failure)
	}
	w.Blocked = nil
	misled.start()
	if w.seals(3); !errors.Is(misled.failure, sealer.ErrFalseLog) {
		t.Fatalf("on the false log it ended with %v", misled.failure)
	}
	misled.wipe()
	misled.start()
	w.await("it to return with an empty disk", 10*interval, misled.Ready)
}

// replaceBesideOneThatIsOff replaces one sealer of three while another is off. The third can then go on only
// with the old one, for which it needs its operator's word.
func (w *world) replaceBesideOneThatIsOff(retired, third, off *process) (successor *process) {
	third.kill()
	third.lost, retired.mayFail = []wire.Peer{off.ID}, true
	third.start()
	w.await("the third to be ready", 10*interval, third.Ready)
	successor = w.seatSuccessor(retired, third)
	retired.kill()
	third.lost, successor.Skew = nil, 0
	successor.start()
	w.seals(3)
	return successor
}

// The victim starts after the retirement, and reaches every keeper but no present sealer.
func TestARetiredSealerMisleadsNoSealerThatHearsOnlyItAndTheNodes(t *testing.T) {
	w := agreeing(t)
	leader, victim, retired := w.leader(), w.followers()[0], w.followers()[1]
	victim.kill()
	successor := w.replaceBesideOneThatIsOff(retired, leader, victim)
	w.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
		return from.IsSealer() && to.IsSealer() && (from == victim.ID || to == victim.ID)
	}
	victim.start()
	w.seals(3)

	high := wire.LogMark{Ballot: wire.Ballot{Count: 1 << 40}, Index: 1 << 20, Hash: wire.Hash{1}}
	lies := slices.Clone(w.genesis.Sealers)
	lies[leader.ID.Number()-1].Addr, lies[leader.ID.Number()-1].Tenure = "liar.example:1", 9
	for _, lie := range []wire.Message{
		&wire.Relay{Seats: seating.Sign(w.key, lies, retired.Signer)},
		keeper.NewNotary(func() *verify.RegistryKey { return w.key }, retired.Signer).Mark(high),
		&wire.Consensus{Kind: wire.Survey, Stance: &wire.Stance{Boot: 1<<63 | wire.Boot(retired.ID.Number()-1), Promise: high.Ballot, Kept: high}},
	} {
		victim.Receive(retired.ID, lie)
	}
	if w.run(interval); victim.Seats.Introduction() != nil {
		t.Fatal("it has taken the false seats")
	}
	w.Blocked = nil
	w.seals(5)
	leader.kill()
	successor.kill()
	successor.start()
	w.seals(3)
}

// seatUnbeknownTo stops all sealers as soon as the leader has welcomed a successor. The third has the reseating, and does not know it to be kept.
func (w *world) seatUnbeknownTo(third, retired, leader *process) *process {
	w.Blocked = func(_, to wire.Peer, m wire.Message) bool {
		if c, ok := m.(*wire.Consensus); ok && to == third.ID {
			return c.Kept.Index > third.Applied() && leader.Seats.Introduction() != nil
		}
		a, answers := m.(*wire.KeeperAnswer)
		_, relays := m.(*wire.Relay)
		return to == third.ID && (relays || answers && a.Round == 0)
	}
	retired.kill()
	successor := w.seatSuccessor(retired, leader)
	if leader.kill(); third.Seats.Introduction() != nil {
		w.Fatal("the third sealer has applied the reseating")
	}
	third.kill()
	w.run(interval)
	w.Blocked, successor.Skew = nil, 0
	return successor
}

func TestASealerSecondsASuccessorThatItsLogHasYetToSeat(t *testing.T) {
	w := agreeing(t)
	leader, third, retired := w.leader(), w.followers()[0], w.followers()[1]
	startAll(third, w.seatUnbeknownTo(third, retired, leader))
	w.seals(3)
}

var falseBallot = wire.Ballot{Count: 1 << 40}

func (p *process) hearFalseBallot(from *process) {
	p.Receive(from.ID, &wire.Consensus{Kind: wire.Survey, Stance: &wire.Stance{Boot: 1<<63 | wire.Boot(from.ID.Number()-1), Promise: falseBallot}})
}

func showsFalseBallot(m wire.Message) error {
	if c, ok := m.(*wire.Consensus); ok && c.Stance != nil && c.Stance.Promise == falseBallot {
		return errors.New("it passes on the retired sealer's ballot")
	}
	return nil
}

// insist starts a sealer, which away stops, cut off after another was replaced. The retired one then goes on
// vouching for itself, and offering it a ballot. It returns an error if the victim takes that.
func (w *world) insist(away func(*process)) (shown error) {
	leader, victim, retired := w.leader(), w.followers()[0], w.followers()[1]
	away(victim)
	retired.kill()
	w.seatSuccessor(retired, leader).start()
	w.seals(2)
	w.isolate(victim.ID)
	victim.start()
	return w.lieTo(victim, retired)
}

// lieTo has the retired sealer, and the node of its machine, tell a victim all that they can for ten seconds.
func (w *world) lieTo(victim, retired *process) (shown error) {
	var round uint64
	blocked := w.Blocked
	w.Blocked = func(from, to wire.Peer, m wire.Message) bool {
		if v, ok := m.(*wire.VouchingRequest); ok && from == victim.ID {
			round = v.Round
		}
		shown = cmp.Or(shown, showsFalseBallot(m))
		return blocked(from, to, m)
	}
	for range 100 {
		victim.Receive(retired.ID, &wire.Vouching{Round: round})
		victim.Receive(wire.Node(retired.ID.Number()), &wire.KeeperAnswer{Round: round})
		for _, p := range w.sealers { // These answers were meant for an earlier boot, and have been long on their way.
			if p.ID != victim.ID && p.ID != retired.ID {
				victim.Receive(p.ID, &wire.Vouching{Round: round ^ 1})
			}
		}
		victim.hearFalseBallot(retired)
		w.run(100 * time.Millisecond)
	}
	return shown
}

func TestARetiredSealerMisleadsNoEmptiedSealer(t *testing.T) {
	if err := running(t, 5).insist((*process).wipe); err != nil {
		t.Error(err)
	}
}

func TestARetiredSealerMisleadsNoSealerThatHearsNobodyElse(t *testing.T) {
	if err := running(t, 5).insist((*process).kill); err != nil {
		t.Error(err)
	}
}

// missRetirement empties one of three sealers, and starts it cut off once another is replaced. For a while the retired
// one offers it a ballot. Then the cut heals. It returns an error if the victim has taken the ballot.
func (w *world) missRetirement(cut time.Duration) (shown error) {
	leader, victim, retired := w.leader(), w.followers()[0], w.followers()[1]
	victim.wipe()
	w.replaceBesideOneThatIsOff(retired, leader, victim)
	healsAt := w.Now() + cut
	w.Blocked = func(from, to wire.Peer, m wire.Message) bool {
		shown = cmp.Or(shown, showsFalseBallot(m))
		return w.Now() < healsAt && (from == victim.ID || to == victim.ID)
	}
	for victim.start(); w.Now() < healsAt+3*interval; w.run(100 * time.Millisecond) {
		if victim.Seats.Introduction() == nil { // Then its transport admits only the successor.
			victim.hearFalseBallot(retired)
		}
	}
	return shown
}

func TestARetiredSealerGainsNothingByReachingAnEmptiedOneFirst(t *testing.T) {
	if err := agreeing(t).missRetirement(2 * time.Second); err != nil {
		t.Error(err)
	}
}

func TestARetiredSealerMisleadsNoSealerOfThreeThatIsCutOff(t *testing.T) {
	if err := agreeing(t).missRetirement(10 * time.Second); err != nil {
		t.Error(err)
	}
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

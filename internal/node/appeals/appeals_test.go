package appeals_test

import (
	"fmt"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/signing"
	"github.com/shardroot/shardroot/internal/node/appeals"
	"github.com/shardroot/shardroot/internal/node/intake"
	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// A bench is a node with one shard and a Docket. It is that Docket's Intake.
type bench struct {
	*nodetest.Node
	*appeals.Docket
	shard   *shards.Shard
	answers map[uint32]wire.Result
	tickets uint32
	ordered int
	failing bool
}

func newBench(t *testing.T, primary wire.Peer) *bench {
	b := &bench{Node: nodetest.New(t), answers: map[uint32]wire.Result{}}
	b.Docket = appeals.New(appeals.Config{
		Env: b.Env, Session: b.Session, Shards: b.Shards, Intake: b,
		Publisher: func(*wire.Signer) *signing.Publisher { return nil }, PrimaryFails: func(*shards.Shard) bool { return b.failing },
	})
	b.shard = b.Serve(nodetest.State(0, primary))
	return b
}

func (b *bench) Answer(t replica.Ticket, r wire.Result) { b.answers[t.Index] = r }
func (b *bench) Refuse(t replica.Ticket, why wire.Reason) {
	b.Answer(t, wire.Result{Outcome: wire.Refused, Reason: why})
}
func (b *bench) OrderAppeal(wire.Peer, *wire.Txn, uint64) { b.ordered++ }
func (*bench) TxnBytes() int                              { return wire.MaxAppealBytes }

// appeal brings a new write, and returns its ticket.
func (b *bench) appeal(publisher string, deadline uint64) uint32 {
	w := b.Write("key")
	w.Proof.Group.Signer.Certificate, w.Proof.Group.Deadline = []byte(publisher), deadline
	b.tickets++
	b.Take(intake.Appeal{Shard: b.shard, Part: w.AsPart(), Ticket: replica.Ticket{Index: b.tickets}})
	return b.tickets
}

// epochs lets some pass, in which the primary seals nothing.
func (b *bench) epochs(n int) {
	for range n {
		b.Review()
		b.Time += nodetest.Interval
		b.Seal()
	}
	b.Review()
}

func TestABackupPassesAnAppealOnOnceAnEpochAndComplainsAfterABatchsLife(t *testing.T) {
	for _, failing := range []bool{false, true} {
		b := newBench(t, 2)
		b.failing = failing
		b.appeal("acme", 0)
		for epochs := 1; epochs <= 6; epochs++ {
			b.epochs(1)
			if _, overdue := b.FailedIn(b.shard); len(b.Sent) != epochs+1 || overdue != (epochs > 4 && !failing) {
				t.Errorf("after %d epochs, with a primary that fails (%v): passed on %d times, overdue %v", epochs, failing, len(b.Sent), overdue)
			}
		}
	}
}

func TestAnAppealEndsWithItsDeadline(t *testing.T) {
	b := newBench(t, 2)
	deadline := b.Session.Epoch() + 3
	held := b.appeal("acme", deadline)
	if b.epochs(3); len(b.answers) > 0 {
		t.Fatalf("in its last beat it got %+v", b.answers)
	}
	b.epochs(4)
	late := b.appeal("acme", deadline)
	if _, overdue := b.FailedIn(b.shard); overdue || len(b.Sent) != 4 || b.answers[held] != (wire.Result{Reason: wire.Expired}) ||
		b.answers[late] != (wire.Result{Outcome: wire.Refused, Reason: wire.Expired}) {
		t.Errorf("passed on %d times, overdue %v, and answered %+v", len(b.Sent), overdue, b.answers)
	}
	// A later deadline would only put off the refusal.
	b.shard.Quorum = false
	if got := b.answers[b.appeal("acme", deadline)]; got.Reason != wire.NoQuorum {
		t.Errorf("without a quorum: got %+v", got)
	}
}

func TestNoPublisherTakesAllTheRoom(t *testing.T) {
	b := newBench(t, 2)
	for publisher := range 17 {
		for i := range 5 {
			if got := b.answers[b.appeal(fmt.Sprint(publisher), 0)]; (got.Reason == wire.Overloaded) != (i == 4 || publisher == 16) {
				t.Errorf("appeal %d of publisher %d: got %+v", i, publisher, got)
			}
		}
	}
}

func TestAPrimaryOrdersOnlySoManyAppealsAndOnlyItsMembers(t *testing.T) {
	b := newBench(t, nodetest.Self)
	pass := func(from wire.Peer, count int) (ordered int) {
		b.ordered = 0
		for range count {
			b.Passed(from, &wire.Appeal{Part: *b.Write("key").AsPart()})
		}
		return b.ordered
	}
	if stranger, flood, other := pass(4, 1), pass(2, wire.MaxAppealed+1), pass(3, 1); stranger != 0 || flood != wire.MaxAppealed || other != 1 {
		t.Errorf("it ordered %d of a stranger, %d of a flood, and %d of the other backup", stranger, flood, other)
	}
	if b.Seal(); pass(2, 1) != 1 {
		t.Error("the flood still counts in the next epoch")
	}
}

// A slow primary may close a batch in the last epoch in which it has a copy, and date its offers later than the next.
func TestAnAppealedPartIsNotGivenUpWhileADatedOfferMayTakeIt(t *testing.T) {
	b := newBench(t, 2)
	b.Take(intake.Appeal{Shard: b.shard, Part: b.Write("key").AsPart(), Ticket: replica.Ticket{Index: 1}, Offered: true})
	for epochs := 0; len(b.answers) == 0 && epochs < 100; epochs++ {
		b.epochs(1)
	}
	var lastOffer uint64
	for _, sent := range b.Sent {
		if m, ok := sent.Message.(*wire.Appeal); ok {
			lastOffer = m.LastEpoch - 1 + wire.MaxStride
		}
	}
	if got := b.answers[1]; got != replica.GivenUp || b.Session.Epoch() != lastOffer {
		t.Errorf("got %+v in epoch %d, want it given up in epoch %d", got, b.Session.Epoch(), lastOffer)
	}
}

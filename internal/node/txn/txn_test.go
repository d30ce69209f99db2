package txn

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// A rig is a Flow on the primary of one shard, in which one part waits.
type rig struct {
	*nodetest.Node
	flow  *Flow
	shard *shards.Shard
	part  *wire.Txn

	reshapes, returning bool
}

func newRig(t *testing.T) *rig {
	r := &rig{Node: nodetest.New(t)}
	r.shard = r.Serve(nodetest.State(0, nodetest.Self))
	r.flow = NewFlow(Config{
		Session: r.Session, Shards: r.Shards, Rounds: pace.NewRounds[int](pace.NewSpeed(nodetest.Interval, 1), nodetest.Interval/2, 0), Cores: 1, Now: r.Now, Allowance: new(pace.Allowance),
		Reshapes: func(*shards.Shard) bool { return r.reshapes }, Returning: func() bool { return r.returning },
	})
	r.part = r.Write("k").AsPart()
	r.shard.AdmitPart(&replica.Part{Txn: r.part})
	r.flow.Count(r.shard)
	return r
}

func TestT2PartsWaitForTheRoundAndNoLonger(t *testing.T) {
	r := newRig(t)
	if work, now := r.flow.Next(r.shard, false); work != 0 || now {
		t.Fatalf("before the round got %d, %v", work, now)
	}
	r.flow.Due(r.shard, true)
	r.returning = true
	if work, now := r.flow.Next(r.shard, false); work != 0 || now {
		t.Fatalf("while parts are on their way back got %d, %v", work, now)
	}
	r.returning = false
	if work, now := r.flow.Next(r.shard, false); work < replica.WorkOf(r.part) || !now {
		t.Fatalf("in the round got %d, %v", work, now)
	}
	r.flow.Due(r.shard, true)
	r.Seal()
	if r.flow.Sealed(0); r.flow.Due(r.shard, false) {
		t.Error("parts that missed their round would hold up the next epoch")
	}
}

func TestPartsGiveWayToASplitOrAMerge(t *testing.T) {
	r := newRig(t)
	if r.reshapes = true; r.flow.Due(r.shard, true) {
		t.Error("they are due")
	}
}

func TestWaitingPartsLeaveTheWindowToPlainWrites(t *testing.T) {
	r := newRig(t)
	if got, want := r.flow.allowance.PartsBytes, int64(r.part.Size()); got != want {
		t.Errorf("%d bytes are free, want %d", got, want)
	}
	r.shard.Evict()
	if r.flow.Count(r.shard); r.flow.allowance.PartsBytes != 0 || r.flow.all != (loads{}) {
		t.Errorf("without parts %d bytes are free, and the loads are %+v", r.flow.allowance.PartsBytes, r.flow.all)
	}
}

func TestT10TheHomeIsToldOfPartsAndOnlyItsWordCounts(t *testing.T) {
	r := newRig(t)
	if r.flow.ReportBacklog(); len(r.Session.Report().Backlog.Parts) != 1 {
		t.Errorf("it told of %+v, want one part", r.Session.Report().Backlog)
	}
	word := &wire.Turns{Epoch: r.Session.Epoch(), Crowded: true}
	if r.flow.Called(wire.Sealer(2), word); r.flow.calls.Crowded {
		t.Error("it took another sealer's word")
	}
	if r.flow.Called(r.Session.Home(), word); !r.flow.calls.Crowded {
		t.Error("it did not take its home's")
	}
}

type roundsOf struct {
	Rounds
	capacity int
}

func (r *roundsOf) Capacity() int { return r.capacity }

// A node that has been idle learns its speed only from the first round, and no part comes or goes until that is sealed.
func TestTheWindowHasRoomForTwoRoundsAsSoonAsTheirSizeIsKnown(t *testing.T) {
	const parts = 4 * replica.MaxTxnWork
	r := newRig(t)
	rounds := &roundsOf{r.flow.rounds, 1}
	r.flow.rounds = rounds
	for range parts - 1 {
		r.shard.AdmitPart(&replica.Part{Txn: r.part})
	}
	r.flow.Count(r.shard)
	rounds.capacity = parts * replica.WorkOf(r.part) / 2
	if r.flow.Count(r.shard); r.flow.allowance.PartsBytes != int64(parts*r.part.Size()) {
		t.Errorf("%d bytes are free, want all %d", r.flow.allowance.PartsBytes, parts*r.part.Size())
	}
}

package schedule

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// plain stands in for the parts and the reshapes of a node that has neither.
type plain struct{}

func (plain) Count(*shards.Shard)                                      {}
func (plain) MayOffer(*shards.Shard) bool                              { return false }
func (plain) Due(*shards.Shard, bool) bool                             { return false }
func (plain) Alone(*shards.Shard)                                      {}
func (plain) Next(_ *shards.Shard, due bool) (int, bool)               { return 0, due }
func (plain) Closed(*shards.Shard, *replica.Batch)                     {}
func (plain) ReportBacklog()                                           {}
func (plain) Prepare(*shards.Shard, pace.Phase) bool                   { return false }
func (plain) Imminent(*shards.Shard) bool                              { return false }
func (plain) Sample(*shards.Shard, *store.Version, *replica.Batch)     {}
func (plain) Close(*shards.Shard, func(*shards.Shard, *replica.Batch)) {}

// A rig is a Schedule on the primary of one shard, just after a seal. It stands in for the followers.
type rig struct {
	*nodetest.Node
	schedule *Schedule
	shard    *shards.Shard
	fed      int
}

func (*rig) ExpectRefunds(*shards.Shard, *replica.Batch) {}

// Feed also computes the batch, so that another may follow.
func (r *rig) Feed(s *shards.Shard, batch *replica.Batch) {
	r.fed, batch.Version = r.fed+1, s.Base().Version
}

func newRig(t *testing.T) *rig {
	r := &rig{Node: nodetest.New(t)}
	r.shard = r.Serve(nodetest.State(0, nodetest.Self))
	r.schedule = New(Config{
		Env: r.Env, Session: r.Session, Shards: r.Shards, Rounds: pace.NewRounds[*shards.Shard](pace.NewSpeed(nodetest.Interval, 1), nodetest.Interval/2, 0),
		Parts: plain{}, Reshapes: plain{}, Followers: r,
	})
	r.schedule.Sealed(r.Notice())
	return r
}

// closes has the shard take a write, and returns how much later that is in a batch.
func (r *rig) closes() time.Duration {
	w, began, fed := r.Write("k"), r.Time, r.fed
	r.shard.Admit(w, replica.Ticket{})
	r.schedule.Took(r.shard, w.Size())
	for {
		for _, s := range r.Shards.TakeTouched() {
			r.schedule.CloseBatches(s)
		}
		if r.fed > fed || r.Time-began >= nodetest.Interval {
			return r.Time - began
		}
		r.Time += machine.TickInterval
		r.schedule.Tick()
		r.schedule.TickRescue()
	}
}

func TestOnlyAPrimarysFirstWriteGoesBeforeTheRound(t *testing.T) {
	r := newRig(t)
	if wait := r.closes(); wait != 0 {
		t.Errorf("the first waited for %v", wait)
	}
	if wait := r.closes(); wait == 0 || wait >= nodetest.Interval/2 || r.schedule.Phase() != pace.Closing {
		t.Errorf("the second waited for %v, want until the round", wait)
	}
	r.schedule.Sealed(r.Notice())
	if closed, late := r.schedule.Batches(); closed != 2 || late != 1 {
		t.Errorf("after a seal that took neither, %d of %d batches are late; want 1 of 2", late, closed)
	}
	if r.schedule.NewGeneration(r.shard, false); r.closes() != 0 {
		t.Error("the first write after another primary waited")
	}
}

func TestARescuedShardWaitsForNoRound(t *testing.T) {
	r := newRig(t)
	r.schedule.Rescue(r.shard)
	for range 5 {
		if wait := r.closes(); wait > rescueInterval {
			t.Fatalf("a write waited for %v", wait)
		}
	}
}

func TestAShardWithoutAQuorumGivesItsWritesBack(t *testing.T) {
	r := newRig(t)
	r.shard.Quorum = false
	if r.closes(); r.fed > 0 || r.shard.IntakeBytes() > 0 {
		t.Errorf("it closed %d batches and kept %d bytes", r.fed, r.shard.IntakeBytes())
	}
}

func TestBatchesWaitForCompanyOnlyWhileThereIsNoTrouble(t *testing.T) {
	r := newRig(t)
	if !r.schedule.Keeps(true) {
		t.Fatal("they do not wait early in a gap")
	}
	if r.schedule.Hurry(); r.schedule.Keeps(true) {
		t.Error("they wait in trouble")
	}
	if r.Time += impatientGaps * nodetest.Interval / 2; !r.schedule.Keeps(true) {
		t.Error("they do not wait once that has passed")
	}
	if r.Time = r.schedule.Due(); r.schedule.Keeps(true) || r.Time%(nodetest.Interval/2) > nodetest.Interval/2*7/10 {
		t.Errorf("they wait until %v or longer", r.Time)
	}
}

package cores

import (
	"reflect"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A rig is a Queue on one core. It is also the work, whose tasks are the shards' numbers.
type rig struct {
	*nodetest.Node
	queue  *Queue[uint32]
	writes int    // in each task
	long   uint32 // the shard that takes long, unless zero
	jobs   [][]uint32
}

func (r *rig) TakesLong(s *shards.Shard) bool     { return s.Shard() == r.long }
func (r *rig) Plan(s *shards.Shard) (uint32, int) { return s.Shard(), r.writes }
func (r *rig) Compute(tasks []uint32)             { r.jobs = append(r.jobs, tasks) }
func (*rig) Finish(uint32, bool)                  {}

// newRig queues one shard for each need, numbered from 1, a millisecond apart.
func newRig(t *testing.T, writes int, needs ...Need) *rig {
	r := &rig{Node: nodetest.New(t), writes: writes}
	r.queue = NewQueue(NewMeter(r.Env, nil, nil), r.Shards, r, NewDelay(r.Env, &wire.Settings{EpochInterval: nodetest.Interval}))
	for i, need := range needs {
		r.queue.Add(r.Serve(nodetest.State(uint32(i+1), 2)), need)
		r.Time += time.Millisecond
	}
	return r
}

func TestTheOrderOfShardsFollowsTheEpoch(t *testing.T) {
	for _, test := range []struct {
		phase  pace.Phase
		writes int
		want   [][]uint32
	}{
		{pace.Opening, JobWrites, [][]uint32{{3}, {1}, {2}}},
		{pace.Closing, JobWrites, [][]uint32{{3}, {2}, {1}}},
		{pace.Closing, JobWrites / 2, [][]uint32{{3, 2}, {1}}},
		{pace.Closing, 0, nil},
	} {
		r := newRig(t, test.writes, Spare, ForSeal, ForCommit)
		for r.queue.Waiting() {
			r.queue.Start(test.phase)
			r.Run()
		}
		if touched := r.Shards.TakeTouched(); !reflect.DeepEqual(r.jobs, test.want) || len(touched) != 3 {
			t.Errorf("%+v: got the jobs %v, and %d shards back", test, r.jobs, len(touched))
		}
	}
}

func TestLongWorkKeepsNoCoreFromTheOthers(t *testing.T) {
	r := newRig(t, JobWrites, ForSeal, ForSeal, ForSeal)
	r.long = 1
	r.queue.Start(pace.Closing)
	if want := []machine.Class{machine.Batch, machine.Batch}; !reflect.DeepEqual(r.Classes, want) || r.queue.Delay() != time.Millisecond {
		t.Errorf("started jobs of the classes %v, want %v; the last shard has waited for %v", r.Classes, want, r.queue.Delay())
	}
}

func TestOnlyANodeThatAloneIsBehindPutsOverdueSpareWorkOff(t *testing.T) {
	for ofFew, first := range map[bool]uint32{false: 1, true: 2} {
		r := newRig(t, JobWrites, Spare)
		r.Time += pace.MaxLag + time.Second
		r.queue.Add(r.Serve(nodetest.State(2, 2)), ForSeal)
		r.queue.Review(ofFew)
		r.queue.Start(pace.Closing)
		if r.Run(); !r.queue.delay.Behind() || r.jobs[0][0] != first {
			t.Errorf("one of few: %v; behind: %v; the jobs are %v, want shard %d first", ofFew, r.queue.delay.Behind(), r.jobs, first)
		}
	}
}

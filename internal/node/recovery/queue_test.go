package recovery

import (
	"reflect"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A checkRun is what became of the checks of some shards, numbered from 1.
type checkRun struct {
	order   []uint32
	vital   int // so many of the first were
	rushing int // and so many began in a rush
}

func (f *fake) runChecks(states ...wire.ShardState) (run checkRun) {
	shardOf := map[*store.Version]uint32{}
	for i, state := range states {
		c, v := f.Add(replica.New(replicaHost{}, self, 1, uint32(i+1))), new(store.Version)
		state.Shard, shardOf[v] = c.Shard(), c.Shard()
		c.SetState(&state, 1)
		f.setTrust(c, unchecked)
		f.setBase(c, &replica.Batch{Computed: replica.Computed{Version: v}}, replica.IDs{})
	}
	f.informed = true
	for _, c := range f.copies {
		c.List()
	}
	f.checkSome = func(v *store.Version, _ []byte, _ int) ([]byte, error) {
		run.order = append(run.order, shardOf[v])
		return nil, nil
	}
	for jobs := f.Start(); len(jobs) > 0; jobs = append(jobs[1:], jobs[0].Done()...) {
		if len(jobs) > f.Cores()+1 {
			f.t.Fatalf("%d checks run at once", len(jobs))
		}
		if jobs[0].Work(); jobs[0].Class == machine.Vital {
			run.vital = len(run.order)
		}
		if f.Rushing() {
			run.rushing = len(run.order)
		}
		f.now += time.Second
	}
	return run
}

func TestTheOrderOfTheChecks(t *testing.T) {
	for name, test := range map[string]struct {
		now        time.Duration
		peersCheck bool
		provers    map[uint32]int
		want       checkRun
	}{
		"beside starting peers": {time.Second, true, map[uint32]int{2: 1, 5: 1, 6: 2}, checkRun{[]uint32{5, 4, 3, 2, 6, 1}, 5, 5}},
		"when most have ended":  {time.Second, false, map[uint32]int{2: 1, 5: 1, 6: 2}, checkRun{[]uint32{5, 4, 3, 2, 6, 1}, 4, 4}},
		"when a rush is over":   {rushTime, true, map[uint32]int{2: 1, 5: 1, 6: 1}, checkRun{[]uint32{5, 4, 3, 6, 2, 1}, 3, 0}},
		"after a lone restart":  {time.Second, false, map[uint32]int{2: 2, 3: 2, 4: 2, 5: 2, 6: 2}, checkRun{[]uint32{5, 3, 6, 4, 2, 1}, 1, 1}},
	} {
		f := newFake(t)
		f.now, f.peersCheck, f.provers = test.now, test.peersCheck, test.provers
		got := f.runChecks(
			wire.ShardState{Members: []wire.Peer{2, 3, 4}},
			wire.ShardState{Members: []wire.Peer{self, 2, 3}},
			wire.ShardState{Members: []wire.Peer{2, 3, self}},
			wire.ShardState{Members: []wire.Peer{2, self, 3}},
			wire.ShardState{Members: []wire.Peer{2, 3, self}, Primary: self},
			wire.ShardState{Members: []wire.Peer{2, 3, self}},
		)
		if !reflect.DeepEqual(got, test.want) || f.Rushing() {
			t.Errorf("%s: got %+v, want %+v; rushing at the end: %v", name, got, test.want, f.Rushing())
		}
	}
}

// It leaves the shards to their preferred members for some time from then. A slow node that had been
// relieved of its primaries would otherwise be the first to lose patience, and would get all that it holds.
func TestANodeThatLeadsNothingIsStartingForAsLongAsItsPeers(t *testing.T) {
	f := newFake(t)
	backup := wire.ShardState{Members: []wire.Peer{2, self, 3}, Primary: 2}
	f.runChecks(backup, backup, backup)
	if at, _ := f.StartedAt(); at != f.now {
		t.Errorf("its start ended at %v, and its checks at %v", at, f.now)
	}
}

func TestAStartEndsWithItsFirstFailure(t *testing.T) {
	for story, want := range map[string]bool{
		"found": true, "found ok seal6 1s": true, "found ok seal6 piece 1s fails 1s": false, "seal5": false, serving + "seal6 1s": false,
	} {
		f := newFake(t)
		if f.play(story); !f.Busy() || f.Starting() != want {
			t.Errorf("after %q it is busy=%v and starting=%v", story, f.Busy(), f.Starting())
		}
	}
}

package recovery

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

func TestTheOrderOfTheChecks(t *testing.T) {
	f := newFake(t)
	f.proven = []uint32{2, 5, 6}
	shardOf := map[*store.Version]uint32{}
	for i, state := range []wire.ShardState{
		{Members: []wire.Peer{2, 3, 4}},
		{Members: []wire.Peer{self, 2, 3}},
		{Members: []wire.Peer{2, 3, self}},
		{Members: []wire.Peer{2, self, 3}},
		{Members: []wire.Peer{2, 3, self}, Primary: self},
		{Members: []wire.Peer{2, 3, self}},
	} {
		c, v := f.Add(replica.New(replicaHost{}, self, 1, uint32(i+1))), new(store.Version)
		state.Shard, shardOf[v] = c.Shard(), c.Shard()
		c.SetState(&state, 1)
		f.setTrust(c, unchecked)
		f.setBase(c, &replica.Batch{Computed: replica.Computed{Version: v}}, replica.IDs{})
	}
	var order []uint32
	var classes []machine.Class
	f.checkSome = func(v *store.Version, _ []byte, _ int) ([]byte, error) {
		order = append(order, shardOf[v])
		return nil, nil
	}
	for jobs := f.Start(); len(jobs) > 0; {
		if len(jobs) > f.Cores()+1 {
			t.Fatalf("%d checks run at once", len(jobs))
		}
		jobs[0].Work()
		classes, jobs = append(classes, jobs[0].Class), append(jobs[1:], jobs[0].Done()...)
	}
	if want := []uint32{5, 4, 3, 6, 2, 1}; !slices.Equal(order, want) {
		t.Errorf("got the order %v, want %v", order, want)
	}
	if want := []machine.Class{machine.Vital, machine.Vital, machine.Vital, machine.Upkeep, machine.Upkeep, machine.Upkeep}; !slices.Equal(classes, want) {
		t.Errorf("got the classes %v, want %v", classes, want)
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

package recovery

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

func TestTheChecksAfterAFullStop(t *testing.T) {
	f := newFake(t)
	for i, members := range [][]wire.Peer{{2, 3, 4}, {2, 3, self}, {2, self, 3}, {self, 2, 3}} {
		c := f.Add(replica.New(replicaHost{}, self, 1, uint32(i+1)))
		c.SetState(&wire.ShardState{Shard: c.Shard(), Members: members, Cut: wire.Position{Seq: 1}}, 1)
		f.queue.add(c, checking)
		c.repair.vital = true
	}
	var order []uint32
	f.build = func(attempts []*attempt) error {
		order = append(order, attempts[0].state.Shard)
		return nil
	}
	for _, want := range []machine.Class{machine.Urgent, machine.Patient} {
		jobs := f.Start()
		if len(jobs) != f.turns() {
			t.Fatalf("%d checks run at once, want %d", len(jobs), f.turns())
		}
		for _, job := range jobs {
			if job.Class != want {
				t.Errorf("with computing=%v got the class %v, want %v", f.computing, job.Class, want)
			}
			job.Work()
			job.Done()
		}
		f.computing = true
	}
	if want := []uint32{4, 3, 2, 1}; !slices.Equal(order, want) {
		t.Errorf("got the order %v, want %v", order, want)
	}
}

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

func TestALateNodeChecksOneCopyAtATimeAndHotOnesFirst(t *testing.T) {
	f := newFake(t)
	f.late = true
	for i, mirrors := range [][]wire.Peer{nil, {4, 5}} {
		c := f.Add(replica.New(replicaHost{}, self, 1, uint32(i+1)))
		c.SetState(&wire.ShardState{Shard: c.Shard(), Members: []wire.Peer{self, 2, 3}, Mirrors: mirrors, Cut: wire.Position{Seq: 1}}, 1)
		f.queue.add(c, checking)
		c.storedSeq, c.repair.vital = 1, mirrors == nil
	}
	for _, want := range []uint32{2, 1} {
		f.build = func(attempts []*attempt) error {
			if got := attempts[0].state.Shard; got != want {
				t.Errorf("it checked shard %d, want %d", got, want)
			}
			return nil
		}
		jobs := f.Start()
		if len(jobs) != 1 || jobs[0].Class != machine.Patient || !f.Starting() {
			t.Fatalf("got the jobs %v and starting=%v, want one that yields", jobs, f.Starting())
		}
		jobs[0].Work()
		jobs[0].Done()
	}
	if f.Starting() {
		t.Error("it is still starting")
	}
}

func TestAStartEndsWithItsFirstFailure(t *testing.T) {
	for story, want := range map[string]bool{
		"found": true, "found ok seal6 1s": true, "found ok seal6 1s fails 1s": false, "seal5": false, serving + "seal6 1s": false,
	} {
		f := newFake(t)
		if f.play(story); !f.Busy() || f.Starting() != want {
			t.Errorf("after %q it is busy=%v and starting=%v", story, f.Busy(), f.Starting())
		}
	}
}

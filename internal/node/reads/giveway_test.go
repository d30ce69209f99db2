package reads_test

import (
	"errors"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/node/proving"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/priority"
	"github.com/shardroot/shardroot/internal/sys/sched"
)

// spendLow has reads of low priority work beside a starved batch until the next would be refused.
func spendLow(gate *sched.Gate) {
	for !gate.Holding() {
		time.Sleep(time.Millisecond)
	}
	for gate.EnterLow() {
		watch := gate.Begin()
		for end := priority.OwnCPU() + 300*time.Millisecond; priority.OwnCPU() < end; {
			continue
		}
		gate.Charge(1, time.Second)
		watch.End(0, true)
	}
}

func TestAHotShardsReadsGiveWayToTheOthers(t *testing.T) {
	jobs := sched.New(1, 0)
	c := readstest.New(t, readstest.Options{Nodes: 1, Starts: []string{"", "m"}, Gate: jobs.Gate()})
	n, epoch := c.Nodes[0], c.Seal(put("a", "hot"), put("z", "calm"))
	for range 100 {
		wantRead(t, c, n, epoch, "a", "hot")
	}
	if n.Reads.TakeReadCounts(time.Second / 10); !n.Reads.Hot(0) {
		t.Fatal("the shard is not hot")
	}
	defer jobs.Starve(machine.Batch)()
	spendLow(jobs.Gate())
	round := []proving.Lookup{{Epoch: epoch, Key: []byte("a")}}
	if n.Reads.KeysAtOnce(nil, round); !errors.Is(round[0].Err, reads.ErrAlone) {
		t.Errorf("in a round it got %v, want ErrAlone", round[0].Err)
	}
	_, err := n.Reads.Key(nil, epoch, []byte("a"))
	if refusal, ok := errors.AsType[*httpwire.Error](err); !ok || refusal.Code != httpwire.Unavailable {
		t.Errorf("alone it got %v, want a refusal of that read only", err)
	}
	wantRead(t, c, n, epoch, "z", "calm")
}

func TestOnAPressedNodeOnlyAShardThatOverrunsItGivesWay(t *testing.T) {
	jobs := sched.New(1, 0)
	c := readstest.New(t, readstest.Options{Nodes: 1, Gate: jobs.Gate()})
	n, epoch := c.Nodes[0], c.Seal(put("a", "hot"))
	for range 100 {
		wantRead(t, c, n, epoch, "a", "hot")
	}
	n.Reads.TakeReadCounts(time.Second / 10)
	defer jobs.Overspend()()
	jobs.Gate().Press(true)
	for _, overruns := range []bool{false, true} {
		n.Reads.KeepHot(overruns)
		round := []proving.Lookup{{Epoch: epoch, Key: []byte("a")}}
		if n.Reads.KeysAtOnce(nil, round); errors.Is(round[0].Err, reads.ErrAlone) != overruns {
			t.Errorf("the shard overruns the node: %v; in a round its read got %v", overruns, round[0].Err)
		}
	}
}

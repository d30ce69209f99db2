package heat

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/peers"
)

// hotReads is a read path in which shard 0 is hot, and gets 1,000 reads between two pulses.
type hotReads struct {
	Reads
	crowded bool
}

func (*hotReads) TakeReadCounts(time.Duration) map[uint32]uint64 { return map[uint32]uint64{0: 1000} }
func (*hotReads) Hot(uint32) bool                                { return true }
func (*hotReads) KeepHot(bool)                                   {}
func (*hotReads) TakeRefusing(uint32) bool                       { return false }
func (*hotReads) Warm(uint32) func()                             { return nil }

func TestAShardOverrunsANodeOnlyIfItsReadsAreMostOfTheWork(t *testing.T) {
	n, reads := nodetest.New(t), new(hotReads)
	n.Serve(nodetest.State(0, 2))
	h := New(Config{
		Env: n.Env, Session: n.Session, Shards: n.Shards, Reads: reads, Crowded: func() (_, _ bool) { return false, reads.crowded },
	})
	taken := uint64(0)
	for i, step := range []struct {
		crowded  bool
		writes   uint64
		reported int
		overrun  bool
	}{{true, 0, 0, false}, {false, 0, 1, false}, {true, 2000, 1, false}, {true, 0, 1, true}} {
		n.Time, taken, reads.crowded = n.Time+peers.PulseInterval, taken+step.writes, step.crowded
		if !h.Pulse(taken) || len(n.Session.Report().Heat) != step.reported || h.Overrun() != step.overrun {
			t.Errorf("pulse %d, %+v: reported %+v; overrun: %v", i, step, n.Session.Report().Heat, h.Overrun())
		}
	}
	if h.Pulse(taken) || h.TakeEpoch()[0] != 4000 {
		t.Error("a pulse that came at once was measured")
	}
}

func TestASurgeIsReportedWithoutWaitingForPulses(t *testing.T) {
	n := nodetest.New(t)
	n.Serve(nodetest.State(0, 2))
	h := New(Config{Env: n.Env, Session: n.Session, Shards: n.Shards, Reads: new(hotReads), Crowded: func() (_, _ bool) { return false, true }})
	n.Time += time.Hour
	began := n.Time
	for h.Surge(); !h.Overrun() && h.Due() < began+time.Hour; h.Tick(0) {
		n.Time = h.Due()
	}
	if took := n.Time - began; !h.Overrun() || took != surgeGap {
		t.Errorf("after %v overrun is %v, want true after %v", took, h.Overrun(), surgeGap)
	}
	n.Time = h.Due()
	h.Tick(0)
	if h.Surge(); h.Due() < began+time.Hour {
		t.Error("another surge was heeded at once")
	}
}

package heat

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/node/cores"
	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/peers"
)

// hotReads is a read path in which shard 0 is hot, and gets 1,000 reads between two pulses.
type hotReads struct {
	Reads
	backlogged bool
}

func (*hotReads) TakeReadCounts(time.Duration) map[uint32]uint64 { return map[uint32]uint64{0: 1000} }
func (*hotReads) TakeSurplus() (_, _ uint64)                     { return 0, 0 }
func (*hotReads) Hot(uint32) bool                                { return true }
func (r *hotReads) Backlogged() bool                             { return r.backlogged }
func (*hotReads) Paced() bool                                    { return false }
func (*hotReads) Pace(float64)                                   {}
func (*hotReads) HoldBack(bool, float64)                         {}
func (*hotReads) Warm(uint32) func()                             { return nil }

func TestAShardOverrunsANodeOnlyIfItsReadsAreMostOfTheWork(t *testing.T) {
	n, reads := nodetest.New(t), new(hotReads)
	n.Serve(nodetest.State(0, 2))
	h := New(Config{
		Meter: cores.NewMeter(n.Env, nil, nil), Session: n.Session, Shards: n.Shards, Peers: n.Peers, Reads: reads,
		Allowance: pace.NewAllowance(pace.Means{Interval: nodetest.Interval, Cores: 1, ShortBytes: new(atomic.Int64)}),
		Outlasts:  func(time.Duration) bool { return false },
	})
	taken := uint64(0)
	for i, step := range []struct {
		backlogged bool
		writes     uint64
		reported   int
		overrun    bool
	}{{true, 0, 0, false}, {false, 0, 1, false}, {true, 2000, 1, false}, {true, 0, 1, true}} {
		n.Time, taken, reads.backlogged = n.Time+peers.PulseInterval, taken+step.writes, step.backlogged
		if !h.Pulse(taken) || len(n.Session.Report().Heat) != step.reported || h.Overrun() != step.overrun {
			t.Errorf("pulse %d, %+v: reported %+v; overrun: %v", i, step, n.Session.Report().Heat, h.Overrun())
		}
	}
	if h.Pulse(taken) || h.TakeEpoch()[0] != 4000 {
		t.Error("a pulse that came at once was measured")
	}
}

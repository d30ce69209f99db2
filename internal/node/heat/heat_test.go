package heat

import (
	"math"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/store"
)

// hotReads is a read path in which one shard is hot, and gets some of all the reads between two looks.
type hotReads struct {
	Reads
	shard       uint32
	hot, others uint64
	share       float64 // of the node's work, if they crowd it
	starting    bool
	pressed     bool
}

func newGauge(t *testing.T, reads *hotReads) (*nodetest.Node, *Gauge) {
	n := nodetest.New(t)
	n.Serve(nodetest.State(0, 2))
	n.Serve(nodetest.State(1, 2))
	return n, New(Config{
		Env: n.Env, Session: n.Session, Shards: n.Shards, Reads: reads,
		Crowded: func() (bool, float64) { return false, reads.share }, Starting: func() bool { return reads.starting },
		Pressed: func() bool { return reads.pressed },
	})
}

func (r *hotReads) TakeReadCounts(time.Duration) map[uint32]uint64 {
	return map[uint32]uint64{r.shard: r.hot, 1: r.others}
}

func (r *hotReads) Hot(shard uint32) bool  { return shard == r.shard }
func (*hotReads) KeepHot(bool)             {}
func (*hotReads) TakeRefusing(uint32) bool { return false }
func (*hotReads) Warm(uint32) func()       { return nil }

func TestAShardOverrunsANodeOnlyIfItsReadsAreMuchOfTheWork(t *testing.T) {
	reads, taken := &hotReads{hot: 1000}, uint64(0)
	n, h := newGauge(t, reads)
	for i, step := range []struct {
		share          float64
		others, writes uint64
		reported       int
		overrun        bool
	}{{1, 0, 0, 0, false}, {0, 0, 0, 1, false}, {0.1, 0, 0, 1, false}, {0.6, 3000, 0, 1, false}, {1, 0, 2500, 1, false}, {0.3, 200, 1500, 1, true}} {
		n.Time, taken, reads.share, reads.others = n.Time+peers.PulseInterval, taken+step.writes, step.share, step.others
		if !h.Pulse(taken) || len(n.Session.Report().Heat) != step.reported || h.Overrun() != step.overrun {
			t.Errorf("pulse %d, %+v: reported %+v; overrun: %v", i, step, n.Session.Report().Heat, h.Overrun())
		}
	}
	if h.Pulse(taken) || h.TakeEpoch()[0] != 6000 {
		t.Error("a pulse that came at once was measured")
	}
}

func TestOrdinaryReadsOverrunNoNodeThatHoldsItsSendersBack(t *testing.T) {
	for hot, want := range map[uint64]time.Duration{60: time.Hour, 1000: surgeGap} {
		if took := surge(newGauge(t, &hotReads{hot: hot, share: 1, pressed: true})); took != want {
			t.Errorf("%d reads in each %v: an overrun after %v, want %v", hot, surgeGap, took, want)
		}
	}
}

func TestASuddenFloodOverrunsANodeWhateverItsWrites(t *testing.T) {
	const writesPerSecond, floodPerSecond = 4000, 600
	perSecond := func(n uint64, d time.Duration) uint64 { return n * uint64(d) / uint64(time.Second) }
	for _, c := range []struct {
		usual uint64
		cool  uint32 // shards that the node leads too
		want  bool
	}{{0, coolPerHot, true}, {8, coolPerHot, true}, {100, coolPerHot, false}, {0, 1, false}} {
		reads, taken := &hotReads{share: 1, pressed: true}, uint64(0)
		n, h := newGauge(t, reads)
		for i := range 1 + c.cool {
			n.Serve(nodetest.State(2+i, 1))
		}
		n.Run()
		reads.shard = 2
		pulse := func(readsPerSecond uint64, total time.Duration) {
			for range total / peers.PulseInterval {
				n.Time, taken = n.Time+peers.PulseInterval, taken+perSecond(writesPerSecond, peers.PulseInterval)
				reads.hot = perSecond(readsPerSecond, peers.PulseInterval)
				h.Pulse(taken)
			}
		}
		pulse(c.usual, usualTime)
		if pulse(floodPerSecond, time.Second); h.Overrun() != c.want {
			t.Errorf("%+v: %d reads a second overrun the node: %v", c, floodPerSecond, !c.want)
		}
	}
}

func TestAFewReadsOverrunNoCache(t *testing.T) {
	const cached = 9
	for hot, want := range map[uint64]bool{100: false, 1000: true} {
		n, h := newGauge(t, &hotReads{shard: cached, hot: hot, share: 1})
		for range 8 {
			n.Time += peers.PulseInterval
			h.Pulse(0)
		}
		if h.Overrun() != want {
			t.Errorf("%d reads in each %v overrun it: %v", hot, peers.PulseInterval, !want)
		}
	}
}

// surge returns how long it takes from one to an overrun, or an hour.
func surge(n *nodetest.Node, h *Gauge) time.Duration {
	n.Time += time.Hour
	began := n.Time
	for h.Surge(); !h.Overrun(); h.Tick(0) {
		if h.Due() > began+time.Hour {
			return time.Hour
		}
		n.Time = h.Due()
	}
	return n.Time - began
}

func TestASurgeIsReportedWithoutWaitingForPulses(t *testing.T) {
	for _, c := range []struct {
		reads hotReads
		want  time.Duration
	}{
		{hotReads{hot: 1000, share: 1}, surgeGap},
		{hotReads{hot: 60, share: 1}, 4 * surgeGap}, // The node is slow.
		{hotReads{hot: 1000, share: 1, starting: true}, 2 * surgeGap},
		{hotReads{hot: 100, share: 1, starting: true}, time.Hour}, // That may be a backlog.
		{hotReads{hot: 1000}, time.Hour},
	} {
		n, h := newGauge(t, &c.reads)
		if took := surge(n, h); took != c.want {
			t.Errorf("%+v: an overrun after %v, want %v", c.reads, took, c.want)
		}
		heeded := h.heedAt
		if h.Surge(); h.heedAt != heeded {
			t.Error("another surge was heeded at once")
		}
	}
}

func (r *hotReads) OpenAhead(*store.Version, commitment.Point) func() { return func() {} }

func TestAPrimaryAttestsNoBatchOfAVeryHotShardBeforeItsSlotsAreOpen(t *testing.T) {
	n, h := newGauge(t, &hotReads{hot: 100_000})
	s := n.Serve(nodetest.State(2, 1))
	n.Run()
	h.rates = map[uint32]float64{2: aheadReads}
	compute := func(seq uint64, superseded bool, action wire.Action) {
		b := &replica.Batch{Computed: replica.Computed{Version: n.Store.Empty(2, nil, nil)}}
		b.Seq, b.Body.Action = seq, action
		h.OpenAhead(s, []*replica.Batch{b}, superseded)
	}
	want := func(when string, seq uint64) {
		t.Helper()
		if got := h.Attestable(s); got != seq {
			t.Errorf("%s it may attest up to %d, want %d", when, got, seq)
		}
	}
	compute(1, true, new(wire.Requests))
	want("ahead of the round", math.MaxUint64)
	compute(2, false, new(wire.Requests))
	compute(3, false, new(wire.Requests))
	want("while it opens", 1)
	n.Step()
	want("after one job", 2)
	compute(4, false, &wire.Requests{Date: 9})
	want("with a batch that cannot wait", 4)
	n.Run()
	want("after both", math.MaxUint64)
}

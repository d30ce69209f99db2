package aids

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/intake"
	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

// A rig is an Exchange on a member of one shard. It stands in for the host.
type rig struct {
	*nodetest.Node
	exchange *Exchange
	shard    *shards.Shard

	slowDisk, behind bool
	busyPercent      uint8
}

func (*rig) KeepsTerms(*shards.Shard) bool { return false }
func (r *rig) SlowDisk() bool              { return r.slowDisk }
func (r *rig) Behind() bool                { return r.behind }
func (r *rig) BusyPercent() uint8          { return r.busyPercent }
func (*rig) SealedAt() time.Duration       { return 0 }

func newRig(t *testing.T, primary wire.Peer) *rig {
	r := &rig{Node: nodetest.New(t)}
	r.shard = r.Serve(nodetest.State(0, primary))
	r.exchange = NewExchange(r.Env, r.Session, r.Shards, r.Peers, r.Store, intake.NewAllowance(nodetest.Interval, 1, memory.Fixed(1<<30)), r)
	return r
}

func TestTheBusierBackupStandsBy(t *testing.T) {
	for _, test := range []struct {
		primary          wire.Peer
		busyPercent      uint8
		slowDisk, behind bool
		other            wire.Pulse
		want             bool
	}{
		{primary: 3, want: false},
		{primary: 2, want: true},
		{primary: 3, busyPercent: yieldPercent + 1, want: true},
		{primary: 2, other: wire.Pulse{BusyPercent: takeOnPercent}, want: false},
		{primary: 3, slowDisk: true, want: true},
		{primary: 3, behind: true, busyPercent: 100, other: wire.Pulse{BusyPercent: 100, Unchecked: []uint32{0}}, want: true},
		{primary: 2, busyPercent: 100, other: wire.Pulse{BusyPercent: 100, Behind: true}, want: false},
		{primary: 2, slowDisk: true, other: wire.Pulse{Unready: []uint32{0}}, want: false},
	} {
		r := newRig(t, test.primary)
		r.busyPercent, r.slowDisk, r.behind = test.busyPercent, test.slowDisk, test.behind
		if r.Pulse(5-test.primary, test.other); r.exchange.StandsBy(r.shard) != test.want {
			t.Errorf("%+v: got the opposite", test)
		}
	}
}

func TestR20StateDiffsGoToOneBackupOnlyWhileTheOtherCanAttest(t *testing.T) {
	asks := wire.Pulse{WantsStateDiffs: []uint32{0}}
	for name, test := range map[string]struct {
		other wire.Pulse
		want  [2]wire.Promise
	}{
		"the other is well": {wire.Pulse{}, [2]wire.Promise{wire.StateDiffsFollow, wire.StateDiffIsOwed}},
		"its disk is slow":  {wire.Pulse{SlowDisk: true}, [2]wire.Promise{}},
		"it asks too":       {asks, [2]wire.Promise{}},
	} {
		r := newRig(t, nodetest.Self)
		r.Pulse(2, asks)
		r.Pulse(3, test.other)
		batch := r.Close(r.shard, "k")
		got := [2]wire.Promise{r.exchange.Promise(r.Peers.Get(2), r.shard, batch), r.exchange.Promise(r.Peers.Get(3), r.shard, batch)}
		if got != test.want {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}

func TestOnlyAnAidThatSomebodyWaitsForStartsWorkAtOnce(t *testing.T) {
	for name, test := range map[string]struct {
		aid  wire.Aid
		want bool
	}{
		"a multiproof":                   {wire.Aid{Batch: wire.Position{Seq: 1}}, true},
		"a state diff":                   {wire.Aid{Batch: wire.Position{Seq: 1}, IsStateDiff: true}, false},
		"a state diff of a sealed batch": {wire.Aid{IsStateDiff: true}, true},
	} {
		r := newRig(t, 2)
		r.Shards.TakeTouched()
		if r.exchange.Receive(2, &wire.Aids{List: []wire.Aid{test.aid}}); r.Shards.AnyTouched() != test.want {
			t.Errorf("%s: the shard is touched: %v, want %v", name, !test.want, test.want)
		}
	}
}

// Without its aids a batch is five times the work, so a backup that lost them by lagging never caught up.
func TestAnAidIsKeptForAsLongAsItsBatchWaits(t *testing.T) {
	r := newRig(t, nodetest.Self)
	waiting, absent := r.Close(r.shard, "k").Position, wire.Position{Seq: 9}
	r.exchange.Receive(2, &wire.Aids{List: []wire.Aid{{Batch: waiting, Data: []byte{1}}, {Batch: absent, Data: []byte{1}}}})
	r.Time += time.Minute
	r.exchange.Review()
	for at, want := range map[wire.Position]bool{waiting: true, absent: false} {
		if _, kept := aidedOf(r.shard).Multiproof(at, 2); kept != want {
			t.Errorf("the aid of batch %d is kept: %v, want %v", at.Seq, kept, want)
		}
	}
}

func TestLateAidsBringOnlyShortRestsAndShorterOnesForANodeThatIsBehind(t *testing.T) {
	for _, test := range []struct {
		behind                bool
		multiproof, stateDiff time.Duration
	}{{false, lateEpochs, lateEpochs}, {true, 0, firstEpochs}} {
		r := newRig(t, 2)
		r.behind = test.behind
		var multiproof, stateDiff Rest
		for range 20 {
			r.exchange.multiproofLate(&multiproof)
			r.exchange.stateDiffLate(&stateDiff)
			r.Time = max(multiproof.until, stateDiff.until)
		}
		if m, s := multiproof.length/nodetest.Interval, stateDiff.length/nodetest.Interval; m != test.multiproof || s != test.stateDiff {
			t.Errorf("%+v: the rests grew to %d and %d epochs", test, m, s)
		}
	}
}

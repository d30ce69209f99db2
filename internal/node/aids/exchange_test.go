package aids

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/intake"
	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// A rig is an Exchange on a member of one shard. It stands in for the host.
type rig struct {
	*nodetest.Node
	exchange *Exchange
	shard    *shards.Shard

	slowDisk    bool
	busyPercent uint8
}

func (*rig) KeepsTerms(*shards.Shard) bool { return false }
func (r *rig) SlowDisk() bool              { return r.slowDisk }
func (r *rig) BusyPercent() uint8          { return r.busyPercent }
func (*rig) SealedAt() time.Duration       { return 0 }

func newRig(t *testing.T, primary wire.Peer) *rig {
	r := &rig{Node: nodetest.New(t)}
	r.shard = r.Serve(nodetest.State(0, primary))
	r.exchange = NewExchange(r.Env, r.Session, r.Shards, r.Peers, r.Store, intake.NewAllowance(nodetest.Interval, 1, 1<<30, new(atomic.Int64)), r)
	return r
}

func TestTheBusierBackupStandsBy(t *testing.T) {
	for _, test := range []struct {
		primary     wire.Peer
		busyPercent uint8
		slowDisk    bool
		other       wire.Pulse
		want        bool
	}{
		{primary: 3, want: false},
		{primary: 2, want: true},
		{primary: 3, busyPercent: yieldPercent + 1, want: true},
		{primary: 2, other: wire.Pulse{BusyPercent: takeOnPercent}, want: false},
		{primary: 3, slowDisk: true, want: true},
		{primary: 2, slowDisk: true, other: wire.Pulse{Unready: []uint32{0}}, want: false},
	} {
		r := newRig(t, test.primary)
		r.busyPercent, r.slowDisk = test.busyPercent, test.slowDisk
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

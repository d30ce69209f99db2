package aids

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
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

func newRig(t *testing.T, number uint32, primary wire.Peer) *rig {
	r := &rig{Node: nodetest.New(t)}
	r.shard = r.Serve(nodetest.State(number, primary))
	r.exchange = NewExchange(r.Env, r.Session, r.Shards, r.Peers, r.Store, nil, r)
	return r
}

func TestTheBusierBackupStandsBy(t *testing.T) {
	for _, test := range []struct {
		shard       uint32
		busyPercent uint8
		slowDisk    bool
		other       wire.Pulse
		want        bool
	}{
		{shard: 0, want: false},
		{shard: 1, want: true},
		{shard: 0, busyPercent: yieldPercent + 1, want: true},
		{shard: 1, other: wire.Pulse{BusyPercent: takeOnPercent}, want: false},
		{shard: 0, slowDisk: true, want: true},
		{shard: 1, slowDisk: true, other: wire.Pulse{Unready: []uint32{1}}, want: false},
	} {
		r := newRig(t, test.shard, 2)
		r.busyPercent, r.slowDisk = test.busyPercent, test.slowDisk
		if r.Pulse(3, test.other); r.exchange.StandsBy(r.shard) != test.want {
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
		r := newRig(t, 0, nodetest.Self)
		r.Pulse(2, asks)
		r.Pulse(3, test.other)
		batch := r.Close(r.shard, "k")
		got := [2]wire.Promise{r.exchange.Promise(r.Peers.Get(2), r.shard, batch), r.exchange.Promise(r.Peers.Get(3), r.shard, batch)}
		if got != test.want {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}

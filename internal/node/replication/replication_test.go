package replication

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/intake"
	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

// A rig is Links on a holder of one shard. It stands in for the room and the checks.
type rig struct {
	*nodetest.Node
	links *Links
	shard *shards.Shard

	full     bool
	arrivals []intake.Arrival
}

func (r *rig) Full() bool                { return r.full }
func (*rig) Declines(*shards.Shard) bool { return false }

func newRig(t *testing.T, state wire.ShardState) *rig {
	r, no, none := &rig{Node: nodetest.New(t)}, func() bool { return false }, func() int64 { return 0 }
	r.shard = r.Serve(state)
	r.links = New(Config{
		Env: r.Env, Session: r.Session, Shards: r.Shards, Peers: r.Peers, Room: r,
		Allowance: intake.NewAllowance(nodetest.Interval, 1, memory.Fixed(1<<30)),
		Check:     func(a intake.Arrival) { r.arrivals = append(r.arrivals, a) },
		Promise:   func(*peers.Peer, *shards.Shard, *replica.Batch) wire.Promise { return 0 },
		Shed:      none, UnstoredBytes: none, SlowDisk: no, Behind: no, ShortOfMemory: no,
	})
	return r
}

// receivers flushes every link, and returns the peers that have been sent batches since the last call.
func (r *rig) receivers() (to []wire.Peer) {
	for _, p := range r.Peers.All() {
		r.links.Flush(p)
	}
	for _, sent := range r.Sent {
		if len(sent.Message.(*wire.Replicate).Batches) > 0 {
			to = append(to, sent.To)
		}
	}
	r.Sent = nil
	return to
}

func TestAPrimarySendsItsBatchesToNoCache(t *testing.T) {
	state := nodetest.State(0, nodetest.Self)
	state.Caches = []wire.Peer{4, 5}
	r := newRig(t, state)
	r.links.Feed(r.shard, r.Close(r.shard, "k"))
	if got, want := r.receivers(), []wire.Peer{2, 3}; !slices.Equal(got, want) {
		t.Errorf("the batch went to %v, want %v", got, want)
	}
	r.links.Receive(5, &wire.Replicate{Resends: []wire.Resend{{}}})
	r.links.Receive(3, &wire.Replicate{Resends: []wire.Resend{{}}})
	if got, want := r.receivers(), []wire.Peer{3}; !slices.Equal(got, want) {
		t.Errorf("it went again to %v, want %v", got, want)
	}
}

func TestTheFirstRefundFinishesAComputedBatch(t *testing.T) {
	r := newRig(t, nodetest.State(0, nodetest.Self))
	batch := r.Close(r.shard, "k")
	batch.Version = r.shard.Base().Version
	r.links.ExpectRefunds(r.shard, batch)
	if r.links.CountFinished(r.shard); r.links.allowance.FinishedBytes != 0 {
		t.Fatal("it is finished without a refund")
	}
	for _, from := range []wire.Peer{2, 3} {
		r.links.Receive(from, &wire.Replicate{Refunds: []wire.Refund{{Seq: batch.Seq}}})
		if r.links.CountFinished(r.shard); r.links.allowance.FinishedBytes != int64(batch.PlainBytes()) {
			t.Errorf("after the refund of %v, %d bytes are finished, want %d", from, r.links.allowance.FinishedBytes, batch.PlainBytes())
		}
	}
}

func TestANodeWithoutRoomDropsBatchesAndStillHearsPulses(t *testing.T) {
	r := newRig(t, nodetest.State(0, 2))
	m := &wire.Replicate{Batches: []wire.ProvenBatch{{Raw: []byte("batch")}}}
	r.links.Receive(2, m)
	r.links.Receive(9, m) // It shares no shard with this node.
	r.full, m.Pulse = true, &wire.Pulse{Boot: nodetest.Boot + 1}
	if r.links.Receive(2, m); len(r.arrivals) != 1 || r.Peers.Get(2).Pulse.Boot != m.Pulse.Boot {
		t.Errorf("%d batches are to be checked, want 1; the last pulse is %+v", len(r.arrivals), r.Peers.Get(2).Pulse)
	}
}

func TestABackupThatHeardOfASealFirstGetsItsBatchesLater(t *testing.T) {
	r := newRig(t, nodetest.State(0, 2))
	r.links.Receive(3, &wire.Replicate{Epoch: r.Session.Epoch() + 1, Resends: []wire.Resend{{}}})
	r.Seal()
	r.links.KeepSealed(r.shard, [][]byte{[]byte("batch")})
	lastSealedOf(r.shard).seq = 1
	r.links.ReviewSealed(r.shard)
	if got, want := r.receivers(), []wire.Peer{3}; !slices.Equal(got, want) {
		t.Errorf("the sealed batch went to %v, want %v", got, want)
	}
}

func TestBatchesMayWaitForTheirAidsOnlyUntilOneIsComputed(t *testing.T) {
	r := newRig(t, nodetest.State(0, nodetest.Self))
	p, batch := r.Peers.Get(2), r.Close(r.shard, "k")
	if r.links.Feed(r.shard, batch); !r.links.Uncomputed(p) {
		t.Error("a batch that has just been closed may not wait")
	}
	if batch.Version = r.shard.Base().Version; r.links.Uncomputed(p) {
		t.Error("a batch may wait though it could be attested")
	}
	r.receivers()
	dated := r.Close(r.shard, "l")
	dated.Body.Action.(*wire.Requests).Date = 9
	if r.links.Feed(r.shard, dated); r.links.Uncomputed(p) {
		t.Error("a batch may wait though it has a date to keep")
	}
}

func TestSendersAreNotSlowedForOneBackupThatIsBehindButForTwo(t *testing.T) {
	for _, both := range []bool{false, true} {
		r := newRig(t, nodetest.State(0, nodetest.Self))
		batch := r.Close(r.shard, "k")
		r.links.ExpectRefunds(r.shard, batch)
		r.links.Receive(2, &wire.Replicate{Refunds: []wire.Refund{{Seq: batch.Seq}}})
		r.Time += pace.MaxLag
		r.Pulse(2, wire.Pulse{Behind: both})
		r.Pulse(3, wire.Pulse{Behind: true})
		if r.links.Review(); (r.links.allowance.OverdueBytes > 0) != both {
			t.Errorf("both are behind: %v; %d bytes are overdue", both, r.links.allowance.OverdueBytes)
		}
	}
}

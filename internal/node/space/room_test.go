package space

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/intake"
	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/memory"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// A rig is a Room on a node with one shard. It stands in for the disk, the log and the commits.
type rig struct {
	*nodetest.Node
	room  *Room
	shard *shards.Shard

	freeBytes, unstoredBytes int64
	logFull, logStalled      bool
	told                     []*OutgrownError
}

func (r *rig) Full() bool     { return r.logFull }
func (r *rig) Stalled() bool  { return r.logStalled }
func (r *rig) Bytes() int64   { return r.unstoredBytes }
func (*rig) HalfBytes() int64 { return 0 }

type measuredFS struct {
	vfs.FS
	rig *rig
}

func (f measuredFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(f.rig.freeBytes + f.rig.Store.ReserveBytes())}, nil
}

func newRig(t *testing.T, state wire.ShardState, maxShardBytes int64) *rig {
	r := &rig{Node: nodetest.New(t)}
	r.shard = r.Serve(state)
	r.room = NewRoom(Config{
		Env: r.Env, Session: r.Session, Shards: r.Shards, Peers: r.Peers, Params: nodetest.Params, Store: r.Store, Log: r, Commits: r,
		Allowance: intake.NewAllowance(nodetest.Interval, 1, memory.Fixed(1<<30)), FS: measuredFS{r.FS, r}, MaxShardBytes: maxShardBytes,
		Outgrown: func(e *OutgrownError) { r.told = append(r.told, e) },
	})
	return r
}

func (r *rig) measure(freeBytes int64) {
	r.freeBytes, r.Time = freeBytes, r.Time+peers.PulseInterval
	r.room.Measure()
	r.Run()
}

func TestAShortageEndsOnlyWellAboveWhereItBegan(t *testing.T) {
	r := newRig(t, nodetest.State(0, 2), 0)
	for _, step := range []struct {
		freeMiB     int64
		short, full bool
	}{{200, false, false}, {95, true, false}, {120, true, false}, {31, true, true}, {60, true, true}, {64, true, false}, {128, false, false}} {
		if r.measure(step.freeMiB << 20); (r.room.Lack() == wire.DiskFull) != step.short || r.room.Full() != step.full {
			t.Errorf("%+v: it lacks %v; full: %v", step, r.room.Lack(), r.room.Full())
		}
	}
	r.unstoredBytes = 20 << 20
	if r.measure(128 << 20); r.room.Lack() != wire.DiskFull {
		t.Error("what waits for the store was not counted")
	}
}

// So it is with a disk that is out of inodes.
func TestKnownFreeBytesDoNotOverruleAWriteThatFoundNoRoom(t *testing.T) {
	r := newRig(t, nodetest.State(0, 2), 0)
	r.measure(1 << 30)
	r.room.NoteDiskFull()
	var shown error
	if r.measure(1 << 30); !r.room.DiskFull() {
		shown = errors.New("the node has room again, though no write has succeeded and no byte was freed")
	}
	known.Bug(t, "out-of-inodes-flaps", shown)
}

func TestTheLogAloneCanStopWrites(t *testing.T) {
	r := newRig(t, nodetest.State(0, 2), 0)
	if r.logStalled = true; r.room.Refusal() != wire.Overloaded {
		t.Errorf("with a stalled log got %v", r.room.Refusal())
	}
	if r.logFull = true; r.room.Refusal() != wire.DiskFull {
		t.Errorf("with a full log got %v", r.room.Refusal())
	}
}

func TestAShardTakesPutsWhileTwoMembersHaveRoom(t *testing.T) {
	r := newRig(t, nodetest.State(0, 2), 0)
	r.Pulse(2, wire.Pulse{Lack: wire.DiskFull})
	if r.room.Review(); r.shard.Lack != wire.NoReason {
		t.Errorf("with one member short the shard lacks %v", r.shard.Lack)
	}
	r.measure(50 << 20)
	if r.room.Review(); r.shard.Lack != wire.DiskFull {
		t.Errorf("with two members short the shard lacks %v", r.shard.Lack)
	}
}

func TestAnOutgrownNodeLacksMemoryAndSaysSoOnce(t *testing.T) {
	r := newRig(t, nodetest.State(0, 2), replicaBytes)
	r.room.Review()
	if r.room.Review(); len(r.told) != 1 || r.room.Lack() != wire.MemoryFull || r.room.OutgrownBytes() != r.room.Weight(r.shard)-replicaBytes {
		t.Errorf("it told %v, lacks %v, and is %d bytes over", r.told, r.room.Lack(), r.room.OutgrownBytes())
	}
}

func TestASplitWaitsUntilEveryMemberHasSetRoomAside(t *testing.T) {
	const halfBytes = 10 << 20
	state := nodetest.State(0, nodetest.Self)
	state.SplitTo = 1
	r := newRig(t, state, 0)
	r.measure(1 << 30)
	r.Peers.DraftPulses(wire.Pulse{}, r.room.Declines)
	r.room.TellPeers()
	offer := wire.Pulse{SplitRoom: r.Peers.Get(2).Draft.SplitRoom}
	if r.Pulse(2, offer); r.room.HasRoomToSplit(r.shard, halfBytes) {
		t.Error("it would split without the word of one member")
	}
	if r.Pulse(3, offer); !r.room.HasRoomToSplit(r.shard, halfBytes) || r.room.HasRoomToSplit(r.shard, 1<<30) {
		t.Errorf("the offers %v do not decide whether it splits", offer.SplitRoom)
	}
}

func TestManyReplicasCountForTheirEpochs(t *testing.T) {
	r := newRig(t, nodetest.State(0, 2), 1<<30)
	r.room.Review()
	aloneBytes := r.room.Weight(r.shard)
	for number := range uint32(1000) {
		r.Shards.Add(number)
	}
	r.Shards.Reorder()
	if r.room.Review(); r.room.Weight(r.shard) != aloneBytes+epochsBytes {
		t.Errorf("a replica weighs %d bytes among many, and %d alone", r.room.Weight(r.shard), aloneBytes)
	}
}

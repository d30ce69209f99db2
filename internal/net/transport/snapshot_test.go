package transport_test

import (
	"bytes"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// fullSnapshot is that of a registry with all the shards and revocations that it can have, after a year.
func fullSnapshot(t *testing.T) []byte {
	const shards, keyBytes, epoch = 1 << 16, 32, 15_000_000
	shape, err := scheme.ShapeFor(shards, 4096)
	if err != nil {
		t.Fatal(err)
	}
	shard := &ledger.Shard{Top: make([]bn254.G1Affine, len(shape.Top)), ChangedEpoch: epoch}
	shard.ShardState = wire.ShardState{
		Shard: shards - 1, Lo: make([]byte, keyBytes), Hi: make([]byte, keyBytes), Members: []wire.Peer{1000, 1001, 1002},
		Cut: wire.Position{Seq: epoch}, CutEpoch: epoch,
	}
	for range wire.MaxEarlier {
		shard.Earlier = append(shard.Earlier, wire.Mark{Seq: epoch, Epoch: epoch})
	}
	var state ledger.State
	for range shards {
		state.Shards = append(state.Shards, shard)
	}
	for range ledger.MaxRevocations {
		state.Revoked = append(state.Revoked, wire.Revocation{Epoch: epoch})
	}
	return codec.Append(nil, &state)
}

func TestASealerGetsTheSnapshotOfAFullRegistry(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	leader, learner := start(t, authority, wire.Sealer(1), ""), start(t, authority, wire.Sealer(2), "")
	leader.Learn([]wire.PeerInfo{learner.info})
	want := fullSnapshot(t)
	if leader.Send(learner.info.ID, &wire.Consensus{Kind: wire.RaftLog, Raft: want}); leader.Stats.Dropped.Load() > 0 {
		t.Fatalf("a snapshot of %d MiB was not sent", len(want)>>20)
	}
	if got := await(t, learner.received).message.(*wire.Consensus).Raft; !bytes.Equal(got, want) {
		t.Errorf("got %d bytes, want the snapshot's %d", len(got), len(want))
	}
}

func TestNoMessageToOrFromANodeIsThatLong(t *testing.T) {
	node, sealer, _ := pair(t)
	sealer.Learn([]wire.PeerInfo{node.info})
	long := batch(0, wire.MaxMessageBytes+1024)
	node.Send(sealer.info.ID, long)
	sealer.Send(node.info.ID, long)
	if up, down := node.Stats.Dropped.Load(), sealer.Stats.Dropped.Load(); up != 1 || down != 1 {
		t.Errorf("the node dropped %d and the sealer %d, want one each", up, down)
	}
}

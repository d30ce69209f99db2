package sealer

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

func TestPastEpochsKeepToTheBudget(t *testing.T) {
	for _, c := range []struct{ used, budgetMiB, want int }{
		{8192, 164, minHistory}, {8192, 356, 8}, {8192, 6000, 32}, {8192, 0, 32}, {64, 164, 10},
	} {
		shards := make([]*ledger.Shard, 8192)
		copy(shards, slices.Repeat([]*ledger.Shard{{}}, c.used))
		s := &Sealer{Config: Config{MemoryBytes: int64(c.budgetMiB) << 20}}
		for epoch := range uint64(100) {
			s.history.put(&pastEpoch{number: epoch, view: &view{shards: shards}}, s.historyEpochs(shards))
		}
		if got := len(s.history.epochs); got != c.want {
			t.Errorf("with %d shards and %d MiB it keeps %d epochs, want %d", c.used, c.budgetMiB, got, c.want)
		}
	}
}

func TestAttestationsThatWaitKeepToTheBudget(t *testing.T) {
	const shards, budgetBytes = 1000, 1000 * shardWorkingBytes
	by := ledger.NodeBoot{Node: 1}
	state := &ledger.State{Nodes: []*ledger.Node{1: {Boot: 1}}}
	for number := range uint32(shards) {
		state.Shards = append(state.Shards, &ledger.Shard{ShardState: wire.ShardState{Shard: number, Members: []wire.Peer{by.Node}}})
	}
	s := &Sealer{Config: Config{MemoryBytes: budgetBytes}}
	s.sizeBacklogs(shards)
	attest := func(shards uint32) {
		for seq := range uint64(maxClaims) {
			for number := range shards {
				base := state.Shards[number].Cut
				s.pool.add(state, by, &wire.Attestation{Shard: number, Base: base, Head: wire.Position{Seq: base.Seq + seq + 1}}, 1)
			}
		}
	}
	attest(shards)
	count := 0
	for _, h := range s.pool.shards {
		if count += len(h.candidates); h.candidates[len(h.candidates)-1].Head.Seq != maxClaims {
			t.Fatal("a shard's newest attestation was dropped")
		}
	}
	if (count-shards*ownCandidates)*candidateBytes > budgetBytes/backlogShare {
		t.Errorf("%d attestations wait in a budget of %d bytes", count, budgetBytes)
	}

	for _, shard := range state.Shards {
		shard.Cut.Seq = maxClaims
	}
	s.pool.ledgerChanged()
	s.pool.unchecked(state)
	if attest(1); len(s.pool.shards[0].candidates) != maxClaims {
		t.Errorf("after a seal the pool keeps %d of one shard's attestations, want %d", len(s.pool.shards[0].candidates), maxClaims)
	}
}

package proposer

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

func TestAttestationsThatWaitKeepToTheBudget(t *testing.T) {
	const shards, poolBytes = 1000, 1000 * 1280
	by := ledger.NodeBoot{Node: 1}
	state := &ledger.State{Nodes: []*ledger.Node{1: {Boot: 1}}}
	for number := range uint32(shards) {
		state.Shards = append(state.Shards, &ledger.Shard{ShardState: wire.ShardState{Shard: number, Members: []wire.Peer{by.Node}}})
	}
	p := newPool(shards, poolBytes)
	attest := func(shards uint32) {
		for seq := range uint64(maxClaims) {
			for number := range shards {
				base := state.Shards[number].Cut
				p.add(state, by, &wire.Attestation{Shard: number, Base: base, Head: wire.Position{Seq: base.Seq + seq + 1}}, 1)
			}
		}
	}
	attest(shards)
	count := 0
	for _, h := range p.shards {
		if count += len(h.candidates); h.candidates[len(h.candidates)-1].Head.Seq != maxClaims {
			t.Fatal("a shard's newest attestation was dropped")
		}
	}
	if (count-shards*ownCandidates)*candidateBytes > poolBytes {
		t.Errorf("%d attestations wait in a budget of %d bytes", count, poolBytes)
	}

	for _, shard := range state.Shards {
		shard.Cut.Seq = maxClaims
	}
	p.ledgerChanged()
	p.unchecked(state)
	if attest(1); len(p.shards[0].candidates) != maxClaims {
		t.Errorf("after a seal the pool keeps %d of one shard's attestations, want %d", len(p.shards[0].candidates), maxClaims)
	}
}

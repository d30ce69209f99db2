package offers

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

func TestT6AnEpochThatDropsTooMuchTakesNothingAndTheNextHasOnlyCalledParts(t *testing.T) {
	for dropped, want := range map[int]bool{maxSubtractions(): true, maxSubtractions() + 1: false} {
		state := &ledger.State{Nodes: []*ledger.Node{nil, {Boot: 1}, {Boot: 1}}}
		state.Shards = []*ledger.Shard{{ShardState: wire.ShardState{Primary: 1, Members: []wire.Peer{1, 2}}}}
		o := &wire.Offers{Epoch: 1, All: wire.Commitment{Terms: make([]curve.Point, 1)}, Units: slices.Repeat([]wire.Unit{wire.UnitOf(wire.Commitment{})}, dropped), List: []wire.Offer{
			{Fingerprint: wire.Fingerprint{1}, Here: 1, Total: 1, Moves: make([]wire.Move, 1)},
			{Part: 1, Fingerprint: wire.Fingerprint{2}, Here: 1, Total: 2, Moves: make([]wire.Move, dropped)},
		}}
		for i := range dropped {
			o.List[1].Moves[i].Unit = uint32(i)
		}
		var b Book
		for _, node := range []wire.Peer{1, 2} {
			b.Hear(state, ledger.NodeBoot{Node: node}, &wire.Attestation{Offers: o}, 0)
		}
		lists, _ := b.Unchecked(state, 1, 0)
		lists[0].Judge(true)
		b.HearBacklog(state, 1, &wire.Backlog{Room: 100}, 0)
		seal := &ledger.Seal{Epoch: 1, Cuts: make([]ledger.Cut, 1)}
		b.Choose(state, seal, func(*ledger.Shard) bool { return false }, func([]uint32, [][]commitment.Report) []int { return nil })
		if cut, crowded := seal.Cuts[0], b.Calls(seal, 0)[0].Crowded; (cut.Second != nil) != want || crowded == want || (cut.Favoured.Of(0) > 0) == want {
			t.Errorf("with %d moves dropped, the cut is %+v, and the next round crowded: %v", dropped, cut, crowded)
		}
	}
}

package offers_test

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/offers"
)

// Each of four nodes leads one shard. Node 1 offers nothing, and both its backups say so in every epoch.
func TestR22APrimaryIsNotBlamedForSealsThatOthersMissedToo(t *testing.T) {
	for name, test := range map[string]struct {
		silent          wire.Peer // the last of the nodes whose offers do not come
		wasLate, blamed bool
	}{
		"alone":                        {1, true, true},
		"with one other, who may lie":  {2, true, true},
		"with two others":              {3, true, false},
		"with two that only seem late": {3, false, true},
	} {
		var book offers.Book
		var state ledger.State
		for node := wire.Peer(1); node <= 4; node++ {
			state.Shards = append(state.Shards, &ledger.Shard{ShardState: wire.ShardState{Shard: uint32(node - 1), Primary: node, Members: []wire.Peer{node, 5, 6}}})
		}
		blamed := false
		for range 8 {
			for node := wire.Peer(1); node <= test.silent; node++ {
				book.HearBacklog(&state, node, &wire.Backlog{WasLate: test.wasLate, Parts: []wire.WaitingPart{{Shard: uint32(node - 1), Work: 2, InRound: true}}}, 0)
			}
			seal := &ledger.Seal{Epoch: state.Epoch + 1}
			book.Choose(&state, seal, nil, nil)
			book.Calls(seal, 0)
			state.Epoch++
			for _, backup := range []wire.Peer{5, 6} {
				blamed = book.HearMiss(&state, backup, wire.Miss{Epoch: state.Epoch}, 3) || blamed
			}
		}
		if blamed != test.blamed {
			t.Errorf("%s: blamed is %v", name, blamed)
		}
	}
}

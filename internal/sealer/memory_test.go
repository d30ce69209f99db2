package sealer

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

func TestPastEpochsKeepToTheBudget(t *testing.T) {
	shards := slices.Repeat([]*ledger.Shard{{}}, 8192)
	for budgetMiB, want := range map[int64]int{164: minHistory, 356: 14, 6000: 32} {
		s := &Sealer{Config: Config{MemoryBytes: budgetMiB << 20}}
		for epoch := range uint64(100) {
			s.history.put(&pastEpoch{number: epoch, view: &view{shards: shards}}, s.historyBytes(shards))
		}
		if got := len(s.history.epochs); got != want {
			t.Errorf("with %d MiB it keeps %d epochs, want %d", budgetMiB, got, want)
		}
	}
}

package sealer

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

func TestPastEpochsKeepToTheBudget(t *testing.T) {
	for _, c := range []struct{ used, budgetMiB, want int }{
		{8192, 164, minHistory}, {8192, 356, 8}, {8192, 6000, 32}, {8192, 0, 32}, {64, 164, 10},
	} {
		shards := make([]*ledger.Shard, 8192)
		copy(shards, slices.Repeat([]*ledger.Shard{{}}, c.used))
		config := Config{MemoryBytes: int64(c.budgetMiB) << 20}
		if got := config.historyEpochs(shards); got != c.want {
			t.Errorf("with %d shards and %d MiB it keeps %d epochs, want %d", c.used, c.budgetMiB, got, c.want)
		}
	}
}

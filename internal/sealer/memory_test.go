package sealer

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/lookups"
	"github.com/shardroot/shardroot/internal/testing/known"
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

func TestKnownPastEpochsFitTheLeastBudget(t *testing.T) {
	shards := slices.Repeat([]*ledger.Shard{{}}, 8192)
	s := Sealer{ledger: &ledger.Ledger{State: ledger.State{Shards: shards}}}
	config := Config{MemoryBytes: s.NeededBytes()}
	pastBytes := lookups.LeastCached * epochBytes(shards)
	var shown error
	if all := workingBytes(shards) + pastBytes; all > config.MemoryBytes {
		shown = fmt.Errorf("it starts with %d MiB, and by its own count takes %d", config.MemoryBytes>>20, all>>20)
	}
	known.Bug(t, "overload-passes-the-least-budget", shown)
}

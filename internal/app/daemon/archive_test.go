package daemon

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/ledger/ledgertest"
)

func TestAnArchivesLagCountsNoTimeForInterimSeals(t *testing.T) {
	r := ledgertest.New(t)
	r.Apply(&ledger.Entry{Amendment: wire.Amendment{Archive: &wire.ArchiveChange{EpochInterval: ledgertest.Interval, Release: true}}})
	state := *r.Seal()
	state.Epoch, state.Interims = 10, wire.Interims{5, 7, 9}
	for next, want := range map[uint64]float64{11: 0, 10: 2, 9: 2, 5: 6, 2: 12, 0: 14} {
		state.Archives = []ledger.Archive{{ArchiveInfo: wire.ArchiveInfo{ArchiveReport: wire.ArchiveReport{Seen: 10, Next: next}}}}
		all := archivesMetrics(&state)
		if got := all[slices.IndexFunc(all, func(m api.Metric) bool { return m.Name == "archives_lag_seconds" })].Value; got != want {
			t.Errorf("an archive that needs epoch %d: got %v s, want %v", next, got, want)
		}
	}
}

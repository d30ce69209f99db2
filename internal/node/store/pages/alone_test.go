package pages_test

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/node/store/budget"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/pages"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
	"github.com/shardroot/shardroot/internal/node/store/storetest"
)

// nothingStored stands in for a disk that has no version. Any other call on it panics.
type nothingStored struct{ pages.Disk }

func (nothingStored) Newest(uint32) *state.Version                    { return nil }
func (nothingStored) Locate(*state.Layer) (*rows.Set, *state.Version) { return nil, nil }
func (nothingStored) Keeps(*state.Layer) bool                         { return true }
func (nothingStored) FoundBadValue(uint32)                            {}

// alone returns pages that have no stored versions beside them.
func alone(tb testing.TB, pageRecords int) *pages.Memory {
	var s *pages.Memory
	db, memory := storetest.NoRows(tb), budget.New(16<<20, 1<<20)
	memory.Rows = db
	s, control := pages.New(pages.Config{
		PageRecords: pageRecords, Disk: nothingStored{}, Budget: memory, ValueBytes: 1 << 20, Grown: func() {}, Log: slog.New(slog.DiscardHandler),
		Source: &gather.Source{
			Params: testOptions(pageRecords, 16, 16).Params, DB: db, Index: nothingStored{},
			Sizes: func(shard uint32) *gather.Sizes { return s.Cache(shard).Sizes() },
		},
	})
	tb.Cleanup(control.Close)
	return s
}

func TestPagesGiveTheSameVersionsWithNoDiskAndNoCache(t *testing.T) {
	s, whole := alone(t, 8), openStore(t, vfs.NewMem(), testOptions(8, 16, 16))
	v, want, random := s.Empty(0, nil, nil), whole.Empty(0, nil, nil), rand.New(rand.NewPCG(1, 2))
	for range 50 {
		writes := tangledWrites(random, 40, 30)
		next, _, err := s.Apply(v, v.Seq()+1, writes)
		check(t, err)
		if v, want = next, seal(t, whole, want, writes); !v.Values().Equal(want.Values()) || v.Totals() != want.Totals() {
			t.Fatalf("batch %d differs from that of a whole store", v.Seq())
		}
		if v.Seq()%2 == 0 {
			s.Cache(0).Empty() // The next batch finds its pages in the unsaved ones.
		}
	}
}

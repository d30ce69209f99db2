package versions_test

import (
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/node/store/state"
	"github.com/shardroot/shardroot/internal/node/store/versions"
)

// Memory only guesses, and the disk puts a wrong guess right, so no other test
// would notice if every guess were wrong.
func TestOlderVersionsAreReadFromMemory(t *testing.T) {
	s := openStore(t, vfs.NewMem(), testOptions(32, 8, 8))
	all, wants := churn(t, s, 60)
	for round := range 2 {
		before := s.Stats()
		for i, sealed := range all {
			if !s.KeepsInMemory(0, sealed.Seq()) {
				t.Fatalf("edit %d is not in memory", sealed.Seq())
			}
			v, err := s.At(0, sealed.Seq())
			check(t, err)
			got := map[string]string{}
			for k := range v.SlotsUsed() {
				p, err := s.PageAt(v, k)
				check(t, err)
				check(t, checkExcerpts(s, v, v.Dir().Slot(k), p))
				for _, r := range p.Records {
					value, err := s.Value(v, r)
					check(t, err)
					got[string(r.Key)] = string(value)
				}
			}
			if !maps.Equal(got, wants[i]) || !v.Values().Equal(sealed.Values()) {
				t.Fatalf("version %d is wrong", v.Seq())
			}
		}
		if after := s.Stats(); after.PageReads != before.PageReads || after.DiskReads > before.DiskReads+20 {
			t.Errorf("round %d: the counts went from %d pages and %d reads to %d and %d, want no page and few reads",
				round, before.PageReads, before.DiskReads, after.PageReads, after.DiskReads)
		}
	}
}

func TestMemoryStaysInItsBudgetAndIsGivenBack(t *testing.T) {
	for _, memoryBytes := range []int64{64 << 10, 16 << 20} {
		options := testOptions(8, 16, 16)
		options.MemoryBytes = memoryBytes
		s := openStore(t, vfs.NewMem(), options)
		all, wants := churn(t, s, 60)
		head := all[len(all)-1]
		if got, err := contents(s, head); err != nil || !maps.Equal(got, wants[len(wants)-1]) {
			t.Errorf("with %d bytes, the last version is wrong (%v)", memoryBytes, err)
		}
		if got := s.Budget().Bytes(); s.Stats().PageCacheBytes == 0 || got > memoryBytes {
			t.Errorf("the store takes %d bytes of %d", got, memoryBytes)
		}
		before := s.Budget().History.Load()
		s.Prune(0, head.Seq(), nil)
		if got := s.Budget().History.Load(); got > before/2 && got > int64((versions.ListIncrements+2)*state.WholeBytes(head)) {
			t.Errorf("history takes %d bytes after the window has passed, and took %d", got, before)
		}
		check(t, s.Drop(0))
		if pages, history := s.Budget().Pages.Load(), s.Budget().History.Load(); pages != 0 || history != 0 {
			t.Errorf("a dropped shard has %d bytes of pages and %d of history", pages, history)
		}
	}
}

package pages_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/node/store/pages"
)

func TestAppendsToAFullShardKeepPagesEven(t *testing.T) {
	const pageRecords, slots, total = 4, 16, 3000
	for _, step := range []int{1, 7, 500} {
		s := openStore(t, vfs.NewMem(), testOptions(pageRecords, slots))
		v := s.Empty(0, nil, nil)
		for n := 0; n < total; n += step {
			v = seal(t, s, v, puts(n, n+step, []byte("v")))
			limit := max(pages.CrowdedPages*pageRecords, pages.CrowdedMeans*int(v.Records())/slots)
			if sizes := pageSizes(t, s, v); slices.Max(sizes) > limit {
				t.Fatalf("%d records, %d at a time: got pages of %v, want at most %d", v.Records(), step, sizes, limit)
			}
		}
		loaded, _, err := s.Load(0)
		check(t, err)
		if !loaded.Values().Equal(v.Values()) || loaded.Records() < total {
			t.Errorf("%d at a time: the disk has %d records, or other pages than memory", step, loaded.Records())
		}
	}
}

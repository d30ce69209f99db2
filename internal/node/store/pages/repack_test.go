package pages_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/node/store/pages"
)

func TestRepackedPagesFitTheSlotsAndGrowOnlyWhenTheyMust(t *testing.T) {
	const pageRecords, slots = 8, 16
	for records := range 5 * pageRecords * slots {
		each := pages.RepackedRecords(records, pageRecords, slots)
		if each*slots < records || each > pageRecords && records <= pageRecords*slots {
			t.Fatalf("%d records go in pages of %d", records, each)
		}
	}
}

func BenchmarkSplit(b *testing.B) {
	const records = 360_000
	options := testOptions(128, 16, 16, 16)
	options.MemoryBytes = 256 << 20
	s := openStore(b, vfs.NewMem(), options)
	v := s.Empty(0, nil, nil)
	for i := 0; i < records; i += 10_000 {
		v = seal(b, s, v, puts(i, i+10_000, make([]byte, 100)))
	}
	tidy(b, s)
	for _, repacks := range []bool{false, true} {
		b.Run(fmt.Sprint("repacks=", repacks), func(b *testing.B) {
			for b.Loop() {
				left, right, err := s.Split(v, v.Seq()+1, numbered(records/2), 1)
				if check(b, err); repacks {
					check(b, s.Repack(left, right))
				}
			}
		})
	}
}

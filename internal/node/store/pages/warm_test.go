package pages_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

func TestWarmLeavesReadersNothingToFetch(t *testing.T) {
	const records = 2000
	valueOf := func(i int) []byte { return fmt.Appendf(nil, "%0100d", i) }
	for _, compacted := range []bool{false, true} {
		s := openStore(t, vfs.NewMem(), testOptions(16, 16, 16))
		v := s.Empty(0, nil, nil)
		// Each batch has some of every page.
		for batch := range 4 {
			var writes []wire.Write
			for i := batch; i < records; i += 4 {
				writes = append(writes, wire.Write{Key: numbered(i), Value: valueOf(i)})
			}
			v = seal(t, s, v, writes)
		}
		if compacted {
			tidy(t, s)
		}
		var pages []int
		for i := range v.SlotsUsed() {
			pages = append(pages, i)
		}
		before := s.Stats().DiskReads
		check(t, s.Warm(v, pages))
		if got := s.Stats().DiskReads - before; got > 20 {
			t.Errorf("compacted %v: warming %d pages took %d reads", compacted, len(pages), got)
		}

		before = s.Stats().DiskReads
		for i := range records {
			l := []store.Lookup{{Version: v, Key: numbered(i)}}
			if s.Look(l)(); l[0].Err != nil || !bytes.Equal(l[0].Value, valueOf(i)) {
				t.Fatalf("key %d: got %q, %v", i, l[0].Value, l[0].Err)
			}
		}
		// The cache's table may lose a value by chance.
		if got := s.Stats().DiskReads - before; got > records/100 {
			t.Errorf("compacted %v: readers made %d reads of the disk", compacted, got)
		}
	}
}

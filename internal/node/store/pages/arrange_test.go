package pages_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// Replicas of different builds must agree on these, so they are pinned.
func TestPageLayout(t *testing.T) {
	x := []byte("x")
	for _, tc := range []struct {
		name      string
		batches   [][]wire.Write
		wantSizes []int
		wantSlots []uint32
	}{
		{"full page", [][]wire.Write{puts(0, 8, x)}, []int{8}, []uint32{0}},
		{"even split", [][]wire.Write{puts(1, 9, x), puts(0, 1, x)}, []int{4, 5}, []uint32{0, 1}},
		{"bulk load leaves room", [][]wire.Write{puts(0, 18, x)}, []int{6, 6, 6}, []uint32{0, 1, 2}},
		{"appending leaves full pages", [][]wire.Write{puts(0, 5, x), puts(5, 9, x), puts(9, 26, x)}, []int{8, 8, 8, 2}, []uint32{0, 1, 2, 3}},
		{"out of slots", [][]wire.Write{puts(0, 100, x), puts(100, 110, x)}, []int{25, 25, 25, 35}, []uint32{0, 1, 2, 3}},
		{"empty page merges", [][]wire.Write{puts(0, 18, x), puts(6, 12, nil)}, []int{6, 6}, []uint32{0, 2}},
		{"sparse pages merge", [][]wire.Write{puts(0, 18, x), puts(8, 16, nil)}, []int{6, 4}, []uint32{0, 1}},
		{"lowest slot is reused", [][]wire.Write{puts(0, 18, x), puts(6, 12, nil), puts(18, 21, x)}, []int{6, 8, 1}, []uint32{0, 2, 1}},
		{"all deleted", [][]wire.Write{puts(0, 24, x), puts(0, 24, nil)}, []int{0}, []uint32{0}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			s := openStore(t, vfs.NewMem(), testOptions(8, 4))
			v := s.Empty(0, nil, nil)
			for _, writes := range tc.batches {
				v = apply(t, s, v, writes)
			}
			if got := pageSizes(t, s, v); !slices.Equal(got, tc.wantSizes) || !slices.Equal(v.Dir().Slots(), tc.wantSlots) {
				t.Errorf("got pages of %v in slots %v, want %v in %v", got, v.Dir().Slots(), tc.wantSizes, tc.wantSlots)
			}
		})
	}
}

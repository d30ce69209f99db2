package state_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/node/store/state"
	"github.com/shardroot/shardroot/internal/node/store/storetest"
)

// The checksums keep the store's FuzzFiles from the parser of page lists.
func FuzzPageLists(f *testing.F) {
	s := storetest.Open(f, vfs.NewMem(), storetest.Options(4, 16))
	before := storetest.Apply(f, s, s.Empty(0, nil, nil), storetest.Puts(0, 9, []byte("x")))
	f.Add(state.WholeList(before), state.AppendIncrement(nil, before, storetest.Apply(f, s, before, storetest.Puts(9, 20, []byte("x")))))
	f.Fuzz(func(_ *testing.T, whole, increment []byte) {
		if dir, values, err := state.Replay(16, 2, func(i int) []byte { return [][]byte{whole, increment}[i] }, nil); err == nil {
			v := state.New(state.SavedLayer(0, 1), dir, values, state.Totals{})
			v.Slot(storetest.Numbered(5))
			v.PageList()
		}
	})
}

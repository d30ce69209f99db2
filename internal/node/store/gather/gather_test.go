package gather_test

import (
	"crypto/sha256"
	"errors"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
	"github.com/shardroot/shardroot/internal/node/store/storetest"
)

// An index has no rows, and says whether it should have.
type index struct{ pruned bool }

func (index) Locate(*state.Layer) (*rows.Set, *state.Version) { return nil, nil }
func (x index) Keeps(*state.Layer) bool                       { return !x.pruned }
func (index) FoundBadValue(uint32)                            {}

func put(key string, seq uint64) rows.Change {
	return rows.Change{Record: page.Record{Key: []byte(key), ValueHash: sha256.Sum256(nil)}, Seq: seq}
}

// twoBatches returns a version of one page, whose digest is that of a and c. Its batches put a and b, and then make some changes.
func twoBatches(params scheme.Params, changes ...rows.Change) *state.Version {
	digest := page.Digest(params, 0, 0, &page.Page{Records: []page.Record{put("a", 1).Record, put("c", 2).Record}})
	top := state.NewLayer(0, &state.Delta{Seq: 1, Below: state.SavedLayer(0, 0), Changes: []rows.Change{put("a", 1), put("b", 1)}})
	top = state.NewLayer(0, &state.Delta{Seq: 2, Below: top, Changes: changes})
	return state.FromList(top, nil, []wire.PageInfo{{Digest: digest}}, state.Totals{})
}

func TestAPageIsCheckedAndLostRowsAreToldFromPrunedOnes(t *testing.T) {
	deletion := rows.Change{Record: page.Record{Key: []byte("b")}, Seq: 2, Deleted: true}
	for name, c := range map[string]struct {
		changes []rows.Change
		index   index
		want    error
	}{
		"whole":  {[]rows.Change{deletion, put("c", 2)}, index{}, nil},
		"lost":   {[]rows.Change{put("c", 2)}, index{}, state.ErrDamaged},
		"pruned": {[]rows.Change{put("c", 2)}, index{pruned: true}, state.ErrNotKept},
	} {
		params := storetest.Options(8, 16).Params
		source := gather.Source{Params: params, DB: storetest.NoRows(t), Index: c.index, Sizes: func(uint32) *gather.Sizes { return new(gather.Sizes) }}
		g, h := source.Gather(twoBatches(params, c.changes...)), gather.NewHasher()
		var records int64
		err := g.EachPage(h, 0, 1, rows.Heads, true, func(_ int, e rows.Entries, _ []rows.Item) error {
			records, _ = e.Totals()
			return nil
		})
		if !errors.Is(err, c.want) || (records == 2) != (c.want == nil) {
			t.Errorf("%s: got %d records and %v, want %v", name, records, err, c.want)
		}
		g.Release()
		h.Release()
	}
}

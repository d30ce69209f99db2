package commitment_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

func TestUpperSumsAndAFamilyGiveTheTopsOpenings(t *testing.T) {
	for _, radices := range [][]int{{5}, {3, 4}, {2, 2, 3, 2}} {
		r := newRegistry(t, scheme.Shape{Top: radices, Lower: []int{2}})
		later := r.top.Update([]commitment.TopChange{{Shard: 1, Lo: []byte("another"), Hi: []byte("range")}})
		for shards := range slices.Chunk(r.shards, r.top.FamilySize()) {
			var family []commitment.TopChange
			for _, shard := range shards {
				family = append(family, change(shard, r.reports[shard]))
			}
			for i, other := range []*commitment.Top{r.Top(), r.top, later} {
				if got, want := other.OpenUnder(r.top.UpperSums(), family, shards), r.top.Open(shards); !reflect.DeepEqual(got, want) {
					t.Errorf("%v, by top %d: the openings of %v differ", radices, i, shards)
				}
			}
		}
	}
}

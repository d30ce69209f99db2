package placement

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/kept"
)

func TestNoSampleSeparatesAKeyFromItsVersions(t *testing.T) {
	key := []byte("k/b")
	bounds, err := SampleBounds(2, [][]byte{[]byte("k/a"), key, kept.Stamp{Epoch: 7}.Of(key), []byte("k/c")})
	if err != nil || slices.ContainsFunc(bounds, kept.StartsVersions) {
		t.Errorf("got %q and %v", bounds, err)
	}
}

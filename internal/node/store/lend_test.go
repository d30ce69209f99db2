package store

import (
	"crypto/sha256"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

func TestLendPageChecksEveryRecordThatIsNotKnown(t *testing.T) {
	s := openStore(t, vfs.NewMem(), testOptions(16, 16))
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, 10, []byte("value")))
	slot, want, tree, err := s.PageTree(v, numbered(0))
	check(t, err)
	known := func(key []byte, valueHash *[sha256.Size]byte, leaf *page.Hash) bool {
		i := want.Find(key)
		return reflect.DeepEqual(want.Records[i], page.Record{Key: key, ValueHash: *valueHash}) && tree.Subtree(i, i+1) == *leaf
	}
	if !s.LendPage(v, 0, known, func(got *page.Page, gotTree page.Tree) {
		if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(gotTree, tree) {
			t.Errorf("got %v, want %v", got, want)
		}
	}) {
		t.Fatal("memory lacks the page")
	}
	for e := s.cache.shard(0).at(slot).entries; len(e) > 0; e = e.Rest() {
		e.Row().Hash()[0] ^= 1
		s.LendPage(v, 0, known, func(*page.Page, page.Tree) { t.Errorf("%s was lent with a flipped bit", e.Key()) })
		e.Row().Hash()[0] ^= 1
	}
}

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

// No key tells what a page's outer fences are, so knowing every record must not vouch for them.
func TestLendPageChecksTheOuterFences(t *testing.T) {
	s := openStore(t, vfs.NewMem(), testOptions(16, 16))
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, 60, []byte("value")))
	lends := func() bool {
		return s.LendPage(v, 1, func([]byte, *[sha256.Size]byte, *page.Hash) bool { return true }, func(*page.Page, page.Tree) {})
	}
	_, _, _, err := s.PageTree(v, v.dir.fence(1))
	if check(t, err); !lends() {
		t.Fatal("memory lacks the page")
	}
	for _, fence := range [][]byte{v.dir.fence(1), v.dir.fence(2)} {
		if fence[len(fence)-1] ^= 1; lends() {
			t.Errorf("the page was lent with the wrong fence %q", fence)
		}
		fence[len(fence)-1] ^= 1
	}
}

package ledger

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestAMirrorIsAHolderUntilFormatSixMakesItACache(t *testing.T) {
	l := started(t)
	l.Format = release.Five
	seal(t, l, nil, Change{Kind: AddCache, Node: 4}, Change{Kind: Relist, Node: 4})
	if n := l.Node(4); len(n.Holds) != 1 || len(n.Cached) > 0 || len(l.Shard(0).Leaving) > 0 {
		t.Fatalf("the mirror holds %v and caches %v, and %v are leaving", n.Holds, n.Cached, l.Shard(0).Leaving)
	}
	apply(t, l, &Entry{format: release.Six})
	if n := l.Node(4); len(n.Holds) > 0 || len(n.Cached) != 1 || l.Shard(0).Follows(4) {
		t.Fatalf("the cache holds %v and caches %v", n.Holds, n.Cached)
	}
	if s := seal(t, l, nil, Change{Kind: Relist, Node: 4}, Change{Kind: AddCache, Node: 4}); len(s.Caches)+len(l.Node(4).Cached) > 0 || len(s.Leaving) != 1 {
		t.Errorf("once it has found its old copy, the caches are %v and %v are leaving", s.Caches, s.Leaving)
	}
}

func TestEachHalfOfASplitKeepsTheCachesThatHaveItsKeys(t *testing.T) {
	for _, c := range []struct{ all, lower, upper []wire.Peer }{
		{[]wire.Peer{4, 5}, []wire.Peer{4}, []wire.Peer{5}},
		{[]wire.Peer{4}, []wire.Peer{4}, []wire.Peer{4}},
	} {
		l := started(t)
		apply(t, l, &Entry{format: release.Six, Reliefs: []FirstCaches{{Caches: c.all}}})
		seal(t, l, nil, Change{Kind: ReserveSplit})
		cut := nextCut(l)
		cut.Split = &Split{Child: 2, At: []byte("g"), Sums: sums(5)}
		if lower, upper := seal(t, l, []Cut{cut}).Caches, l.Shard(2).Caches; !slices.Equal(lower, c.lower) || !slices.Equal(upper, c.upper) {
			t.Errorf("of %v the halves got %v and %v, want %v and %v", c.all, lower, upper, c.lower, c.upper)
		}
	}
}

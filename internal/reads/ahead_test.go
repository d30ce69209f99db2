package reads_test

import (
	"fmt"
	"testing"

	"github.com/shardroot/shardroot/internal/commitment"
	"github.com/shardroot/shardroot/internal/reads/readstest"
	"github.com/shardroot/shardroot/internal/store"
	"github.com/shardroot/shardroot/internal/wire"
)

func anticipate(n *readstest.Node, state *store.Version, data commitment.Point) {
	n.Reads.Anticipate(state, data)
}

func TestAnticipate(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1})
	n := c.Nodes[0]
	key := func(i int) string { return fmt.Sprintf("a%02d", i) }
	setAll := func(value string) (writes []wire.Write) {
		for i := range 40 {
			writes = append(writes, put(key(i), value))
		}
		return writes
	}
	// readAll keeps the shard hot, and returns how many pages its readers had to hash.
	readAll := func(epoch uint64, want string) uint64 {
		before := n.Reads.Counts().PageMisses
		for i := range 160 {
			wantRead(t, c, n, epoch, key(i%40), want)
		}
		return n.Reads.Counts().PageMisses - before
	}
	readAll(c.Seal(setAll("first")...), "first")

	c.Prepared = anticipate
	epoch := c.Seal(setAll("second")...)
	if hashed := readAll(epoch, "second"); hashed != 0 {
		t.Errorf("readers hashed %d pages of an anticipated epoch", hashed)
	}
	readAll(epoch-1, "first")

	// A guess at a batch that is never sealed changes no answer.
	head := n.Heads[0]
	guess, _, err := n.Store.Apply(head, head.Seq()+1, setAll("abandoned"))
	if err != nil {
		t.Fatal(err)
	}
	n.Reads.Anticipate(guess, commitment.Point{})
	readAll(epoch, "second")
	c.Prepared = nil
	if readAll(c.Seal(setAll("third")...), "third") == 0 {
		t.Error("readers hashed no page of an epoch that was not anticipated")
	}
}

func TestLoadedValuesFollowTheirRecords(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1})
	n := c.Nodes[0]
	key := func(i int) string { return fmt.Sprintf("a%03d", i) }
	var writes []wire.Write
	for i := range 200 {
		writes = append(writes, put(key(i), "of "+key(i)))
	}
	epoch := c.Seal(writes...)
	for range 200 {
		wantRead(t, c, n, epoch, key(0), "of a000")
	}
	if !n.Reads.Hot(0) || n.Reads.WantsValues() {
		t.Errorf("after reads of one key: hot %v, wants values %v", n.Reads.Hot(0), n.Reads.WantsValues())
	}
	for i := range 200 {
		wantRead(t, c, n, epoch, key(i), "of "+key(i))
	}
	before, wanted := n.Reads.Counts().CacheBytes, n.Reads.WantsValues()
	if n.Reads.LoadValues(); !wanted || n.Reads.WantsValues() || n.Reads.Counts().CacheBytes <= before {
		t.Errorf("wanted %v, then %v; the cache went from %d to %d bytes", wanted, n.Reads.WantsValues(), before, n.Reads.Counts().CacheBytes)
	}
	next := c.Seal(put(key(7), "new"))
	for i := range 200 {
		wantRead(t, c, n, epoch, key(i), "of "+key(i))
	}
	wantRead(t, c, n, next, key(7), "new")
	wantRead(t, c, n, next, key(8), "of a008")
}

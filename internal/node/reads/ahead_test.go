package reads_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/node/store"
)

func anticipate(n *readstest.Node, state *store.Version, data commitment.Point) {
	for _, job := range n.Reads.Anticipate(state, data) {
		for job() {
		}
	}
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
	// readAll returns how many pages its readers had to hash, and how many slots to open.
	readAll := func(epoch uint64, want string) uint64 {
		before := n.Reads.Counts()
		for i := range 160 {
			wantRead(t, c, n, epoch, key(i%40), want)
		}
		after := n.Reads.Counts()
		return after.PageMisses - before.PageMisses + after.OpeningMisses - before.OpeningMisses
	}
	readAll(c.Seal(setAll("first")...), "first")
	if n.Reads.TakeReadCounts(time.Second / 4); !n.Reads.Hot(0) {
		t.Error("the shard is not hot")
	}

	c.Prepared = anticipate
	epoch := c.Seal(setAll("second")...)
	if made := readAll(epoch, "second"); made != 0 {
		t.Errorf("readers made %d pages and openings of an anticipated epoch", made)
	}
	readAll(epoch-1, "first")

	// A guess at a batch that is never sealed changes no answer.
	head := n.Heads[0]
	guess, _, err := n.Store.Apply(head, head.Seq()+1, setAll("abandoned"))
	if err != nil {
		t.Fatal(err)
	}
	superseded, before := n.Reads.Anticipate(guess, commitment.Point{}), n.Reads.Counts().PageMisses
	n.Reads.Anticipate(guess, commitment.Point{})
	if superseded[0](); n.Reads.Counts().PageMisses != before {
		t.Error("a job went on after a newer guess")
	}
	anticipate(n, guess, commitment.Point{})
	readAll(epoch, "second")
	c.Prepared = nil
	if readAll(c.Seal(setAll("third")...), "third") == 0 {
		t.Error("readers hashed no page of an epoch that was not anticipated")
	}
}

func TestWarmTakesEachReadPageOfAHotShardOnce(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1})
	n := c.Nodes[0]
	epoch := c.Seal(put("a1", "one"), put("a2", "two"))
	for range 100 {
		wantRead(t, c, n, epoch, "a0", absent)
	}
	if n.Reads.Warm(0) != nil {
		t.Error("a shard that is not hot is warmed")
	}
	n.Reads.TakeReadCounts(time.Second / 4)
	job := n.Reads.Warm(0)
	if job == nil {
		t.Fatal("a hot shard is not warmed")
	}
	job()
	before := n.Store.Stats().DiskReads
	if wantRead(t, c, n, epoch, "a2", "two"); n.Store.Stats().DiskReads != before {
		t.Error("a value of a warm page came from the disk")
	}
	if n.Reads.Warm(0) != nil {
		t.Error("a page is warmed twice")
	}
}

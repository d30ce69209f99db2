package reads_test

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

func TestWarmTakesEachReadPageOfAHotShardOnce(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1})
	n := c.Nodes[0]
	epoch := c.Seal(put("a1", "one"), put("a2", "two"), put("a3", "three"))
	for range 100 {
		wantRead(t, c, n, epoch, "a3", "three")
	}
	if n.Reads.Warm(0) != nil {
		t.Error("a shard that is not hot is warmed")
	}
	n.Reads.TakeReadCounts(time.Second / 4)
	wantRead(t, c, n, epoch, "a1", "one")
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

func TestAnIdleNodeCachesTheValuesOfAShardThatItComesToLead(t *testing.T) {
	c := readstest.New(t, readstest.Options{Starts: []string{""}})
	n, idle := c.Nodes[1], func() bool { return true }
	if c.Seal(put("a", "one")); n.Reads.Fill(idle) != nil {
		t.Error("a backup fills its cache")
	}
	c.Tamper = func(notice *wire.Notice) {
		for i := range notice.Shards {
			notice.Shards[i].Primary = n.ID
		}
	}
	epoch := c.Seal()
	if n.Reads.Fill(func() bool { return false }) != nil {
		t.Error("a busy node fills its cache")
	}
	n.Reads.Fill(idle)()
	before := n.Store.Stats().DiskReads
	if wantRead(t, c, n, epoch, "a", "one"); n.Store.Stats().DiskReads != before || n.Reads.Fill(idle) != nil {
		t.Error("a value came from the disk, or is to be cached twice")
	}
}

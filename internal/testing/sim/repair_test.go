package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// slowStore delays each fsync of p's store, and none of its WAL.
func (p *process) slowStore(by time.Duration) { p.Disk.SlowPart, p.Disk.SlowTime = node.StoreDir, by }

// ready returns the shards that p serves.
func (p *process) ready() (shards []uint32) {
	if p.node() == nil {
		return nil
	}
	for _, r := range slices.DeleteFunc(p.node().Reads().Replicas(), func(r httpwire.ReplicaStats) bool { return !r.Ready }) {
		shards = append(shards, r.Shard)
	}
	return shards
}

// Under a steady load such peers never have the newest cut.
func TestARepairFinishesFromPeersWhoseStoresLag(t *testing.T) {
	c := scenario(t, oneShard)
	c.nodes[0].slowStore(c.interval)
	c.nodes[1].slowStore(c.interval)
	c.startWriting(c.interval / 8)
	c.seals(4)
	c.replaceDisk(c.harm(c.nodes[2]), sim.NewFiles())
	c.await("the wiped node to serve", func() bool { return len(c.nodes[2].ready()) == 1 })
	c.writeGap = 0
	c.finish()
}

func TestShardsWithoutAQuorumAreRepairedFirst(t *testing.T) {
	l := fiveByFive
	l.shards = 8
	c := scenario(t, l)
	// The third node has the shards 0, 1, 2, 5, 6 and 7, and shares 2 and 7 with the fifth.
	wiped := c.nodes[2]
	wiped.CoreCount = 2
	c.replaceDisk(c.harm(wiped), sim.NewFiles())
	c.await("the node to start", func() bool { return wiped.node() != nil })
	wiped.slowStore(time.Second)
	repairing := false
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		_, asks := m.(*wire.RepairRequest)
		repairing = repairing || asks
		return false
	}
	c.await("the first repair", func() bool { return repairing })
	c.Blocked = nil
	c.nodes[4].stop()
	c.await("the shared shards", func() bool { return slices.Contains(wiped.ready(), 2) && slices.Contains(wiped.ready(), 7) })
	if got := wiped.ready(); slices.Contains(got, 5) || slices.Contains(got, 6) {
		t.Errorf("the shards %v were repaired by the time that 2 and 7 had a quorum", got)
	}
	c.finish()
}

// The page list is sound and gives the sealed commitment, so only the pages can tell (R10).
func TestALoadedShardServesOnlyOnceItsPagesAreChecked(t *testing.T) {
	c := scenario(t, oneShard)
	p := c.harm(c.nodes[2])
	c.seals(3)
	p.stop()
	for _, path := range p.Disk.Files.Paths() {
		if strings.HasSuffix(path, rows.LogSuffix) || strings.HasSuffix(path, rows.TableSuffix) {
			c.must(p.Disk.Files.FS().Remove(path))
		}
	}
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		_, repairs := m.(*wire.RepairRequest)
		return repairs
	}
	p.JobTime = c.interval // so that the check takes a while
	p.resume()
	if c.RunUntil(16*c.interval, func() bool { return len(p.ready()) > 0 || p.node() != nil && p.node().Status().Ready() }) {
		t.Error("the node serves damaged pages")
	}
	p.JobTime = c.nodes[0].JobTime
	c.finish()
}

func TestShortEpochsDoNotPutARepairOff(t *testing.T) {
	l := oneShard
	l.interval = 400 * time.Millisecond
	c := scenario(t, l)
	c.startWriting(c.interval / 16)
	c.nodes[2].stop()
	c.seals(10)
	c.nodes[2].resume()
	if !c.RunUntil(5*time.Second, func() bool { return len(c.nodes[2].ready()) == 1 }) {
		t.Errorf("the node does not serve\n%s", c.describe())
	}
}

func TestANodeRepairsFirstWhatItIsToLead(t *testing.T) {
	l := oneShard
	l.shards = 6
	c := scenario(t, l)
	wiped := c.nodes[2] // It is to lead the shards 2 and 5.
	c.replaceDisk(c.harm(wiped), sim.NewFiles())
	c.await("the node to start", func() bool { return wiped.node() != nil })
	wiped.slowStore(c.interval)
	c.await("two shards", func() bool { return len(wiped.ready()) >= 2 })
	if got := wiped.ready(); !slices.Equal(got, []uint32{2, 5}) {
		t.Errorf("it repaired the shards %v first", got)
	}
}

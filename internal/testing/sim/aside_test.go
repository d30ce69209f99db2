package sim_test

import (
	"fmt"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// In these scenarios reads fail for so long that nodes set their stores aside.

// spoilSectors has p fail to read some of its files, under any link. A file that takes the name of one lies elsewhere.
func (c *cluster) spoilSectors(p *process, paths ...string) {
	p.harmedAt = c.Now()
	c.failCalls([]*process{p}, lapses[0], "", 100)
	replaced := map[string]bool{}
	p.Disk.Fault = func(call sim.Call, path string) error {
		if call == sim.Create {
			replaced[strings.TrimSuffix(path, durable.TempSuffix)] = true
		} else if call == sim.Read && slices.Contains(paths, ownPath(path)) && !replaced[path] {
			return lapses[0].err
		}
		return nil
	}
}

// seemOutOfReach also fails the calls by which p tells a bad sector from that, so that it waits for store.Lasting.
func (p *process) seemOutOfReach() {
	fault := p.Disk.Fault
	p.Disk.Fault = func(call sim.Call, path string) error {
		if call == sim.Stat && strings.Contains(string(debug.Stack()), "store.Patience(") {
			return syscall.EIO
		}
		return fault(call, path)
	}
}

// storeFiles returns those of p's own store whose paths contain part.
func (p *process) storeFiles(part string) []string {
	return slices.DeleteFunc(p.Disk.Files.Paths(), func(path string) bool {
		return filepath.Base(filepath.Dir(path)) != node.StoreDir || !strings.Contains(path, part)
	})
}

// asideFiles returns those that p has set aside and whose paths contain part.
func (p *process) asideFiles(part string) []string {
	return slices.DeleteFunc(p.Disk.Files.Paths(), func(path string) bool { return ownPath(path) == path || !strings.Contains(path, part) })
}

func (c *cluster) awaitAside(p *process) {
	c.t.Helper()
	c.await("a folder that is set aside", func() bool { return p.node() != nil && p.node().Status().FoldersAside > 0 })
}

func (c *cluster) awaitNoneAside() {
	c.t.Helper()
	c.await("the end of the folders that were set aside", func() bool {
		c.Run(c.interval)
		return !slices.ContainsFunc(c.nodes, func(p *process) bool {
			return p.node() == nil || p.node().Status().FoldersAside > 0 || len(p.asideFiles("")) > 0
		})
	})
}

// All three start into the failure, with the last cut only in their WALs. Nothing but their own folders can repair them.
func TestEveryMemberSetsItsStoreAsideAndLosesNothing(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/16); seed++ {
		for i, part := range []string{".table", ".rows", ".steps", ""} {
			t.Run(fmt.Sprint(seed, part), func(t *testing.T) {
				t.Parallel()
				f := newFragile(t, 4*seed+uint64(i))
				f.splits = f.Chance(30)
				f.putSome()
				for _, p := range f.nodes {
					if f.spoilSectors(p, p.storeFiles(part)...); f.Chance(75) {
						f.crashOf(p)()
					}
				}
				f.writeFor(5 * time.Second)
				f.Run(store.Lasting)
				for range 3 {
					f.writeFor(f.UpTo(10 * time.Second))
					f.crashOf(pick(f.cluster, f.nodes))()
				}
				f.losesNothing()
			})
		}
	}
}

// Any files fail on any nodes, from any moment and some only at times. They come back in parts, amid writes, pins and crashes.
func TestStoresThatAreSetAsideAtRandomLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/8); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFragile(t, seed)
			f.splits = f.Chance(30)
			spoil := func(p *process) {
				percent, often := pick(f.cluster, []int{5, 30, 100}), pick(f.cluster, []int{100, 100, 100, 70})
				f.spoilSectors(p, slices.DeleteFunc(p.storeFiles(""), func(string) bool { return !f.Chance(percent) })...)
				fault := p.Disk.Fault
				p.Disk.Fault = func(call sim.Call, path string) error {
					if err := fault(call, path); err != nil && f.Chance(often) {
						return err
					}
					return nil
				}
			}
			pins := []uint64{f.pinned}
			for range 1 + f.Rand.IntN(2) {
				f.writeFor(2 * time.Second)
				if f.Chance(70) && f.leadingSealer() != nil {
					pins = append(pins, f.pin(f.epoch()))
				}
				for _, p := range f.nodes {
					if f.writeFor(f.UpTo(3 * time.Second)); f.Chance(80) {
						spoil(p)
					}
					if f.Chance(50) {
						f.crashOf(p)()
					}
				}
				f.writeFor(5 * time.Second)
				f.Run(store.Lasting - 15*time.Second)
				for range 6 {
					switch p := pick(f.cluster, f.nodes); f.Rand.IntN(5) {
					case 0:
						p.Disk.CrashAfter(1+f.Rand.IntN(100), f.crashOf(p))
					case 1:
						f.crashOf(p)()
					case 2:
						p.Disk.Fault = nil
					}
					f.writeFor(f.UpTo(10 * time.Second))
				}
			}
			f.losesNothing()
			f.awaitNoneAside()
			f.awaitPins()
			for _, pin := range pins {
				f.membersProve(pin)
			}
		})
	}
}

// Each node has another bad table, for good. None may wait for the others.
func TestThreeBadSectorsAreRepairedAndTheirFoldersGo(t *testing.T) {
	t.Parallel()
	f := newFragile(t, *firstSeed)
	for i, p := range f.nodes {
		tables := p.storeFiles(".table")
		f.spoilSectors(p, tables[i*len(tables)/3])
		p.Kill()
	}
	f.awaitAside(f.nodes[0])
	f.everyReplicaServes()
	f.awaitNoneAside()
	f.membersProve(f.pinned)
	f.losesNothing()
}

func TestARunningNodeTellsOfItsFailingReadsAndThenSetsItsStoreAside(t *testing.T) {
	t.Parallel()
	f := newFragile(t, *firstSeed)
	p, boots := f.nodes[0], f.nodes[0].boots
	f.spoilSectors(p, p.storeFiles(".table")...)
	p.seemOutOfReach()
	f.writeFor(20 * time.Second)
	f.Run(store.Lasting - 30*time.Second)
	if got := p.node().Status().ReadsFailingFor; got < store.Lasting-30*time.Second || p.boots > boots {
		t.Fatalf("the node tells of %v of failures, and has started %d times", got, p.boots-boots)
	}
	f.awaitAside(p)
	f.everyReplicaServes()
	f.awaitNoneAside()
	if p.boots != boots+1 {
		t.Errorf("it took %d starts, want 1", p.boots-boots)
	}
	f.membersProve(f.pinned)
}

func TestANodeStartsWhateverErrorItsDiskGives(t *testing.T) {
	t.Parallel()
	for _, l := range []lapse{{sim.Read, syscall.ETIMEDOUT}, {sim.Open, syscall.ESTALE}, {sim.Stat, syscall.EBADMSG}} {
		for _, part := range []string{".wal", "root.", "/past/", ".steps"} {
			t.Run(fmt.Sprint(l, part), func(t *testing.T) {
				c := scenario(t, oneShard)
				p := c.harm(c.nodes[2])
				p.stop()
				bad := slices.DeleteFunc(p.Disk.Files.Paths(), func(path string) bool { return !strings.Contains(path, part) })
				c.failCalls([]*process{p}, l, "", 100)
				p.Disk.Fault = func(call sim.Call, path string) error {
					if call == l.call && slices.Contains(bad, ownPath(path)) {
						return l.err
					}
					return nil
				}
				if p.resume(); part == ".steps" {
					c.Run(store.Lasting)
				}
				c.everyReplicaServes()
				c.put(keyName(0))
				c.finish()
			})
		}
	}
}

// An older pin keeps node 3 listed after the shard has left it, since node 2 cannot say that it has that. Nothing repairs its copy.
func TestAFormerHolderThatIsDamagedDeletesItsFolder(t *testing.T) {
	l := oneShard
	l.nodes, l.window = 4, 4
	l.planner = func(c *cluster) sealer.Planner { return plannerFunc(c.move) }
	c := scenario(t, l)
	p, pin := c.nodes[2], c.pin(c.epoch())
	c.put(keys(0, keyCount)...)
	c.seals(62) // The WAL lets go of the batches.
	p.stop()
	c.mover = p.ID
	c.await("the move", func() bool { return slices.Contains(c.shard().Leaving, p.ID) })
	c.mover = 0
	c.isolate(2)
	c.spoilSectors(p, slices.Concat(p.storeFiles(".rows"), p.storeFiles(".table"))...)
	p.resume()
	c.Run(store.Lasting - 10*time.Second)
	c.awaitAside(p)
	if c.awaitNoneAside(); !slices.Contains(c.shard().Leaving, p.ID) {
		t.Error("the node has been released")
	}
	c.heal()
	c.membersProve(pin)
}

// It has written nothing since its start, so no sync tells it.
func TestAnIdleNodeStartsAgainOnceItsStoreIsRemoved(t *testing.T) {
	c := scenario(t, oneShard)
	p := c.harm(c.nodes[2])
	c.seals(62) // The WAL lets go of the batches.
	p.Kill()
	c.everyReplicaServes()
	c.failCalls([]*process{p}, lapse{sim.Open, syscall.ENOENT}, "", 0)
	boots := p.boots
	c.must(p.Disk.Files.FS().RemoveAll(filepath.Join(dataDir, node.StoreDir)))
	c.await("a start", func() bool { return p.boots > boots })
	c.finish()
}

// Node 3 was released while it was away. It has the last copy, and only in the folder that it has set aside.
func TestAShardThatOnlyAFolderHasIsFound(t *testing.T) {
	l := oneShard
	l.nodes, l.window = 4, 4
	l.planner = func(c *cluster) sealer.Planner { return plannerFunc(c.move) }
	c := scenario(t, l)
	c.seals(62) // The WAL lets go of the batches.
	p := c.nodes[2]
	p.stop()
	c.mover = p.ID
	c.await("the release", func() bool { return !slices.Contains(c.shard().Holders(), p.ID) })
	c.mover = 0
	for _, id := range c.shard().Members {
		c.replaceDisk(c.process(id), sim.NewFiles())
	}
	c.spoilSectors(p, p.storeFiles("")...)
	p.resume()
	c.Run(store.Lasting + 30*time.Second)
	c.awaitAside(p)
	boots := p.boots
	p.Disk.Fault = nil
	c.everyReplicaServes()
	if c.awaitNoneAside(); p.boots > boots {
		t.Error("it took a restart")
	}
	c.finish()
}

// The disk has no room for a repair until the folder has gone, and the folder would otherwise wait for that repair.
func TestAFullDiskGivesUpAFolderOnlyIfOthersHoldItsShardsAndPins(t *testing.T) {
	t.Parallel()
	f := newFragile(t, *firstSeed)
	p, other, then := f.nodes[0], f.nodes[1], f.epochs[f.pinned].shards[0]
	f.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		r, ok := m.(*wire.RepairRequest)
		return ok && r.Shard == then.Shard && r.Seq == then.Cut.Seq
	}
	p.stop()
	tables := p.storeFiles(".table")
	f.spoilSectors(p, append(p.storeFiles(".rows"), tables[len(tables)/4], tables[len(tables)/2], tables[len(tables)-1])...)
	p.Disk.FreeBytes = func() uint64 {
		if len(p.asideFiles(".table")) > 0 {
			return 8 << 20
		}
		return 1 << 30
	}
	other.stop()
	p.resume()
	f.Run(store.Lasting)
	f.awaitAside(p)
	keeps := func(when string, want func(kept int) bool) {
		t.Helper()
		if f.seals(20); !want(len(p.asideFiles(".table"))) {
			t.Fatalf("%s, the folder has %d of %d tables", when, len(p.asideFiles(".table")), len(tables))
		}
	}
	keeps("while one other member holds the shards", func(kept int) bool { return kept == len(tables) })
	f.replaceDisk(other, sim.NewFiles())
	other.resume()
	keeps("while one shard's pin has one copy", func(kept int) bool { return 0 < kept && kept < len(tables) })
	f.Blocked = nil
	f.everyReplicaServes()
	f.awaitNoneAside()
	f.membersProve(f.pinned)
}

// A start does not read those values, and the copy of the upper half does.
func TestABadSectorAmongTheValuesOfASplitKeepsNoNodeDown(t *testing.T) {
	t.Parallel()
	f := newFragile(t, *firstSeed)
	p := f.nodes[2]
	f.put(keyName(keyCount/2 - 1))
	f.seals(2)
	bad := p.storeFiles(".rows")
	f.spoilSectors(p, bad...)
	fault := p.Disk.Fault
	p.Disk.Fault = func(call sim.Call, path string) error {
		if call == sim.Read && p.node() == nil && ownPath(path) == path {
			return nil
		}
		return fault(call, path)
	}
	f.splits = true
	f.await("the split", func() bool { return len(f.current) == 3 })
	f.Run(store.Lasting)
	f.everyReplicaServes()
	if p.boots > 1+len(bad) {
		t.Errorf("the node started %d times, want once for the split and at most once for each file", p.boots)
	}
	f.losesNothing()
}

// A read that meets the sector fails as a whole, as over a network, so the bytes before it can be read by themselves.
func TestABadSectorInsideTheWALCostsNoFurtherStart(t *testing.T) {
	t.Parallel()
	for name, percent := range map[string]int{"always": 100, "mostly": 90} {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, oneShard)
			p := c.harm(c.nodes[2])
			p.stop()
			c.failCalls([]*process{p}, lapses[0], "", 0)
			for _, path := range p.Disk.Files.Paths() {
				if strings.HasSuffix(path, ".wal") {
					p.Disk.Files.FailReads(path, 1, c.Rand, c.failing(percent))
				}
			}
			c.Run(c.interval)
			boots := p.boots
			p.resume()
			if c.Run(time.Minute); p.boots > boots {
				t.Errorf("the node ended itself %d times", p.boots-boots)
			}
			c.everyReplicaServes()
		})
	}
}

// failing returns a fault that gives EIO to some percentage of the reads.
func (c *cluster) failing(percent int) func() error {
	return func() error {
		if c.Chance(percent) {
			return syscall.EIO
		}
		return nil
	}
}

// The node's probe of a sector succeeds now and then, but no compaction or repair, which takes many reads.
func TestSectorsThatReadNowAndThenAreSetAside(t *testing.T) {
	t.Parallel()
	f := newFragile(t, *firstSeed)
	p := f.harm(f.nodes[2])
	f.failCalls([]*process{p}, lapses[0], "", 0)
	for _, path := range p.storeFiles(".table") {
		p.Disk.Files.FailReads(path, 1<<30, f.Rand, func() error {
			if f.Chance(10) && strings.Contains(string(debug.Stack()), ".Failing(") {
				return nil
			}
			return syscall.EIO
		})
	}
	p.seemOutOfReach()
	f.writeFor(20 * time.Second)
	f.Run(store.Lasting - 30*time.Second)
	if got := p.node().Status(); got.ReadsFailingFor < store.Lasting/2 || got.FoldersAside > 0 {
		t.Errorf("the node tells of %v of failures, and of %d folders", got.ReadsFailingFor, got.FoldersAside)
	}
	f.awaitAside(p)
	f.Run(store.Lasting)
	f.awaitPins()
	f.membersProve(f.pinned)
}

// The world fails the test if the node goes on (R13).
func TestAFailedFsyncEndsANodeThatMakesOrDeletesAFolder(t *testing.T) {
	t.Parallel()
	for _, part := range []string{"failing", store.AsideDir} {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			f := newFragile(t, *firstSeed)
			p, failed := f.nodes[0], false
			f.spoilSectors(p, p.storeFiles(".table")...)
			fault := p.Disk.Fault
			p.Disk.Fault = func(call sim.Call, path string) error {
				if call == sim.Sync && !failed && p.node() != nil && strings.Contains(path, part) {
					failed = true
					return syscall.EIO
				}
				return fault(call, path)
			}
			f.writeFor(20 * time.Second)
			f.Run(store.Lasting - 30*time.Second)
			f.await("the fsync", func() bool { return failed })
			f.Run(f.interval)
			f.losesNothing()
		})
	}
}

// Each node takes the failure for a bad sector, and no repair brings back the epochs that needed the file.
func TestAFileThatEveryMemberGaveUpCostsNoEpochOnceItReadsAgain(t *testing.T) {
	t.Parallel()
	for _, part := range []string{".table", ".rows", ".steps"} {
		t.Run(part, func(t *testing.T) {
			l := checkpointing()
			l.window = 400
			c := scenario(t, l)
			first := c.epoch()
			for i := range 12 {
				c.put(keys(8*i, 8*i+8)...)
			}
			c.put(keyName(0))
			last := c.epoch()
			c.seals(62) // The WAL lets go of the batches.
			for _, p := range c.nodes {
				files := p.storeFiles(part)
				c.spoilSectors(p, files[len(files)-min(len(files), 3):]...)
				p.Kill()
			}
			for _, p := range c.nodes {
				c.awaitAside(p)
			}
			c.Run(10 * time.Second)
			c.heal()
			c.put(keyName(1))
			c.everyReplicaServes()
			for epoch := first; epoch <= last; epoch++ {
				for _, p := range c.nodes {
					c.serves(p, c.recount(epoch, c.epochs[epoch].shards[0]))
					for key := 0; key < keyCount; key += 5 {
						c.serves(p, c.keyAt(epoch, keyName(key)))
					}
				}
			}
		})
	}
}

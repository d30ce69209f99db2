package sim_test

import (
	"fmt"
	"path"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
)

const largeBytes = 32 << 10

// roomLayout has the memory for batches of large values, and a window that soon passes.
func roomLayout() layout {
	l := oneShard
	l.window, l.memoryBytes = 4, 4<<20
	return l
}

// writeAll seals a changed write to each key.
func (c *cluster) writeAll(change func(*wire.Write)) {
	for first := 0; first < keyCount; first += 8 {
		var writes []*write
		c.await(fmt.Sprint("writes from key ", first), func() bool {
			writes = writes[:0]
			for _, key := range keys(first, first+8) {
				writes = append(writes, c.newWrite(key, change))
				c.submit(shardOf(c.current, key).Primary, writes[len(writes)-1])
			}
			return c.RunUntil(3*c.interval, writes[len(writes)-1].decided)
		})
	}
}

func large(w *wire.Write)   { w.Value = append(w.Value, make([]byte, largeBytes)...) }
func deleted(w *wire.Write) { w.Delete, w.Value = true, nil }

func (p *process) storeBytes() (total int64) {
	fs, dir := p.Disk.Files.FS(), path.Join(dataDir, node.StoreDir)
	names, _ := fs.List(dir)
	for _, name := range names {
		if info, err := fs.Stat(path.Join(dir, name)); err == nil {
			total += info.Size()
		}
	}
	return total
}

// fillAt has p be full while its store is over a size. It then has the room to compact, and no more.
func (c *cluster) fillAt(p *process, limitBytes int64) {
	p.Disk.FreeBytes = func() uint64 {
		if p.storeBytes() > limitBytes {
			return 16 << 20
		}
		return 1 << 30
	}
	c.await("the node to be full", func() bool { return p.node().Status().Stuck })
}

func TestASplitWaitsUntilEveryMemberHasRoomForIt(t *testing.T) {
	t.Parallel()
	for _, id := range []wire.Peer{1, 3} {
		t.Run(id.String(), func(t *testing.T) {
			c, split := splitting(t)
			c.writeAll(large)
			c.seals(24)
			// That is a little more than it needs to be in service, and less than half of the shard.
			p := c.process(id)
			p.Disk.FreeBytes = func() uint64 { return 32<<20 + 1<<20 }
			c.seals(3)
			before := c.epoch()
			c.After(10*c.interval, func() { p.Disk.FreeBytes = nil })
			if split(); c.epoch() < before+10 || p.node().Status().Stuck {
				t.Errorf("the shard split after %d epochs, before there was room", c.epoch()-before)
			}
			c.putToEachShard()
		})
	}
}

func TestAFullNodeThatRestartsFreesItsOldValues(t *testing.T) {
	c := scenario(t, roomLayout())
	p := c.nodes[2]
	// A pin keeps the old values until the restart, and its copy from being dropped afterwards.
	pins := []uint64{c.put(keyName(0))[0].answer.Epoch}
	c.sealers[0].sealer().Amend(wire.Amendment{Pin: pins})
	c.writeAll(large)
	held := []uint64{c.epoch()}
	c.sealers[0].sealer().Amend(wire.Amendment{Pin: held})
	c.writeAll(large)
	c.fillAt(p, keyCount*largeBytes*3/2)
	p.stop()
	c.put(keyName(0))
	c.sealers[0].sealer().Amend(wire.Amendment{Unpin: held})
	c.put(keyName(0))
	p.resume()
	c.await("it to come back", func() bool { return c.caughtUp(p) })
}

func TestAFullNodeGivesUpAStaleCopyOnlyIfThatLosesNothing(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"deleted", "still needed", "pinned", "one other holder"} {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, roomLayout())
			p := c.nodes[2]
			if c.writeAll(large); name == "pinned" {
				c.sealers[0].sealer().Amend(wire.Amendment{Pin: []uint64{c.epoch()}})
			}
			c.seals(2)
			c.fillAt(p, keyCount*largeBytes/2)
			if name == "one other holder" {
				c.isolate(p.ID)
			}
			c.writeAll(map[bool]func(*wire.Write){true: large, false: deleted}[name == "still needed"])
			if name == "one other holder" {
				c.nodes[1].stop()
				c.Blocked = nil
			}
			kept := !c.RunUntil(30*c.interval, func() bool { return p.storeBytes() < keyCount*largeBytes/2 })
			if kept != (name != "deleted") {
				t.Fatalf("the node has kept its copy: %v", kept)
			} else if !kept {
				c.everyReplicaServes()
			}
		})
	}
}

package sim_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// edit changes each of p's files that has a suffix, or deletes it if change gives nil.
func (c *cluster) edit(p *process, suffix string, change func([]byte) []byte) {
	c.rotten[p.ID], p.harmedAt = true, c.Now()
	fs := p.Disk.Files.FS()
	for _, path := range slices.DeleteFunc(p.Disk.Files.Paths(), func(path string) bool { return !strings.HasSuffix(path, suffix) }) {
		data, err := durable.ReadFile(fs, path)
		if c.must(err); change(bytes.Clone(data)) == nil {
			c.must(fs.Remove(path))
		} else {
			c.must(durable.WriteFile(fs, path, change(data)))
		}
	}
}

// A store that has lost its newest steps looks like one that is only behind.
func TestDamageThatAStartFindsIsCounted(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func([]byte) []byte{
		"none":      func(data []byte) []byte { return data },
		"a hole":    func(data []byte) []byte { copy(data[100:], "junk"); return data },
		"zeros":     func(data []byte) []byte { clear(data[len(data)/2:]); return data },
		"cut short": func(data []byte) []byte { return data[:len(data)/2] },
		"deleted":   func([]byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, oneShard)
			p := c.nodes[2]
			c.put(keys(0, keyCount)...)
			c.seals(62) // A checkpoint comes.
			p.stop()
			c.put(keyName(1))
			c.put(keyName(2))
			c.edit(p, ".steps", change)
			c.finish()
			c.seals(1)
			if got := p.node().Status().Damaged; (got > 0) != (name != "none") {
				t.Errorf("the node counts damage %d times", got)
			}
		})
	}
}

func TestStepsThatWereLostSinceTheLastCheckpointAreCounted(t *testing.T) {
	c := scenario(t, oneShard)
	p := c.nodes[2]
	c.seals(2)
	p.stop()
	c.edit(p, ".steps", func(data []byte) []byte { clear(data[len(data)/2:]); return data })
	c.finish()
	if c.seals(1); p.node().Status().Damaged == 0 {
		t.Error("the node counts no damage")
	}
}

// Some file systems discard a file's blocks before its deletion is durable.
func TestADeletedFileThatAPowerCutBringsBackIsNoDamage(t *testing.T) {
	t.Parallel()
	for _, part := range []string{".table", ".rows", ".steps", ".wal"} {
		t.Run(part, func(t *testing.T) {
			l := checkpointing()
			l.window, l.idLife = 4, 4*l.interval
			c := scenario(t, l)
			p := c.nodes[2]
			var files *sim.Files
			var deleted string
			p.Disk.Fault = func(call sim.Call, path string) error {
				if call == sim.Remove && strings.Contains(path, part) && files == nil && slices.Contains(p.Disk.Files.Paths(), path) {
					files, deleted = p.Disk.Files.Clone(), path
					c.After(0, p.stop)
				}
				return nil
			}
			for files == nil {
				c.put(keys(0, keyCount)...)
			}
			c.replaceDisk(p, files)
			c.edit(p, deleted, func(data []byte) []byte {
				clear(data[len(data)/8 : len(data)/4])
				clear(data[len(data)-8:])
				return data
			})
			c.finish()
			if c.seals(1); p.node().Status().Damaged > 0 {
				t.Error("the node counts damage")
			}
		})
	}
}

func TestDamageToTheWALIsCounted(t *testing.T) {
	c := scenario(t, oneShard)
	p, w := c.nodes[2], c.put(keyName(1))[0]
	c.put(keyName(2))
	p.stop()
	c.edit(p, ".wal", func(data []byte) []byte { return bytes.ReplaceAll(data, w.Value, make([]byte, len(w.Value))) })
	c.finish()
	if c.seals(1); p.node().Status().Damaged == 0 {
		t.Error("the node counts no damage")
	}
}

func TestALoneReplicaMendsAFlippedBit(t *testing.T) {
	c := scenario(t, oneShard)
	p, w := c.nodes[0], c.put(keyName(1))[0]
	c.seals(62) // The WAL lets go of it.
	p.heldDown = true
	p.Kill() // A power cut could bring the WAL back.
	for _, other := range c.nodes[1:] {
		other.stop()
	}
	c.edit(p, ".table", func(data []byte) []byte {
		if at := bytes.Index(data, w.Value); at >= 0 {
			data[at] ^= 4
		}
		return data
	})
	p.resume()
	c.serves(p, c.keyAt(c.epoch(), w.Key))
	if c.seals(1); p.node().Status().Damaged == 0 {
		t.Error("the bit did no damage")
	}
}

func TestAShardThatWasDeletedAndReturnsIsNoDamage(t *testing.T) {
	c, change := changing(t)
	p := c.nodes[3]
	change(ledger.AddLearner, p.ID)
	c.seals(62) // A checkpoint comes.
	change(ledger.Dismiss, p.ID)
	c.await("its release", func() bool { return !slices.Contains(c.shard().Holders(), p.ID) })
	c.seals(3)
	p.stop()
	change(ledger.AddLearner, p.ID)
	p.resume()
	c.await("its repair", func() bool { return p.node() != nil && p.node().Status().Repairs > 0 })
	if c.seals(1); p.node().Status().Damaged > 0 {
		t.Error("the node counts damage")
	}
}

func TestAStaleCopyThatWasGivenUpIsNoDamage(t *testing.T) {
	c := scenario(t, roomLayout())
	p := c.nodes[2]
	c.writeAll(large)
	c.seals(62) // A checkpoint comes.
	c.fillAt(p, keyCount*largeBytes/2)
	c.writeAll(deleted)
	c.blockRepairsTo(c.shard().Cut.Seq)
	c.await("it to give up its copy", func() bool { return p.storeBytes() < keyCount*largeBytes/2 })
	c.seals(2)
	p.Kill()
	c.Blocked = nil
	c.everyReplicaServes()
	if c.seals(1); p.node().Status().Damaged > 0 {
		t.Error("the node counts damage")
	}
}

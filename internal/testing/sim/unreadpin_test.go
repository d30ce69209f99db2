package sim_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// Node 1 has the only copy of the newest cut, and starts without reading it. Node 2 could give it an old pin.
func TestAnOldPinDoesNotOutrankAStoreThatCannotBeRead(t *testing.T) {
	c := scenario(t, oneShard)
	last, behind, lost := c.nodes[0], c.nodes[1], c.nodes[2]
	c.pin(c.epoch())
	c.seals(3)
	behind.stop()
	w := c.put(keys(0, keyCount)...)[0]
	c.seals(62) // The WAL lets go of the batches.
	last.stop()
	c.replaceDisk(lost, sim.NewFiles())
	c.failCalls([]*process{last}, lapses[0], "pages", 100)
	behind.resume()
	c.seals(3)
	// Peers that have yet to be heard count as well for a moment.
	c.Blocked = func(_, to wire.Peer, m wire.Message) bool {
		_, pulses := m.(*wire.Replicate)
		return pulses && to == last.ID
	}
	last.resume()
	c.seals(10)
	c.heal()
	c.serves(last, c.keyAt(c.epoch(), w.Key))
	c.finish()
}

// The node has missed the pinned cut, and its copy must neither wait for the bad sector nor go bad when that reads again.
func TestASkippedPinIsCopiedBesideABadSector(t *testing.T) {
	t.Parallel()
	for _, part := range []string{".table", ".rows"} {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			f := newFragile(t, *firstSeed)
			p := f.nodes[2]
			f.putSome()
			p.stop()
			f.startWriting(f.interval / 20)
			f.seals(3)
			pinned := f.epoch()
			f.pin(pinned)
			f.seals(8)
			f.writeGap = 0
			bad := slices.DeleteFunc(p.Disk.Files.Paths(), func(path string) bool { return !strings.HasSuffix(path, part) })
			f.failCalls([]*process{p}, lapses[0], bad[0], 100)
			p.resume()
			for _, s := range f.epochs[pinned].shards {
				f.await("the pin's copy", func() bool {
					f.Run(f.interval)
					return f.ask(p, f.recount(pinned, s)) == nil
				})
			}
			f.heal()
			f.unharmedStoresAreWhole()
			f.losesNothing()
		})
	}
}

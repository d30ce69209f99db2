package sim_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// In these scenarios node 2 is replaced, and the shard stands still for some epochs. Its members
// then lose those, so node 2 has their last copy, which it has no way to know at first (R12).

// outliveNode2 plays that, and returns the last of those epochs, which it may pin.
func (c *cluster) outliveNode2(pinned bool) (epoch uint64) {
	c.mover = 2
	c.await("the move", func() bool { return slices.Contains(c.shard().Leaving, 2) })
	c.mover = 0
	c.seals(8)
	if epoch = c.epoch(); pinned {
		c.pin(epoch)
	}
	c.blockRepairsTo(c.shard().Cut.Seq)
	for range wire.MaxEarlier + 2 {
		c.put(keyName(1))
	}
	c.wipeNodes(1, 3, 4)
	return epoch
}

func (c *cluster) node2IsReleased() {
	c.t.Helper()
	c.await("node 2 to be released", func() bool { return len(c.shard().Leaving) == 0 })
}

func TestAFormerHolderStaysWhileItMayHaveAPin(t *testing.T) {
	type story struct {
		away, back func(*cluster)
		mayReplay  bool // and then give the members the pin
	}
	// Node 2 asks the same question twice at once, for the pinned cut and for the missed one, in either order.
	// The sealers answer only one. So in one of the two stories it knows of the pin and cannot replay it.
	answerOnly := func(question int) story {
		return story{
			away: func(c *cluster) {
				c.nodes[2].stop()
				c.seals(2)
				c.stopAfter(func(wire.Attestation) bool { return true })
				c.put(keyName(1))
				c.onSend = nil
				c.nodes[2].resume()
			},
			back: func(c *cluster) {
				asked := 0
				c.Blocked = func(from, _ wire.Peer, m wire.Message) bool {
					if _, asks := m.(*wire.EpochRequest); !asks || from != 2 {
						return false
					}
					asked++
					return asked != question
				}
			},
			mayReplay: true,
		}
	}
	for name, test := range map[string]story{
		"that it has yet to replay, first":  answerOnly(1),
		"that it has yet to replay, second": answerOnly(2),
		"that it cannot read": {
			away: func(c *cluster) {
				c.put(keys(0, keyCount)...)
				c.seals(62) // The WAL lets go of the batches.
				c.nodes[1].stop()
			},
			back: func(c *cluster) { c.failCalls(c.nodes[1:2], lapses[0], "pages", 100) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := splittingWithWindow(t, 30)
			test.away(c)
			pin := c.outliveNode2(true)
			c.seals(c.window)
			test.back(c)
			c.nodes[1].resume()
			c.seals(c.window)
			copied := test.mayReplay && c.health().Pins[0].Short == 0
			if !copied && !slices.Contains(c.shard().Leaving, 2) {
				t.Errorf("node 2 was released, and the pins are %+v", c.health().Pins)
			}
			c.heal()
			c.node2IsReleased()
			c.awaitPins()
			c.membersProve(pin)
		})
	}
}

func TestAFormerHolderStaysWhileItsLastCutIsInTheWindow(t *testing.T) {
	c, _ := splittingWithWindow(t, 40)
	c.put(keyName(1))
	epoch := c.outliveNode2(false)
	c.await("the window to pass the move", func() bool { return c.epoch() >= epoch+c.window-3 })
	c.serves(c.nodes[1], c.keyAt(epoch, keyName(1)))
	c.node2IsReleased()
}

// changing returns a cluster with two spare nodes, and a function that changes a node's part in shard 0.
func changing(t *testing.T) (c *cluster, change func(ledger.ChangeKind, wire.Peer)) {
	var next []ledger.Change
	l := shortWindow()
	l.nodes = 5
	l.planner = func(*cluster) sealer.Planner {
		return plannerFunc(func(*ledger.State, *health.Tracker) []ledger.Change { return next })
	}
	c = scenario(t, l)
	return c, func(kind ledger.ChangeKind, p wire.Peer) {
		changed := c.shard().ChangedEpoch
		next = []ledger.Change{{Kind: kind, Generation: c.shard().Generation, Node: p}}
		c.await("the change", func() bool { return c.shard().ChangedEpoch > changed })
		next = nil
	}
}

func TestAFormerHolderThatStaysHoldsUpNoOther(t *testing.T) {
	c, change := changing(t)
	change(ledger.AddLearner, 4)
	c.pin(c.epoch())
	change(ledger.Dismiss, 4)
	change(ledger.Relist, 5)
	if got := c.shard().Leaving; !slices.Equal(got, []wire.Peer{4, 5}) {
		t.Fatalf("%v are leaving", got)
	}
	c.await("the release of node 5 alone", func() bool { return slices.Equal(c.shard().Leaving, []wire.Peer{4}) })
}

// Nobody repairs a former holder, so it must not stay unsure of a cut that it never had.
func TestADamagedFormerHolderIsAwaitedOnlyForItsOwnCuts(t *testing.T) {
	for name, own := range map[string]bool{"its own": true, "a later one": false} {
		t.Run(name, func(t *testing.T) {
			c, _ := splittingWithWindow(t, 40)
			p, w := c.nodes[1], c.put(keyName(2))[0]
			c.seals(62) // The WAL lets go of the batches.
			p.stop()
			c.edit(p, ".table", func(data []byte) []byte { return bytes.ReplaceAll(data, w.Value, make([]byte, len(w.Value))) })
			last := c.epoch()
			if !own {
				c.put(keyName(1))
			}
			c.outliveNode2(true)
			p.resume()
			c.seals(2)
			_ = c.ask(p, c.keyAt(last, w.Key))
			c.await("the damage to be found", func() bool { return p.node().Status().Damaged > 0 })
			c.seals(c.window)
			if awaited, leaving := c.health().Awaited, c.shard().Leaving; (len(awaited) > 0) != own || (len(leaving) > 0) != own {
				t.Errorf("%+v are awaited, and %v are leaving", awaited, leaving)
			}
		})
	}
}

// The shard has left node 3, and its members lose their disks. Node 3 has the last cut
// only in its WAL, and starts while its disk fails the reads of the rest.
func TestAFormerHolderReplaysItsWALOnceItsDiskReadsAgain(t *testing.T) {
	for name, test := range map[string]struct {
		files         []string
		aside, pinned bool
	}{
		"set aside":         {files: []string{""}, aside: true},
		"set aside, pinned": {files: []string{""}, aside: true, pinned: true},
		"rows set aside":    {files: []string{".rows", ".table"}, aside: true},
		"rows, briefly":     {files: []string{".rows", ".table"}},
	} {
		t.Run(name, func(t *testing.T) {
			l := oneShard
			l.nodes, l.window = 4, 4
			l.planner = func(c *cluster) sealer.Planner { return plannerFunc(c.move) }
			c := scenario(t, l)
			p := c.nodes[2]
			if test.pinned {
				c.pin(c.epoch())
			}
			c.leaveLastCutInWAL(p)
			c.await("the move", func() bool { return slices.Contains(c.shard().Leaving, p.ID) })
			if !test.pinned {
				c.await("the release", func() bool { return !slices.Contains(c.shard().Holders(), p.ID) })
			}
			c.mover = 0
			for _, id := range c.shard().Members {
				c.replaceDisk(c.process(id), sim.NewFiles())
			}
			var failing []string
			for _, part := range test.files {
				failing = append(failing, p.storeFiles(part)...)
			}
			c.spoilSectors(p, failing...)
			p.resume()
			if c.Run(30 * time.Second); test.aside {
				c.Run(store.Lasting)
				c.awaitAside(p)
			}
			p.Disk.Fault = nil
			c.Run(2 * time.Minute)
			c.must(c.ask(c.nodes[0], c.recount(c.epoch()-1, c.shard())))
		})
	}
}

// leaveLastCutInWAL cuts p's power before it hears of a write's seal, and begins to move the shard off it.
func (c *cluster) leaveLastCutInWAL(p *process) {
	c.seals(62) // The WAL lets go of the earlier batches.
	c.Blocked = func(_, to wire.Peer, m wire.Message) bool {
		_, notice := m.(*wire.Notice)
		return notice && to == p.ID
	}
	c.put(keyName(0))
	p.stop()
	c.Blocked, c.mover = nil, p.ID
}

package sim_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// These scenarios check that a pin survives what a record survives (R16).

// pinNew writes to some keys, and pins the epoch of that.
func (c *cluster) pinNew(keys ...[]byte) uint64 {
	c.put(keys...)
	return c.pin(c.epoch())
}

func (c *cluster) pin(epoch uint64) uint64 {
	c.t.Helper()
	c.leadingSealer().sealer().Amend(wire.Amendment{Pin: []uint64{epoch}})
	c.await("the pin", func() bool { return slices.Contains(c.leadingSealer().sealer().State().Pins, epoch) })
	return epoch
}

// health returns the leading sealer's Status, once the nodes have had time to report.
func (c *cluster) health() (status *wire.Status) {
	c.t.Helper()
	c.seals(2)
	c.Run(c.interval / 2)
	p := c.nodes[slices.IndexFunc(c.nodes, func(p *process) bool { return p.node() != nil })]
	c.serves(p, func(s *reads.Service) (err error) {
		status, err = s.Status()
		return err
	})
	return status
}

// awaitPins waits, as an operator would, until every pin is said to have all its copies.
func (c *cluster) awaitPins() {
	c.t.Helper()
	c.everyReplicaServes()
	for deadline := c.Now() + patience; ; {
		status := c.health()
		if !slices.ContainsFunc(status.Pins, func(p wire.PinStatus) bool { return p.Short > 0 }) {
			return
		} else if c.Now() > deadline {
			c.t.Fatalf("at %v: the pins still lack copies: %+v\n%s", c.Now(), status.Pins, c.describe())
		}
	}
}

// membersProve requires that today's members of each shard of the epochs have all its records.
func (c *cluster) membersProve(epochs ...uint64) {
	c.t.Helper()
	for _, epoch := range epochs {
		for _, then := range c.epochs[epoch].shards {
			for _, id := range shardOf(c.current, then.Lo).Members {
				if err := c.ask(c.process(id), c.recount(epoch, then)); err != nil {
					c.t.Errorf("%v lacks shard %d at the pinned epoch %d: %v", id, then.Shard, epoch, err)
				}
			}
		}
	}
}

func (c *cluster) wipe(p *process) {
	p.harmedAt = c.Now()
	c.replaceDisk(p, sim.NewFiles())
}

// blockRepairsTo keeps every node from copying the given batch.
func (c *cluster) blockRepairsTo(seq uint64) {
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		r, ok := m.(*wire.RepairRequest)
		return ok && r.Seq == seq
	}
}

func shortWindow() layout {
	l := oneShard
	l.window = 8
	return l
}

func TestPinsSurviveDisksReplacedInTurn(t *testing.T) {
	l := shortWindow()
	l.shards = 2
	c := scenario(t, l)
	pins := []uint64{c.pin(c.epoch()), c.pinNew(keys(0, 30)...), c.pinNew(keys(20, 70)...)}
	c.startWriting(c.interval / 8)
	c.seals(l.window + 18)
	for _, p := range c.nodes {
		c.wipe(p)
		c.awaitPins()
	}
	c.seals(l.window + 18)
	c.finish()
	c.membersProve(pins...)
}

func TestAReplicaCopiesAPinThatARepairSkipped(t *testing.T) {
	c := scenario(t, oneShard)
	c.nodes[2].stop()
	for range 8 {
		c.put(keys(0, 10)...)
	}
	skipped := c.epoch() - 2
	c.nodes[2].resume()
	c.everyReplicaServes()
	if c.ask(c.nodes[2], c.keyAt(skipped, keyName(0))) == nil {
		t.Fatal("the repair skipped nothing")
	}
	c.pin(skipped)
	c.awaitPins()
	c.membersProve(skipped)
}

func TestAReplicaKeepsAPinWhoseNoticeItMissed(t *testing.T) {
	l := oneShard
	l.window = 20
	c := scenario(t, l)
	c.Blocked = func(from, to wire.Peer, _ wire.Message) bool { return from.IsSealer() && to == 3 }
	var pins []uint64
	for range 9 {
		pins = append(pins, c.put(keyName(1))[0].answer.Epoch)
	}
	// It must keep its own copy, and gets no other.
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		_, repairs := m.(*wire.RepairRequest)
		return repairs
	}
	for _, epoch := range pins[1:4] {
		c.pin(epoch)
	}
	c.put(keyName(1))
	c.seals(l.window + 18)
	c.membersProve(pins[1:4]...)
}

// The lower half moves to a new node, and every disk is replaced. It answers for the upper half's keys too.
func TestAPinFromBeforeASplitSurvives(t *testing.T) {
	l := shortWindow()
	l.nodes = 4
	split := false
	l.planner = func(c *cluster) sealer.Planner {
		return plannerFunc(func(s *ledger.State, h *health.Tracker) []ledger.Change {
			if shard := s.Shard(0); split && len(shardsOf(s)) == 1 && shard.SplitTo == 0 {
				return []ledger.Change{{Kind: ledger.ReserveSplit, Generation: shard.Generation}}
			}
			return c.move(s, h)
		})
	}
	c := scenario(t, l)
	pin, key := c.pin(c.epoch()), keyName(keyCount-1)
	split = true
	c.startWriting(c.interval / 4)
	c.await("the split", func() bool { return len(c.current) == 2 })
	c.mover = 3
	c.await("the move", func() bool { return len(c.shard().Leaving) > 0 })
	c.mover = 0
	for _, p := range c.nodes {
		c.wipe(p)
		c.awaitPins()
	}
	c.seals(l.window + 18)
	c.finish()
	c.membersProve(pin)
	if err := c.ask(c.nodes[3], c.keyAt(pin, key)); err != nil {
		t.Errorf("the lower half's new member refuses a key of the upper half: %v", err)
	}
	named := refusalOf(c.ask(c.nodes[2], c.keyAt(pin, key))).Nodes
	if !slices.ContainsFunc(named, func(n httpwire.Node) bool { return n.ID == 4 }) {
		t.Errorf("a member of only the upper half names %v, and not the lower half's new member", named)
	}
}

func TestDamageInAPinnedEpochIsMended(t *testing.T) {
	c := scenario(t, shortWindow())
	old := c.put(keyName(1))[0]
	pin := c.pin(old.answer.Epoch)
	c.put(keyName(1))
	c.seals(62) // The WAL lets go of it.
	spoil := func(p *process) {
		c.rotten[p.ID], p.harmedAt = true, c.Now()
		fs := p.Disk.Files.FS()
		for _, path := range p.Disk.Files.Paths() {
			data, _ := durable.ReadFile(fs, path) // Some are deleted, if not yet durably.
			if strings.Contains(path, node.StoreDir) && bytes.Contains(data, old.Value) {
				f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified) // The node may have it open.
				c.must(err)
				_, err = f.WriteAt(bytes.ReplaceAll(data, old.Value, bytes.Repeat([]byte{'?'}, len(old.Value))), 0)
				c.must(errors.Join(err, f.Sync(), f.Close()))
			}
		}
	}
	// Nobody reads the epoch. A start finds the damage on the first two nodes, and the scrub on the last.
	for i, p := range c.nodes {
		if i < 2 {
			p.heldDown = true
			p.Kill()
		}
		spoil(p)
		p.resume()
		c.await(fmt.Sprint(p.ID, " to find the damage"), func() bool { return p.node() != nil && p.node().Status().Damaged > 0 })
		c.awaitPins()
	}
	c.membersProve(pin)
}

func TestAShardWithoutAQuorumDoesNotWaitForPins(t *testing.T) {
	c := scenario(t, shortWindow())
	pin := c.pin(c.epoch())
	c.blockRepairsTo(c.shard().Cut.Seq)
	c.put(keyName(1))
	c.nodes[1].stop()
	c.seals(3)
	c.wipe(c.nodes[2])
	c.put(keyName(2))

	status := c.health()
	if want := []wire.PinStatus{{Epoch: pin, Short: 1}}; !slices.Equal(status.Pins, want) || !status.Shards[0].CopiesPin {
		t.Errorf("with one copy, the pins are %+v and the shard is %+v, want %+v", status.Pins, status.Shards[0], want)
	}
	if want := []wire.ScarceEpoch{{Node: 2, Epoch: pin, Pinned: true}, {Node: 3, Epoch: pin, Pinned: true}}; !slices.Equal(status.Awaited, want) {
		t.Errorf("%+v are awaited, want %+v", status.Awaited, want)
	}
	c.finish()
	c.awaitPins()
	c.membersProve(pin)
}

func TestAPinWithNoCopyIsReportedAndNotAwaited(t *testing.T) {
	c := scenario(t, shortWindow())
	pin := c.pin(c.epoch())
	seq := c.shard().Cut.Seq
	c.put(keyName(1))
	c.blockRepairsTo(seq)
	for _, p := range c.nodes {
		c.wipe(p)
		c.everyReplicaServes()
	}
	c.seals(c.window)
	if status := c.health(); !slices.Equal(status.Pins, []wire.PinStatus{{Epoch: pin, Short: 1, Lost: 1}}) || len(status.Awaited) > 0 || status.Shards[0].CopiesPin {
		t.Errorf("the pins are %+v, the shard is %+v, and %+v are awaited", status.Pins, status.Shards[0], status.Awaited)
	}
}

func TestOnlyTheWindowsLastCopyIsAwaited(t *testing.T) {
	c := scenario(t, oneShard)
	c.blockScarceCopies()
	c.startWriting(c.interval / 8)
	c.seals(c.window)
	awaited := func(after string, want int) {
		t.Helper()
		c.everyReplicaServes()
		if got := c.health().Awaited; len(got) != want {
			t.Errorf("after %s, %+v are awaited, want %d", after, got, want)
		}
	}
	for _, p := range c.nodes {
		p.stop()
		c.seals(7)
		p.resume()
		awaited(fmt.Sprint("the restart of ", p.ID), 0)
	}
	c.seals(c.window)
	c.wipe(c.nodes[0])
	awaited("one new disk", 0)
	c.wipe(c.nodes[1])
	awaited("two new disks", 2)
	c.seals(c.window)
	awaited("a window", 0)
}

// An operator pins epochs of the window amid the seeds' faults, splits and moves.
func TestPinsAmidRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/2); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := randomLayout(seed)
			planner := l.planner
			l.planner = func(c *cluster) sealer.Planner {
				own := planner(c)
				return plannerFunc(func(s *ledger.State, h *health.Tracker) []ledger.Change {
					if epoch := c.before(s.Epoch); c.writeGap > 0 && c.Chance(30) {
						c.After(0, func() {
							if s := pick(c, c.sealers).sealer(); s != nil {
								s.Amend(wire.Amendment{Pin: []uint64{epoch}})
							}
						})
					}
					return own.Plan(s, h)
				})
			}
			c := runLayout(t, seed, l)
			c.finish()
			c.seals(min(c.window, 8) + 17) // A shard is pruned once in 16 epochs.
			harmed := slices.ContainsFunc(c.nodes, func(p *process) bool { return p.harmedAt != 0 })
			for _, pin := range c.leadingSealer().sealer().State().Pins {
				for _, then := range c.epochs[pin].shards {
					// The faults do not wait for pins, so disks that were harmed may have had every copy.
					if harmed && !slices.ContainsFunc(c.nodes, func(p *process) bool { return c.ask(p, c.recount(pin, then)) == nil }) {
						continue
					}
					for seat := range 3 {
						for deadline := c.Now() + patience; ; c.seals(1) {
							p := c.process(shardOf(c.current, then.Lo).Members[seat])
							if err := c.ask(p, c.recount(pin, then)); err == nil {
								break
							} else if c.Now() > deadline {
								t.Fatalf("%v lacks shard %d at the pinned epoch %d: %v\n%s", p.ID, then.Shard, pin, err, c.describe())
							}
						}
					}
				}
			}
		})
	}
}

func TestAPinIsNotCopiedIntoANodesLastRoom(t *testing.T) {
	c := scenario(t, oneShard)
	p := c.nodes[2]
	p.stop()
	for range 8 {
		c.put(keyName(0))
	}
	skipped := c.epoch() - 2
	p.Disk.FreeBytes = func() uint64 { return 120 << 20 }
	p.resume()
	c.everyReplicaServes()
	c.pin(skipped)
	c.seals(4)
	if status := c.health(); status.Pins[0].Short != 1 {
		t.Errorf("with no room to spare, the pins are %+v", status.Pins)
	}
	p.Disk.FreeBytes = nil
	c.awaitPins()
}

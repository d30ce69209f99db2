package sim_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file holds the seeds in which shards merge. The model needs no rule for what a merge does:
// it changes no record, and the readers see to that.

type mergers struct {
	// The clients write only busyKeys keys from firstBusy on, unless that is zero. So other shards can rest.
	firstBusy, busyKeys int
	// numbers has the last record of each shard number that has been used.
	numbers        map[uint32]*ledger.Shard
	merged, reused int
}

func (m *mergers) busyKey(i int) int {
	if m.busyKeys == 0 {
		return i
	}
	return (m.firstBusy + i%m.busyKeys) % keyCount
}

// wander moves the busy keys now and then, until writeGap is zero.
func (c *cluster) wander() {
	if c.firstBusy, c.busyKeys = c.Rand.IntN(keyCount), 4+c.Rand.IntN(keyCount/3); c.writeGap != 0 {
		c.After(c.UpTo(40*c.interval), c.wander)
	}
}

func (c *cluster) busyTxn() *txn {
	var ops []wire.Op
	for _, i := range c.Rand.Perm(c.busyKeys)[:1+c.Rand.IntN(4)] {
		op := c.unchanged(keyName(c.busyKey(i)))
		if op.Kind = pick(c, []wire.OpKind{wire.OpPut, wire.OpPut, wire.OpDelete}); c.Chance(70) {
			op.Condition, op.ValueHash = wire.Always, wire.Hash{}
		}
		ops = append(ops, op)
	}
	return c.newTxn(ops...)
}

// followMerges counts the merges of a new epoch. It requires that a number is freed only once no provable
// epoch has it (M5), and that its next shard starts above the last (M6).
func (c *cluster) followMerges(s *ledger.State) {
	if c.numbers == nil {
		c.numbers = map[uint32]*ledger.Shard{}
	}
	for i, now := range s.Shards {
		last := c.numbers[uint32(i)]
		switch {
		case last == nil:
		case now == nil:
			for epoch, e := range c.epochs {
				if s.Provable(uint64(epoch)) && slices.ContainsFunc(e.shards, func(s *ledger.Shard) bool { return s.Shard == last.Shard }) {
					c.Failf("M5: the number %d is spare in epoch %d, though epoch %d has it", i, s.Epoch, epoch)
				}
			}
		case now.Absorbed() && !last.Absorbed():
			c.merged++
			c.Tell("shard %d is absorbed", i)
		case last.Absorbed() && !now.Absorbed():
			if c.reused++; now.Cut.Seq <= last.Cut.Seq || now.Generation <= last.Generation {
				c.Failf("M6: shard %d starts at batch %d, and the last with its number ended at %d", i, now.Cut.Seq, last.Cut.Seq)
			}
		}
		if now != nil {
			c.numbers[now.Shard] = now
		}
	}
}

// withMerges adds splits and merges at random to a Planner's own changes, and now and then a write to a shard that is to be absorbed.
func withMerges(planner func(*cluster) sealer.Planner) func(*cluster) sealer.Planner {
	return func(c *cluster) sealer.Planner {
		own := planner(c)
		return plannerFunc(func(s *ledger.State, h *health.Tracker) []ledger.Change {
			// A shard that keeps splitting never merges.
			changes := slices.DeleteFunc(own.Plan(s, h), func(h ledger.Change) bool {
				return h.Kind == ledger.ReserveSplit && c.Chance(70) || h.Kind == ledger.ReserveMerge && c.writeGap == 0
			})
			for _, shard := range shardsOf(s) {
				if c.writeGap == 0 {
					break
				}
				change := ledger.Change{Kind: ledger.ReserveMerge, Shard: shard.Shard, Generation: shard.Generation}
				if shard.Absorbs != nil && c.Chance(10) {
					c.After(c.UpTo(c.interval), func() { c.persist(c.newWrite(c.keyIn(s.Shard(shard.Absorbs.Shard), '!'))) })
				}
				if c.Chance(6) {
					change.Kind = ledger.CancelMerge
				} else if c.Chance(24/len(c.current) - 2) {
					change.Kind = ledger.ReserveSplit
				}
				changes = append(changes, change)
			}
			return changes
		})
	}
}

// forgeMerges has a node add, drop or change a record in each merge that it sends. Some holders lie about theirs too.
func forgeMerges(c *cluster, p *process) func() {
	how := c.Rand.IntN(3)
	c.Replied = func(m wire.Message) {
		if contents, ok := m.(*wire.Contents); ok && c.Chance(30) {
			forgeContents(contents, how)
		}
	}
	c.rewrite(p.ID, func(_ wire.Peer, m *wire.Replicate, _ func(*wire.Replicate)) {
		for i := range m.Batches {
			var b wire.Batch
			if codec.Decode(m.Batches[i].Raw, &b) == nil && b.Merge() != nil {
				forgeContents(&b.Merge().Contents, how)
				m.Batches[i].Raw = codec.Append(nil, &b)
				c.noteBatch(m.Batches[i].Raw)
				c.batches[sha256.Sum256(m.Batches[i].Raw)].forged = true
			}
		}
	})
	return func() { c.Blocked = nil }
}

func forgeContents(m *wire.Contents, how int) {
	switch p := &m.Pages[0]; {
	case len(p.Records) == 0 || how == 0 && !bytes.Equal(p.Records[0].Key, p.Lo):
		p.Records = slices.Insert(p.Records, 0, wire.WholeRecord{Key: p.Lo})
	case how == 1:
		p.Records = p.Records[1:]
	default:
		p.Records[0].Value = append(slices.Clip(p.Records[0].Value), '!')
	}
}

// pinAWhile pins an epoch of the window.
func pinAWhile(c *cluster, _ *process) func() {
	epochs := []uint64{c.epoch() - c.Rand.Uint64N(min(c.epoch(), c.window)+1)}
	amend := func(a wire.Amendment) {
		if s := pick(c, c.sealers).sealer(); s != nil {
			s.Amend(a)
		}
	}
	amend(wire.Amendment{Pin: epochs})
	c.After(c.UpTo(30*c.interval), func() { amend(wire.Amendment{Unpin: epochs}) })
	return nil
}

// forLong makes a fault last for about as long as it takes to free a number and use it again.
func forLong(f fault) fault {
	return func(c *cluster, p *process) func() {
		if c.Chance(70) {
			return nil
		}
		undo := f(c, p)
		c.After(c.UpTo(60*c.interval), func() {
			if c.writeGap != 0 {
				undo()
			}
		})
		return nil
	}
}

func mergingLayout(seed uint64) layout {
	l := randomLayout(seed)
	l.merges, l.planner, l.moreEpochs = true, withMerges(l.planner), 80
	l.shards, l.nodes = 4+int(seed%5), l.nodes+int(seed%3)
	l.interval, l.idLife, l.window = 2*time.Second, 12*time.Second, min(l.window, 20)
	l.moreFaults = [][]fault{
		nil, {pinAWhile}, {forgeMerges}, {forLong(restoreOldDisk)}, {forLong(faults[1])}, {pinAWhile, forLong(restoreOldDisk)}, {crashAtAMerge},
	}[seed%7]
	l.prelude = func(c *cluster) {
		if seed%11 < 2 {
			c.keepHistory(pick(c, []string{"k", "k3"}), 0)
		}
		c.After(c.UpTo(10*c.interval), c.wander)
	}
	return l
}

// crashAtAMerge ends a node at about the time when a merge that it has attested is stored.
func crashAtAMerge(c *cluster, _ *process) func() {
	c.onSend = func(from, _ wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Report); ok && slices.ContainsFunc(r.Attestations, func(a wire.Attestation) bool { return a.Merges }) && c.Chance(40) {
			crashInsideAJob(c, c.process(from))
		}
	}
	return nil
}

// absorbedShardsAreFound requires that a key's present holders lead a reader to a proof
// at each provable epoch at which another shard had the key (R16).
func (c *cluster) absorbedShardsAreFound() {
	provable := func(epoch int) bool { return c.leadingSealer().sealer().State().Provable(uint64(epoch)) }
	for epoch, e := range c.epochs {
		for _, then := range e.shards {
			for deadline := c.Now() + 2*c.interval; provable(epoch) && c.numbers[then.Shard].Absorbed(); c.Run(c.interval / 4) {
				if c.mayBeLost(uint64(epoch), then.Lo) || c.referred(pick(c, shardOf(c.current, then.Lo).Members), uint64(epoch), then.Lo) {
					break
				} else if c.Now() > deadline && provable(epoch) {
					c.t.Fatalf("R16: no referral leads to shard %d at epoch %d\n%s", then.Shard, epoch, c.describe())
				}
			}
		}
	}
}

func TestSeedsWithMerges(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/2); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := runLayout(t, seed, mergingLayout(seed))
			if seed%2 == 0 {
				c.finish()
				c.absorbedShardsAreFound()
			}
			t.Logf("%d epochs, %d merges, %d numbers reused, %d writes acknowledged, %d transactions",
				c.epoch(), c.merged, c.reused, c.acknowledged, len(c.taken))
		})
	}
}

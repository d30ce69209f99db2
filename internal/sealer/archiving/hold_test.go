package archiving

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

const mib, gib = 1 << 20, 1 << 30

// held is what the state of holding has beyond its usual window.
var held = wire.Epochs{First: 100, End: 200}

// holding returns a state in which node 1 has shard 0, and node 2 has none.
func holding() *ledger.State {
	s := &ledger.State{
		Nodes:  []*ledger.Node{nil, {PeerInfo: wire.PeerInfo{ID: 1}, Holds: []uint32{0}}, {PeerInfo: wire.PeerInfo{ID: 2}}},
		Shards: []*ledger.Shard{{ShardState: wire.ShardState{Leaving: []wire.Peer{1}}}, {}},
	}
	s.Epoch, s.WindowEpochs, s.HeldEpochs = 210, 10, 100
	return s
}

// copies answers alike for every shard.
type copies struct{ afterHold, early bool }

func (c copies) MayRelease(s *ledger.State, _ *ledger.Shard, _ wire.Peer) bool {
	return c.afterHold && s.HeldEpochs == 0
}

func (c copies) MayReleaseEarly(*ledger.State, *ledger.Shard, wire.Peer) bool { return c.early }

func TestAHoldLeavesADiskHalfOfItsRoom(t *testing.T) {
	type disk struct{ marginBytes, heldBytes int64 }
	for name, epochs := range map[string][]disk{ // Only the last ends the hold.
		"half":                        {{600 * mib, 0}, {301 * mib, 299 * mib}, {300 * mib, 300 * mib}},
		"a large disk":                {{1000 * gib, 0}, {100 * gib, 900 * gib}, {8 * gib, 992 * gib}, {7 * gib, 993 * gib}},
		"a small disk":                {{2 * mib, 0}, {mib + 1, mib - 1}, {mib, mib}},
		"another file has filled it":  {{gib, 0}, {mib, 2 * mib}, {0, 2 * mib}, {0, 31 * mib}, {0, 32 * mib}},
		"a node that refuses already": {{-100 * mib, 99 * mib}, {-100 * mib, 100 * mib}},
	} {
		var j Judge
		got := slices.IndexFunc(epochs, func(d disk) bool {
			j.Hear(1, &wire.HoldCost{Epochs: held, DiskBytes: d.heldBytes, FreeBytes: d.marginBytes + 128*mib, Margins: []int64{d.marginBytes}})
			return j.Review(holding(), copies{}).EndFor == 1
		})
		if got != len(epochs)-1 {
			t.Errorf("%s: the hold ends at index %d of %v, want the last", name, got, epochs)
		}
	}
}

// A disk loses 160 KiB in each beat, until it is at its limit. The hold's size wavers between the reports of one beat.
func TestAHoldIsJudgedByWholeBeatsHoweverOftenItIsReported(t *testing.T) {
	const beats, lostBytes = 30, 160 << 10
	for _, reports := range []int64{1, 2, 4} {
		for grownBytes, want := range map[int64]bool{lostBytes / 5: false, lostBytes * 3 / 10: false, lostBytes * 4 / 10: true, lostBytes: true} {
			var j Judge
			ends := false
			for i := range beats*reports + 1 {
				beat, marginBytes := i/reports, beats*lostBytes-i*lostBytes/reports
				j.Hear(1, &wire.HoldCost{
					Epochs:    wire.Epochs{First: held.First, End: held.End + uint64(beat)},
					DiskBytes: beat*grownBytes + i%reports, FreeBytes: marginBytes + 96*mib, Margins: []int64{marginBytes},
				})
				ends = ends || j.Review(holding(), copies{}).EndFor == 1
			}
			if ends != want {
				t.Errorf("with %d reports and %d bytes of growth in a beat, the hold ends: %v, want %v", reports, grownBytes, ends, want)
			}
		}
	}
}

func TestTheHoldEndsOnlyIfThatHelpsAndNothingGentlerWould(t *testing.T) {
	short := wire.HoldCost{Epochs: held, DiskBytes: 10 * mib, Margins: []int64{-10 * mib}}
	with := func(change func(*wire.HoldCost)) wire.HoldCost {
		cost := short
		change(&cost)
		return cost
	}
	leftover := with(func(c *wire.HoldCost) { c.DiskBytes, c.Leftovers = mib, []wire.Leftover{{DiskBytes: 9 * mib}} })
	outgrown := wire.HoldCost{Epochs: held, OutgrownBytes: mib, Leftovers: []wire.Leftover{{MemoryBytes: mib}}}
	for name, test := range map[string]struct {
		from            wire.Peer
		cost            wire.HoldCost
		copies          copies
		absorbed        bool
		ends, isRelieve bool
	}{
		"a node":                       {from: 1, cost: short, ends: true},
		"a sealer":                     {from: wire.Sealer(2), cost: short, ends: true},
		"a node without shards":        {from: 2, cost: short},
		"a word from long ago":         {from: 1, cost: with(func(c *wire.HoldCost) { c.Epochs.End -= 10 })},
		"a word of an earlier hold":    {from: 1, cost: with(func(c *wire.HoldCost) { c.Epochs.First = 0 })},
		"a shard that cannot go":       {from: 1, cost: leftover},
		"one that can go early":        {from: 1, cost: leftover, copies: copies{true, true}, isRelieve: true},
		"one that goes with the hold":  {from: 1, cost: leftover, copies: copies{true, false}, ends: true},
		"one that was absorbed":        {from: 1, cost: leftover, absorbed: true, ends: true},
		"one that does not exist":      {from: 1, cost: with(func(c *wire.HoldCost) { c.DiskBytes, c.Leftovers = 0, []wire.Leftover{{Shard: 9, DiskBytes: gib}} })},
		"one that has been released":   {from: 1, cost: with(func(c *wire.HoldCost) { c.Leftovers = []wire.Leftover{{Shard: 1}} })},
		"an outgrown node":             {from: 1, cost: outgrown, copies: copies{true, true}, isRelieve: true},
		"steps that memory can spare":  {from: 1, cost: wire.HoldCost{Epochs: held, MemoryBytes: mib, MostMemoryBytes: mib}},
		"steps that it cannot spare":   {from: 1, cost: wire.HoldCost{Epochs: held, MemoryBytes: mib + 1, MostMemoryBytes: mib}, ends: true},
		"records that outgrow a node":  {from: 1, cost: wire.HoldCost{Epochs: held, OutgrownBytes: 1}},
		"a disk that gives no figures": {from: wire.Sealer(1), cost: wire.HoldCost{Epochs: held, DiskBytes: gib}},
	} {
		s := holding()
		if test.absorbed {
			s.Shards[0].AbsorbedEpoch = 150
		}
		var j Judge
		j.Hear(test.from, &test.cost)
		if got := j.Review(s, test.copies); got.EndFor == test.from != test.ends || got.Relieve[test.from] != test.isRelieve {
			t.Errorf("%s: got %+v, want an end: %v, and an early release: %v", name, got, test.ends, test.isRelieve)
		}
	}
}

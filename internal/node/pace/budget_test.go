package pace

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// rounds has ten shards share a backlog, on a node that gets so much work to the sealers in time.
// It returns the work of the epochs in which all was in time, since a few late shards spoil the rest.
func rounds(b *Budget, epochs, backlog, capacity int) (done int) {
	for range epochs {
		closed := 0
		for range 10 {
			work := b.Share(backlog/10, backlog-closed)
			closed += work
			b.Note(work, closed <= capacity)
		}
		b.HadTimeFor(min(3*closed, capacity*85/100))
		if b.Sealed(); closed <= capacity {
			done += closed
		}
	}
	return done
}

func TestABudgetFindsWhatARoundHasTimeFor(t *testing.T) {
	const capacity, epochs = 10_000, 300
	for _, backlog := range []int{capacity, 2 * capacity, 100 * capacity} {
		if got := rounds(NewBudget(2*time.Second, 1), epochs, backlog, capacity); got < epochs*capacity*65/100 {
			t.Errorf("with a backlog of %d, %d was done in each epoch", backlog, got/epochs)
		}
	}
}

func TestABudgetRecoversFromAStallAndIsNotCutForEver(t *testing.T) {
	b := NewBudget(2*time.Second, 1)
	rounds(b, 10, 10_000, 0)
	if b.Note(b.Share(10_000, 10_000), false); b.Sealed() || b.Allows(10_000) != 300 {
		t.Errorf("after a stall it allows %d, or is still being cut", b.Allows(10_000))
	}
	if rounds(b, 20, 10_000, 10_000); b.Allows(10_000) != 10_000 {
		t.Errorf("20 epochs later it allows %d", b.Allows(10_000))
	}
}

func TestAStallLeavesNoLongBacklog(t *testing.T) {
	const work, capacity = 1000, 100_000
	for stall, mostEpochs := range map[int]int{1: 1, 4: 4} {
		b, backlog, epochs := NewBudget(2*time.Second, 1), 0, 0
		for range stall {
			backlog += work - rounds(b, 1, backlog+work, 0)
		}
		for ; backlog > 0; epochs++ {
			backlog += work - rounds(b, 1, backlog+work, capacity)
		}
		if epochs > mostEpochs {
			t.Errorf("the backlog of %d epochs lasted for %d more", stall, epochs)
		}
	}
}

// Every fourth epoch is late, however little work it has.
func TestRepeatedStallsLeaveNoLastingBacklog(t *testing.T) {
	const work, capacity = 500, 10_000
	b, backlog := NewBudget(2*time.Second, 1), 10_000
	rounds(b, 5, backlog, 0)
	for epoch := range 60 {
		backlog += work - rounds(b, 1, backlog+work, capacity*min(1, epoch%4))
	}
	if backlog > 4*work {
		t.Errorf("after 60 epochs the backlog is %d, and an epoch may have %d", backlog, b.Allows(capacity))
	}
}

func TestBesidePlainWritesARoundTriesOnlyALittleMoreThanIsKnownToFit(t *testing.T) {
	untried := int(wire.MostGrowth * LeastBudget(time.Second))
	for _, c := range []struct{ timely, plain, capacity, want int }{
		{0, 1, 1e6, untried},
		{5000, 1, 1e6, 5000 * wire.MostGrowth},
		{0, 5000, 1e6, 5000},
		{0, 5000, 7000, 2000},
		{0, 5000, 5000, untried},
	} {
		b := NewBudget(time.Second, 1)
		b.Note(c.timely, true)
		b.Sealed()
		if b.Restrain(c.plain, c.capacity); b.Allows(1e9) != c.want {
			t.Errorf("with %+v it allows %d", c, b.Allows(1e9))
		}
	}
}

// A full node's rounds have time for a work that varies by a third either way, and more parts wait than any can take.
// A load of the least of that would never be late.
func TestKnownAFloodOfPartsSealsAsManyAsThePeak(t *testing.T) {
	const least, most, rounds = 2000, 4000, 1000
	b, random, sealed := NewBudget(interval/2, 1), rand.New(rand.NewPCG(1, 1)), 0
	for range rounds {
		work, timeFor := b.Share(10*most, 10*most), least+random.IntN(most-least)
		if b.Note(work, work <= timeFor); work <= timeFor {
			b.HadTimeFor(min(timeFor*keptPercent/100, work*wire.MostGrowth))
			sealed += work
		}
		b.Sealed()
	}
	var wasted error
	if sealed < rounds*least*9/10 {
		wasted = fmt.Errorf("a round sealed %d on average, where each had time for %d", sealed/rounds, least)
	}
	known.Bug(t, "overload-wastes-transactions", wasted)
}

package pace

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
)

// offering is a node whose shards all have parts, and together so many writes in each gap.
type offering struct {
	*Rounds[int]
	intakes []Intake
	writes  int
	now     time.Duration
}

func newOffering(writes, partWork int) *offering {
	o := &offering{Rounds: NewRounds[int](NewSpeed(interval, 1), interval/2, 0), intakes: make([]Intake, 40), writes: writes}
	o.speed.finishedBytes = 1 << 30
	o.HasParts(true, 0)
	o.ExpectOffers(partWork, 0)
	return o
}

type taken struct {
	shard int
	Turn
	at time.Duration // in the gap
}

// round returns the turns of a gap whose notice is so late. The node computes its writes as it closes them.
func (o *offering) round(late time.Duration) (turns []taken) {
	for s := range o.intakes {
		o.intakes[s].Offers = true
		o.Took(s, &o.intakes[s], o.writes*assumedWriteBytes/len(o.intakes))
	}
	began := o.now
	o.Sealed(began, began+late)
	for o.now += late; o.now < began+o.gap; o.now += machine.TickInterval {
		o.Take(o.now, func(s int, t Turn) { turns = append(turns, taken{s, t, o.now - began}) })
	}
	return turns
}

func TestWritesGiveWayToOffersWhenARoundRunsOutOfTimeAndThenGoFirst(t *testing.T) {
	o := newOffering(2500, 250) // They take 0.55 of a gap.
	for _, turn := range o.round(0) {
		if turn.Turn != InRound {
			t.Fatalf("a round with time to spare had the turn %+v", turn)
		}
	}
	var left []int
	turns := o.round(o.percent(60))
	for _, turn := range turns {
		if turn.Turn == PartsAlone {
			left = append(left, turn.shard)
		}
		if turn.at > o.percent(100-transitPercent) {
			t.Errorf("a late round had the turn %+v, too late for the seal", turn)
		}
	}
	if len(turns) != len(o.intakes) || len(left) == 0 || len(left) == len(turns) {
		t.Fatalf("it had %d turns, and left the writes of %d shards", len(turns), len(left))
	}
	for i, turn := range o.round(0)[:len(left)] {
		if turn.shard != left[i] || turn.Turn != InRound {
			t.Errorf("turn %d of the next round is %+v, want the writes of shard %d", i, turn, left[i])
		}
	}
}

func TestARoundWithOffersTakesTheShardsOfEachRouteTogether(t *testing.T) {
	const routes = 5
	o := newOffering(2000, 250)
	for s := range o.intakes {
		o.intakes[s].Route = uint64(routes - s%routes)
	}
	var order []int
	for _, turn := range o.round(0) {
		order = append(order, turn.shard%routes)
	}
	if order = slices.Compact(order); !slices.Equal(order, []int{0, 1, 2, 3, 4}) {
		t.Errorf("it took the routes in the order %v, want each once, oldest first", order)
	}
}

func TestOffersStarveNoWritesHoweverLateTheRoundsAre(t *testing.T) {
	o, closed := newOffering(1500, 250), map[int]bool{}
	for range len(o.intakes) {
		for _, turn := range o.round(o.percent(90)) {
			closed[turn.shard] = closed[turn.shard] || turn.Turn != PartsAlone
		}
	}
	for s := range o.intakes {
		if !closed[s] {
			t.Fatalf("shard %d never closed its writes", s)
		}
	}
}

func TestAFewWritesDoNotGiveWayToManyParts(t *testing.T) {
	for _, turn := range newOffering(400, 4000).round(0) {
		if turn.Turn == PartsAlone {
			t.Fatalf("got the turn %+v", turn)
		}
	}
}

func TestKeptWritesGoFirstAndTheirDateAllowsForNoOthers(t *testing.T) {
	o := newOffering(2500, 0)
	last := len(o.intakes) - 1
	o.intakes[last].Dated = true
	if first := o.round(0)[0]; first.shard != last {
		t.Errorf("shard %d went first", first.shard)
	}
	o.speed.unfinishedBytes = 2500 * assumedWriteBytes
	if dated, all := o.DatedBacklog(), o.Backlog(); dated == 0 || dated > all/20 {
		t.Errorf("a date allows for %v of a backlog of %v", dated, all)
	}
}

func TestLateRoundsLeaveThePartsAShareOfThePlainWritesWork(t *testing.T) {
	b := NewBudget(interval/2, 1)
	b.Beside(1500)
	b.SetGaps(1)
	for range 10 {
		b.Note(b.Share(1000, 1000), false)
		b.Sealed()
	}
	if got := b.Allows(1000); got != 500 {
		t.Errorf("the budget is %d, want 500", got)
	}
}

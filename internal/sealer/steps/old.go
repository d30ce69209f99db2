// Package steps lists the clocks' steps where an earlier release is concerned. It finds those among the roots
// that such a release sealed, and it gives that release's clients the list in the form that they ask for.
package steps

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/verify"
)

// gapSlack is by how much an old epoch may be longer than the interval, and still be no gap.
const gapSlack = 2 * time.Second

// Roots is the part of a chronicle.Roots that Old reads.
type Roots interface {
	Read(first, end uint64) []wire.StoredRoot
}

// Old finds the steps that a converted ledger is owed. Its zero value is ready, and belongs to the loop.
type Old struct {
	reading, found bool
	steps          []verify.ClockStep
}

// Offer puts the old steps into a seal that follows state, or else begins to look for them.
// roots must have every root up to the state's StepsFrom that is not lost for good.
func (o *Old) Offer(env machine.Env, seal *ledger.Seal, state *ledger.State, roots Roots, interval time.Duration) {
	if seal.OldSteps, seal.HasOldSteps = o.steps, o.found; o.found || o.reading {
		return
	}
	var steps []verify.ClockStep
	through, whole := state.StepsFrom, false
	o.reading = true
	env.Go(machine.Upkeep, func() { steps, whole = List(roots, through, interval) }, func() {
		o.reading, o.found, o.steps = false, whole, steps
	})
}

// List returns each step back up to an epoch, and each gap, since that may be the jump which led to one or which
// undid it. If the dates never fell, every gap counts as an outage. The list is not whole if the disk failed a read.
func List(roots Roots, through uint64, interval time.Duration) (steps []verify.ClockStep, whole bool) {
	var last time.Time
	fell := false
	for first := uint64(0); first <= through; first += chronicle.BlockEpochs {
		for i, root := range roots.Read(first, min(first+chronicle.BlockEpochs, through+1)) {
			epoch, date := first+uint64(i), time.UnixMilli(root.UnixMilli).UTC()
			if !root.HasHeader && root.Unread {
				return nil, false
			} else if !root.HasHeader || epoch == 0 { // Epoch 0 has no date.
				continue
			}
			if !last.IsZero() && (date.Before(last) || date.Sub(last) > interval+gapSlack) {
				steps, fell = append(steps, verify.ClockStep{Epoch: epoch, Before: last, After: date}), fell || date.Before(last)
			}
			last = date
		}
	}
	if !fell {
		return nil, true
	}
	return steps, true
}

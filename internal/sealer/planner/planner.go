// Package planner makes the shards follow the keys and the load: it decides which
// split, which replicas and primaries move, and which get caches.
//
// It only proposes. The ledger tests every change when it is applied, so a bad
// plan costs time and never a promise. A plan depends on nothing but the states
// and the health that the Planner was shown: it has no clock, randomness or I/O.
// What it remembers is soft, and a new leading sealer starts without it. The ledger
// keeps the one thing that must outlast a leader: for how long each node has been down.
package planner

import (
	"cmp"
	"iter"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

const (
	// MaxChanges bounds one epoch's plan.
	MaxChanges = 256
	// settleEpochs is how long a new Planner listens before it weighs nodes
	// against each other, and how long a node is up before it is given anything.
	settleEpochs = 3
)

// Defaults returns the thresholds that stand for zeros in wire.Scaling.
func Defaults() wire.Scaling {
	return wire.Scaling{SplitWrites: 10_000, MirrorReads: 8_000, ReplaceAfter: 5 * time.Minute}
}

// A Planner is a sealer.Planner.
type Planner struct {
	policy             wire.Scaling
	interval           time.Duration
	slots, pageRecords uint64

	first, last   uint64 // the run of epochs that it has planned for, with no long gap
	lastUnixMilli int64
	previous      uint64    // the epoch of the plan before the last
	beat          uint64    // rises by one with each beat
	earlier       int       // its plans in that run before the last, which interim seals do not hasten
	trends        []trend   // by shard number; nil before the first plan
	paces         []pace    // by node number
	splitDebts    []float64 // by node number, in writes; see paySplits
	latest        *round

	peerSlack int // added to the limits on peers
	stuckFor  int // the epochs in which those have prevented every move
}

// New returns the Planner of a registry.
func New(settings wire.Settings, shape scheme.Shape) *Planner {
	chosen, defaults := settings.Scaling, Defaults()
	return &Planner{
		policy: wire.Scaling{
			MaxShards:    min(cmp.Or(chosen.MaxShards, shape.Shards()), shape.Shards()),
			SplitWrites:  cmp.Or(chosen.SplitWrites, defaults.SplitWrites),
			MirrorReads:  cmp.Or(chosen.MirrorReads, defaults.MirrorReads),
			ReplaceAfter: cmp.Or(chosen.ReplaceAfter, defaults.ReplaceAfter),
		},
		interval: settings.EpochInterval, slots: uint64(shape.Slots()), pageRecords: uint64(settings.PageRecords),
	}
}

// Plan returns the changes for the seal that follows state, most urgent first.
func (p *Planner) Plan(state *ledger.State, heard *health.Tracker) []ledger.Change {
	// Interim seals come without a plan, and are no gap.
	if p.trends == nil || state.BeatsSince(p.last) > settleEpochs && time.Duration(state.UnixMilli-p.lastUnixMilli)*time.Millisecond > settleEpochs*p.interval {
		p.first, p.previous, p.earlier, p.trends = state.Epoch, state.Epoch, 0, make([]trend, len(state.Shards))
	} else {
		p.previous, p.earlier = p.last, p.earlier+1
	}
	p.beat += state.BeatsSince(p.last)
	p.last, p.lastUnixMilli = state.Epoch, state.UnixMilli

	r := p.survey(state, heard)
	p.latest = r
	r.repair()
	r.planCaches()
	r.planSplits()
	r.relieveSlowNodes()
	if state.BeatsSince(p.first) >= settleEpochs && !r.outage {
		r.relieveLaggards()
		r.relievePins()
		r.relieveShort()
		r.planMerges()
		r.spreadGrowth()
		r.spreadSites()
		r.spreadReplicas()
		r.reviewPeerSlack()
		r.spreadPrimaries()
	}
	r.noteOutgoing()
	return r.changes
}

// epochsIn returns how many beats cover d.
func (p *Planner) epochsIn(d time.Duration) uint64 { return uint64((d + p.interval - 1) / p.interval) }

// propose adds a change to the plan, if there is room, and keeps any other step
// of the plan away from its shard.
func (r *round) propose(s *shard, change ledger.Change) {
	if s.changing = true; !r.full() {
		change.Shard, change.Generation = s.Shard.Shard, s.Generation
		r.changes = append(r.changes, change)
	}
}

func (r *round) full() bool { return len(r.changes) >= MaxChanges-r.reserved }

// turnStride is a prime above any list's length, so that in time every item is first.
const turnStride = 2654435761

// inTurn yields list from a place that differs with each epoch, so that items
// for which nothing can be done never use up every round's limits.
func inTurn[T any](r *round, list []T) iter.Seq[T] {
	return func(yield func(T) bool) {
		for i := range list {
			if !yield(list[(r.beat*turnStride+uint64(i))%uint64(len(list))]) {
				return
			}
		}
	}
}

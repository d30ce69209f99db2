package pace

import (
	"cmp"
	"slices"
	"time"
)

// This file gives the main round time for a disk that is always slow. Less work would not bring such a round in time.

// lastingEpochs is how long that takes to show. A disk that is slow alone has lost its primaries by then.
const lastingEpochs = 5

// syncs has the quickest appends to the log, so neither a stall nor a large append counts.
type syncs struct {
	current time.Duration                // in this epoch
	past    [lastingEpochs]time.Duration // in each of the last
	usual   time.Duration                // in all of those
}

func (s *syncs) endEpoch() {
	copy(s.past[1:], s.past[:])
	s.past[0], s.current = s.current, 0
	s.usual = slices.Min(s.past[:])
}

// Logged says how long an append to the node's log took.
func (r *Rounds[S]) Logged(took time.Duration) {
	r.syncs.current = min(took, cmp.Or(r.syncs.current, took))
}

// passage returns how long a batch takes to be durable, beside its computing. It may have to wait for an earlier append.
func (r *Rounds[S]) passage() time.Duration {
	return max(r.percent(transitPercent), min(2*r.syncs.usual, r.longestPassage()))
}

func (r *Rounds[S]) longestPassage() time.Duration {
	return r.percent(longestLeadPercent-minLeadPercent+2*transitPercent) - r.transit()
}

// DiskOutlastsRounds reports whether even the earliest main round is too late for the disk.
func (r *Rounds[S]) DiskOutlastsRounds() bool { return 2*r.syncs.usual > r.longestPassage() }

package pace

import (
	"cmp"
	"time"
)

const (
	// yieldTime outlasts the measurement of how busy the cores are.
	yieldTime = 4 * time.Second
	// floodedBusy is the share of the cores in use from which readers may be queueing without end.
	floodedBusy = 0.9
	// Readers keep one part in copyShare of their rate while new mirrors copy their shard.
	copyShare = 2
)

// A Yield has the readers of a node's hot shards give way to its own work, while they are more
// than it can serve. Reads usually run ahead of jobs, which keeps them quick. But a flood of
// them leaves the jobs of all shards too little to make their seals, and is slow in any case.
type Yield struct {
	cores   int
	until   time.Duration // to which jobs go first
	flooded float64       // the reads a second when that began, or zero after it
	copying float64       // the pace that a copy has set, or zero
}

// A HotSign is what a node saw of its hot shards since its last pulse.
type HotSign struct {
	ReadsPerSecond float64
	Cores          int
	Busy           float64 // the share of the cores in use, by anyone
	// Their readers overran the node, while some shard's batches waited long, or while new mirrors copied.
	Late, Copying bool
}

// Pulse takes what the node has seen.
func (y *Yield) Pulse(s HotSign, now time.Duration) {
	y.cores = s.Cores
	least := y.least()
	switch {
	case s.Late:
		y.until = now + yieldTime
	case now < y.until && s.Busy >= floodedBusy && s.ReadsPerSecond > least/2:
		y.until = max(y.until, now+yieldTime/2)
	}
	// The pace does not go on falling. The node may carry nearly all that is asked of it,
	// and what it holds back until the mirrors serve would then be all that fails.
	if !s.Copying {
		y.copying = 0
	} else if y.copying == 0 {
		y.copying = max(least, s.ReadsPerSecond/copyShare)
	}
	if now >= y.until {
		y.flooded = 0
	} else if y.flooded == 0 {
		y.flooded = max(least, s.ReadsPerSecond)
	}
}

func (y *Yield) least() float64 { return leastReadsPerCore * float64(y.cores) }

// Holds reports whether readers give way at any time.
func (y *Yield) Holds() bool { return y.flooded > 0 || y.copying > 0 }

// Pace returns how many reads a second to let through while so many jobs are under way, or
// zero for all. The readers keep the cores that have no job.
func (y *Yield) Pace(jobs int) float64 {
	if y.flooded == 0 || jobs == 0 {
		return y.copying
	}
	pace := max(y.least(), y.flooded*float64(y.cores-jobs)/float64(y.cores))
	return min(pace, cmp.Or(y.copying, pace))
}

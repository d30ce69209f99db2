package bench

import (
	"context"
	"time"
)

const (
	stretchTime = 2 * time.Second
	// openStretches outlast any read. One that ends later still counts against a later stretch.
	openStretches = 64
)

// stretches times the reads of keys, at any epoch, by the two seconds in which they were due.
// A whole run's p99 hides a slow start, and a spike at every seal.
type stretches struct {
	open [openStretches]histogram

	closed           int
	firstMS, worstMS float64 // the first stretch's p99, and the highest of the others
}

func (s *stretches) at(due time.Duration) *histogram {
	return &s.open[max(0, due)/stretchTime%openStretches]
}

// closeOne takes the p99 of the oldest stretch that is open.
func (s *stretches) closeOne() {
	var counts snapshot
	for i := range counts {
		counts[i] = s.open[s.closed%openStretches][i].Swap(0)
	}
	if p99 := counts.quantileMS(0.99); s.closed == 0 {
		s.firstMS = p99
	} else {
		s.worstMS = max(s.worstMS, p99)
	}
	s.closed++
}

// follow closes the stretches of a run before their places are needed again, and the rest when ctx ends.
func (s *stretches) follow(ctx context.Context, start time.Time) {
	for {
		if sleepUntil(ctx, start.Add(time.Duration(s.closed+openStretches-2)*stretchTime)); ctx.Err() != nil {
			break
		}
		s.closeOne()
	}
	for range openStretches {
		s.closeOne()
	}
}

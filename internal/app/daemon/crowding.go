package daemon

import (
	"runtime/metrics"
	"time"

	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/sys/priority"
)

// crowdedWait is the mean wait for a core from which a process counts as crowded.
const crowdedWait = 2 * time.Millisecond

// A crowding tells whether work queues for the process's cores. Clients hold
// back what an overrun node cannot take, so it refuses little, and the wait of
// its goroutines is the only sign that it has.
type crowding struct {
	waits   uint64
	seconds float64
}

// crowded reports on the time since the last call.
func (c *crowding) crowded() bool {
	sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(sample)
	histogram, before := sample[0].Value.Float64Histogram(), *c
	*c = crowding{}
	for i, count := range histogram.Counts {
		c.waits += count
		c.seconds += float64(count) * max(0, histogram.Buckets[i])
	}
	return c.seconds-before.seconds > crowdedWait.Seconds()*float64(c.waits-before.waits)
}

// cpu returns what the process and its yielding jobs have used so far.
func (j *jobs) cpu() pace.CPU {
	return pace.CPU{Process: priority.ProcessCPU(), Jobs: j.yielding.CPU()}
}

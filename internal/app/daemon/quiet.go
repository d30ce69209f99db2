package daemon

import (
	"sync"
	"time"
)

// A process is quiet while it uses under one part in quietPart of a core, but for bursts of up to quietBurst.
// Its clock is read at most once in quietGap.
const (
	quietPart  = 20
	quietBurst = 300 * time.Millisecond
	quietGap   = 10 * time.Millisecond
)

// A quietMeter tells whether a process has so little work that its jobs should not yield. A thread that yields waits for all
// the other processes of a crowded machine, and the whole process waits for that thread whenever Go stops the world, which it
// does twice to lend it a place. Small nodes then stalled for seconds, and lost their shards (journal/ten-thousand-nodes.md).
//
// It goes by the time that the process has used, since that does not grow when the machine is crowded.
// It is safe for concurrent use. A nil one is never quiet.
type quietMeter struct {
	now, cpu func() time.Duration

	mu       sync.Mutex
	at, used time.Duration
	excess   time.Duration // what it has used beyond its part
}

// newQuietMeter returns nil for a process with several cores.
func newQuietMeter(cores int, now, cpu func() time.Duration) *quietMeter {
	if cores > 1 {
		return nil
	}
	return &quietMeter{now: now, cpu: cpu, at: now(), used: cpu()}
}

func (m *quietMeter) quiet() bool {
	if m == nil {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if now := m.now(); now-m.at >= quietGap {
		used := m.cpu()
		m.excess = min(max(0, m.excess+used-m.used-(now-m.at)/quietPart), 2*quietBurst)
		m.at, m.used = now, used
	}
	return m.excess < quietBurst
}

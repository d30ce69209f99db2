package pace

import "time"

const (
	// leastReadsPerCore a second are never held back.
	leastReadsPerCore = 2000
	// Reads that overrun a node take about three quarters of its cores, since they run ahead
	// of its jobs. One part in floodShare of that is what they take in a usual load.
	floodShare = 3
	// A flood must last for floodPulses, so that reads which catch up after a stall are none.
	floodPulses = 3
	// A pace hides how many reads are offered, so it is lifted after floodMemory to find out.
	floodMemory = 10 * time.Second
)

// A Flood keeps readers, who may be anyone, from taking the cores that publishers are waiting
// for. It acts only when there are more reads than the node could serve in time anyway.
type Flood struct {
	pulses             int // in a row that showed a flood
	waitUntil, paceEnd time.Duration
	perSecond          float64
}

// A Sign is what a node saw since its last pulse.
type Sign struct {
	ReadsPerSecond float64
	Cores          int
	Crowded        bool // reads queued for their turns, or any work for the cores
	WindowFull     bool
}

// Pace returns how many reads a second to let through from now on, or zero for all.
func (f *Flood) Pace(s Sign, now time.Duration) float64 {
	if s.WindowFull {
		f.waitUntil = now + yieldTime // The window has room at times, even under a flood.
	}
	least, waiting := leastReadsPerCore*float64(s.Cores), now < f.waitUntil
	if f.pulses++; !s.Crowded || s.ReadsPerSecond <= least || f.perSecond > 0 {
		f.pulses = 0
	}
	switch {
	case !waiting || f.perSecond > 0 && now >= f.paceEnd:
		f.perSecond = 0
	case f.pulses >= floodPulses:
		f.perSecond, f.paceEnd = max(s.ReadsPerSecond/floodShare, least), now+floodMemory
	}
	return f.perSecond
}

package pace

import "time"

const (
	// leastReadsPerCore a second are never held back.
	leastReadsPerCore = 2000
	// Reads run ahead of a node's jobs. They are a flood only if they leave those less than one part
	// in leastJobShare of its CPU time. One part in floodShare of a flood is what reads take in a usual load.
	leastJobShare = 4
	floodShare    = 3
	// fullBusy is the share of the cores in use from which they count as full.
	fullBusy = 0.97
	// A flood must last for floodPulses, so that reads which catch up after a stall are none.
	floodPulses = 3
	// A pace hides how many reads are offered, so it is lifted after floodMemory to find out.
	floodMemory = 10 * time.Second
)

// A Flood keeps readers, who may be anyone, from taking the cores that publishers are waiting
// for. Any pace below the rate that is offered makes every read late. So it acts only when the
// cores are full, and the CPU time shows that reads are the cause. Writes that fill them are not.
//
// Writes take CPU time outside the jobs too, and a busy node's jobs rest for a part of each epoch.
// So the jobs' share alone does not show a flood. The reads must also outnumber the writes, which cost about as much each.
type Flood struct {
	pulses             int // in a row that showed a flood
	waitUntil, paceEnd time.Duration
	perSecond          float64
	used               CPU // at the last pulse
}

// A Sign is what a node saw since its last pulse.
type Sign struct {
	ReadsPerSecond  float64
	WritesPerSecond float64 // as Speed.Rate gives them
	Cores           int
	WritersWait     bool // for room in the window, or long for a core
	Crowded         bool // work queued for the cores
	// These are needed only with Many reads. Busy is the share of the cores in use, by anyone.
	Busy float64
	CPU  CPU
}

// CPU is the time that a process has used, and the part of it in jobs that yield to reads.
type CPU struct{ Process, Jobs time.Duration }

func (s *Sign) least() float64 { return leastReadsPerCore * float64(s.Cores) }

// Many reports whether there are enough reads for any to be held back.
func (s *Sign) Many() bool { return s.ReadsPerSecond > max(s.least(), s.WritesPerSecond) }

// Pace returns how many reads a second to let through from now on, or zero for all.
func (f *Flood) Pace(s Sign, now time.Duration) float64 {
	if s.WritersWait {
		f.waitUntil = now + yieldTime // The window has room at times, even under a flood.
	}
	starved := (s.CPU.Jobs-f.used.Jobs)*leastJobShare < s.CPU.Process-f.used.Process
	full, waiting := s.Crowded || s.Busy >= fullBusy, now < f.waitUntil
	f.used = s.CPU
	if f.pulses++; !full || !starved || !s.Many() || f.perSecond > 0 {
		f.pulses = 0
	}
	switch {
	case !waiting || f.perSecond > 0 && now >= f.paceEnd:
		f.perSecond = 0
	case f.pulses >= floodPulses:
		f.perSecond, f.paceEnd = max(s.ReadsPerSecond/floodShare, s.least()), now+floodMemory
	}
	return f.perSecond
}

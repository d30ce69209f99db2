package reads

import "time"

// periodEpochs is the length of a clock's period, in epoch intervals.
const periodEpochs = 3

// A clock tells the registry's time by this machine's uptime. Each notice gives an estimate of it, which is too early
// by as long as the notice was on its way. So the highest counts, but only of this period and the one before,
// lest a wrong one or the uptime's drift stay. Only time in which notices keep coming ends a period.
type clock struct {
	current, previous time.Time     // each period's highest estimate, as of heardAt
	heardAt           time.Duration // the uptime at the last notice
	spent             time.Duration // of the current period
}

func (c clock) at(uptime time.Duration) time.Time {
	return later(c.current, c.previous).Add(uptime - c.heardAt)
}

// hear returns the clock after a notice by which the time is estimate.
func (c clock) hear(estimate time.Time, uptime, interval time.Duration) clock {
	passed := uptime - c.heardAt
	c.current, c.previous, c.heardAt = c.current.Add(passed), c.previous.Add(passed), uptime
	if c.spent += min(passed, interval); c.spent >= periodEpochs*interval {
		c.current, c.previous, c.spent = estimate, c.current, 0
	}
	c.current = later(c.current, estimate)
	return c
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

package machine

import "time"

// Beat is the step, by the time of day, on which all processes do their regular chores. A process that has
// slept finds its caches cold, so ten messages that come together cost it far less than ten that do not.
// Clocks that disagree only lose that gain.
const Beat = 250 * time.Millisecond

// SinceBeat returns how long after the last Beat a time is.
func SinceBeat(t time.Time) time.Duration { return t.Sub(t.Truncate(Beat)) }

// UntilStep returns how long after a time the time of day is next a multiple of step, which is a number of beats.
func UntilStep(t time.Time, step time.Duration) time.Duration {
	return t.Truncate(step).Add(step).Sub(t)
}

package machine

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// Beat is the step, by the time of day, on which a process does its regular chores. One that has
// slept finds its caches cold, so ten chores that come together cost it far less than ten that do not.
const Beat = 250 * time.Millisecond

// Nodes have their beats at one of so many offsets, since those of one machine would otherwise take all its cores at once.
// With few offsets, a sealer still gets their messages in bursts.
const offsets = 10

// Offset returns by how much the beats of a process come early.
func Offset(self wire.Peer) time.Duration {
	if self.IsSealer() {
		return 0
	}
	return 2 * Beat / offsets * time.Duration(3*self.Number()%offsets)
}

// SinceBeat returns how long after the last Beat a time is.
func SinceBeat(t time.Time) time.Duration { return t.Sub(t.Truncate(Beat)) }

// UntilStep returns how long after a time the time of day is next a multiple of step, which is a number of beats.
func UntilStep(t time.Time, step time.Duration) time.Duration {
	return t.Truncate(step).Add(step).Sub(t)
}

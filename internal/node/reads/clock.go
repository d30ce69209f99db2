package reads

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// A clock tells the registry's time by this machine's uptime. It is the registry's time when the uptime was zero.
type clock struct{ start time.Time }

func (c clock) at(uptime time.Duration) time.Time { return c.start.Add(uptime) }

// hear returns the clock after a notice, whose root has the date sealedAt. The notice left between n.SentAfter
// and now, which bounds the time on both sides. A clock within those bounds is kept, and so outlasts a late notice.
// Any other is set to the later bound, since an early clock admits credentials that have expired.
func (c clock) hear(n *wire.Notice, sealedAt time.Time, uptime time.Duration) clock {
	sent := sealedAt.Add(max(0, n.Age))
	earliest, latest := sent.Add(-uptime), sent.Add(-min(n.SentAfter, uptime))
	switch early := c.start.Before(earliest); {
	case n.SentAfter == 0 && early:
		return clock{earliest}
	case n.SentAfter != 0 && (early || c.start.After(latest)):
		return clock{latest}
	}
	return c
}

package daemon

import (
	"time"

	"github.com/shardroot/shardroot/internal/net/epoll"
)

// longSleep is the wait from which an alarm uses the kernel's timer. A busy process may hear of that 10 ms late.
const longSleep = 200 * time.Millisecond

// An alarm is a loop's timer. The runtime's own wakes its monitor thread twice each time, which
// was a quarter of an idle node's wake-ups (journal/quiet-nodes.md). So long waits use the kernel's.
type alarm struct {
	short *time.Timer
	long  *epoll.Timer // nil where there is none
	rings signal
	waits bool // for long
}

// newAlarm returns one that rings at once.
func newAlarm() *alarm {
	a := &alarm{short: time.NewTimer(0), rings: make(signal, 1)}
	if long, err := epoll.NewTimer(); err == nil {
		a.long = long
		go func() {
			for long.Wait() == nil {
				a.rings.raise()
			}
		}()
	}
	return a
}

// set has short.C or rings get a value after d. One that was already due in rings may still come.
func (a *alarm) set(d time.Duration) {
	if a.long != nil && d >= longSleep {
		a.short.Stop()
		a.long.Set(d)
		a.waits = true
		return
	}
	if a.short.Reset(d); a.waits {
		a.long.Stop()
		a.waits = false
	}
}

func (a *alarm) close() {
	if a.short.Stop(); a.long != nil {
		a.long.Close()
	}
}

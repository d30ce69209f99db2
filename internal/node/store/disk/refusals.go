package disk

import (
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A Refusal is the kernel's, of a faster way to read. Reads go on without it, so only this tells an operator.
type Refusal struct {
	warning string
	stands  atomic.Bool
	logged  rate.Sometimes
}

// The refusals that this process can meet.
var (
	NoDirectIO = &Refusal{
		warning: "the file system has no direct I/O, so blocks are read one at a time, through the file cache; use ext4 or XFS",
		logged:  rate.Sometimes{First: 1},
	}
	NoAIO = &Refusal{
		warning: "the kernel refuses asynchronous I/O, so blocks are read one at a time; raise fs.aio-max-nr, or allow io_setup and io_submit",
		logged:  rate.Sometimes{Interval: time.Hour},
	}
)

var refusalLog atomic.Pointer[slog.Logger]

// LogRefusals has the process's refusals logged.
func LogRefusals(log *slog.Logger) { refusalLog.Store(log) }

// Stands reports whether the last attempt was refused.
func (r *Refusal) Stands() bool { return r.stands.Load() }

// note takes the outcome of an attempt.
func (r *Refusal) note(err error) {
	if refused := err != nil; r.stands.Load() != refused {
		r.stands.Store(refused)
	}
	if log := refusalLog.Load(); err != nil && log != nil {
		r.logged.Do(func() { log.Warn(r.warning, "err", err) })
	}
}

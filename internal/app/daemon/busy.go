package daemon

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/shardroot/shardroot/internal/sys/priority"
)

// busyWindow covers an epoch's bursts of work.
const busyWindow = 2 * time.Second

// A process looks again once it has itself used busyWork, or after idleWindow. A look takes half a millisecond.
const busyWork, idleWindow = 200 * time.Millisecond, 30 * time.Second

// A busyMeter tells how much of the cores that a process may use is taken, by
// anyone. Much of what a read costs is spent outside the process: in the kernel,
// a network's tunnel or the host of a virtual machine.
type busyMeter struct {
	cores int // that the process computes on

	at               time.Time
	used             time.Duration // by this process, until then
	idle, total, own float64       // seconds
	share            float64
}

// busy returns the share for the last window or more, or zero if there is no /proc.
func (m *busyMeter) busy() float64 {
	if since := time.Since(m.at); since < busyWindow || since < idleWindow && priority.ProcessCPU()-m.used < busyWork {
		return m.share
	}
	before := *m
	*m = busyMeter{cores: m.cores, at: time.Now(), used: priority.ProcessCPU()}
	if m.read() == nil && before.total > 0 && m.total > before.total {
		m.share = max(1-(m.idle-before.idle)/(m.total-before.total), (m.own-before.own)/m.at.Sub(before.at).Seconds()/float64(m.cores))
	}
	return m.share
}

func (m *busyMeter) read() error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	self, err := proc.Self()
	if err != nil {
		return err
	}
	own, err := self.Stat()
	if err != nil {
		return err
	}
	status, err := self.NewStatus()
	if err != nil {
		return err
	}
	machine, err := proc.Stat()
	m.own = own.CPUTime()
	for _, core := range status.CpusAllowedList {
		c := machine.CPU[int64(core)]
		m.idle += c.Idle + c.Iowait
		m.total += c.Idle + c.Iowait + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
	}
	return err
}

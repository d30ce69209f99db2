package node

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A meter is an Env that measures for how much of the time the cores have Bulk jobs.
// Those yield to everything else, so the share rises with whatever slows the node:
// a weak processor, a neighbour, a quota, reads, or a disk that the jobs wait for.
type meter struct {
	machine.Env
	jobs                 int
	changed              func() // unless nil, it follows each change of that
	changedAt            time.Duration
	since, working       time.Duration
	stalled, stallsSince time.Duration // the total when the window began, and that time
	pace                 wire.Pace     // of the last epoch
	lag                  lagMeter
}

// Go implements machine.Env.
func (m *meter) Go(class machine.Class, work, done func()) {
	if class != machine.Bulk && class != machine.Pressing {
		m.Env.Go(class, work, done)
		return
	}
	m.add(1)
	m.Env.Go(class, work, func() {
		if m.add(-1); done != nil {
			done()
		}
	})
}

func (m *meter) add(jobs int) {
	now := m.Now()
	m.working += time.Duration(min(m.jobs, m.Cores())) * (now - m.changedAt)
	m.jobs, m.changedAt = m.jobs+jobs, now
	if m.changed != nil {
		m.changed()
	}
}

// stallWindow is the least time over which stalls are measured. An epoch will not do,
// since a node that wakes hears of several at once.
const stallWindow = 4 * time.Second

// measurePace ends an epoch's measurements.
func (n *Node) measurePace() {
	m := n.meter
	if m.add(0); m.changedAt > m.since {
		m.pace.BusyPercent = uint8(100 * m.working / time.Duration(m.Cores()) / (m.changedAt - m.since))
	}
	if elapsed := m.changedAt - m.stallsSince; n.config.Stalled != nil && elapsed >= stallWindow {
		stalled := n.config.Stalled()
		m.pace.StalledPercent = uint8(min(100, 100*(stalled-m.stalled)/elapsed))
		m.stalled, m.stallsSince = stalled, m.changedAt
	}
	m.pace.Behind = n.computer.delay() > n.config.Settings.EpochInterval/2
	m.pace.LogWait = max(n.log.LongestWait(), n.storeWait())
	m.since, m.working = m.changedAt, 0
	n.log.ForgetWaits()
	if n.config.Busy != nil {
		m.pace.MachinePercent = uint8(100 * min(1, n.config.Busy()))
	}
	n.session.Report().Pace = new(m.pace)
}

// storeWait returns for how long sealed cuts have waited for a store that hangs or crawls. It is zero until they
// take so much room that writers are held up, since a long fold or the copy of a split's half harms nobody before.
func (n *Node) storeWait() time.Duration {
	if waited := n.commits.Waited(); waited > n.config.Settings.BatchLife() && n.commits.Bytes() > n.allowance.HeldLimit()/2 {
		return waited
	}
	return 0
}

// slowDisk reports whether anything has waited long for the disk in this epoch or the last.
func (n *Node) slowDisk() bool {
	return max(n.meter.pace.LogWait, n.log.LongestWait()) > wire.SlowLogWait
}

// A backup leaves it to the other to attest first if it is busier by over yieldPercent.
// That one takes it on from takeOnPercent, so that both never stand by.
const yieldPercent, takeOnPercent = 25, 15

// standsBy reports whether another backup is the one to attest first. Among two that
// are about as busy the shard's number picks it, so that each is picked as often.
func (n *Node) standsBy(s *shard) bool {
	state := s.State()
	if state.Primary == n.config.Self || n.keepsTerms(s) {
		return false
	}
	var first, other wire.Peer
	for _, id := range state.Members {
		if id != state.Primary && (first == 0 || s.Shard()%2 == 1) {
			first = id
		}
		if id != state.Primary && id != n.config.Self {
			other = id
		}
	}
	if !n.peers.Able(other, s.Shard()) {
		return false
	}
	pulse := &n.peers.Get(other).Pulse
	if slow := n.slowDisk(); slow != pulse.SlowDisk {
		return slow
	}
	busier := int(n.meter.pace.BusyPercent) - int(pulse.BusyPercent)
	return !s.Member() || busier > yieldPercent || first == other && busier > -takeOnPercent
}

package cores

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A Meter is an Env that measures for how much of the time the cores have its jobs, which compute batches.
// Those yield to everything else, so the share rises with whatever slows the node:
// a weak processor, a neighbour, a quota, reads, or a disk that the jobs wait for.
type Meter struct {
	machine.Env
	jobs                 int
	changedAt            time.Duration
	since, working       time.Duration
	stalled, stallsSince time.Duration // the total when the window began, and that time
	pace                 wire.Pace     // of the last epoch

	readStalled func() time.Duration
	readBusy    func() float64
}

// NewMeter returns a Meter around env. Stalled, unless nil, returns by how much the loop has run late in all.
// Busy, unless nil, returns the share of the cores that has lately been taken, by anyone.
func NewMeter(env machine.Env, stalled func() time.Duration, busy func() float64) *Meter {
	return &Meter{Env: env, readStalled: stalled, readBusy: busy}
}

// Pace returns the result of the last EndEpoch.
func (m *Meter) Pace() wire.Pace { return m.pace }

// Go implements machine.Env.
func (m *Meter) Go(class machine.Class, work, done func()) {
	m.add(1)
	m.Env.Go(class, work, func() {
		if m.add(-1); done != nil {
			done()
		}
	})
}

func (m *Meter) add(jobs int) {
	now := m.Now()
	m.working += time.Duration(min(m.jobs, m.Cores())) * (now - m.changedAt)
	m.jobs, m.changedAt = m.jobs+jobs, now
	assert.That(m.jobs >= 0, "each job ends once")
}

// stallWindow is the least time over which stalls are measured. An epoch will not do,
// since a node that wakes hears of several at once.
const stallWindow = 4 * time.Second

// EndEpoch ends an epoch's measurements, and returns the fields of a Pace that concern the cores.
func (m *Meter) EndEpoch() wire.Pace {
	if m.add(0); m.changedAt > m.since {
		m.pace.BusyPercent = uint8(100 * m.working / time.Duration(m.Cores()) / (m.changedAt - m.since))
	}
	if elapsed := m.changedAt - m.stallsSince; m.readStalled != nil && elapsed >= stallWindow {
		stalled := m.readStalled()
		m.pace.StalledPercent = uint8(min(100, 100*(stalled-m.stalled)/elapsed))
		m.stalled, m.stallsSince = stalled, m.changedAt
	}
	m.since, m.working = m.changedAt, 0
	if m.readBusy != nil {
		m.pace.MachinePercent = uint8(100 * min(1, m.readBusy()))
	}
	return m.pace
}

package recovery

import (
	"errors"
	"fmt"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file begins a copy's load, check or repair, and takes its outcome.

const (
	// A repair that came before the peers had stored its cut is tried again after earlyRetry,
	// and keeps its turn for earlyTurn. Others would only come too early as well.
	earlyRetry = 50 * time.Millisecond
	earlyTurn  = time.Second
	// oversizedWait is how long a node leaves a shard that did not fit, before it looks whether that has shrunk.
	oversizedWait = 16 * time.Second
)

// ErrOversized is how a [Reservation] ends the fetch of a shard that the node cannot hold.
var ErrOversized = errors.New("the shard does not fit this node's memory budget")

// A repairPlan is what a copy's next repair takes over from the last, and from the reviews.
type repairPlan struct {
	// target, unless nil, is a cut that the peers had yet to store. The copy keeps to it, since
	// peers whose stores lag by an epoch never have the newest.
	target      *wire.ShardState
	targetEpoch uint64
	turnUntil   time.Duration
	// vital says that the shard has no quorum without this copy.
	vital bool
}

func (m *Manager) startAttempts(copies []*Copy) []Job {
	attempts := make([]*attempt, len(copies))
	vital := false
	for i, c := range copies {
		attempts[i] = m.newAttempt(c)
		vital = vital || !attempts[i].patient
	}
	m.queue.running++
	var err error
	return job(machine.UpkeepUnless(vital), func() { err = m.build(attempts) }, func() []Job {
		m.queue.running--
		if err != nil {
			m.host.StoreFailed(err)
		}
		for _, a := range attempts {
			m.finishAttempt(a, errors.Join(a.err, err))
		}
		return nil
	})
}

func (m *Manager) newAttempt(c *Copy) *attempt {
	a := &attempt{copy: c, state: *c.State(), chore: c.chore, empty: c.state == Absent, oldestID: m.host.OldestID()}
	a.patient = !quick(c) && !c.repair.vital
	if c.Active() || c.state == Replaying {
		a.slice = c.slice
	}
	if c.chore < refilling {
		return a
	}
	now := m.env.Now()
	a.sources, a.refill = m.host.Sources(c), c.chore == refilling || c.fallback.due(now)
	a.mend, a.unreplayed = a.refill && c.fallback.mendDue(now), &m.Unreplayed
	if c.chore == refilling {
		return a
	}
	a.chore, a.sound, a.reservation = repairing, c.trust != suspect, m.host.Reserve(c)
	a.beside = min(m.queue.running+len(m.queue.waiting), m.turns()) - 1
	if plan := &c.repair; plan.target != nil {
		a.state, a.ownNotes = *plan.target, c.OwnNotes()
		return a
	}
	if a.pin = m.firstPin(c); a.sound {
		a.from = c.Base()
	}
	// Batches after the cut gather meanwhile, so the repair converges however
	// fast the shard is written.
	c.dropBase()
	a.ownNotes, a.mendFirst = c.OwnNotes(), len(a.sources) > 0 && m.mendsFirst(c)
	m.host.Repairing(c)
	return a
}

func (m *Manager) finishAttempt(a *attempt, err error) {
	c := a.copy
	m.host.Touch(c)
	c.storedSeq = a.storedSeq
	m.noticeLoss(c)
	if a.chore >= refilling && !c.Serves() {
		m.offerBatches(c)
	}
	c.fallback.noteMend(a, m.env.Now())
	if a.chore == repairing {
		if a.reservation.End(err == nil); a.partly && c.state == Absent {
			c.state = Unusable
		}
		if fellBack := err != nil && m.fallBack(a); a.early && !fellBack && m.keepTarget(a) {
			return
		}
	}
	c.chore, c.repair = idle, repairPlan{}
	switch a.chore {
	case loading:
		m.finishLoad(a, err)
	case checking:
		m.finishCheck(c, err)
	case refilling:
		m.finishRefill(a)
	default:
		m.finishRepair(a, err)
	}
}

func (m *Manager) finishLoad(a *attempt, err error) {
	c := a.copy
	m.queue.loading, m.startedAt = m.queue.loading-1, m.env.Now()
	if m.setTrust(c, suspect); err == nil {
		if c.fallback == (fallback{}) && !m.unread.aside {
			m.setTrust(c, unchecked)
		}
		m.setBase(c, a.base, a.ids)
		return
	}
	if !passing(err) {
		c.state = Unusable
	}
	if errors.Is(err, codec.ErrVersion) {
		// The next attempt would be a repair, which replaces what is stored.
		m.env.Fail(fmt.Errorf("shard %d: run the release that wrote it: %w", c.Shard(), err))
		return
	}
	if errors.Is(err, store.ErrDamaged) {
		m.Damage(c, err)
	}
	m.retry(c, err)
}

func (m *Manager) finishCheck(c *Copy, err error) {
	if err != nil {
		m.Failed(c, err)
	} else if c.fallback = (fallback{}); c.state == Replaying {
		m.setTrust(c, checked)
	}
}

func (m *Manager) finishRepair(a *attempt, err error) {
	c := a.copy
	if err == nil {
		if c.fallback = (fallback{}); a.state.Cut.Seq > 0 {
			m.counts.Repairs++
		}
		if a.sound {
			m.setBase(c, a.base, a.ids)
		} else {
			m.Rebuilt(c, a.base, a.ids)
		}
		return
	}
	if m.retry(c, err); !errors.Is(err, ErrOversized) {
		return
	}
	if !c.oversized {
		m.env.Log().Warn("a shard has grown past this node's memory budget, and is not copied until it shrinks", "shard", c.Shard())
	}
	c.Shed(c.storedSeq) // What gathered meanwhile would take the other shards' room.
	c.oversized, c.retryAt = true, m.env.Now()+oversizedWait
}

func (m *Manager) retry(c *Copy, err error) {
	m.env.Log().Debug("a replica did not recover, and will try again", "shard", c.Shard(), "error", err)
	m.counts.FailedRecoveries++
	c.retryAt = m.env.Now() + retryWait
}

// keepTarget queues a repair that came too early again, toward the same cut. It gives that
// up long before the peers prune it, in case the one that has yet to store it never will.
func (m *Manager) keepTarget(a *attempt) bool {
	c, plan, now := a.copy, &a.copy.repair, m.env.Now()
	if plan.target == nil {
		plan.target, plan.targetEpoch, plan.turnUntil = &a.state, m.epoch, now+earlyTurn
	}
	if !c.listed || !c.Follows() || c.state == Damaged || m.epoch-plan.targetEpoch > m.config.Settings.EpochsFor(m.config.Settings.WindowEpochs)/2 {
		return false
	}
	if c.retryAt = now + retryWait; now < plan.turnUntil {
		c.retryAt = now + earlyRetry
	}
	m.queue.add(c, c.chore)
	return true
}

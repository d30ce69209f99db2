package recovery

import (
	"cmp"
	"slices"
	"time"
)

// This file decides which copies need a load, a check or a repair, and in which order they get it.

const (
	// groupSize is how many copies share a job, and so an fsync if they are new.
	groupSize = 32
	// behindGrace is how long a sealed batch may still be on its way.
	behindGrace = 500 * time.Millisecond
)

type queue struct {
	waiting []*Copy
	sorted  bool // waiting is in the order of rank
	running int  // jobs
	loading int  // copies whose page lists are being read
}

func (q *queue) add(c *Copy, chore chore) {
	if c.chore == idle {
		c.choreSeq = c.State().Cut.Seq
	}
	if c.chore = chore; chore == loading {
		q.loading++
	}
	q.waiting, q.sorted = append(q.waiting, c), false
}

// A lag is a copy's lack of the batches up to the sealed cut.
type lag struct {
	since      time.Duration // when it lost its link to that cut or last gained on it, or zero
	epoch, seq uint64        // as of then
}

// ExpectBatches starts the wait before a repair again, since the missing batches have been asked for.
func (c *Copy) ExpectBatches() { c.lag.since = 0 }

// Loading reports whether some copy's page list has yet to be read.
func (m *Manager) Loading() bool { return m.queue.loading > 0 }

// Busy reports whether any load, check or repair runs or waits.
func (m *Manager) Busy() bool {
	return m.queue.running > 0 || len(m.queue.waiting) > 0 || m.checks.running > 0
}

// Starting reports whether any copy is still on its way from the store into service.
func (m *Manager) Starting() bool {
	return m.checks.running > 0 || slices.ContainsFunc(m.copies, (*Copy).starting)
}

// StartedAt returns when the node last loaded a copy, or checked one in a rush or to lead it, if it ever has.
func (m *Manager) StartedAt() (at time.Duration, ever bool) { return m.startedAt, m.startedAt > 0 }

// starting is false once a chore has failed, since that may go on for ever.
func (c *Copy) starting() bool {
	replaying := c.state == Replaying && !c.AtRest()
	return (c.chore >= loading || replaying) && c.storedSeq > 0 && c.openedAt == 0 && !c.FailedSince(0)
}

// rank orders the copies that wait. The first are loaded or repaired first.
func (m *Manager) rank(c *Copy) int {
	switch {
	case c.chore == loading:
		return 0
	case c.repair.vital:
		return 1
	case c.chore == checking || c.repair.target != nil:
		return 2 // They gather batches while they wait.
	case slices.Index(c.State().Members, m.config.Self) == 0:
		return 3 // A peer has to lead them meanwhile.
	case c.state != Absent:
		return 4 // Catching up costs a tenth of a whole copy.
	}
	return 5
}

// seat orders the copies of one rank, so that each shard is first ready on the member that is to lead it.
func (m *Manager) seat(c *Copy) int { return slices.Index(c.State().Members, m.config.Self) }

// reviewCheck queues the check of a suspect copy, once it is clear that no repair will make one.
func (m *Manager) reviewCheck(c *Copy) {
	if c.state == Replaying && c.trust == suspect && c.AtRest() && c.listed && (c.Linked() || !c.Follows() || m.ahead(c)) &&
		m.env.Now() >= c.retryAt && c.Base().Seq >= min(c.fallback.replayTo, c.Head().Seq) {
		m.queue.add(c, checking)
	}
}

// Review queues a copy that needs a base, or a newer one.
func (m *Manager) Review(c *Copy) {
	now := m.env.Now()
	if c.Linked() || c.Base() == nil || !c.listed {
		c.lag.since = 0
	} else if c.lag.since == 0 || c.Head().Seq > c.lag.seq {
		c.lag = lag{now, m.epoch, c.Head().Seq}
	}
	if vital := c.chore >= checking && m.host.Vital(c); vital != c.repair.vital {
		c.repair.vital, m.queue.sorted = vital, false
	}
	c.hurried.Store(c.repair.vital)
	if !c.AtRest() || c.state == Damaged || now < c.retryAt || m.Outlived(c) {
		return
	}
	if m.reviewCheck(c); !c.AtRest() {
		return
	}
	chore := repairing
	switch {
	case c.Advances():
		if c.Head().Version == nil {
			m.host.Touch(c)
		}
		return
	case c.state == Stored && m.halfIsBusy(c):
		return
	case c.state == Stored:
		chore = loading
	case c.stranded() && !m.replays(c) && m.host.MayRepair(c):
		chore = refilling
	case !c.listed || !c.Follows() || !m.host.MayRepair(c) || m.ahead(c) || m.mixes(c):
		return
	case c.Base() != nil && !m.leftBehind(c):
		return
	case c.state == Absent && (m.Loading() || m.awaitsSplit(c) || m.awaitsPins(c)):
		return
	}
	m.queue.add(c, chore)
	c.repair.vital = m.host.Vital(c)
}

// ahead reports whether c has a later cut than any notice on the node's disk or its peers' tells of.
// It is not repaired, since that never goes back (R11), and it serves the earlier cut from its store.
func (m *Manager) ahead(c *Copy) bool {
	seq := c.State().Cut.Seq
	return !m.informed && (seq < c.storedSeq || c.Base() != nil && seq < c.Base().Seq)
}

// leftBehind reports whether a copy lacks sealed batches that will not come.
// They may while its feeder's stream is still delivering older ones.
func (m *Manager) leftBehind(c *Copy) bool {
	if c.State().Cut.Seq < c.Base().Seq {
		return false // Repair never goes back (R11).
	}
	if _, missed := c.Missed(); missed {
		return false
	}
	now := m.env.Now()
	return now-c.lag.since >= behindGrace && !m.host.Delivering(c, now-behindGrace, c.lag.epoch)
}

// awaitsSplit reports whether another copy here is about to produce c. The halves are
// those that wait for c in turn: since numbers are reused, old batches can name each other's in a circle.
func (m *Manager) awaitsSplit(c *Copy, halves ...*Copy) bool {
	if c.listed && c.State().Cut.Seq == 0 || slices.Contains(halves, c) {
		return false
	}
	return slices.ContainsFunc(m.copies, func(parent *Copy) bool {
		return slices.Contains(parent.Splits(), c.Shard()) && m.replays(parent, append(halves, c)...)
	})
}

// replays reports whether c has a base to apply its batches to, or will have once
// it has been loaded or split off itself.
func (m *Manager) replays(c *Copy, halves ...*Copy) bool {
	return c.Base() != nil || c.state == Stored || c.state == Absent && m.awaitsSplit(c, halves...)
}

// Start returns the loads, checks and repairs that are to begin, one for each core. They wait for peers and the
// disk much of the time, which leaves room for the other shards. Vital ones do not wait for the others to end.
func (m *Manager) Start() (jobs []Job) {
	q, now := &m.queue, m.env.Now()
	if !q.sorted {
		slices.SortStableFunc(q.waiting, func(a, b *Copy) int { return cmp.Or(m.rank(a)-m.rank(b), m.seat(a)-m.seat(b)) })
		q.sorted = true
	}
	turns, kept := m.turns(), 0
	for i := 0; i < len(q.waiting); {
		c := q.waiting[i]
		free := turns - q.running - kept
		if c.repair.vital && c.chore != loading {
			free += turns
		}
		if free <= 0 {
			break
		}
		if now < c.retryAt {
			if i++; now < c.repair.turnUntil {
				kept++
			}
			continue
		}
		end := i + 1
		for size := min(groupSize, (len(q.waiting)-i-1)/free+1); end < i+size && quick(c) && quick(q.waiting[end]); {
			end++
		}
		jobs = append(jobs, m.startAttempts(q.waiting[i:end])...)
		q.waiting = slices.Delete(q.waiting, i, end)
	}
	for _, c := range q.waiting {
		if c.chore == repairing && c.repair.target == nil {
			c.Shed(c.storedSeq)
		}
	}
	return append(jobs, m.startChecks()...)
}

// turns returns how many jobs may be under way. The scheduler says when each computes.
func (m *Manager) turns() int { return max(2, m.env.Cores()) }

// quick reports whether the chore of c may share a job. The others may take seconds,
// and all of a job's copies gather batches until the last is done.
func quick(c *Copy) bool { return c.chore == loading || c.State().Cut.Seq == 0 }

// ShedLargest gives up the batches of the repair that has gathered most, and returns their memory,
// or zero if none has any. That copy is then repaired once more.
func (m *Manager) ShedLargest() (mostBytes int64) {
	var largest *Copy
	for _, c := range m.copies {
		if c.chore < repairing || c.Base() != nil {
			continue
		}
		if bytes := c.SheddableBytes(c.storedSeq); bytes > mostBytes {
			largest, mostBytes = c, bytes
		}
	}
	if largest != nil {
		largest.Shed(largest.storedSeq)
		largest.chore = outrun
	}
	return mostBytes
}

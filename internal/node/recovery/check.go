package recovery

import (
	"errors"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file checks the pages of the copies that a start has loaded, beside their batches (R10). A batch checks each
// page that it changes, so writes need not wait for this. Proofs do, and so does whoever counts copies.
// See journal/quick-start.md.

// A trust is how much of a copy's stored pages is known to be right.
type trust uint8

const (
	// suspect pages may have met damage. They are checked or repaired before the copy attests.
	suspect trust = iota
	// unchecked ones have given no cause for doubt, but this boot has not hashed them all.
	unchecked
	checked
)

const (
	// checkPages are a few milliseconds of work.
	checkPages = 256
	// reorderWait is how long the order of the checks stands.
	reorderWait = 250 * time.Millisecond
	// No rush lasts beyond rushTime after the start. Checks that take longer may be waiting for the disk, and writes should not.
	rushTime = 40 * time.Second
)

// A check is the way through the pages of one unchecked copy.
type check struct {
	copy    *Copy
	from    []byte // a key of the next page
	running bool
	turn    int
}

type checkWork struct {
	due       []*check // in the order of their turns
	reorderAt time.Duration
	running   int
	// rushed says that, at some time since the first notice, no check has been Vital.
	rushed bool
}

// Rushing reports whether the node has just started beside its peers, and has checks to make that are all Vital for that.
// That takes a few seconds of the cores. With only what a load leaves of them it takes a minute, and all is late meanwhile.
// See journal/rushed-start.md.
func (m *Manager) Rushing() bool { return m.mayRush() && (len(m.checks.due) > 0 || m.Loading()) }

func (m *Manager) mayRush() bool { return !m.checks.rushed && m.env.Now() < rushTime }

// Unchecked reports whether c is on its way from the store to its first proof.
func (c *Copy) Unchecked() bool { return c.Active() && c.trust == unchecked || c.starting() }

// setTrust ends the check that c has, if any, and begins one if it is unchecked.
func (m *Manager) setTrust(c *Copy, t trust) {
	if c.trust, c.check = t, nil; t == unchecked {
		c.check = &check{copy: c}
		m.checks.due, m.checks.reorderAt = append(m.checks.due, c.check), 0
	}
}

// The turns of checks. Those below turnSpare are Vital.
const (
	turnHot = iota
	// Readers ask the primary first, and only it has the terms that make proofs cheap.
	turnLed
	// A copy has this turn and that of its seat. When all nodes start together, a shard's members then begin with
	// different thirds of their work, and each shard has one prover after the first.
	turnSeated
	// In a rush the other copies follow. While many are unchecked, reads and primaries cannot leave a busy node,
	// a hot shard's caches have one supplier, and backups may have to do without aids.
	turnRushed = 1 << 8
	turnSpare  = 1 << 16
)

func (m *Manager) turnOf(c *Copy) int {
	state := c.State()
	seat := slices.Index(state.Members, m.config.Self)
	switch {
	case seat < 0:
		return turnSpare + len(state.Members)
	case len(state.Caches) > 0:
		return turnHot
	case state.Primary == m.config.Self:
		return turnLed
	}
	switch provers := m.host.Provers(c); {
	case provers == 0:
		return turnSeated + seat
	case m.mayRush() && (provers == 1 || m.host.PeersCheck()):
		return turnRushed + seat
	}
	// A shard that is handed back brings its readers and its terms, which would slow the other checks.
	return turnSpare + len(state.Members) - 1 - seat
}

// mayCheck allows a check before any notice has come, since the pages are only compared with their own list.
// A copy that is known to be behind first catches up, which hashes the pages that it changes.
func (m *Manager) mayCheck(c *Copy) bool {
	return c.Base() != nil && (c.listed || !m.informed) && (c.Linked() || !c.Follows() || m.ahead(c)) && m.env.Now() >= c.retryAt
}

func (m *Manager) isVital(k *check) bool { return k.turn < turnSpare && m.mayCheck(k.copy) }

// startChecks returns the next pieces of the checks whose turn it is. One reads while another hashes.
func (m *Manager) startChecks() (jobs []Job) {
	w, now := &m.checks, m.env.Now()
	if len(w.due) == 0 || w.running > m.env.Cores() || m.Loading() {
		return nil
	}
	if w.due = slices.DeleteFunc(w.due, func(k *check) bool { return k.copy.check != k }); now >= w.reorderAt {
		for _, k := range w.due {
			k.turn = m.turnOf(k.copy)
		}
		slices.SortStableFunc(w.due, func(a, b *check) int { return a.turn - b.turn })
		w.reorderAt, w.rushed = now+reorderWait, w.rushed || m.informed && !slices.ContainsFunc(w.due, m.isVital)
	}
	for i := 0; i < len(w.due) && w.running <= m.env.Cores(); i++ {
		if k := w.due[i]; !k.running && m.mayCheck(k.copy) {
			jobs = append(jobs, m.checkPiece(k)...)
		}
	}
	return jobs
}

// checkPiece checks some pages of the copy's base. The next piece may be of a later base, whose earlier
// pages are these with the changes of batches, which have checked them.
func (m *Manager) checkPiece(k *check) []Job {
	c, class := k.copy, machine.Vital
	if k.turn >= turnSpare {
		class = machine.Upkeep
	}
	v, from := c.Base().Version, k.from
	var next []byte
	var err error
	k.running = true
	m.checks.running++
	return job(class, func() { next, err = m.checkSome(v, from, checkPages) }, func() []Job {
		k.running = false
		if m.checks.running--; k.turn <= turnSeated || m.Rushing() {
			m.startedAt = m.env.Now()
		}
		switch {
		case c.check != k:
		case errors.Is(err, store.ErrNotKept) && (c.Base() == nil || c.Base().Version != v): // It has moved on meanwhile.
		case err != nil:
			m.Failed(c, err)
		case next != nil:
			k.from = next
		default:
			if m.setTrust(c, checked); c.Serves() {
				m.open(c)
			}
		}
		return m.startChecks()
	})
}

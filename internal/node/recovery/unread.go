package recovery

import "cmp"

// This file says what copies may still need of the bytes that the disk did not give.

type unread struct {
	// kept says that the node has such bytes, and aside that some are in a folder which the store has set aside.
	// The store then has zeros for them, so any version that this boot has not checked may be damaged.
	kept, aside bool
}

// SetUnread says whether the node keeps files that it could not read, and whether its store has set any aside.
func (m *Manager) SetUnread(kept, aside bool) { m.unread = unread{kept, aside} }

// ReviewUnread reports whether no copy needs anything of those files. Each must have
// served for a window, since no repair brings earlier epochs, and have checked its pins.
func (m *Manager) ReviewUnread() (whole bool) {
	whole = m.informed
	for _, c := range m.copies {
		if c.Serves() {
			c.servesSince = cmp.Or(c.servesSince, m.epoch)
			whole = whole && c.servesSince < m.windowStart && m.hasCheckedPins(c)
		} else {
			c.servesSince, whole = 0, whole && !c.listed && c.state == Absent
		}
	}
	return whole
}

// readableFrom returns the epoch from which a copy that serves is known to have every version whole.
// It began to serve with one that had been checked, which says nothing of those before.
func (m *Manager) readableFrom(c *Copy) uint64 {
	if !m.unread.aside {
		return 0
	}
	return m.store.StepEpoch(c.Shard(), cmp.Or(c.servesSince, m.epoch))
}

// FoundAside notes that a folder which is set aside has the shard. If nothing
// else does, and no notice lists it, the node keeps and reports it all the same.
func (c *Copy) FoundAside() {
	if c.state == Absent && c.Idle() && !c.listed {
		c.state = Unusable
	}
}

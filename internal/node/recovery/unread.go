package recovery

import "cmp"

// This file says what copies may still need of the bytes that the disk did not give.

type unread struct {
	// kept says that the node has such bytes, and aside that some are in a folder which the store has set aside.
	// The store then has zeros for them, so any version that this boot has not checked may be damaged.
	kept, aside bool
	firstEpoch  uint64 // the first that this boot heard of
}

// SetUnread says whether the node keeps files that it could not read, and whether its store has set any aside.
func (m *Manager) SetUnread(kept, aside bool) { m.unread = unread{kept: kept, aside: aside} }

// ReviewUnread reports whether no copy needs anything of those files. Each must have served for a window,
// since no repair brings earlier epochs, and have checked its pins. Nothing repairs a former holder. If that
// is not whole after a window, its shard is among those returned, for which other nodes must answer.
func (m *Manager) ReviewUnread() (whole bool, former []uint32) {
	m.unread.firstEpoch = cmp.Or(m.unread.firstEpoch, m.epoch)
	whole = m.informed
	for _, c := range m.copies {
		if c.servesSince = cmp.Or(c.servesSince, m.epoch); !c.Serves() {
			c.servesSince = 0
		}
		switch {
		case c.Serves() && c.servesSince < m.windowStart && m.HasCheckedPins(c):
		case !c.listed && c.state == Absent:
		case c.listed && !c.Follows() && m.unread.firstEpoch < m.windowStart:
			former = append(former, c.Shard())
		default:
			whole = false
		}
	}
	return whole, former
}

// readableFrom returns the epoch from which a copy that serves is known to have every version whole.
// It began to serve with one that had been checked, which says nothing of those before.
func (m *Manager) readableFrom(c *Copy) uint64 {
	since := min(c.past.soundFrom, m.epoch)
	if m.unread.aside {
		since = max(since, cmp.Or(c.servesSince, m.epoch))
	}
	if since == 0 {
		return 0
	}
	return m.store.EditEpoch(c.Shard(), since)
}

// FoundAside notes that a folder which is set aside has the shard. If nothing
// else does, and no notice lists it, the node keeps and reports it all the same.
func (c *Copy) FoundAside() {
	if c.state == Absent && c.Idle() && !c.listed {
		c.state = Unusable
	}
}

package recovery

import (
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file says what copies may still need of the bytes that the disk did not give at the start.

type unread struct {
	kept       bool   // there are such bytes, and they have not been given up
	firstEpoch uint64 // the first that this boot heard of
}

// SetUnread says whether the node keeps files that it could not read.
func (m *Manager) SetUnread(kept bool) {
	m.unread.kept = kept
	for _, c := range m.copies {
		c.servesSince = 0
	}
}

// ReviewUnread returns the shards that need nothing of what was not read: those that are whole, and those that
// have a pin to copy once they are trusted. It also reports whether any that serves is not whole, and whether all are.
func (m *Manager) ReviewUnread() (whole, copying []uint32, pastLacks, allWhole bool) {
	if allWhole = m.informed; m.unread.firstEpoch == 0 {
		m.unread.firstEpoch = m.epoch
	}
	for _, c := range m.copies {
		since := c.servesSince
		c.servesSince = 0
		switch {
		case c.Serves():
			// No repair brings the window, so its epochs from before one are waited out.
			c.servesSince = cmp.Or(since, m.epoch)
			waited := c.servesSince < m.windowStart
			if waited && m.hasCheckedPins(c, false) {
				whole = append(whole, c.Shard())
				continue
			}
			if pastLacks, allWhole = true, false; waited && m.store.CopiesAfterTrust(c.Shard()) && m.hasCheckedPins(c, true) {
				copying = append(copying, c.Shard())
			}
		case c.listed || c.state != Absent:
			allWhole = false
		}
	}
	return whole, copying, pastLacks, allWhole
}

// readableFrom returns the epoch from which a shard that serves needs none of the rows that were not read.
// It began to serve with a version that had been checked, which says nothing of the ones before.
func (m *Manager) readableFrom(c *Copy) uint64 {
	if !m.store.MayHidePast(c.Shard()) {
		return 0
	}
	return m.store.StepEpoch(c.Shard(), cmp.Or(c.servesSince, m.epoch))
}

// mayHideNext reports whether a version of c after p, which is still needed, may be among what was not read.
// The rows of a copy of p could then show in it. A pin that waits for Trust is known to be absent, and waits for p.
func (m *Manager) mayHideNext(c *Copy, p *pinnedCut) bool {
	u := &m.unread
	return u.kept && (u.firstEpoch == 0 || u.firstEpoch >= m.windowStart || len(m.unplaced(c)) > 0 ||
		!m.store.CopiesAfterTrust(c.Shard()) && slices.ContainsFunc(m.pinnedSeqs(c), func(seq uint64) bool { return seq > p.seq() && !m.store.Has(c.Shard(), seq) }))
}

// unreadPins returns the past cuts that are pinned of a shard which may only look absent.
func (m *Manager) unreadPins(c *Copy) (cuts []*wire.ShardState) {
	for _, p := range m.pinnedCuts(c) {
		if m.unread.kept && c.state == Absent && p.seq() > 0 && p.seq() < c.State().Cut.Seq {
			cuts = append(cuts, &p.state)
		}
	}
	return cuts
}

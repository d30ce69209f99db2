package recovery

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// This file says which epochs a copy can prove (R16). The sealers count copies and release holders by it.

// Gaps returns the pins and the epochs of the window at which the node's shards cannot be proven here.
func (m *Manager) Gaps() (gaps []wire.Gap) {
	for _, c := range m.copies {
		if m.keepsPins(c) {
			gaps = m.appendGaps(gaps, c)
		}
	}
	return gaps
}

// ProvesNothing reports whether c is sure to prove no pin and no epoch from the given one on, and
// to bring no such cut out of its batches.
func (m *Manager) ProvesNothing(c *Copy, oldestEpoch uint64) bool {
	if c.staleSince == 0 || c.staleSince >= oldestEpoch {
		return false
	}
	return !slices.ContainsFunc(m.pins, func(pin uint64) bool { return pin <= c.staleSince }) &&
		(!c.Advances() || c.state == Damaged) && c.Splits() == nil && c.state != Stored
}

// mayTurnUp reports whether a cut of c that the store does not show may yet come out of the WAL, a split or files that were not read.
func (m *Manager) mayTurnUp(c *Copy) bool {
	_, missed := c.Missed()
	return missed || c.Base() != nil && c.Advances() || c.state == Absent && m.awaitsSplit(c) || m.unread.kept
}

// mayHave reports whether a replica that does not serve may have the cut of a batch. One that was found
// damaged still knows which version edits and batches it has, and a former holder is never repaired to learn more.
func (m *Manager) mayHave(c *Copy, seq uint64) bool {
	if _, stored := m.store.StoredSeq(c.Shard()); !stored || c.state != Unusable || !c.AtRest() || m.mayTurnUp(c) {
		return true
	}
	held := false
	c.Batches(func(b *replica.Batch) { held = held || b.Seq == seq })
	return held || m.store.Has(c.Shard(), seq)
}

// appendGaps appends the pins and the epochs of the window at which c cannot be proven here.
// A former holder is released on that word, so it is sure only of what it cannot have (R12).
func (m *Manager) appendGaps(gaps []wire.Gap, c *Copy) []wire.Gap {
	number, serves := c.Shard(), c.Serves()
	former := !c.Follows()
	unsure := !serves && c.state != Absent || former && m.mayTurnUp(c)
	storedSeq, _ := m.store.StoredSeq(number)
	for _, pin := range m.pins {
		gap := wire.Gap{Shard: number, First: pin, Last: pin, Pinned: true, Unsure: unsure}
		switch p, placed := c.pins[pin]; {
		case !placed:
			gap.Unsure = unsure || serves
		case p == nil:
			continue
		case !serves:
			gap.Unsure = unsure && (!former || m.mayHave(c, p.seq()))
		case p.seq() > storedSeq && c.Ready() && p.seq() <= c.Base().Seq:
			continue // It is on its way to the store.
		case p.seq() > storedSeq:
			gap.Unsure = unsure || !former
		case p.standing == presumed && p.seq() < storedSeq && m.store.Has(number, p.seq()) && m.unread.aside:
			gap.Unsure = true
		case m.store.Has(number, p.seq()) && p.standing <= sound:
			continue
		case former && p.standing != spoiled && m.store.Has(number, p.seq()):
			gap.Unsure = true
		}
		gaps = append(gaps, gap)
	}
	first := m.windowStart
	if serves {
		filled := m.filled(c)
		add := func(first, end uint64, unsure bool) {
			for _, lacked := range filled.Lacks(wire.Epochs{First: first, End: end}) {
				gaps = append(gaps, wire.Gap{Shard: number, First: lacked.First, Last: lacked.End - 1, Unsure: unsure})
			}
		}
		newest := m.store.Gaps(number, first, func(first, last uint64) { add(first, last+1, former && m.unread.kept) })
		add(first, m.readableFrom(c), true)
		// The report goes out before any member has computed the epoch's commit batch (T7).
		if first = max(first, newest+1); c.Holds() || c.AwaitsCommit() || storedSeq == c.State().Cut.Seq {
			return gaps
		}
	}
	// Its last cut is the shard's until the next write, of whose epoch a former holder is not told.
	return append(gaps, wire.Gap{Shard: number, First: first, Last: wire.NoEpoch, Unsure: unsure || former && serves})
}

package recovery

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file gives a second copy to the epochs of the window that have only one (R16). A repair skips epochs, and
// fetching them all would make each move as dear as the whole window. So a member with gaps asks the leading sealer
// which of them are scarce, and treats their cuts like pinned ones: it checks those that it has, and copies the rest.

// A node with gaps asks every scarceEpochs, and sooner the first time.
const scarceEpochs, firstScarceEpochs = 8, 2

// A windowCut is a shard's cut in some epochs of the window. It is nil if the shard was made later.
type windowCut struct {
	*pinnedCut
	epochs wire.Epochs
}

// A past is what a copy knows of the window beyond the store's version edits.
type past struct {
	cuts []windowCut
	// tended, unless nil, is the cut that was last taken up, and before the last sound one before it. The store keeps them even
	// outside the window. Only the first cut costs a read of the whole shard, which may take longer than that cut has left.
	tended, before *pinnedCut
	// soundFrom, unless zero, is the epoch in which it served again after damage, or wire.NoEpoch until then.
	soundFrom uint64
}

type windowWork struct {
	scarce         []wire.Gap // as in wire.Scarce
	asking         bool
	askAt, placeAt time.Duration
	// gapped says that the last look found a gap, which the leader has been told of by now.
	gapped bool
}

func (m *Manager) fillsWindow(c *Copy) bool {
	return c != nil && c.listed && c.Member() && c.Whole() && c.chore < repairing
}

// reviewPast follows each notice.
func (m *Manager) reviewPast(c *Copy) {
	p := &c.past
	if p.soundFrom == wire.NoEpoch && c.Serves() {
		p.soundFrom = m.epoch
	}
	p.cuts = slices.DeleteFunc(p.cuts, func(w windowCut) bool { return w.epochs.End <= m.windowStart })
	if p.tended != nil && p.tended.standing != sound && !m.pinWork.tending && !p.has(p.tended) {
		p.tended = nil
	}
	if !slices.ContainsFunc(m.window.scarce, func(g wire.Gap) bool { return g.Shard == c.Shard() && g.Last >= m.windowStart }) {
		p.tended, p.before = nil, nil
	}
}

func (p *past) takeUp(cut *pinnedCut) {
	if p.tended != nil && p.tended.standing == sound {
		p.before = p.tended
	}
	p.tended = cut
}

func (p *past) has(cut *pinnedCut) bool {
	return slices.ContainsFunc(p.cuts, func(w windowCut) bool { return w.pinnedCut == cut })
}

// epochsOf returns the epochs of the cuts that pass a test.
func (p *past) epochsOf(passes func(*pinnedCut) bool) wire.EpochSet {
	var parts []wire.Epochs
	for _, w := range p.cuts {
		if passes(w.pinnedCut) {
			parts = append(parts, w.epochs)
		}
	}
	return wire.SetOf(parts...)
}

// unplaced returns those of some epochs whose cuts are not known.
func (p *past) unplaced(epochs wire.Epochs) wire.EpochSet {
	return p.epochsOf(func(*pinnedCut) bool { return true }).Lacks(epochs)
}

// filled returns the epochs that c proves, whatever gaps the store's version edits seem to leave.
func (m *Manager) filled(c *Copy) wire.EpochSet {
	return c.past.epochsOf(func(p *pinnedCut) bool { return p == nil || p.standing == sound && m.store.Has(c.Shard(), p.seq()) })
}

// askScarce asks the leader which of the node's gaps matter. It waits for the node's checks: after a
// power cut all epochs seem scarce, and it is those checks that show them not to be.
func (m *Manager) askScarce() []Job {
	w, now, interval := &m.window, m.env.Now(), m.config.Settings.EpochInterval
	if w.asking || now < w.askAt || !m.informed || m.checks.running > 0 {
		return nil
	}
	told := w.gapped
	w.gapped = slices.ContainsFunc(m.copies, func(c *Copy) bool {
		return m.fillsWindow(c) && slices.ContainsFunc(m.appendGaps(nil, c), func(g wire.Gap) bool { return !g.Pinned && g.Last != wire.NoEpoch })
	})
	if w.askAt = now + firstScarceEpochs*interval; !told || !w.gapped {
		w.scarce = nil
		return nil
	}
	var found *wire.Scarce
	w.asking = true
	return job(machine.Urgent, func() { found, _ = m.config.Scarce() }, func() []Job {
		if w.asking, w.askAt = false, m.env.Now()+scarceEpochs*interval; found != nil { // Otherwise the last answer stands.
			w.scarce = found.Gaps
		}
		return nil
	})
}

// eachScarce lends yield the scarce epochs that the node can do something about. Where no
// other is known to have them, that is only to check what it has itself.
func (m *Manager) eachScarce(yield func(*Copy, wire.Epochs) bool) {
	for _, g := range m.window.scarce {
		c := m.find(g.Shard)
		if !m.fillsWindow(c) {
			continue
		}
		epochs := wire.Epochs{First: max(g.First, m.windowStart), End: min(g.Last, m.epoch) + 1}
		if g.Unsure && !m.mayHaveAny(c, epochs) {
			continue
		}
		if epochs.First < epochs.End && !yield(c, epochs) {
			return
		}
	}
}

// mayHaveAny reports whether the store has a version edit of c that could be the cut in one of some epochs.
func (m *Manager) mayHaveAny(c *Copy, epochs wire.Epochs) bool {
	return m.store.EditEpoch(c.Shard(), epochs.End-1) > 0
}

// placeWindow asks the sealers for the cuts of the last scarce epoch whose cut is not known. Each answer says since when it holds.
func (m *Manager) placeWindow() []Job {
	w := &m.window
	if w.asking || m.env.Now() < w.placeAt {
		return nil
	}
	var end uint64
	var asked []*Copy
	for c, epochs := range m.eachScarce {
		unplaced := c.past.unplaced(epochs)
		if len(unplaced) == 0 {
			continue
		} else if last := unplaced[len(unplaced)-1].End; last > end {
			end, asked = last, []*Copy{c}
		} else if last == end {
			asked = append(asked, c)
		}
	}
	if w.placeAt = m.env.Now() + pinReview; len(asked) == 0 {
		return nil
	}
	var shards []wire.SealedShard
	var err error
	numbers := m.numbers()
	w.asking = true
	return job(machine.Urgent, func() { shards, err = m.config.Cuts(end-1, numbers) }, func() []Job {
		if w.asking, w.placeAt = false, 0; err != nil {
			w.placeAt = m.env.Now() + m.config.Settings.EpochInterval
			return nil
		}
		for _, c := range asked {
			cut := windowCut{epochs: wire.Epochs{End: end}}
			if i := slices.IndexFunc(shards, func(s wire.SealedShard) bool { return s.Shard == c.Shard() }); i >= 0 {
				cut.pinnedCut, cut.epochs.First = cutOf(&shards[i]), min(shards[i].CutEpoch, end-1)
				cut.doubt()
			}
			c.past.cuts = append(c.past.cuts, cut)
		}
		return m.placeWindow()
	})
}

// tendWindow starts the check or the copy of the oldest scarce cut. Rows serve the versions from their
// own on, so in that order each copy reads and stores only what its epoch changed.
func (m *Manager) tendWindow() []Job {
	var owner *Copy
	var oldest windowCut
	for c, epochs := range m.eachScarce {
		if len(c.past.unplaced(epochs)) > 0 {
			return nil
		}
		storedSeq, _ := m.store.StoredSeq(c.Shard())
		for _, w := range c.past.cuts {
			switch {
			case w.pinnedCut == nil || w.epochs.End <= epochs.First || w.epochs.First >= epochs.End || w.seq() > storedSeq:
			case w.standing == sound && m.store.Has(c.Shard(), w.seq()):
			case w.wait > 0 && m.env.Now() < w.retryAt:
			case owner == nil || w.epochs.First < oldest.epochs.First:
				owner, oldest = c, w
			}
		}
	}
	switch {
	case owner == nil || m.env.Now() < oldest.retryAt: // It waits for a compaction.
		return nil
	case oldest.standing == doubted && m.store.Has(owner.Shard(), oldest.seq()):
		owner.past.takeUp(oldest.pinnedCut)
		return m.checkPin(owner, oldest.pinnedCut)
	case !m.pinWork.mayCopy.Load():
		return nil
	}
	owner.past.takeUp(oldest.pinnedCut)
	return m.copyPin(owner, oldest.pinnedCut)
}

package versions

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
	"github.com/shardroot/shardroot/internal/sys/assert"
)

// A VersionEdit brings a shard's stored state to a sealed version.
type VersionEdit struct {
	To    *Version
	Epoch uint64 // the epoch that sealed it
	Meta  []byte // returned by Load while this is the shard's last edit
	Note  []byte // returned by Notes while the edit is kept
	// Served says that readers ask this replica first, so that its history is worth
	// keeping in memory even before they do.
	Served bool
}

const (
	// The whole page list is stored again once the increments since are listIncrements times as
	// long, or after maxChainEdits. That weighs what At reads against what Commit writes.
	listIncrements = 3
	maxChainEdits  = 64
)

// A plan is a VersionEdit ready to be written.
type plan struct {
	to             *Version
	history        *history
	record         storedEdit
	trace          *trace
	served         bool
	incrementsLeft int
	// splitOff says that the shard's rows are still its parent's.
	splitOff bool
	unsaved  []*state.Delta // the batches whose rows it needs
}

// Commit durably stores everything from each shard's last committed version to its edit's.
// A shard's edits are given in order, and an edit to where the shard already is does
// nothing. After an error or a crash, each shard is at one of its edits, and a split's
// parent has passed the split only if its upper half is stored. The call may be repeated.
func (s *Disk) Commit(edits []VersionEdit) error {
	plans := make([]plan, 0, len(edits))
	last := make(map[uint32]*plan, len(edits))
	for _, st := range edits {
		p, err := s.plan(st, last[st.To.Shard()])
		if err != nil {
			return err
		}
		if p.to != nil {
			plans = append(plans, p)
			last[p.to.Shard()] = &plans[len(plans)-1]
		}
	}
	if err := s.commit(plans); err != nil {
		s.Expect(edits)
		return fmt.Errorf("store: committing: %w", err)
	}
	s.catchUp()
	return nil
}

func (s *Disk) commit(plans []plan) error {
	var runs []rows.Run
	var halves, others []*plan
	for i := range plans {
		p := &plans[i]
		if p.splitOff {
			halves = append(halves, p)
			continue
		}
		others = append(others, p)
		s.expectMerges(p)
		for _, d := range p.unsaved {
			if len(d.Changes) > 0 {
				runs = append(runs, rows.Run{Set: p.history.set, Changes: d.Changes, GarbageBytes: d.GarbageBytes})
			}
		}
	}
	for _, p := range halves {
		if err := s.copyRows(p); err != nil {
			return err
		}
		s.noteSaved([]*plan{p})
	}
	if err := s.db.Put(runs); err != nil {
		return err
	}
	s.noteSaved(others)
	// A crash here leaves rows of batches that their shard has not reached. They are sealed
	// history, so they do no harm, and the WAL still has the batches (R9).
	if err := s.writeEdits(halves); err != nil {
		return err
	}
	// A crash here leaves a split's upper half stored, and its parent before the split.
	return s.writeEdits(others)
}

// noteSaved keeps a Commit that is repeated from storing its rows again.
func (s *Disk) noteSaved(plans []*plan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range plans {
		p.history.savedSeq = max(p.history.savedSeq, p.to.Seq())
	}
}

// plan prepares an edit that follows the plan previous, or if that is nil the
// shard's stored state.
func (s *Disk) plan(st VersionEdit, previous *plan) (plan, error) {
	v := st.To
	if v.Reuses() {
		if err := s.dropLeftovers(v); err != nil {
			return plan{}, err
		}
	}
	inherits := v.Top().Inherits()
	p := s.newPlan(v, st.Epoch, st.Meta)
	p.record.note, p.served = st.Note, st.Served
	var before *Version
	var savedSeq uint64
	if previous != nil {
		before, savedSeq, p.incrementsLeft = previous.to, previous.to.Seq(), previous.incrementsLeft
		p.record.link, p.record.previousSeq = Applied, previous.to.Seq()
	}
	s.viewHistory(v.Shard(), func(h *history) {
		if savedSeq = max(savedSeq, h.savedSeq); previous == nil && len(h.edits) > 0 {
			before, p.incrementsLeft = h.newest, h.incrementsLeft
			p.record.link, p.record.previousSeq = Applied, h.edits[len(h.edits)-1].seq
		}
	})
	stored := p.record.link == Applied
	if stored && v.Seq() == p.record.previousSeq {
		return plan{}, nil
	}
	if v.Seq() < p.record.previousSeq {
		return plan{}, v.Errorf("batch %d is already committed", p.record.previousSeq)
	}
	base, unsaved := v.Unsaved()
	if !stored && !inherits && base.Seq > 0 || stored && base.Shard == v.Shard() && base.Seq > p.record.previousSeq || !stored && !s.keeps(base) {
		return plan{}, v.Errorf("it builds on batch %d: %w", base.Seq, state.ErrNotKept)
	}
	p.splitOff = !stored && inherits
	p.unsaved = slices.DeleteFunc(unsaved, func(d *state.Delta) bool { return d.Seq <= max(savedSeq, p.record.previousSeq) })
	p.setPages(before)
	return p, nil
}

func (s *Disk) newPlan(v *Version, epoch uint64, meta []byte) plan {
	p := plan{to: v, history: s.historyOf(v.Shard())}
	p.record = storedEdit{set: p.history.set.ID, seq: v.Seq(), epoch: epoch, Totals: v.Totals(), meta: meta}
	p.record.lo, p.record.hi = v.Range()
	return p
}

// setPages gives the edit its increment to the version before, or else, and if that is nil, its whole page list.
func (p *plan) setPages(before *Version) {
	v := p.to
	if before != nil && state.SameRange(before, v) {
		changes := 0
		for _, d := range p.unsaved {
			changes += len(d.Changes)
		}
		p.record.pages = state.AppendIncrement(make([]byte, 0, 64+min(changes, v.Dir().Len())*state.SlotDigestBytes), before, v)
		p.incrementsLeft -= max(len(p.record.pages), listIncrements*state.WholeBytes(v)/maxChainEdits)
	}
	if p.record.pages == nil || p.incrementsLeft < 0 {
		p.record.whole, p.record.pages, p.incrementsLeft = true, state.WholeList(v), listIncrements*state.WholeBytes(v)
	}
	p.trace = newTrace(&p.record, before, v)
}

// copyRows gives a split's upper half rows of its own.
func (s *Disk) copyRows(p *plan) error {
	v, g := p.to, s.source.Gather(p.to)
	defer g.Release()
	saved := false
	s.viewHistory(v.Shard(), func(h *history) { saved = h.savedSeq >= v.Seq() })
	if saved {
		return nil
	}
	badValue := false
	s.viewHistory(g.Base.Shard, func(parent *history) { badValue = parent.badValue })
	s.withHistory(v.Shard(), func(h *history) { h.rebuilding, h.badValue = v, badValue })
	var changes []rows.Change
	var kept []byte
	err := eachInherited(&g, func(row rows.Row, value []byte) error {
		start := len(kept)
		kept = append(append(kept, row.Key()...), value...)
		c := rows.Change{Value: kept[start+len(row.Key()):], Seq: row.Seq()}
		c.Key, c.ValueHash = kept[start:start+len(row.Key())], *row.Hash()
		if changes = append(changes, c); int64(len(kept)) < s.db.CompactionRoomBytes()/8 {
			return nil
		}
		full := changes
		changes, kept = changes[:0], kept[:0]
		return s.putRows(p.history, full)
	})
	if err != nil {
		return err
	}
	lo, hi := v.Range()
	for _, d := range g.Deltas {
		changes = append(changes, state.ChangesWithin(d.Changes, lo, hi)...)
	}
	return s.putRows(p.history, changes)
}

// eachInherited lends use the rows and values that an upper half has from its parent, and fails if it cannot read
// them all. Split has just checked the pages, and a value that has rotted is found as it would be in the parent.
func eachInherited(g *gather.Gatherer, use func(row rows.Row, value []byte) error) error {
	h, next := gather.NewHasher(), 0
	defer h.Release()
	var failure error
	found := func(number int) []rows.Item {
		items := g.Rows(number)
		if g.Lost() && failure == nil { // A repair may have stored that block's rows again.
			h.Spare = g.Page(h.Spare[:0], next, items)
			failure = g.Explain(g.Check(h, next, h.Spare))
		}
		next++
		return items
	}
	err := g.EachRecord(0, g.Of.Dir().Len(), found, func(row rows.Row, value []byte) {
		if failure == nil && value == nil {
			failure = g.Explain(gather.ErrBadValue)
		} else if failure == nil {
			failure = use(row, value)
		}
	}, func() bool { return failure == nil })
	return errors.Join(err, failure)
}

// Rehearse reads all that a Commit will of the upper half from Split, and fails only where that would.
func (s *Disk) Rehearse(half *Version) error {
	g := s.source.Gather(half)
	defer g.Release()
	return eachInherited(&g, func(rows.Row, []byte) error { return nil })
}

// putRows stores changes outside a Commit's own batches.
func (s *Disk) putRows(h *history, changes []rows.Change) error {
	return s.putRun(rows.Run{Set: h.set, Changes: changes})
}

func (s *Disk) putRun(run rows.Run) error {
	if err := s.db.Put([]rows.Run{run}); err != nil {
		return err
	}
	s.catchUp()
	return nil
}

// writeEdits durably stores the plans' edits, whose rows are durable, and records them in memory.
func (s *Disk) writeEdits(plans []*plan) error {
	if len(plans) == 0 {
		return nil
	}
	s.edits.Lock()
	defer s.edits.Unlock()
	written := make([]editRef, len(plans))
	err := s.appendEdits(func() {
		var body []byte
		for i, p := range plans {
			body = codec.Append(body[:0], &p.record)
			written[i] = p.record.ref(s.edits.Put(body, 0), len(body))
		}
	})
	if err != nil {
		return err
	}
	for i, p := range plans {
		s.record(p, written[i])
	}
	return nil
}

// record notes in memory that p has been written.
func (s *Disk) record(p *plan, written editRef) {
	v, h, b := p.to, p.history, s.cache(p.to.Shard())
	assert.That(!v.Partial(), "only a whole version is stored")
	read := b.Committing(v, p.unsaved, p.served)
	s.mu.Lock()
	before := h.newest
	s.addEdit(h, written, p.record.previousSeq, p.record.lo, p.record.hi)
	h.keep(s.budget, &p.record, read && p.trace == nil)
	h.extendTrail(&s.budget.History, p)
	h.newest, h.incrementsLeft, h.rebuilding = v, p.incrementsLeft, nil
	h.unstored = slices.DeleteFunc(h.unstored, func(st VersionEdit) bool { return st.To.Seq() <= v.Seq() })
	s.mu.Unlock()
	if otherRange := before != nil && !state.SameRange(before, v); otherRange || p.record.link != Applied {
		b.Repaged(v, otherRange)
	}
	if read {
		b.KeepWritten(p.unsaved)
	}
	v.Top().Saved()
}

package store

import (
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// A Step brings a shard's stored state to a sealed version.
type Step struct {
	To    *Version
	Epoch uint64 // the epoch that sealed it
	Meta  []byte // returned by Load while this is the shard's last step
	Note  []byte // returned by Notes while the step is kept
	// Served says that readers ask this replica first, so that its history is worth
	// keeping in memory even before they do.
	Served bool
}

const (
	// stepEdits is what reading one more step row costs, counted in slot changes.
	stepEdits = 4
	// The whole page list is stored again once the changes are listEdits times as
	// long. That weighs what At reads against what Commit writes.
	listEdits = 2
)

// A plan is a Step ready to be written.
type plan struct {
	to        *Version
	row       storedStep
	served    bool
	editsLeft int
	unsaved   []*delta // the batches whose rows it needs
}

// Commit stores, atomically, everything from each shard's last committed version
// to its step's. A shard's steps are given in order, and a step to where the
// shard already is does nothing. Commit does not sync: a crash before the next
// Flush may undo it, together with all later calls. After an error nothing has
// changed.
func (s *Store) Commit(steps []Step) error {
	var (
		plans     = make([]plan, 0, len(steps))
		last      = make(map[uint32]*plan, len(steps))
		seen      = make(map[*delta]bool, len(steps))
		deltas    []*delta
		later     []span
		sizeBytes int
	)
	for _, st := range steps {
		p, err := s.plan(st, last[st.To.shard])
		if err != nil {
			return err
		}
		if p.to == nil {
			continue
		}
		if last[p.to.shard] == nil {
			later = append(later, s.overtakingHead(p.to)...)
		}
		plans = append(plans, p)
		last[p.to.shard] = &plans[len(plans)-1]
		sizeBytes += len(p.row.pages) + len(st.Meta) + len(st.Note) + 2*rowOverheadBytes
		for _, d := range p.unsaved {
			if !seen[d] {
				seen[d], deltas = true, append(deltas, d)
			}
		}
	}
	err := s.writeRows(deltas, later, sizeBytes, func(b *pebble.Batch) error {
		for i := range plans {
			if err := plans[i].put(b); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("store: committing: %w", err)
	}
	// A reader that finds a layer cleared looks on disk, so the rows went first.
	for i := range plans {
		s.record(&plans[i])
	}
	return nil
}

// plan prepares a step that follows the plan previous, or if that is nil the
// shard's stored state.
func (s *Store) plan(st Step, previous *plan) (plan, error) {
	v := st.To
	p := plan{to: v, served: st.Served, row: storedStep{epoch: st.Epoch, totals: v.totals, meta: st.Meta, note: st.Note}}
	p.row.lo, p.row.hi = v.Range()
	if previous != nil {
		p.row.link, p.row.previousSeq, p.editsLeft = applied, previous.to.Seq(), previous.editsLeft
	} else if head, ok := s.head(v.shard); ok {
		p.row.link, p.row.previousSeq = applied, head.seq
		s.withHistory(v.shard, func(h *history) { p.editsLeft = h.editsLeft })
	}
	if p.row.link == applied && v.Seq() == p.row.previousSeq {
		return plan{}, nil
	}
	if v.Seq() < p.row.previousSeq {
		return plan{}, v.errorf("batch %d is already committed", p.row.previousSeq)
	}

	baseSeq, unsaved := v.unsaved()
	follows := p.row.link == applied && baseSeq == p.row.previousSeq
	if !follows && baseSeq > 0 && !s.keeps(v, baseSeq) {
		return plan{}, v.errorf("it builds on batch %d: %w", baseSeq, ErrNotKept)
	}
	var edits []wire.PageInfo
	whole := !follows
	for _, d := range unsaved {
		if d.seq == p.row.previousSeq {
			edits, whole = nil, p.row.link != applied
			continue
		}
		if whole = whole || d.split; len(edits) == 0 {
			edits = slices.Clip(d.pages)
		} else {
			edits = append(edits, d.pages...)
		}
	}
	if p.editsLeft -= len(edits) + stepEdits; whole || p.editsLeft < 0 {
		p.setWhole()
	} else {
		p.row.setPages(len(edits), func(i int) wire.PageInfo { return edits[i] })
	}
	p.unsaved = unsaved
	return p, nil
}

// setWhole gives the step its version's whole page list.
func (p *plan) setWhole() {
	p.row.whole, p.editsLeft = true, listEdits*p.to.dir.len()
	p.row.setPages(p.to.dir.len(), p.to.PageInfo)
}

var stepBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (p *plan) put(b *pebble.Batch) error {
	buf := stepBuffers.Get().(*[]byte)
	defer stepBuffers.Put(buf)
	*buf = codec.Append((*buf)[:0], &p.row)
	return b.Set(stepKey(p.to.shard, p.to.Seq()), *buf, nil)
}

// record notes in memory that p has been written.
func (s *Store) record(p *plan) {
	b := s.shelf.binder(p.to.shard)
	if p.served {
		b.noteRead(p.to.Seq())
	}
	read := b.isRead(p.to.Seq())
	s.mu.Lock()
	h := s.historyOf(p.to.shard)
	h.add(p.to.Seq(), &p.row)
	h.keep(&s.shelf, p.to.Seq(), &p.row, read)
	h.newest, h.editsLeft, h.rebuilding = p.to, p.editsLeft, nil
	s.mu.Unlock()
	for _, d := range p.unsaved {
		if d.split {
			b.remove(func(slot uint32, sh *sheet) bool {
				digest := p.to.values.Get(slot)
				return digest.IsZero() && sh.asOf <= stamp(p.to.Seq())
			})
		}
	}
	for d := p.to.top.pending.Swap(nil); d != nil; {
		d = d.below.pending.Swap(nil)
	}
}

package reads

import (
	"cmp"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/sys/line"
	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// This file opens slots. A cached opening is found by its state, so it cannot go stale.

// An opening is that of one slot in one state.
type opening struct {
	epoch uint64 // of topB
	// What it was checked against (R15). Two states may have one seq.
	data  commitment.Point
	value scheme.Scalar

	shown lowerOpening
	// b is shown.b, which includes topB.
	b, topB commitment.Point
}

// A lowerOpening is what a proof needs beside its cut.
type lowerOpening struct {
	b proof.Point
	a [scheme.MaxLowerLevels]proof.Point
}

// A wantedSlot asks for the opening of a slot in a source, and holds the answer.
type wantedSlot struct {
	source
	slot uint32

	readers int // of the opening so far; zero until it is found
	shown   lowerOpening
	err     error

	cached cachedKey // instead of all the above, for a key of a cached shard

	whole  proof.Opening
	points [scheme.MaxLevels]proof.Point // the memory of whole.A
}

func (w *wantedSlot) name() slotName { return slotName{w.shard, w.slot, w.seq} }

func (w *wantedSlot) isDue() bool {
	return w.err == nil && w.cached.cut == nil && w.readers == 0 && !w.state.Bare()
}

// opened returns what shows a page in w's slot under the root.
func (s *Service) opened(w *wantedSlot, p *page.Page, tree page.Tree) proof.Opened {
	a := w.points[:0]
	for i := range w.top.A {
		a = append(a, w.top.A[i].Bytes())
	}
	w.whole = proof.Opening{A: append(a, w.shown.a[:len(s.params.Lower)]...), B: w.shown.b}
	return proof.Opened{Shard: w.shard, Slot: w.slot, DeedLo: w.lo, DeedHi: w.hi, Page: p, Tree: tree, Compressed: &w.whole}
}

// An opener is the memory of one call of openSlots. Its requests keep that of their answers.
type opener struct {
	missing  []*wantedSlot
	requests []commitment.Request
	slots    []uint32
}

var openers = sync.Pool{New: func() any { return new(opener) }}

func (o *opener) release() {
	clear(o.missing)
	for i := range o.requests {
		o.requests[i] = commitment.Request{Openings: o.requests[i].Openings}
	}
	o.missing, o.requests, o.slots = o.missing[:0], o.requests[:0], o.slots[:0]
	openers.Put(o)
}

// ask sorts the missing slots, and makes a request of those that have one source.
func (o *opener) ask() {
	slices.SortFunc(o.missing, func(a, b *wantedSlot) int {
		return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.slot, b.slot))
	})
	o.requests = slices.Grow(o.requests, len(o.missing))
	for rest := o.missing; len(rest) > 0; {
		var group []*wantedSlot
		group, rest = cutSource(rest)
		start := len(o.slots)
		for i, w := range group {
			if i == 0 || w.slot != group[i-1].slot {
				o.slots = append(o.slots, w.slot)
			}
		}
		o.requests = o.requests[:len(o.requests)+1]
		r, src := &o.requests[len(o.requests)-1], group[0].source
		r.State = commitment.State{Prover: src.prover, Seq: src.seq, Data: src.data}
		r.Values, r.TopB, r.Slots = src.state.Values(), src.top.B, o.slots[start:]
	}
}

// openSlots answers all of wanted that have values, and no answer or error yet, with one batch of curve
// work. If terms have to be derived, it moves t to a line for that meanwhile.
func (s *Service) openSlots(t *line.Permit, wanted []wantedSlot, waits patience) {
	o := openers.Get().(*opener)
	defer o.release()
	for i := range wanted {
		if w := &wanted[i]; w.isDue() {
			s.openings.prefetch(w.name())
			w.state.Values().Prefetch(w.slot)
			prefetch.Slice(w.top.A)
		}
	}
	for i := range wanted {
		if w := &wanted[i]; w.isDue() && !s.recallOpening(w) {
			o.missing = append(o.missing, w)
		}
	}
	if len(o.missing) == 0 {
		return
	}
	o.ask()
	missing, requests := o.missing, o.requests
	for i := range requests {
		requests[i].Hasty = waits == noWait
	}
	commitment.OpenAll(requests)
	// The slots that are ready are not refused for the others' sake, unless their own line is full.
	defer func(home *line.Line) { _ = t.Enter(home) }(t.Line())
	var refusal error
	if waits == noWait {
		refusal = ErrSoon
	} else if waits != anyWait {
		refusal = ErrAlone
	}
	for i := range requests {
		var group []*wantedSlot
		group, missing = cutSource(missing)
		r := &requests[i]
		if r.Err != nil && refusal == nil {
			refusal = s.openSlowly(t, group[0].source, r)
		}
		if r.Err != nil {
			for _, w := range group {
				w.err = cmp.Or(refusal, r.Err)
			}
			continue
		}
		s.keepOpenings(r, group)
	}
}

// openSlowly answers a request whose terms must be derived, unless it returns a refusal.
func (s *Service) openSlowly(t *line.Permit, src source, r *commitment.Request) (refusal error) {
	if src.epoch+recentEpochs <= s.view.Load().epoch {
		if refusal = s.giveWay(t); refusal != nil {
			return refusal
		}
	}
	queue := s.derivingLine(src.holding)
	if refusal = t.Enter(queue); refusal != nil && queue == s.lines.stray {
		return errLow // An overload would send this node's own shards' readers astray too.
	} else if refusal == nil {
		s.slowOpenings.Add(1)
		if r.Err = s.widen(src, r); r.Err == nil {
			commitment.OpenSlowly(r)
		}
	}
	return refusal
}

// cutSource returns the first slots that have one source, and the rest.
func cutSource(slots []*wantedSlot) (group, rest []*wantedSlot) {
	n := 1
	for n < len(slots) && slots[n].source == slots[0].source {
		n++
	}
	return slots[:n], slots[n:]
}

// keepOpenings caches the answers to r, and gives them to those who wait, in the order of their slots.
func (s *Service) keepOpenings(r *commitment.Request, waiting []*wantedSlot) {
	s.openingMisses.Add(uint64(len(r.Slots)))
	for i, slot := range r.Slots {
		o := openingOf(r, i, waiting[0].epoch)
		s.openings.put(waiting[0].name(), &o)
		for ; len(waiting) > 0 && waiting[0].slot == slot; waiting = waiting[1:] {
			waiting[0].shown, waiting[0].readers = o.shown, 1
		}
	}
}

// openingOf returns the answer for the slot at place i of r.
func openingOf(r *commitment.Request, i int, epoch uint64) opening {
	made := &r.Openings[i]
	o := opening{epoch: epoch, data: r.Data, value: r.Values.Get(r.Slots[i]), b: made.B, topB: r.TopB}
	for level := range made.A {
		o.shown.a[level] = made.A[level].Bytes()
	}
	o.shown.b = o.b.Bytes()
	return o
}

// recallOpening answers w, and reports true, if the cache can.
func (s *Service) recallOpening(w *wantedSlot) bool {
	var o opening
	readers := s.openings.get(w.name(), &o)
	if readers == 0 || o.data != w.data || o.value != w.state.Values().Get(w.slot) {
		return false
	}
	if o.topB != w.top.B {
		// The shard is the same in both epochs, so only the top levels differ.
		o.b, o.topB = commitment.Rejoin(&o.b, &o.topB, &w.top.B), w.top.B
		if o.shown.b = o.b.Bytes(); o.epoch < w.epoch {
			o.epoch = w.epoch
			s.openings.put(w.name(), &o)
		}
	}
	w.shown, w.readers = o.shown, readers
	return true
}

// checkState returns an error unless the slot values around key in src are the
// sealed ones (R15). It is for answers that carry no opening, and makes one.
func (s *Service) checkState(t *line.Permit, src source, key []byte) error {
	wanted := []wantedSlot{{source: src, slot: src.state.Slot(key)}}
	s.openSlots(t, wanted, anyWait)
	return wanted[0].err
}

package reads

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/line"
)

// This file opens slots and loads pages, and keeps both for an epoch or two. An
// opening is found by its state and a page by its digest, so neither can go stale.

type slotName struct {
	shard, slot uint32
	seq         uint64
}

// An opening is that of one slot in one state. What every reader needs comes first,
// since a hot shard's reads spend most of their time waiting for memory.
type opening struct {
	epoch uint64 // for which it is whole; NoEpoch if it was made ahead of the seal
	// state, unless nil, is known to have the data and the value below.
	state *store.Version
	// page is the slot's, as found in the cache of pages during an epoch.
	page       atomic.Pointer[foundPage]
	rereads    atomic.Int32 // the readers after the first who did not find it there
	compressed proof.Opening
	points     [scheme.MaxLevels]proof.Point // the memory of compressed.A

	// b is compressed.B, which includes topB.
	b, topB commitment.Point
	// What it was checked against (R15). Two states may have one seq.
	data  commitment.Point
	value scheme.Scalar
}

type foundPage struct {
	keptPage
	epoch uint64
}

// newOpening returns the opening of a slot of src, whose caller fills in the lower levels' A's.
func (s *Service) newOpening(src source, slot uint32, b *commitment.Point) *opening {
	o := &opening{epoch: src.epoch, b: *b, topB: src.top.B, data: src.data, value: src.state.Values().Get(slot)}
	if src.epoch == s.view.Load().epoch { // An older state would stay in memory for its sake.
		o.state = src.state
	}
	o.compressed = proof.Opening{A: o.points[:s.params.Levels()], B: b.Bytes()}
	for i := range src.top.A {
		o.points[i] = src.top.A[i].Bytes()
	}
	return o
}

// openingBytes is what an opening takes, with its place in the cache.
const openingBytes = 768

// A wantedSlot asks for the opening of a slot in a source, and holds the answer.
type wantedSlot struct {
	source
	slot uint32

	opening *opening
	reread  bool // another reader had it opened
	err     error
}

// opened returns what shows a page in w's slot under the root.
func (w *wantedSlot) opened(p *page.Page, tree page.Tree) proof.Opened {
	return proof.Opened{Shard: w.shard, Slot: w.slot, DeedLo: w.lo, DeedHi: w.hi, Page: p, Tree: tree, Compressed: &w.opening.compressed}
}

// openSlots answers all of wanted that have values, and no answer or error yet, with one batch of curve
// work. If terms have to be derived, it moves t to a line for that meanwhile.
func (s *Service) openSlots(t *line.Turn, wanted []wantedSlot, waits patience) {
	var room [keysPerTurn]*wantedSlot
	missing := room[:0]
	for i := range wanted {
		if w := &wanted[i]; w.err == nil && w.opening == nil && !w.state.Bare() {
			if w.opening = s.cachedOpening(w.source, w.slot); w.opening == nil {
				missing = append(missing, w)
			}
			w.reread = w.opening != nil
		}
	}
	if len(missing) == 0 {
		return
	}
	slices.SortFunc(missing, func(a, b *wantedSlot) int {
		return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.slot, b.slot))
	})
	requests, slots := make([]commitment.Request, 0, len(missing)), make([]uint32, 0, len(missing))
	for rest := missing; len(rest) > 0; {
		var group []*wantedSlot
		group, rest = cutSource(rest)
		r, start := group[0].request(), len(slots)
		for i, w := range group {
			if i == 0 || w.slot != group[i-1].slot {
				slots = append(slots, w.slot)
			}
		}
		r.Slots = slots[start:]
		requests = append(requests, r)
	}
	commitment.OpenAll(requests)
	// The slots that are ready are not refused for the others' sake, unless their own line is full.
	defer func(home *line.Line) { _ = t.Enter(home) }(t.Line())
	var refusal error
	if waits != anyWait {
		refusal = ErrAlone
	}
	for i := range requests {
		var group []*wantedSlot
		group, missing = cutSource(missing)
		r := &requests[i]
		if r.Err != nil && refusal == nil {
			if refusal = t.Enter(s.derivingLine(group[0].holding)); refusal == nil {
				s.slowOpenings.Add(1)
				if r.Err = s.widen(group[0].source, r); r.Err == nil {
					commitment.OpenSlowly(r)
				}
			}
		}
		if r.Err != nil {
			for _, w := range group {
				w.err = cmp.Or(refusal, r.Err)
			}
			continue
		}
		s.keepOpenings(group[0].source, r, group)
	}
}

// cutSource returns the first slots that have one source, and the rest.
func cutSource(slots []*wantedSlot) (group, rest []*wantedSlot) {
	n := 1
	for n < len(slots) && slots[n].source == slots[0].source {
		n++
	}
	return slots[:n], slots[n:]
}

func (src source) request() commitment.Request {
	return commitment.Request{State: commitment.State{Prover: src.prover, Seq: src.seq, Data: src.data}, Values: src.state.Values(), TopB: src.top.B}
}

// keepOpenings caches the answers to r, and gives them to those who wait, in the order of their slots.
func (s *Service) keepOpenings(src source, r *commitment.Request, waiting []*wantedSlot) {
	s.openingMisses.Add(uint64(len(r.Slots)))
	for i, slot := range r.Slots {
		o := s.newOpening(src, slot, &r.Openings[i].B)
		for level, a := range r.Openings[i].A {
			o.points[len(s.params.Top)+level] = a.Bytes()
		}
		s.openings.put(slotName{src.shard, slot, r.Seq}, o, openingBytes)
		for ; len(waiting) > 0 && waiting[0].slot == slot; waiting = waiting[1:] {
			waiting[0].opening = o
		}
	}
}

// cachedOpening returns a slot's opening in src, or nil.
func (s *Service) cachedOpening(src source, slot uint32) *opening {
	name := slotName{src.shard, slot, src.seq}
	o, ok := s.openings.get(name)
	if ok && o.epoch == src.epoch && o.state == src.state {
		return o
	}
	if !ok || o.data != src.data || o.value != src.state.Values().Get(slot) {
		return nil
	}
	if o.epoch == src.epoch {
		return o
	}
	// The shard is the same in both epochs, so only the top levels differ.
	joined := s.newOpening(src, slot, new(commitment.Rejoin(&o.b, &o.topB, &src.top.B)))
	copy(joined.points[len(s.params.Top):], o.points[len(s.params.Top):])
	if o.epoch < src.epoch || o.epoch == wire.NoEpoch {
		s.openings.put(name, joined, openingBytes)
	}
	return joined
}

// checkState returns an error unless the slot values around key in src are the
// sealed ones (R15). It is for answers that carry no opening, and makes one.
func (s *Service) checkState(t *line.Turn, src source, key []byte) error {
	wanted := []wantedSlot{{source: src, slot: src.state.Slot(key)}}
	s.openSlots(t, wanted, anyWait)
	return wanted[0].err
}

// A hashedPage is a page with its tree. It is immutable.
type hashedPage struct {
	*page.Page
	tree page.Tree
}

// cachedPage returns the page in a slot of src, or nil.
func (s *Service) cachedPage(src source, slot uint32) *keptPage {
	p, _ := s.pages.get(src.state.Values().Get(slot))
	return p
}

// loadRereads is how many readers of a slot spend as much on their own cells as one does on the whole page.
const loadRereads = 6

// pageOf returns the page of an open slot that holds key, or nil. A slot's first readers take only
// their own cells from the store, and then one loads the page for the rest: the first, if the shard is hot.
func (s *Service) pageOf(w *wantedSlot, key []byte) (p *keptPage, err error) {
	// The cache is asked once an epoch, which keeps the page there.
	epoch := s.view.Load().epoch
	if found := w.opening.page.Load(); found != nil && found.epoch == epoch {
		return &found.keptPage, nil
	}
	switch p = s.cachedPage(w.source, w.slot); {
	case p != nil:
	case w.holding.isHot() && !w.state.Partial() && s.mayKeepPage():
		err = s.keepPage(w.source, w.state.PageOf(key), s.heat.ready.page(w.epoch-1, key))
		p = s.cachedPage(w.source, w.slot)
	case w.reread && w.opening.rereads.Add(1) >= loadRereads && s.mayKeepPage():
		_, err = s.loadPage(w.source, key, true)
		p = s.cachedPage(w.source, w.slot)
	}
	if p == nil {
		w.opening.page.Store(nil)
	} else {
		w.opening.page.Store(&foundPage{*p, epoch})
	}
	return p, err
}

// loadPage returns the page that holds key, checked against its slot's value. With
// keep, it caches the page if there is room.
func (s *Service) loadPage(src source, key []byte, keep bool) (*hashedPage, error) {
	s.pageMisses.Add(1)
	slot, p, tree, err := s.cfg.Store.PageTree(src.state, key)
	if err != nil {
		return nil, err
	}
	loaded := &hashedPage{p, tree}
	if keep && s.mayKeepPage() {
		kept := newKeptPage(loaded)
		s.pages.put(src.state.Values().Get(slot), kept, kept.bytes())
	}
	return loaded, nil
}

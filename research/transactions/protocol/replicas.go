package protocol

import (
	"maps"
	"slices"
)

// This file has what a replica does, honest or not.

type replica struct {
	number, boot int
	liar         bool
	has          map[*batch]bool // on its disk
	view         record
	epoch        int
	informed     bool

	head   *batch // as a primary
	intake []*attempt
	sent   map[*attempt]*batch
	heard  []*request // a liar forgets nothing
}

func descends(b, base *batch) bool {
	for b != nil && b.seq > base.seq {
		b = b.previous
	}
	return b == base
}

func (r *replica) leads() bool {
	return r.informed && r.view.primary == r.number && r.view.boot == r.boot && r.head != nil
}

// notice gives a replica the committed state. It derives a commit batch by itself (T7).
func (w *world) notice(s *shard, r *replica) {
	if s.boots[r.number] != r.boot {
		s.boots[r.number] = r.boot // It registers.
	}
	old := r.view
	r.view, r.epoch = s.record, w.epoch
	if c := s.cut; c.source != nil && r.has[c.previous] {
		r.has[c] = true
	}
	if !r.informed || old.generation != s.generation {
		r.head = nil
		if s.primary == r.number && s.boot == r.boot && r.has[s.cut] {
			r.head = s.cut
		}
	} else if r.head != nil && !descends(r.head, s.cut) {
		r.head = s.cut
	}
	r.informed = true
	// Requests in batches are answered, or taken back (T9).
	for _, a := range slices.SortedFunc(maps.Keys(r.sent), func(a, b *attempt) int { return a.number - b.number }) {
		b := r.sent[a]
		o, decided := s.cut.ids[a.id]
		sealed := descends(s.cut, b)
		if w.flaw == ForgetTaken && sealed {
			for c := s.cut; c != b; c = c.previous {
				if slices.Contains(c.applied, a.request) {
					o, decided = outcome{false, c}, true
				}
			}
		}
		if w.flaw == ForgetFailed && sealed && !decided && !b.holds(a.request) {
			o, decided = outcome{true, b}, true
		}
		switch {
		case !r.has[s.cut]:
			delete(r.sent, a) // unknown
		case decided:
			delete(r.sent, a)
			w.answer(r, a, o)
		case b.generation < s.generation, !w.isPlain(a.request) && r.epoch >= b.offerEpoch() && (sealed || b.holds(a.request)):
			delete(r.sent, a)
			r.intake = append(r.intake, a)
		}
	}
	if !r.leads() {
		for _, a := range r.intake {
			w.refuse(r, a)
		}
		r.intake = nil
	}
}

// waits is the end of T4: an offer batch is the last until the notice of its epoch.
func (r *replica) waits() bool {
	return len(r.head.parts) > 0 && r.head.offerEpoch() > r.epoch || r.head.splitAt != 0 && r.head.generation == r.view.generation
}

func (w *world) isPlain(r *request) bool {
	return r.plain && (r.ops[0].key < historyFrom || w.flaw == StampPlain) // H1
}

// close makes a batch. Only that of the main round has parts.
func (w *world) close(s *shard, r *replica, main bool) {
	if !r.leads() || r.waits() || !r.has[r.view.cut] {
		return
	}
	b := &batch{previous: r.head, generation: r.view.generation, judged: r.epoch}
	if r.view.mustSplit && main && r.head.hi-r.head.lo > pageKeys {
		b.splitAt, b.parts = r.head.lo+pageKeys, nil
	}
	var rest []*attempt
	for _, a := range r.intake {
		o, seen := r.head.ids[a.id]
		switch {
		case len(r.head.own(a.request)) == 0:
			w.refuse(r, a)
		case seen && w.sealedIn[o.in] != 0 && w.sealedIn[o.in] <= r.epoch:
			w.answer(r, a, o)
		case seen:
			r.sent[a] = o.in
		case b.splitAt != 0, !main && !w.isPlain(a.request):
			rest = append(rest, a)
		case w.isPlain(a.request):
			if r.sent[a] = b; !slices.Contains(b.writes, a.request) {
				b.writes = append(b.writes, a.request)
			}
		default:
			if r.sent[a] = b; !slices.Contains(b.parts, a.request) {
				b.parts = append(b.parts, a.request)
			}
		}
	}
	if r.intake = rest; len(b.writes)+len(b.parts) == 0 && b.splitAt == 0 {
		return
	}
	if w.flaw != ArrivalOrder {
		slices.SortFunc(b.parts, func(a, b *request) int { return a.id - b.id })
	}
	if b.favoured = w.random.IntN(1 + len(b.parts)); len(b.parts) > 0 && !w.calm && w.random.IntN(4) == 0 {
		stride := 2 << w.random.IntN(2)
		b.stride = stride - 1 - r.epoch%stride
	}
	w.extend(s, r, b)
}

func (w *world) extend(s *shard, r *replica, b *batch) {
	r.head, r.has[b], s.batches = w.compute(b), true, append(s.batches, b)
}

// lie has a dishonest primary replay, reorder, go on after an offer, or make a commit batch.
func (w *world) lie(s *shard, r *replica) {
	if !r.liar || !r.leads() || r.head.splitAt != 0 && r.head.generation == r.view.generation {
		return
	}
	w.Lies++
	if w.random.IntN(3) == 0 {
		r.head = r.view.cut // It forks.
	}
	b := &batch{previous: r.head, generation: r.view.generation, judged: r.epoch}
	if len(r.head.parts) > 0 && w.random.IntN(2) == 0 {
		b.source = r.head
		for range r.head.parts {
			b.taken = append(b.taken, w.random.IntN(2) == 0)
		}
	} else {
		for range min(len(r.heard), 1+w.random.IntN(3)) {
			switch q := r.heard[w.random.IntN(len(r.heard))]; {
			case len(r.head.own(q)) == 0:
			case w.isPlain(q):
				b.writes = append(b.writes, q)
			default:
				b.parts = append(b.parts, q)
			}
		}
	}
	w.extend(s, r, b)
}

// attest is R1, R17, T4 and T7.
func (w *world) attest(s *shard, r *replica, head *batch) {
	base := r.view.cut
	if !r.informed || !r.has[base] || !r.has[head] || head == base || !descends(head, base) {
		return
	}
	c := claim{by: r.number, boot: r.boot, base: base, head: head}
	for b := head; b != base; b = b.previous {
		bad := b.replay || b.source != nil && w.flaw != AttestCommit || b.previous != base && b.previous.splitAt != 0
		if b.generation != r.view.generation || b.judged > r.epoch || bad && !r.liar {
			return
		}
		if len(b.parts) > 0 && c.source == nil && (b == head || w.flaw == StandingOffers) && (b.offerEpoch() > r.epoch || w.flaw == LateOffers || b != head) {
			c.source, c.offers, c.offerEpoch = b, w.offers(b, base), max(b.offerEpoch(), r.epoch+1)
		}
	}
	if r.liar && len(c.offers) > 0 && w.random.IntN(3) == 0 {
		f := &c.offers[w.random.IntN(len(c.offers))]
		f.here, f.needs = len(f.request.ops), nil
	}
	s.pool = append(s.pool, c)
}

func (w *world) repair(s *shard, r *replica) {
	c := r.view.cut
	if r.informed && !r.has[c] && slices.ContainsFunc(s.replicas[:], func(p *replica) bool { return p.has[c] || c.source != nil && p.has[c.previous] }) {
		r.has[c] = true
		w.Repairs++
	}
}

func (w *world) crash(s *shard, r *replica, wipe bool) {
	w.Crashes++
	r.boot, r.informed, r.head, r.intake, r.sent = r.boot+1, false, nil, nil, map[*attempt]*batch{}
	// One disk at a time: the others have the sealed cut, and neither has just lost its own.
	if wipe && !slices.ContainsFunc(s.replicas[:], func(p *replica) bool { return p != r && (!p.has[s.cut] || p.boot != s.boots[p.number]) }) {
		r.has = map[*batch]bool{}
		w.Wipes++
	}
}

func (w *world) replicate(s *shard, r *replica) {
	for _, b := range s.batches {
		if r.informed && r.has[b.previous] && b.seq > r.view.cut.seq-3 {
			r.has[b] = true
		}
	}
}

func (w *world) attestAll(s *shard, r *replica, percent int) {
	for _, b := range s.batches {
		if r.informed && b.seq > r.view.cut.seq && w.random.IntN(100) < percent {
			w.attest(s, r, b)
		}
	}
}

// giveUp has a primary refuse what has waited too long (T9).
func (w *world) giveUp(r *replica) {
	for _, a := range r.intake {
		w.refuse(r, a)
	}
	if r.intake = nil; w.flaw == RefuseOffered {
		for _, a := range slices.SortedFunc(maps.Keys(r.sent), func(a, b *attempt) int { return a.number - b.number }) {
			if !a.plain {
				delete(r.sent, a)
				w.refuse(r, a)
			}
		}
	}
}

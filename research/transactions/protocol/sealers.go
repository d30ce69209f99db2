package protocol

import (
	"slices"
)

// This file has what the leader chooses, and what the ledger makes of it.

// A record is the ledger's, of one shard. It is replaced and never changed.
type record struct {
	generation, primary, boot int
	cut                       *batch
	data                      uint64
	mustSplit                 bool
}

type shard struct {
	record
	replicas [3]*replica
	boots    [3]int // as registered
	batches  []*batch
	pool     []claim
}

type claim struct {
	by, boot   int
	base, head *batch
	source     *batch
	offers     []offer
	offerEpoch int
}

type cut struct {
	shard            *shard
	primary, backup  claim
	taken            []bool
	data, takenDelta uint64
}

func (s *shard) fits(c *cut) bool {
	p, b := c.primary, c.backup
	return p.base == s.cut && p.head.generation == s.generation && p.by == s.primary && p.boot == s.boot &&
		p.boot == s.boots[p.by] && b.boot == s.boots[b.by]
}

func sameOffers(a, b claim) bool {
	return a.offerEpoch == b.offerEpoch && slices.EqualFunc(a.offers, b.offers, func(f, g offer) bool {
		return f.part == g.part && f.here == g.here && f.delta == g.delta && slices.Equal(f.needs, g.needs)
	})
}

// propose is the leader's choice (R2, T5). It waits for nobody.
func (w *world) propose() {
	if w.proposed {
		return
	}
	w.proposal, w.proposed = nil, true
	offers := map[*cut][]offer{}
	for _, s := range w.shards {
		s.pool = slices.DeleteFunc(s.pool, func(c claim) bool { return c.base != s.cut || c.head.generation != s.generation })
		var best *cut
		for _, p := range s.pool {
			for _, b := range s.pool {
				c := &cut{shard: s, primary: p, backup: b}
				if early := p.head.offerEpoch() > w.epoch+1 && w.flaw != EarlyOffers; !early && p.by != b.by && p.head == b.head && s.fits(c) && (best == nil || p.head.seq >= best.primary.head.seq) {
					best = c
				}
			}
		}
		if best == nil {
			continue
		}
		p := best.primary
		best.data, w.proposal = p.head.commitment(p.head.shard), append(w.proposal, best)
		if p.source != nil && (p.offerEpoch == w.epoch+1 || w.flaw == LateOffers || w.flaw == EarlyOffers && p.offerEpoch > w.epoch) && p.head.splitAt == 0 && (sameOffers(p, best.backup) || w.flaw == UnattestedOffers) {
			offers[best] = p.offers
		}
	}
	count, dropped := map[*request]int{}, map[*request]bool{}
	for _, list := range offers {
		for _, f := range list {
			if w.flaw == CountShards {
				count[f.request]++
			} else {
				count[f.request] += f.here
			}
		}
	}
	for r, n := range count {
		dropped[r] = w.flaw == CountShards && n < r.shards || w.flaw != CountShards && n != len(r.ops)
	}
	for again := true; again; again = again && w.flaw != OnePass {
		again = false
		for _, c := range w.proposal {
			for _, f := range offers[c] {
				if !dropped[f.request] && slices.ContainsFunc(f.needs, func(p int) bool { return dropped[c.primary.source.parts[p]] }) {
					dropped[f.request], again = true, true
				}
			}
		}
	}
	for _, c := range w.proposal {
		for _, f := range offers[c] {
			if dropped[f.request] {
				continue
			}
			if c.taken == nil {
				source := c.primary.source
				arranged := source.arranged()
				c.taken, c.takenDelta = make([]bool, len(source.parts)), arranged.commitment(source.shard)-source.commitment(source.shard)
			}
			c.taken[f.part], c.takenDelta = true, c.takenDelta+f.delta
			w.Chained += min(1, len(f.needs))
		}
		if c.taken != nil && slices.ContainsFunc(offers[c], func(f offer) bool { return dropped[f.request] }) {
			w.PartlyTaken++
		}
	}
}

// seal applies the proposal, after whatever was committed since it was made (T6).
func (w *world) seal() {
	if !w.proposed {
		return
	}
	w.epoch, w.proposed = w.epoch+1, false
	w.Epochs++
	together := w.flaw == NoApplyTest || !slices.ContainsFunc(w.proposal, func(c *cut) bool { return c.taken != nil && !c.shard.fits(c) })
	if !together {
		w.Fallbacks++
	}
	var sealed []*batch
	for _, c := range w.proposal {
		s, head := c.shard, c.primary.head
		if !s.fits(c) {
			continue
		}
		for _, by := range []int{c.primary.by, c.backup.by} {
			w.require(s.replicas[by].has[head] || s.replicas[by].boot != s.boots[by], "a sealed batch is not on two disks")
		}
		base := s.cut
		if s.cut, s.data = head, c.data; together && c.taken != nil {
			s.cut = w.compute(&batch{previous: head, generation: s.generation, source: c.primary.source, taken: c.taken})
			s.data += c.takenDelta
			s.batches = append(s.batches, s.cut)
		}
		first := len(sealed)
		for b := s.cut; b != base; b = b.previous {
			w.sealedIn[b], sealed = w.epoch, append(sealed, b)
		}
		slices.Reverse(sealed[first:])
		if head.child != nil {
			w.split(s, head)
		}
	}
	w.judge(sealed)
}

func (w *world) split(s *shard, head *batch) {
	w.Splits++
	s.generation, s.mustSplit = s.generation+1, false
	upper := &shard{record: s.record, boots: s.boots}
	upper.cut, upper.data = head.child, head.child.commitment(head.child.shard)
	for i, r := range s.replicas {
		upper.replicas[i] = &replica{number: i, boot: r.boot, liar: r.liar, heard: slices.Clone(r.heard), has: map[*batch]bool{head.child: r.has[head]}, sent: map[*attempt]*batch{}}
	}
	w.shards = append(w.shards, upper)
}

func (w *world) grant(s *shard, r *replica) {
	if r.informed && r.has[s.cut] && r.boot == s.boots[r.number] {
		s.generation, s.primary, s.boot = s.generation+1, r.number, r.boot
		w.Grants++
	}
}

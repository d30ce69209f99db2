package protocol

import (
	"maps"
	"slices"
)

// This file has what a batch does to a shard, and what it offers. All replicas compute that alike.

const (
	keys        = 12
	pageKeys    = 2
	historyFrom = 9 // keys from here on keep their history
)

// An op writes value (0 deletes) if writes is set, and wants its key to hold want, unless that is -1.
type op struct {
	key, value, want int
	writes           bool
}

// A request is a transaction, or a plain write if plain is set.
type request struct {
	id     int
	ops    []op
	plain  bool
	shards int // by the client's map; only CountShards uses it
	client
}

type version struct{ epoch, value int }

type outcome struct {
	failed bool
	in     *batch
}

// A state is a function of a batch and its ancestors.
type state struct {
	lo, hi  int
	fenced  [keys]bool // a page starts there, besides at every pageKeys
	values  [keys]int
	history [keys][]version
	ids     map[int]outcome
}

type batch struct {
	previous                       *batch
	shard, generation, seq, judged int
	writes, parts                  []*request
	splitAt                        int
	favoured                       int // of its parts, from the first
	stride                         int // how many epochs its offers skip (T10)
	child                          *batch
	source                         *batch // for a commit batch, the batch with the parts
	taken                          []bool

	state
	applied []*request // in order
	replay  bool       // it repeats a request
}

func (b *batch) offerEpoch() int { return b.judged + 1 + b.stride }

type offer struct {
	part, here int
	request    *request
	needs      []int // parts
	delta      uint64
}

func mix(h uint64, vs ...int) uint64 {
	for _, v := range vs {
		h = (h ^ uint64(v)) * 0x9e3779b97f4a7c15
		h ^= h >> 29
	}
	return h
}

// commitment computes a shard's data from nothing.
func (s *state) commitment(shard int) (sum uint64) {
	for k := s.lo; k < s.hi; {
		page := k
		h := mix(1, shard, page)
		for ; k < s.hi && s.pageOf(k) == page; k++ {
			h = mix(h, k, s.values[k])
			for _, v := range s.history[k] {
				h = mix(h, v.epoch, v.value)
			}
		}
		sum += h
	}
	return sum
}

// pageOf returns the first key of the page that has a key.
func (s *state) pageOf(key int) int {
	for key%pageKeys != 0 && !s.fenced[key] {
		key--
	}
	return key
}

// arranged returns the state of b with the pages that its parts are offered on (T3). The favoured get their own, and the others' are merged.
func (b *batch) arranged() state {
	s := b.state
	for i, r := range slices.Backward(b.parts) {
		for _, o := range s.own(r) {
			s.fenced[o.key|1] = i < b.favoured
		}
	}
	return s
}

func (s *state) own(r *request) (ops []op) {
	for _, o := range r.ops {
		if s.lo <= o.key && o.key < s.hi {
			ops = append(ops, o)
		}
	}
	return ops
}

func (s *state) holds(r *request) bool {
	return !slices.ContainsFunc(s.own(r), func(o op) bool { return o.want >= 0 && s.values[o.key] != o.want })
}

func (s *state) write(r *request, epoch int) {
	for _, o := range s.own(r) {
		if o.writes && s.values[o.key] != o.value {
			if s.values[o.key] = o.value; o.key >= historyFrom {
				s.history[o.key] = append(slices.Clip(s.history[o.key]), version{epoch, o.value})
			}
		}
	}
}

// compute applies a batch. Parts change no record until a commit batch takes them.
func (w *world) compute(b *batch) *batch {
	b.shard, b.seq, b.state = b.previous.shard, b.previous.seq+1, b.previous.state
	b.ids = maps.Clone(b.ids)
	for _, r := range b.writes {
		if _, seen := b.ids[r.id]; seen {
			b.replay = true
		}
		if b.ids[r.id] = (outcome{!b.holds(r), b}); b.holds(r) {
			b.write(r, b.judged+1)
			b.applied = append(b.applied, r)
		}
	}
	for i, r := range b.parts {
		_, seen := b.ids[r.id]
		if (seen && w.flaw != TrustReplay) || slices.Index(b.parts, r) < i {
			b.replay = true
		}
		if !seen && !b.holds(r) && w.flaw != ForgetFailed {
			b.ids[r.id] = outcome{true, b}
		}
	}
	if b.source != nil && w.flaw != KeepsPages {
		b.fenced = b.source.arranged().fenced
	}
	for i, taken := range b.taken {
		if r := b.source.parts[i]; taken {
			b.write(r, b.source.offerEpoch())
			if b.applied = append(b.applied, r); w.flaw != ForgetTaken {
				b.ids[r.id] = outcome{false, b}
			}
		}
	}
	if b.splitAt != 0 {
		b.child = &batch{shard: w.numbers, seq: b.seq, state: b.state}
		b.hi, b.child.lo = b.splitAt, b.splitAt
		if w.numbers++; w.flaw == ChildForgets {
			b.child.ids = maps.Clone(b.ids)
			maps.DeleteFunc(b.child.ids, func(_ int, o outcome) bool { return o.in.source != nil })
		}
	}
	return b
}

// offers is T3. Every replica works it out for itself.
func (w *world) offers(b, base *batch) (offers []offer) {
	var plain, written, checked [keys]bool
	for a := b; a != base; a = a.previous {
		for _, r := range a.applied {
			plain[r.ops[0].key] = w.flaw != OverPlain
		}
	}
	s, last := b.arranged(), map[int]int{}
	for i, r := range b.parts {
		ops := s.own(r)
		if !b.holds(r) || slices.ContainsFunc(ops, func(o op) bool {
			return o.writes && plain[o.key] || w.flaw != NoKeyConflicts && (written[o.key] && (o.writes || w.flaw != NoCheckConflicts) || o.writes && checked[o.key])
		}) {
			continue
		}
		f := offer{part: i, here: len(ops), request: r, delta: -s.commitment(b.shard)}
		for _, o := range ops {
			if !o.writes {
				checked[o.key] = w.flaw != NoCheckConflicts
				continue
			}
			if p, ok := last[s.pageOf(o.key)]; ok && p != i && w.flaw != NoNeeds {
				f.needs = append(f.needs, p)
			}
			written[o.key], last[s.pageOf(o.key)] = true, i
		}
		s.write(r, b.offerEpoch())
		f.delta += s.commitment(b.shard)
		offers = append(offers, f)
	}
	return offers
}

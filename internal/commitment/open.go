package commitment

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/consensys/gnark-crypto/ecc/bn254"
)

// ErrMismatch means that a replica's slot values are not those of the sealed
// data. It must not answer for that state, and needs repair.
var ErrMismatch = errors.New("the slot values do not match the sealed commitment")

// ErrBusy means that too many reads wait for terms to be derived. Ask the
// primary, which keeps them ready, or again soon.
var ErrBusy = errors.New("too many reads are waiting for opening terms")

// reviveAfter is how many openings a thin version derives before it is made
// full, beside one for each family of slots. By then they have cost about as
// much as that does.
const reviveAfter = 8

// Open returns the lower levels' opening of a slot that is in use, in the sealed
// state after batch seq. data is D_s as the sealers gave it, and the opening is
// good only with a top opening that was checked for that data (R15).
func (p *Prover) Open(seq uint64, values Vector, data Point, slot uint32) (Opening, error) {
	if value := values.Get(slot); value.IsZero() {
		return Opening{}, fmt.Errorf("shard %d, seq %d: slot %d is not in use", p.slice.shard, seq, slot)
	}
	v, err := p.versionFor(seq, values, data)
	var opening Opening
	if err == nil {
		opening, err = v.openSlot(p.slice, values, int(slot))
	}
	if errors.Is(err, ErrDamaged) || errors.Is(err, ErrMismatch) {
		if v, err = p.startAfresh(seq, values, data, v); err == nil {
			opening, err = v.openSlot(p.slice, values, int(slot))
		}
	}
	if err != nil {
		return Opening{}, fmt.Errorf("open shard %d, seq %d: %w", p.slice.shard, seq, err)
	}
	return opening, nil
}

// OpenAhead caches a slot's opening in the state after batch seq, which need not
// be sealed yet. It does nothing unless that state was prepared.
func (p *Prover) OpenAhead(seq uint64, data Point, slot uint32) {
	if v := p.find(seq, data); v != nil && v.full != nil && int(slot) < v.span {
		v.openFull(p.slice.checker, int(slot))
	}
}

// versionFor returns the version of a sealed state. It makes one that is
// missing: thin if a newer one is full. It also makes a much-read thin one full.
func (p *Prover) versionFor(seq uint64, values Vector, data Point) (*version, error) {
	c := p.slice.checker
	had := p.find(seq, data)
	if had != nil && (had.full != nil || int(had.derived.Add(1)) <= reviveAfter+had.span/c.familySlots()) {
		return had, nil
	}
	defer p.budget.derivers.Add(-1)
	if waiting := p.budget.derivers.Add(1); waiting > 1 && had != nil {
		return had, nil
	} else if waiting > maxDerivers {
		return nil, ErrBusy
	}
	p.budget.deriving.Lock()
	defer p.budget.deriving.Unlock()
	if v := p.find(seq, data); v != nil && v != had {
		return v, nil
	}
	s := &step{slice: p.slice, from: p.nearest(seq), seq: seq, values: values}
	s.thin = had == nil && s.from != nil && s.from.seq > seq
	if err := s.reach(data); err != nil {
		return nil, err
	}
	p.change(func(all []entry) []entry {
		p.sealed, p.derived = max(p.sealed, seq), seq
		if had != nil {
			p.revived = seq
		}
		return insert(all, s.to)
	})
	return s.to, nil
}

// startAfresh settles whether the caller's values or the cache made an opening
// fail, by computing the state from nothing. If that gives the sealed data, the
// cache was at fault, and it all goes, since versions share their terms.
func (p *Prover) startAfresh(seq uint64, values Vector, data Point, failed *version) (*version, error) {
	p.budget.deriving.Lock()
	defer p.budget.deriving.Unlock()
	if v := p.find(seq, data); v != nil && v != failed && v.full != nil && v.full.values.Equal(values) {
		return v, nil // Another reader has done it.
	}
	p.slice.unload()
	s := &step{slice: p.slice, seq: seq, values: values}
	if err := s.reach(data); err != nil {
		return nil, err
	}
	p.change(func([]entry) []entry {
		p.sealed = max(p.sealed, seq)
		return []entry{entryOf(s.to)}
	})
	return s.to, nil
}

// reach takes the step, which must end at the given data.
func (s *step) reach(data Point) error {
	err := advance([]*step{s})
	if err == nil && s.to.data() != data {
		return ErrMismatch
	}
	return err
}

func (v *version) openSlot(s *Slice, values Vector, slot int) (opening Opening, err error) {
	switch {
	case slot >= v.span || (v.full != nil && v.full.values.Get(uint32(slot)) != values.Get(uint32(slot))):
		return Opening{}, ErrMismatch
	case v.full != nil:
		opening = v.openFull(s.checker, slot)
	default:
		if opening, err = v.openThin(s, values, slot); err != nil {
			return Opening{}, err
		}
	}
	if !onCurve(opening.B) || !onCurve(opening.A...) {
		return Opening{}, ErrDamaged
	}
	return opening, nil
}

func (v *version) openFull(c *Checker, slot int) Opening {
	f := v.full
	f.reading.Do(func() {
		f.shares = make([]atomic.Pointer[share], len(v.upper)/2)
		f.openings = make([]atomic.Pointer[cachedOpening], v.span)
		f.families = make([]atomic.Pointer[familyShares], len(f.leaves))
	})
	cell := &f.openings[slot]
	if cell.Load() == nil && cell.CompareAndSwap(nil, new(cachedOpening)) {
		f.opened.Add(1)
	}
	cached := cell.Load()
	cached.once.Do(func() {
		b, shares, last := batches.Get().(*batch), make([]share, len(c.lower)), len(c.lower)-1
		if int(f.opened.Load()) > muchRead+v.span/c.familySlots()/2 {
			shares[last] = f.family(c, b, slot/c.familySlots())[slot%c.familySlots()]
		} else {
			c.lower[last].open(b, &shares[last], slot, split(f.leaves[slot/c.familySlots()]))
		}
		cached.Opening = v.open(c, b, shares, slot, f.shares)
		batches.Put(b)
	})
	return cached.Opening
}

// muchRead is how many openings a full version gives, beside one for every two
// families, before it opens whole families. Most of its slots will then be read.
const muchRead = 32

// family returns the last level's shares of every slot in a family. Side by side
// they fill the vector lanes, which one slot's two sums cannot. b must be empty.
func (f *fullTerms) family(c *Checker, b *batch, family int) []share {
	cell := &f.families[family]
	if cell.Load() == nil && cell.CompareAndSwap(nil, new(familyShares)) {
		f.familiesOpened.Add(1)
	}
	cached := cell.Load()
	cached.once.Do(func() {
		siblings := split(f.leaves[family])
		cached.shares = make([]share, len(siblings.u))
		for i := range cached.shares {
			c.lower[len(c.lower)-1].open(b, &cached.shares[i], i, siblings)
		}
		b.run()
	})
	return cached.shares
}

// openThin derives the terms of the slot's siblings from their values. Those are
// right if their U's add up to their parent's, which was checked. Weighting the
// values first gives the level's share without making the terms one by one.
func (v *version) openThin(s *Slice, values Vector, slot int) (Opening, error) {
	c := s.checker
	depth := len(c.lower)
	l := &c.lower[depth-1]
	var family difference
	var weighted []Scalar
	for t := slot - slot%l.radix; t/l.radix == slot/l.radix; t++ {
		if value := values.Get(uint32(t)); !value.IsZero() {
			var w Scalar
			w.SetInt64(l.weights[l.radix-1+t-slot])
			family.slots, family.deltas = append(family.slots, uint32(t)), append(family.deltas, value)
			weighted = append(weighted, *w.Mul(&w, &value))
		}
	}
	columns, err := family.columns(s, Keys)
	if err != nil {
		return Opening{}, err
	}
	n := len(family.slots)
	var b batch
	var parent Point
	var last share
	b.move(&parent, columns[:n], family.deltas)
	b.move(&last.a, columns[:n], weighted)
	b.move(&last.minusB, columns[len(columns)-n:], weighted)
	b.run()
	if u, _ := v.term(c, depth-1, slot/l.radix); parent != *u {
		return Opening{}, ErrMismatch
	}
	shares := make([]share, depth)
	shares[depth-1] = last
	return v.open(c, &b, shares, slot, nil), nil
}

// open returns a slot's opening. The last of its shares is made, or arranged in
// b. The others come from the upper terms, or from cache unless that is nil.
func (v *version) open(c *Checker, b *batch, shares []share, slot int, cache []atomic.Pointer[share]) Opening {
	cell := func(i int) *atomic.Pointer[share] { return &cache[c.nodesAbove(i+1, v.span)+slot/c.lower[i].under] }
	var missed []int
	for i := range len(shares) - 1 {
		switch l := &c.lower[i]; {
		case !c.hasSiblings(i+1, v.span):
		case cache != nil && cell(i).Load() != nil:
			shares[i] = *cell(i).Load()
		default:
			node := slot / l.under
			l.open(b, &shares[i], node, v.level(c, i+1).siblings(node, l.radix))
			missed = append(missed, i)
		}
	}
	b.run()
	if cache != nil {
		for _, i := range missed {
			cell(i).Store(new(shares[i]))
		}
	}
	opening := Opening{A: make([]Point, len(shares))}
	var minusB bn254.G1Jac
	for i := range shares {
		opening.A[i] = shares[i].a
		minusB.AddMixed(&shares[i].minusB)
	}
	opening.B.Neg(opening.B.FromJacobian(&minusB))
	return opening
}

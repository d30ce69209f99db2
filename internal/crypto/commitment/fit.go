package commitment

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file checks the terms of versions. No reader uses one until it has passed (R15). Most
// states are never sealed, so a node checks once an epoch, and only the terms that differ
// from those of the last version that passed.

var (
	// ErrBadCopy means that a replica was sent terms that are not those of its state.
	ErrBadCopy = errors.New("copied opening terms fail their check")
	// ErrBadTerms means that a replica computed wrong terms. It has dropped them, and starts afresh.
	ErrBadTerms = errors.New("computed opening terms fail their check")
)

// A suspect is a version to be checked, but for the terms that it shares with known.
type suspect struct {
	prover         *Prover
	version, known *version
}

// Check lets readers use the terms that Provers have computed or been sent for these states,
// with one pairing for all. It drops terms that fail, and their readers derive them.
func Check(states []State) error { return settle(suspectsOf(states)) }

// CheckEpoch is CheckTops and Check, with one pairing for both.
func (c *Checker) CheckEpoch(root Point, tops []SealedTop, states []State) (topsErr, termsErr error) {
	suspects := suspectsOf(states)
	if e, ok := c.topsEquation(root, tops); ok && e.includeTerms(suspects) && c.holds(e) {
		pass(suspects)
		return nil, nil
	}
	return c.CheckTops(root, tops), settle(suspects)
}

func suspectsOf(states []State) (suspects []suspect) {
	for _, s := range states {
		if v := s.Prover.lookUp(s.Seq, s.Data); v != nil && !v.checked.Load() {
			suspects = append(suspects, suspect{s.Prover, v, s.Prover.known.Load()})
		}
	}
	return suspects
}

// settle passes the suspects that fit. It does not search among copies, since a dishonest
// peer could then cost a pairing for each shard in each epoch. Their own readers check them.
func settle(suspects []suspect) (err error) {
	if termsFit(suspects) {
		pass(suspects)
		return nil
	}
	copied := func(s suspect) bool { return s.version.copied }
	own := slices.DeleteFunc(slices.Clone(suspects), copied)
	switch first := suspects[0]; {
	case len(own) == 0:
		if len(suspects) == 1 {
			first.prover.dropCopy(first.version)
		}
		for _, s := range suspects {
			s.prover.slice.demand.credit.Store(0) // Or a wrong copy of an idle shard would fail every epoch's check.
		}
		return ErrBadCopy
	case len(own) < len(suspects):
		return errors.Join(settle(own), settle(slices.DeleteFunc(suspects, func(s suspect) bool { return !copied(s) })))
	case len(own) > 1:
		return errors.Join(settle(own[:len(own)/2]), settle(own[len(own)/2:]))
	default:
		// Versions share their terms, so all go. The next is made from nothing, and checked at once.
		first.prover.slice.unload()
		first.prover.change((*draft).clear)
		return ErrBadTerms
	}
}

func pass(suspects []suspect) {
	for _, s := range suspects {
		v := s.version
		if v.checked.Store(true); v.live != nil || v.shares != nil && (s.known == nil || s.known.seq <= v.seq) {
			s.prover.known.Store(v)
		}
	}
}

func termsFit(suspects []suspect) bool {
	var e equation
	return e.includeTerms(suspects) && (e == equation{} || suspects[0].prover.slice.checker.holds(&e))
}

// ownWeight is checkWeight for terms that a node computed itself, from keys that fit the manifest.
// Nobody chooses their errors. One wrong term never passes, and errors that a bug has made
// multiples of each other pass one check in 31 at most. A term then costs two additions.
func ownWeight() int64 { return 1 + rand.Int64N(31) }

// A fitting gathers the claims that P = (a_i - digit*b)*U, to add them to an equation as one random sum.
type fitting struct {
	sumSet
	us     byDigit
	ps     weighted
	weight func() int64
	slots  []uint32
	// The points of a copy are as they were sent, and malformed says that one was off the curve.
	copied, malformed bool
	// Once the sums have run, each of parents must equal its total.
	parents, totals []*Point
}

// fittingTerms is about how many terms are summed at once, which bounds the scratch memory.
const fittingTerms = 1 << 13

var fittings spare.List[fitting]

// includeTerms adds to e what is claimed of the suspects. It reports whether they pass all that needs no pairing.
func (e *equation) includeTerms(suspects []suspect) bool {
	f := fittings.Get()
	// Short weights are summed apart from long ones.
	for _, copied := range [...]bool{false, true} {
		if f.weight = ownWeight; copied {
			f.weight = checkWeight
		}
		for _, s := range suspects {
			if s.version.copied == copied && !f.include(s) || len(f.ps.points) >= fittingTerms && !f.addTo(e) {
				return false
			}
		}
		if !f.addTo(e) {
			return false
		}
	}
	fittings.Put(f)
	return true
}

func (f *fitting) include(s suspect) bool {
	c, v := s.prover.slice.checker, s.version
	f.copied = v.copied
	if f.includeUpper(c, v, s.known); f.malformed {
		return false
	}
	if v.copied {
		f.addUp(c, v) // A replica's own U's were made as these sums.
	}
	if v.live == nil {
		return true
	}
	known := new(liveTerms)
	if s.known != nil && s.known.live != nil {
		known = s.known.live
	}
	return f.includeSlots(s.prover.slice, v.live, known)
}

// put claims that a node of a level has the given terms.
func (f *fitting) put(level, digit int, u, p *Point) {
	f.malformed = f.malformed || f.copied && !onCurve(*u, *p)
	r := f.weight()
	f.us[level][digit].put(*u, r)
	f.ps.put(*p, r)
}

// putNew claims the terms of a level's nodes, but for those that known has in the same place.
func (f *fitting) putNew(level, radix int, t, known terms) {
	for node := range t.u {
		if node >= len(known.u) || known.u[node] != t.u[node] || known.p[node] != t.p[node] {
			f.put(level, node%radix, &t.u[node], &t.p[node])
		}
	}
}

func (f *fitting) includeUpper(c *Checker, v, known *version) {
	for depth := 1; depth < v.depths(c); depth++ {
		var old terms
		if known != nil && c.hasSiblings(depth, known.span) {
			old = known.level(c, depth)
		}
		if c.hasSiblings(depth, v.span) {
			f.putNew(len(c.top)+depth-1, c.lower[depth-1].radix, v.level(c, depth), old)
		}
	}
}

// addUp arranges to compare each U above the families with the sum of its children's.
func (f *fitting) addUp(c *Checker, v *version) {
	for depth := 1; depth < v.depths(c); depth++ {
		radix, t, above := c.lower[depth-1].radix, v.level(c, depth), v.level(c, depth-1)
		for parent := range above.u {
			total := &f.room(1)[0]
			f.total(total, t.siblings(parent*radix, radix).u)
			f.parents, f.totals = append(f.parents, &above.u[parent]), append(f.totals, total)
		}
	}
}

// includeSlots claims the terms in l's leaves. A bare family's readers make its leaf without
// a pairing, so the keys of its newly used slots are claimed in place of their terms.
func (f *fitting) includeSlots(s *Slice, l, known *liveTerms) bool {
	level, radix := s.checker.params.Levels()-1, s.checker.familySlots()
	hadLeaf := func(family int) bool { return family < len(known.leaves) && known.leaves[family] != nil }
	for family, leaf := range l.leaves {
		if leaf != nil && !hadLeaf(family) {
			f.putNew(level, radix, split(leaf), terms{})
		}
	}
	f.slots = l.appendChanged(f.slots[:0], known, radix)
	for _, slot := range f.slots {
		switch family, digit := int(slot)/radix, int(slot)%radix; {
		case l.leaves[family] == nil && known.values.Get(slot) != Scalar{}:
		case l.leaves[family] == nil:
			base, key, err := s.leanKey(slot, 0)
			if err != nil {
				return false
			}
			f.put(level, digit, &base, &key)
		case hadLeaf(family):
			t := split(l.leaves[family])
			f.put(level, digit, &t.u[digit], &t.p[digit])
		}
	}
	return true
}

// addTo moves the claims to e, and reports whether the U's add up.
func (f *fitting) addTo(e *equation) bool {
	if len(f.ps.points) > 0 {
		var part equation
		f.weigh(&part.one, f.ps.points, f.ps.weights)
		part.b = f.us.sum(&f.sumSet, &part)
		if !onCurve(part.one, part.b) || !onCurve(part.a[:]...) {
			return false
		}
		e.add(&part)
	}
	f.run()
	addsUp := slices.EqualFunc(f.parents, f.totals, (*Point).Equal)
	f.parents, f.totals = emptied(f.parents), emptied(f.totals)
	f.ps.reset()
	f.us.reset()
	return addsUp
}

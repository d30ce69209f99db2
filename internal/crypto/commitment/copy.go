package commitment

import (
	"errors"
	"slices"
	"sync"
)

// This file lets a backup open slots with terms that its primary computed. To compute
// them too would cost a backup three times what it spends on the commitment, and to
// derive them for its first reader as much as a hundred openings.

// A Copy carries the terms above the slots of one state to another replica.
type Copy struct {
	Seq  uint64
	Span uint32 // no slot from here on was ever used
	// Base is the data of the state that Points amend. With the identity they amend nothing.
	Base   Point
	Places []uint32 // of Points among the terms
	Points []Point
}

const (
	// Of the sealed states, one in wholeEvery is copied whole. That is how a replica
	// that has missed a Copy comes to use them again.
	wholeEvery = 16
	// maxUnchecked is how many copies wait for a seal, which takes one of the last batches.
	maxUnchecked = 3
	// maxChecked leaves room beside the sealed ones for guesses at the next.
	maxChecked = liveSealed + 2
)

// copies are the versions that a Prover was sent, oldest first.
type copies struct {
	mu                 sync.Mutex // never held while computing, since the node's loop takes it
	checked, unchecked []*version
	chargedBytes       int64
	closed             bool
}

// Copy returns what other replicas need to open the state after batch seq, and
// whether that state was prepared.
func (p *Prover) Copy(seq uint64) (Copy, bool) {
	all := *p.versions.Load()
	i, found := search(all, seq)
	if !found {
		return Copy{}, false
	}
	v := all[i].version
	c, base := Copy{Seq: seq, Span: uint32(v.span)}, []Point(nil)
	if j, found := search(all, p.sealed.Load()); found && j < i && p.seals.Load()%wholeEvery != 0 && len(all[j].version.upper) == len(v.upper) {
		c.Base, base = all[j].version.data(), all[j].version.upper
	}
	c.Places = changedPlaces(base, v.upper)
	c.Points = make([]Point, len(c.Places))
	for i, place := range c.Places {
		c.Points[i] = v.upper[place]
	}
	return c, true
}

// changedPlaces returns where to differs from from. A nil from is all identities.
func changedPlaces(from, to []Point) (places []uint32) {
	for i := range to {
		if from == nil && !to[i].IsInfinity() || from != nil && from[i] != to[i] {
			places = append(places, uint32(i))
		}
	}
	return places
}

// Receive keeps a Copy until Adopt. It ignores one that is malformed or amends a
// state that p lacks. It does no curve arithmetic, and waits for none.
func (p *Prover) Receive(c *Copy) {
	checker := p.slice.checker
	if c.Span == 0 || int64(c.Span) > int64(checker.slots()) || len(c.Places) != len(c.Points) {
		return
	}
	v := checker.newVersion(c.Seq, int(c.Span))
	p.editCopies(func(held *copies) {
		kept := lastOf(held.unchecked, maxUnchecked-1)
		if !c.Base.IsInfinity() {
			base := p.base(c.Base)
			if base == nil || len(base.upper) != len(v.upper) {
				return
			}
			if copy(v.upper, base.upper); slices.Contains(held.unchecked, base) && !slices.Contains(kept, base) {
				kept = slices.Insert(kept, 0, base) // It is sealed, and nobody has had it checked yet.
			}
		}
		for i, place := range c.Places {
			if int64(place) >= int64(len(v.upper)) {
				return
			}
			v.upper[place] = c.Points[i]
		}
		held.unchecked = append(kept, v)
	})
}

// base returns a recent version with the given data, or nil. The caller holds copies.mu.
func (p *Prover) base(data Point) *version {
	for _, v := range slices.Concat(p.copies.checked, p.copies.unchecked) {
		if v.data() == data {
			return v
		}
	}
	for _, e := range lastOf(*p.versions.Load(), liveSealed+maxUnchecked) {
		if e.version.data() == data && !e.version.isCoarse(p.slice.checker) {
			return e.version
		}
	}
	return nil
}

// lastOf returns a copy of the last n of list.
func lastOf[T any](list []T, n int) []T { return slices.Clone(list[max(0, len(list)-n):]) }

func (p *Prover) editCopies(edit func(*copies)) {
	held := &p.copies
	held.mu.Lock()
	defer held.mu.Unlock()
	if edit(held); held.closed {
		held.checked, held.unchecked = nil, nil
	}
	var bytes int64
	for _, list := range [...][]*version{held.checked, held.unchecked} {
		for _, v := range list {
			bytes += int64(versionBytes + len(v.upper)*pointBytes)
		}
	}
	p.budget.usedBytes.Add(bytes - held.chargedBytes)
	held.chargedBytes = bytes
}

// findCopy returns the checked copy of a state, or nil.
func (p *Prover) findCopy(seq uint64, data Point) *version {
	p.copies.mu.Lock()
	defer p.copies.mu.Unlock()
	return versionOf(p.copies.checked, seq, data)
}

func versionOf(list []*version, seq uint64, data Point) *version {
	for _, v := range slices.Backward(list) {
		if v.seq == seq && v.data() == data {
			return v
		}
	}
	return nil
}

// ErrBadCopy means that a replica was sent terms that are not those of its state.
var ErrBadCopy = errors.New("copied opening terms fail their check")

// Adopt checks the copies that Provers have received of these states, all with one
// pairing, and lets readers use them (R15). States with no copy cost nothing. If the
// check fails all those copies are dropped, and their readers derive the terms.
func Adopt(states []State) error {
	var adoptions []adoption
	for _, s := range states {
		held := &s.Prover.copies
		held.mu.Lock()
		if v := versionOf(held.unchecked, s.Seq, s.Data); v != nil {
			a := adoption{prover: s.Prover, version: v}
			if n := len(held.checked); n > 0 && held.checked[n-1].span == v.span {
				a.known = held.checked[n-1]
			}
			adoptions = append(adoptions, a)
		}
		held.mu.Unlock()
	}
	good := copiesFit(adoptions)
	for _, a := range adoptions {
		a.prover.editCopies(func(held *copies) {
			held.unchecked = slices.DeleteFunc(held.unchecked, func(v *version) bool { return v == a.version || good && v.seq < a.version.seq })
			if good && !slices.Contains(held.checked, a.version) {
				held.checked = append(lastOf(held.checked, maxChecked-1), a.version)
			}
		})
	}
	if !good {
		return ErrBadCopy
	}
	return nil
}

// KeepsCoarseCopies reports whether KeepCopy has a use for the copies that p is being sent, short of keeping them whole.
func (p *Prover) KeepsCoarseCopies() bool {
	p.copies.mu.Lock()
	defer p.copies.mu.Unlock()
	return slices.ContainsFunc(p.copies.unchecked, func(v *version) bool { return v.hasGroups(p.slice.checker) })
}

// KeepCopy keeps the copy of a sealed state, if one was adopted, as long as a primary
// keeps its own terms. Few are ever read, so unless it is to be whole it keeps a coarse
// one, or of a small shard none.
func (p *Prover) KeepCopy(seq uint64, data Point, whole bool) {
	v := p.findCopy(seq, data)
	if _, found := search(*p.versions.Load(), seq); v == nil || found {
		return
	}
	if !whole {
		if v = v.coarsened(p.slice.checker); v == nil {
			return
		}
	}
	p.change(func(all []entry) []entry {
		if _, found := search(all, seq); found {
			return all
		}
		return insert(all, v)
	})
}

// An adoption is a copy to be checked, but for the terms that it shares with known.
type adoption struct {
	prover         *Prover
	version, known *version
}

// copiesFit tests all that an opening needs of the terms above the slots: that each
// U is the sum of its children's, and that P = (a_i - digit*b)*U, as one random sum.
func copiesFit(adoptions []adoption) bool {
	if len(adoptions) == 0 {
		return true
	}
	c := adoptions[0].prover.slice.checker
	f := fittings.Get()
	defer f.release()
	var parents, totals []*Point
	for _, a := range adoptions {
		for depth := 1; depth < len(c.lower); depth++ {
			radix, t, above := c.lower[depth-1].radix, a.version.level(c, depth), a.version.level(c, depth-1)
			for parent := range above.u {
				total := &f.room(1)[0]
				f.total(total, t.siblings(parent*radix, radix).u)
				parents, totals = append(parents, &above.u[parent]), append(totals, total)
			}
			var known terms
			if a.known != nil {
				known = a.known.level(c, depth)
			}
			for node := 0; node < len(t.u) && c.hasSiblings(depth, a.version.span); node++ {
				if known.u == nil || known.u[node] != t.u[node] || known.p[node] != t.p[node] {
					r := checkWeight()
					f.us[len(c.top)+depth-1][node%radix].put(t.u[node], r)
					f.ps.put(t.p[node], r)
				}
			}
		}
	}
	f.run()
	if !slices.EqualFunc(parents, totals, (*Point).Equal) {
		return false
	}
	if len(f.ps.points) == 0 {
		return true
	}
	var e equation
	f.weigh(&e.one, f.ps.points, f.ps.weights)
	e.b = f.us.sum(&f.sumSet, &e)
	return c.holds(&e)
}

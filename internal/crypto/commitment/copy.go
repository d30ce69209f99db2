package commitment

import (
	"cmp"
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
	Points []Point  // They need not lie on the curve until they are checked.
	// Report has the state's Report.Terms, for a replica that takes the shard over. It may be empty.
	Report []Point
}

const (
	// Of the sealed states, one in wholeEvery is copied whole. That is how a replica
	// that has missed a Copy comes to use them again.
	wholeEvery = 16
	// maxWaiting is how many copies wait for a seal, which takes one of the last batches. An epoch with offers
	// has three, and those of the next may come before KeepCopy, which waits for the commit batches.
	maxWaiting = 6
	// maxSealed allows for readers that are a few epochs behind.
	maxSealed = liveSealed + 2
)

// copies are the versions that a Prover was sent, oldest first.
type copies struct {
	mu              sync.Mutex // never held while computing, since the node's loop takes it
	sealed, waiting []*version
	chargedBytes    int64
	closed          bool
}

// Copy returns what other replicas need to open the state after batch seq, and
// whether that state was prepared.
func (p *Prover) Copy(seq uint64) (Copy, bool) { return p.copyOf(seq, p.seals.Load()%wholeEvery == 0) }

// WholeCopy is Copy for replicas that may have no terms to amend.
func (p *Prover) WholeCopy(seq uint64) (Copy, bool) { return p.copyOf(seq, true) }

func (p *Prover) copyOf(seq uint64, whole bool) (Copy, bool) {
	all := *p.versions.Load()
	i, found := search(all, seq)
	if !found || all[i].version.isCoarse(p.slice.checker) { // A backup that has taken over may have no more than that.
		return Copy{}, false
	}
	v := all[i].version
	c, base := Copy{Seq: seq, Span: uint32(v.span)}, []Point(nil)
	// It amends the state before, sealed or not, since an epoch with offers has three that differ little.
	// Terms that a reader has derived were never sent, so no replica could amend them.
	if j := i - 1; j >= 0 && all[j].seq >= p.sealed.Load() && !whole && all[j].version.given.Load() && len(all[j].version.upper) == len(v.upper) {
		c.Base, base = all[j].version.data(), all[j].version.upper
	}
	v.given.Store(true)
	if v.live != nil {
		c.Report = v.live.report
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

// Receive keeps a Copy, unchecked. It ignores one that is malformed or amends a
// state that p lacks. It does no curve arithmetic, and waits for none.
func (p *Prover) Receive(c *Copy) {
	checker := p.slice.checker
	if c.Span == 0 || int64(c.Span) > int64(checker.slots()) || len(c.Places) != len(c.Points) {
		return
	}
	v := checker.newVersion(c.Seq, int(c.Span))
	v.copied, v.shares = true, new(shareCache)
	if len(c.Report) == 1+len(checker.top) {
		v.sentReport = slices.Clone(c.Report)
	}
	if p.slice.demand.hasEnded(v.span) {
		p.kept.Store(nil) // Few of their slots still have the same values.
	}
	p.editCopies(func(held *copies) {
		kept := lastOf(held.waiting, maxWaiting-1)
		if !c.Base.IsInfinity() {
			base := p.base(c.Base)
			if base == nil || len(base.upper) != len(v.upper) {
				return
			}
			if copy(v.upper, base.upper); slices.Contains(held.waiting, base) && !slices.Contains(kept, base) {
				kept = slices.Insert(kept, 0, base) // It is sealed, though KeepCopy has not said so yet.
			}
		}
		for i, place := range c.Places {
			if int64(place) >= int64(len(v.upper)) {
				return
			}
			v.upper[place] = c.Points[i]
		}
		held.waiting = append(kept, v)
	})
}

// base returns a recent version with the given data, or nil. The caller holds copies.mu.
func (p *Prover) base(data Point) *version {
	for _, list := range [...][]*version{p.copies.sealed, p.copies.waiting} {
		for _, v := range slices.Backward(list) {
			if v.data() == data {
				return v
			}
		}
	}
	for _, e := range lastOf(*p.versions.Load(), liveSealed+maxWaiting) {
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
		held.sealed, held.waiting = nil, nil
		p.kept.Store(nil)
	}
	bytes := p.keptBytes()
	for _, list := range [...][]*version{held.sealed, held.waiting} {
		for _, v := range list {
			bytes += int64(versionBytes + (len(v.upper)+len(v.sentReport))*pointBytes + v.sharesBytes())
		}
	}
	p.budget.usedBytes.Add(bytes - held.chargedBytes)
	held.chargedBytes = bytes
}

// findCopy returns the copy of a state, or nil.
func (p *Prover) findCopy(seq uint64, data Point) *version {
	p.copies.mu.Lock()
	defer p.copies.mu.Unlock()
	return cmp.Or(versionOf(p.copies.sealed, seq, data), versionOf(p.copies.waiting, seq, data))
}

// HoldsCopy reports whether p has lately been sent the terms of a state.
func (p *Prover) HoldsCopy(seq uint64, data Point) bool { return p.findCopy(seq, data) != nil }

func versionOf(list []*version, seq uint64, data Point) *version {
	for _, v := range slices.Backward(list) {
		if v.seq == seq && v.data() == data {
			return v
		}
	}
	return nil
}

// KeepCopy keeps the copy of a sealed state, if one came, as long as a primary
// keeps its own terms. Few are ever read, so unless it is to be whole it keeps a coarse
// one, or of a small shard none, once a few more have been sealed.
func (p *Prover) KeepCopy(seq uint64, data Point, whole bool) {
	v := p.findCopy(seq, data)
	if v == nil {
		return
	}
	p.editCopies(func(held *copies) {
		if slices.Contains(held.waiting, v) {
			held.waiting = slices.DeleteFunc(held.waiting, func(w *version) bool { return w.seq <= seq })
			held.sealed = append(slices.Delete(held.sealed, 0, max(0, len(held.sealed)+1-maxSealed)), v)
		}
	})
	if p.Holds(seq) {
		return
	}
	if whole {
		v = v.thinned()
	} else if v = v.coarsened(p.slice.checker); v == nil {
		return
	}
	p.change(func(d *draft) { d.offer(v) })
}

// dropCopy forgets a copy that has failed its check, and what was kept of it.
func (p *Prover) dropCopy(bad *version) {
	same := func(v *version) bool { return v.seq == bad.seq && v.copied && !v.checked.Load() }
	p.editCopies(func(held *copies) {
		held.sealed, held.waiting = slices.DeleteFunc(held.sealed, same), slices.DeleteFunc(held.waiting, same)
	})
	p.change(func(d *draft) { d.all = slices.DeleteFunc(d.own(), func(e entry) bool { return same(e.version) }) })
}

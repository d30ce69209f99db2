package commitment

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
)

// ErrMismatch means that a replica's slot values are not those of the sealed
// data. It must not answer for that state, and needs repair.
var ErrMismatch = errors.New("the slot values do not match the sealed commitment")

// ErrNoTerms means that a Prover lacks a state's terms. OpenSlowly derives them.
var ErrNoTerms = errors.New("the state's opening terms are not ready")

// A State is a shard after the batch Seq. Data is its D_s.
type State struct {
	Prover *Prover
	Seq    uint64
	Data   Point
}

// A Request asks for the openings of some slots that are in use, and holds the answer.
type Request struct {
	State
	// Hasty requests fail rather than have sent terms checked, which takes a pairing.
	Hasty bool

	Values Vector
	// TopB is the B of the shard's top opening, which must have been checked for Data (R15).
	TopB  Point
	Slots []uint32 // neighbours share work, so sort them

	// Openings has one for each slot, unless there is an error. Each has the lower
	// levels' A's, and a B that includes TopB. OpenAll overwrites those of a Request that is used again.
	Openings []Opening
	Err      error
}

// Holds reports whether p has terms of a state after batch seq, so that it probably need not derive any.
func (p *Prover) Holds(seq uint64) bool {
	_, found := search(*p.versions.Load(), seq)
	return found
}

// Made reports whether p has made such terms itself. A slot then costs about a tenth of what it does with terms that were sent.
func (p *Prover) Made(seq uint64) bool {
	all := *p.versions.Load()
	i, found := search(all, seq)
	return found && !all[i].version.copied
}

// OpenAll answers the requests, of one registry, whose terms are ready or were sent. They share
// vector lanes and an inversion, so a slot costs half as much as it does alone.
// A request with an error goes to OpenSlowly.
func OpenAll(requests []Request) {
	if len(requests) == 0 {
		return
	}
	touchVersions(requests)
	o := slotOpeners.Get()
	for i := range requests {
		r := &requests[i]
		r.Openings, r.Err = r.Openings[:0], ErrNoTerms
		v := r.Prover.find(r.Seq, r.Data)
		if v == nil && !r.Hasty && r.Prover.deriving.TryLock() {
			_ = Check([]State{r.State}) // Bad terms are dropped.
			r.Prover.deriving.Unlock()
			v = r.Prover.find(r.Seq, r.Data)
		}
		if v != nil {
			r.Err = o.arrange(r, v)
		}
	}
	o.finish(requests[0].Prover.slice.checker, requests)
	slotOpeners.Put(o)
}

// touchVersions brings into the processor's cache what requests about recent states will look at
// first. Each follows some eight pointers, and in so short a loop they all wait for memory at once.
func touchVersions(requests []Request) {
	var sum uint64
	for i := range requests {
		r := &requests[i]
		all := *r.Prover.versions.Load()
		for k := len(all) - 1; k >= 0 && all[k].isLive && len(r.Slots) > 0; k-- {
			if v := all[k].version; all[k].seq == r.Seq {
				sum += v.upper[0].X[0] + v.live.values.Get(r.Slots[0])[0]
				if family := int(r.Slots[0]) / r.Prover.slice.checker.familySlots(); family < len(v.live.leaves) {
					sum += uint64(len(v.live.leaves[family]))
				}
			}
		}
	}
	runtime.KeepAlive(uint8(sum))
}

// OpenSlowly answers a request about a sealed state whatever the Prover holds. If
// the terms are missing or damaged, that costs as much as a hundred openings.
func OpenSlowly(r *Request) {
	p := r.Prover
	if i := slices.IndexFunc(r.Slots, func(slot uint32) bool { return r.Values.Get(slot) == Scalar{} }); i >= 0 {
		r.Err = fmt.Errorf("shard %d, seq %d: slot %d is not in use", p.slice.shard, r.Seq, r.Slots[i])
		return
	}
	v, err := p.derive(r.Seq, r.Values, r.Data)
	if err == nil {
		err = openIn(r, v)
	}
	if errors.Is(err, ErrDamaged) || errors.Is(err, ErrMismatch) {
		if v, err = p.startAfresh(r.Seq, r.Values, r.Data, v); err == nil {
			err = openIn(r, v)
		}
	}
	if r.Err = nil; err != nil {
		r.Err = fmt.Errorf("open shard %d, seq %d: %w", p.slice.shard, r.Seq, err)
	}
}

func openIn(r *Request, v *version) error {
	o, one := slotOpeners.Get(), []Request{*r}
	defer slotOpeners.Put(o)
	one[0].Openings, one[0].Err = nil, o.arrange(r, v)
	o.finish(r.Prover.slice.checker, one)
	r.Openings = one[0].Openings
	return one[0].Err
}

// Open returns the lower levels' opening of one slot, as OpenSlowly does.
func (p *Prover) Open(seq uint64, values Vector, data Point, slot uint32) (Opening, error) {
	r := Request{State: State{p, seq, data}, Values: values, Slots: []uint32{slot}}
	if OpenSlowly(&r); r.Err != nil {
		return Opening{}, r.Err
	}
	return r.Openings[0], nil
}

// derive returns the version of a sealed state, which it makes if need be. It makes
// no leaf, so it costs at most two long sums over the shard and a pairing.
func (p *Prover) derive(seq uint64, values Vector, data Point) (*version, error) {
	if v := p.find(seq, data); v != nil {
		return v, nil
	}
	p.deriving.Lock()
	defer p.deriving.Unlock()
	_ = Check([]State{{p, seq, data}}) // A copy may have come after the seal. A bad one is dropped.
	if v := p.find(seq, data); v != nil {
		return v, nil
	}
	s := &versionUpdate{prover: p, from: p.nearest(seq), seq: seq, values: values}
	s.bare = s.from != nil && s.from.seq > seq
	if err := s.reach(data); err != nil {
		return nil, err
	}
	if s.bare {
		s.to = s.to.thinned()
	}
	p.change(func(d *draft) {
		p.sealed.Store(max(p.sealed.Load(), seq))
		p.derived = seq
		d.put(s.to)
	})
	return s.to, nil
}

// startAfresh settles whether the caller's values or the cache made an opening
// fail, by computing the state from nothing. If that gives the sealed data, the
// cache was at fault, and it all goes, since versions share their terms.
func (p *Prover) startAfresh(seq uint64, values Vector, data Point, failed *version) (*version, error) {
	p.deriving.Lock()
	defer p.deriving.Unlock()
	if v := p.find(seq, data); v != nil && v != failed && v.live != nil && v.live.values.Equal(values) {
		return v, nil // Another reader has done it.
	}
	p.slice.unload()
	s := &versionUpdate{prover: p, seq: seq, values: values}
	if err := s.reach(data); err != nil {
		return nil, err
	}
	p.kept.Store(nil)
	p.budget.remade.forget()
	p.editCopies(func(held *copies) { held.sealed, held.waiting = nil, nil })
	p.change(func(d *draft) {
		p.sealed.Store(max(p.sealed.Load(), seq))
		d.clear()
		d.put(s.to)
	})
	return s.to, nil
}

// reach applies the update, which must end at the given data.
func (s *versionUpdate) reach(data Point) error {
	err := advance([]*versionUpdate{s})
	if err == nil && s.to.data() != data {
		return ErrMismatch
	}
	return err
}

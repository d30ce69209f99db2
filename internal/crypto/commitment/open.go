package commitment

import (
	"errors"
	"fmt"
)

// ErrMismatch means that a replica's slot values are not those of the sealed
// data. It must not answer for that state, and needs repair.
var ErrMismatch = errors.New("the slot values do not match the sealed commitment")

// ErrBusy means that too many reads wait for terms to be derived. Ask the
// primary, which keeps them ready, or again soon.
var ErrBusy = errors.New("too many reads are waiting for opening terms")

// Open returns the lower levels' opening of a slot that is in use, in the sealed
// state after batch seq. data is D_s as the sealers gave it, and the opening is
// good only with a top opening that was checked for that data (R15).
func (p *Prover) Open(seq uint64, values Vector, data Point, slot uint32) (opening Opening, err error) {
	if value := values.Get(slot); value.IsZero() {
		return Opening{}, fmt.Errorf("shard %d, seq %d: slot %d is not in use", p.slice.shard, seq, slot)
	}
	v := p.find(seq, data)
	if v == nil {
		v, err = p.derive(seq, values, data)
	}
	if err == nil {
		opening, err = p.openSlot(v, values, int(slot))
	}
	if errors.Is(err, ErrDamaged) || errors.Is(err, ErrMismatch) {
		if v, err = p.startAfresh(seq, values, data, v); err == nil {
			opening, err = p.openSlot(v, values, int(slot))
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
	if v := p.find(seq, data); v != nil && v.live != nil {
		_, _ = p.openSlot(v, v.live.values, int(slot)) // A reader meets any error again.
	}
}

// derive makes the missing version of a sealed state. It makes no leaf, so it
// costs at most two long sums over the shard and a pairing.
func (p *Prover) derive(seq uint64, values Vector, data Point) (*version, error) {
	defer p.budget.derivers.Add(-1)
	if p.budget.derivers.Add(1) > maxDerivers {
		return nil, ErrBusy
	}
	p.deriving.Lock()
	defer p.deriving.Unlock()
	if v := p.find(seq, data); v != nil {
		return v, nil
	}
	p.budget.cores <- struct{}{}
	defer func() { <-p.budget.cores }()
	s := &versionUpdate{slice: p.slice, from: p.nearest(seq), seq: seq, values: values}
	s.bare = s.from != nil && s.from.seq > seq
	if err := s.reach(data); err != nil {
		return nil, err
	}
	if s.bare {
		s.to = s.to.thinned()
	}
	p.change(func(all []entry) []entry {
		p.sealed, p.derived = max(p.sealed, seq), seq
		return insert(all, s.to)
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
	p.budget.cores <- struct{}{}
	defer func() { <-p.budget.cores }()
	p.slice.unload()
	s := &versionUpdate{slice: p.slice, seq: seq, values: values}
	if err := s.reach(data); err != nil {
		return nil, err
	}
	p.change(func([]entry) []entry {
		p.sealed = max(p.sealed, seq)
		return []entry{entryOf(s.to)}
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

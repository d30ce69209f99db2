package versions

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"unsafe"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/budget"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file lets past versions be copied or checked in order for the price of what each one changed. A version need not
// read a page if the last one found it whole, its digest is the same, and the disk has no row of it from between the two.
// The digest alone would not do: a key may have changed and changed back.

// A reading is what is known of the past version that was last found whole.
type reading struct {
	seq   uint64
	pages []pageReading
	// losses is the store's count of them when the reading began.
	losses uint64
	// lastSeq is the newest version that it can speak for.
	lastSeq uint64
}

type pageReading struct {
	totals state.Totals
	// sameUntil is the last version that sees the same rows in the page's range.
	sameUntil uint64
}

func (r *reading) bytes() int {
	if r == nil {
		return 0
	}
	return len(r.pages) * int(unsafe.Sizeof(pageReading{}))
}

// setReading replaces the shard's reading, and voids any that is under way. The caller holds mu.
func (h *history) setReading(room *budget.Meter, r *reading) {
	room.Count(r.bytes() - h.reading.bytes())
	h.reading = r
	h.readings++
}

// A pastReader makes the next reading.
type pastReader struct {
	disk    *Disk
	version *Version
	// number is history.readings for as long as no other has begun, and no damage has been found.
	number, losses uint64
	// carried has the pages that the last reading vouches for, by their indexes.
	carried map[uint32]pageReading
}

// readPast begins a reading of v, which compactions must be keeping. It uses the last one up, so
// that whatever follows a failure reads every page.
func (s *Disk) readPast(v *Version) *pastReader {
	p := &pastReader{disk: s, version: v, losses: s.db.Losses(), carried: map[uint32]pageReading{}}
	var last *reading
	s.withHistory(v.Shard(), func(h *history) {
		if r := h.reading; r != nil && r.seq < v.Seq() && r.losses == p.losses && h.hasEdit(r.seq) {
			last = r
		}
		h.setReading(&s.budget.History, nil)
		p.number = h.readings
	})
	if last == nil {
		return p
	}
	base, err := s.at(v.Shard(), last.seq)
	if err != nil || base.Dir().Len() != len(last.pages) {
		return p
	}
	for k, was := range last.pages {
		// A digest covers the page's slot and fences too.
		if slot := base.Dir().Slot(k); was.sameUntil >= v.Seq() && base.Values().Get(slot) == v.Values().Get(slot) {
			p.carried[uint32(v.Dir().Find(base.Dir().Fence(k)))] = was
		}
	}
	return p
}

// others returns the pages that the last reading does not vouch for.
func (p *pastReader) others() (pages []uint32) {
	for i := range uint32(p.version.Dir().Len()) {
		if _, ok := p.carried[i]; !ok {
			pages = append(pages, i)
		}
	}
	return pages
}

// finish checks the pages that are neither carried nor known, values included, and returns the version's totals.
func (p *pastReader) finish(known map[uint32]state.Totals) (_ *reading, found state.Totals, err error) {
	s, v := p.disk, p.version
	if losses := s.db.Losses(); losses != p.losses {
		p.losses, p.carried, known = losses, nil, nil
	}
	head, _ := s.head(v.Shard())
	r := &reading{seq: v.Seq(), pages: make([]pageReading, v.Dir().Len()), losses: p.losses, lastSeq: head.seq}
	for i, was := range p.carried {
		r.pages[i] = was
	}
	others := p.others()
	unread := slices.DeleteFunc(slices.Clone(others), func(i uint32) (ok bool) {
		r.pages[i].totals, ok = known[i]
		return ok
	})
	g := s.source.Gather(v)
	defer g.Release()
	err = g.ScrubEach(len(unread), func(k int) int { return int(unread[k]) }, func(i int, e entries) error {
		r.pages[i].totals.Add(e.Totals())
		return g.Failure()
	})
	if err == nil && g.Set != nil {
		err = g.Explain(r.lookAhead(&g, others))
	}
	for i := range r.pages {
		found.Add(r.pages[i].totals.Records, r.pages[i].totals.Bytes)
	}
	return r, found, err
}

// lookAhead finds out when some pages were next written. One that it cannot tell of is read again by the next version.
func (r *reading) lookAhead(g *gather.Gatherer, pages []uint32) error {
	dir := g.Of.Dir()
	for len(pages) > 0 {
		g.Reset()
		count := 0
		for sizeBytes := int64(0); count < min(len(pages), gather.GroupPages) && sizeBytes < gather.GroupBytes; count++ {
			sizeBytes += g.WantNewer(g.Set, dir.Fence(int(pages[count])), dir.Fence(int(pages[count])+1), r.seq, r.lastSeq)
		}
		if err := g.Run(); err != nil {
			return err
		}
		for k, i := range pages[:count] {
			if until := g.UnwrittenUntil(k); !g.Lost() && g.Failure() == nil {
				r.pages[i].sameUntil = until
			}
		}
		pages = pages[count:]
	}
	lo, hi := g.Of.Range()
	for _, key := range g.Set.OverflowedBefore(math.MaxUint64) { // WantNewer has not seen those files.
		if page.Within(key, lo, hi) {
			r.pages[dir.Find(key)].sameUntil = 0
		}
	}
	return nil
}

// keep makes r the shard's reading, unless something has voided it. The caller holds mu.
func (p *pastReader) keep(h *history, r *reading) {
	if h.readings == p.number {
		h.setReading(&p.disk.budget.History, r)
	}
}

// CheckNext is Check for one of a series of versions, oldest first. It does not read again the rows that the last one had.
func (s *Disk) CheckNext(shard uint32, seq uint64) error {
	return s.checkWith(shard, seq, func(v *Version) error {
		release, err := s.roomToScrub(shard)
		if err != nil {
			return err
		}
		defer release()
		p := s.readPast(v)
		r, _, err := p.finish(nil)
		if err == nil {
			s.withHistory(shard, func(h *history) { p.keep(h, r) })
		}
		return err
	})
}

// Check reads all of a committed version from the disk, and returns ErrDamaged unless it is whole.
func (s *Disk) Check(shard uint32, seq uint64) error {
	return s.checkWith(shard, seq, func(v *Version) error {
		_, err := s.Scrub(v, nil, math.MaxInt)
		return err
	})
}

func (s *Disk) checkWith(shard uint32, seq uint64, check func(*Version) error) error {
	v, _, err := s.readVersion(shard, seq)
	if err == nil {
		err = check(v)
	}
	if err != nil {
		s.withHistory(shard, func(h *history) { h.setReading(&s.budget.History, nil) })
	}
	if errors.Is(err, state.ErrNotKept) {
		return fmt.Errorf("store: shard %d at batch %d: %w", shard, seq, state.ErrDamaged)
	}
	return err
}

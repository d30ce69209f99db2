package reads

import (
	"bytes"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/node/proving"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/line"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file gives package proving the pages, openings and values of a replica, and runs it in a turn.

// A reader is the proving.Source of one read.
type reader struct {
	shard   proving.Shard
	service *Service
	turn    *line.Permit
	src     source

	cached    bool  // its pages come from the cache, and go there if the shard is hot
	loads     int   // the calls of Records
	loadError error // of the last

	// Fresh memory is in no cache of the processor, so a reader has room for a usual range.
	pages store.PageRoom
	slots [8]wantedSlot
}

var readers spare.List[reader]

// newReader returns a reader of src that opens slots in t. The caller releases it.
func (s *Service) newReader(t *line.Permit, src source) *reader {
	r := readers.Get()
	r.service, r.turn, r.src = s, t, src
	r.shard = proving.Shard{
		Source: r, Number: src.shard, Lo: src.lo, Hi: src.hi, Top: src.top, Values: src.state.Values(),
		Sized: true, MeanBytes: int(src.state.Bytes() / max(1, src.state.Records())),
	}
	return r
}

func (r *reader) release() {
	r.shard, r.service, r.turn, r.src = proving.Shard{}, nil, nil, source{}
	r.cached, r.loads, r.loadError = false, 0, nil
	r.pages.Reset()
	clear(r.slots[:])
	readers.Put(r)
}

func (r *reader) Slot(key []byte) uint32 { return r.src.state.Slot(key) }

func (r *reader) Page(key []byte) (*page.Page, page.Tree, error) {
	var room *store.PageRoom
	if r.cached {
		if kept := r.service.cachedPage(r.src, r.Slot(key)); kept != nil {
			p := kept.whole()
			return p.Page, p.tree, nil
		}
		room = &r.pages
	}
	p, err := r.service.loadPage(room, r.src, key, r.cached && r.src.holding.isHot())
	if err != nil {
		return nil, nil, err
	}
	return p.Page, p.tree, nil
}

func (r *reader) Records(key []byte) (p *page.Page, _ error) {
	r.loads++
	_, p, r.loadError = r.service.cfg.Store.Page(r.src.state, key)
	return p, r.loadError
}

func (r *reader) Open(pages []proof.Opened) error {
	slots := slices.Grow(r.slots[:0], len(pages))
	for i := range pages {
		slots = append(slots, wantedSlot{source: r.src, slot: pages[i].Slot})
	}
	r.service.openSlots(r.turn, slots, anyWait)
	for i := range slots {
		if slots[i].err != nil {
			return slots[i].err
		}
		pages[i].Compressed = r.service.opened(&slots[i], nil, nil).Compressed
	}
	return nil
}

func (r *reader) Expect(records []page.Record) { r.service.cfg.Store.ExpectValues(records) }

func (r *reader) EachValue(records []page.Record, yield func(value []byte) bool) error {
	return r.service.cfg.Store.EachValue(r.src.state, records, yield)
}

// Range appends to dst the first segment of the answer to q at epoch. It ends
// with the shard that holds q.First(), or sooner. q.Limit is positive.
func (s *Service) Range(dst []byte, epoch uint64, q proof.Question) ([]byte, error) {
	first := q.First()
	if s.isCached(anyWait, epoch, first) {
		return s.cachedRange(dst, epoch, q)
	}
	src, err := s.source(epoch, first)
	if err != nil {
		return nil, err
	}
	s.countRead(src.holding)
	queue := s.lines.lineOf(src.holding)
	if q.Limit > proving.MaxShortRange {
		queue = s.lines.slow
	}
	err = s.inTurn(queue, src, first, func(t *line.Permit) error {
		r := s.newReader(t, src)
		defer r.release()
		r.cached = true
		dst, err = r.shard.Range(dst, q)
		return err
	})
	if err != nil {
		return nil, err
	}
	s.proofs.Add(1)
	return dst, nil
}

// Diff appends to dst the start of the proof of spans at epoch, less the records
// that are as they were at since. It ends with the shard that holds the first span's
// start, or sooner. The spans have passed proof.ValidateSpans.
func (s *Service) Diff(dst []byte, since, epoch uint64, spans []proof.Span, keysOnly bool) ([]byte, error) {
	first := spans[0].Start
	if s.isCached(anyWait, epoch, first) {
		return s.cachedDiff(dst, since, epoch, spans, keysOnly)
	}
	newer, err := s.source(epoch, first)
	if err != nil {
		return nil, err
	}
	older, err := s.source(since, first)
	if err != nil {
		return nil, err
	}
	// A wrong older state would make this node's diff fail, and look like a lie.
	if err := s.checkInTurn(older, first); err != nil {
		return nil, err
	}
	before := s.newReader(nil, older)
	defer before.release()
	err = s.inTurn(s.lines.slow, newer, first, func(t *line.Permit) error {
		r := s.newReader(t, newer)
		defer r.release()
		if dst, err = r.shard.Diff(dst, &before.shard, spans, newer.hi, keysOnly); before.loadError != nil {
			return nil // It says nothing against the newer state.
		}
		return err
	})
	if before.loadError != nil {
		err = s.failed(older, first, before.loadError)
	}
	if err != nil {
		return nil, err
	}
	s.proofs.Add(1)
	return dst, nil
}

// Changes appends to dst the proof of which slots of a shard differ between two
// epochs. There is none if the shard split or merged between them.
func (s *Service) Changes(dst []byte, since, epoch uint64, shard uint32) ([]byte, error) {
	newer, key, err := s.shardSource(epoch, shard, nil)
	if err != nil {
		return nil, err
	}
	older, _, err := s.shardSource(since, shard, key)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(older.hi, newer.hi) {
		return nil, httpwire.Errorf(httpwire.NotFound, "shard %d split or merged after epoch %d", shard, since)
	}
	for _, src := range []source{older, newer} {
		if err := s.checkInTurn(src, key); err != nil {
			return nil, err
		}
	}
	before, after := s.newReader(nil, older), s.newReader(nil, newer)
	defer before.release()
	defer after.release()
	return after.shard.Changes(dst, &before.shard)
}

// checkInTurn is checkState for a caller that has no turn.
func (s *Service) checkInTurn(src source, key []byte) error {
	return s.inTurn(s.lines.usual, src, key, func(t *line.Permit) error { return s.checkState(t, src, key) })
}

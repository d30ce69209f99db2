package reads

import (
	"errors"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/sys/line"
)

// Diff appends to dst the start of the proof of spans at epoch, less the records
// that are as they were at since. It ends with the shard that holds the first span's
// start, or sooner. The spans have passed proof.ValidateSpans.
func (s *Service) Diff(dst []byte, since, epoch uint64, spans []proof.Span, keysOnly bool) ([]byte, error) {
	first := spans[0].Start
	newer, err := s.source(epoch, first)
	if err != nil {
		return nil, err
	}
	older, err := s.source(since, first)
	if err != nil {
		return nil, err
	}
	// A wrong older state would make this node's diff fail, and look like a lie.
	if err := s.inTurn(s.lines.usual, older, first, func(t *line.Turn) error { return s.checkState(t, older, first) }); err != nil {
		return nil, err
	}
	var runs []proof.Run
	var olderErr error
	var pages int
	var merged bool
	from := s.diffSource(newer, keysOnly)
	from.OlderHi = older.hi
	from.Older = func(key []byte) (p *page.Page, err error) {
		_, p, olderErr = s.cfg.Store.Page(older.state, key)
		pages++
		return p, olderErr
	}
	err = s.inTurn(s.lines.slow, newer, first, func(t *line.Turn) error {
		runs, err = proof.Diff(spans, from)
		if merged = errors.Is(err, proof.ErrMerged); merged || olderErr != nil {
			return nil // It says nothing against the newer state.
		} else if err != nil {
			return err
		}
		s.charge(t, 2*pages*s.cfg.Settings.PageRecords, 0)
		return s.openRuns(t, newer, runs)
	})
	if olderErr != nil {
		err = s.failed(older, first, olderErr)
	} else if merged {
		err = httpwire.Errorf(httpwire.NotFound, "%v", proof.ErrMerged)
	}
	if err != nil {
		return nil, err
	}
	s.proofs.Add(1)
	return proof.AppendDiff(dst, runs), nil
}

// diffSource returns the newer half of a proof.DiffSource.
func (s *Service) diffSource(src source, keysOnly bool) (from proof.DiffSource) {
	from.Newer = func(key []byte) (*proof.Opened, error) {
		if !page.Below(key, src.hi) {
			return nil, nil
		}
		p, err := s.loadPage(nil, src, key, false)
		if err != nil {
			return nil, err
		}
		return &proof.Opened{Shard: src.shard, Slot: src.state.Slot(key), DeedLo: src.lo, DeedHi: src.hi, Page: p.Page, Tree: p.tree}, nil
	}
	if !keysOnly {
		from.EachValue = func(records []page.Record, yield func([]byte) bool) error {
			return s.cfg.Store.EachValue(src.state, records, yield)
		}
	}
	return from
}

// openRuns gives runs of src their openings, which are cheaper made together.
func (s *Service) openRuns(t *line.Turn, src source, runs []proof.Run) error {
	slots := make([]wantedSlot, len(runs))
	for i := range runs {
		slots[i] = wantedSlot{source: src, slot: runs[i].Slot}
	}
	s.openSlots(t, slots, anyWait)
	for i := range slots {
		if slots[i].err != nil {
			return slots[i].err
		}
		runs[i].Opening = *s.opened(&slots[i], nil, nil).Compressed
	}
	return nil
}

package proving

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

const (
	// MaxShortRange is the most records of a range that takes no longer than a few keys do.
	MaxShortRange = 1000
	// PageProofBytes and recordFrameBytes are about what a proof takes for each page and each record, beside its keys and values.
	PageProofBytes, recordFrameBytes = 1 << 10, 8
)

// A segment holds the parts of a range, until they are in its proof. It has room
// for a usual one, since fresh memory is in no cache of the processor.
type segment struct {
	reading
	pageRoom   [8]proof.Opened
	recordRoom [128]page.Record
	valueRoom  [64 << 10]byte
}

var segments spare.List[segment]

func (g *segment) release() {
	g.reading = reading{}
	clear(g.pageRoom[:])
	clear(g.recordRoom[:])
	segments.Put(g)
}

// Range appends to dst the first segment of the answer to q. The shard holds q.First(), and q.Limit is positive.
// The segment ends with the shard, or with the record that brings it to proof.FullBytes, or sooner.
func (s *Shard) Range(dst []byte, q proof.Question) ([]byte, error) {
	g := segments.Get()
	defer g.release()
	g.reading = reading{shard: s, keysOnly: q.KeysOnly, records: g.recordRoom[:0], room: g.valueRoom[:0]}
	pages, err := g.walk(q)
	if err != nil {
		return nil, err
	}
	if err := s.Source.Open(pages); err != nil {
		return nil, err
	}
	if sizeBytes := s.valueRoom(len(g.records), proof.FullBytes); s.Sized && !q.KeysOnly && sizeBytes > cap(g.room) {
		g.room = spare.Take(sizeBytes)
		defer spare.Give(g.room)
	}
	if err := g.end(proof.FullBytes); err != nil {
		return nil, err
	}
	records, values := g.records, g.values
	if len(values) < len(records) {
		q.Limit = len(values)
	}
	if sizeBytes := len(dst) + g.size + len(values)*recordFrameBytes + len(pages)*PageProofBytes; sizeBytes > cap(dst) {
		dst = append(spare.Take(sizeBytes), dst...)
	}
	return proof.AppendRange(dst, pages, q, func(r page.Record) ([]byte, error) {
		if len(values) == 0 || !bytes.Equal(records[0].Key, r.Key) {
			return nil, fmt.Errorf("the value of %q was not read", r.Key)
		}
		value := values[0]
		records, values = records[1:], values[1:]
		return value, nil
	})
}

// walk returns the segment's pages, and notes their records in the order of q.
func (g *segment) walk(q proof.Question) ([]proof.Opened, error) {
	s, pages, expected := g.shard, g.pageRoom[:0], q.Limit
	if s.Sized && !q.KeysOnly {
		expected = min(expected, proof.FullBytes/s.recordBytes()+1)
	}
	g.records = slices.Grow(g.records, min(expected, MaxShortRange))
	for from := q.First(); len(pages) < proof.MaxSegmentPages && len(g.records) < expected && g.size < proof.FullBytes && !g.cutShort(); {
		o, err := s.opened(from)
		if err == nil {
			err = g.take(o.Page.Within(q.Start, q.End), q)
		}
		if err != nil && !s.Sized && len(pages) > 0 {
			break
		} else if err != nil {
			return nil, err
		}
		pages = append(pages, o)
		if from = q.Beyond(o.Page); !q.GoesBeyond(o.Page.Lo, o.Page.Hi) || !page.Within(from, s.Lo, s.Hi) {
			break
		}
	}
	return pages, nil
}

// take notes as many of a page's records as q's limit allows.
func (g *segment) take(wanted []page.Record, q proof.Question) error {
	first := len(g.records)
	if extra := first + len(wanted) - q.Limit; extra > 0 && q.Descending {
		wanted = wanted[extra:]
	} else if extra > 0 {
		wanted = wanted[:len(wanted)-extra]
	}
	if !q.KeysOnly {
		g.shard.Source.Expect(wanted)
	}
	if g.records = append(g.records, wanted...); q.Descending {
		slices.Reverse(g.records[first:])
	}
	return g.endPage(first, proof.FullBytes)
}

package reads

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/line"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file proves ranges.

// Limits on one segment of a range. The last record may pass the bytes.
const (
	maxSegmentPages = proof.MaxSegmentPages
	maxSegmentBytes = proof.FullBytes
	// A range of more than maxShortRange records waits in the slow line.
	maxShortRange = 1000
	// A segment takes about so much beside its keys and values.
	recordFrameBytes, pageProofBytes = 8, 1 << 10
)

// Range appends to dst the first segment of the answer to q at epoch. It ends
// with the shard that holds q.First(), or sooner. q.Limit is positive.
func (s *Service) Range(dst []byte, epoch uint64, q proof.Question) ([]byte, error) {
	first := q.First()
	src, err := s.source(epoch, first)
	if err != nil {
		return nil, err
	}
	src.holding.countRead()
	queue := s.lines.lineOf(src.holding)
	if q.Limit > maxShortRange {
		queue = s.lines.slow
	}
	err = s.inTurn(queue, src, first, func(t *line.Turn) error {
		dst, err = s.appendSegment(t, dst, src, q)
		return err
	})
	if err != nil {
		return nil, err
	}
	s.proofs.Add(1)
	return dst, nil
}

// A segmentRoom holds the parts of a usual range, until they are in its proof. Fresh memory is in no cache of the processor.
type segmentRoom struct {
	pages   store.PageRoom
	slots   [8]wantedSlot
	records [128]page.Record
	values  [64 << 10]byte
}

var segmentRooms spare.List[segmentRoom]

func (r *segmentRoom) release() {
	r.pages.Reset()
	clear(r.slots[:])
	clear(r.records[:])
	segmentRooms.Put(r)
}

func (s *Service) appendSegment(t *line.Turn, dst []byte, src source, q proof.Question) ([]byte, error) {
	room := segmentRooms.Get()
	defer room.release()
	hashed, slots := make([]*hashedPage, 0, len(room.slots)), room.slots[:0]
	// Pages are opened only for the records that will probably fit.
	expected := q.Limit
	if !q.KeysOnly {
		expected = min(expected, maxSegmentBytes/src.recordBytes()+1)
	}
	records := slices.Grow(room.records[:0], min(expected, maxShortRange))
	for from := q.First(); len(slots) < maxSegmentPages && len(records) < expected; {
		slot := src.state.Slot(from)
		var o *hashedPage
		if kept := s.cachedPage(src, slot); kept != nil {
			o = kept.whole()
		} else {
			var err error
			if o, err = s.loadPage(&room.pages, src, from, src.holding.isHot()); err != nil {
				return nil, err
			}
		}
		hashed, slots = append(hashed, o), append(slots, wantedSlot{source: src, slot: slot})
		wanted := o.Within(q.Start, q.End)
		if extra := len(records) + len(wanted) - q.Limit; extra > 0 && q.Descending {
			wanted = wanted[extra:]
		} else if extra > 0 {
			wanted = wanted[:len(wanted)-extra]
		}
		if !q.KeysOnly {
			s.cfg.Store.ExpectValues(wanted)
		}
		if records = append(records, wanted...); q.Descending {
			slices.Reverse(records[len(records)-len(wanted):])
		}
		if from = q.Beyond(o.Page); !q.GoesBeyond(o.Lo, o.Hi) || !page.Within(from, src.lo, src.hi) {
			break
		}
	}
	s.openSlots(t, slots, anyWait)
	pages := make([]proof.Opened, len(slots))
	for i := range slots {
		if slots[i].err != nil {
			return nil, slots[i].err
		}
		pages[i] = s.opened(&slots[i], hashed[i].Page, hashed[i].tree)
	}
	kept := room.values[:0]
	if sizeBytes := src.valueRoom(len(records), maxSegmentBytes); sizeBytes > cap(kept) && !q.KeysOnly {
		kept = spare.Take(sizeBytes)
		defer spare.Give(kept)
	}
	values, size, err := s.valuesIn(kept, src, records, q.KeysOnly, maxSegmentBytes)
	if err != nil {
		return nil, err
	}
	s.charge(t, len(records), size)
	if len(values) < len(records) {
		q.Limit = len(values)
	}
	if sizeBytes := len(dst) + size + len(values)*recordFrameBytes + len(pages)*pageProofBytes; sizeBytes > cap(dst) {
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

// recordBytes returns the mean size of the source's records.
func (src source) recordBytes() int {
	return int(min(max(1, src.state.Bytes()/max(1, src.state.Records())), page.MaxKeyBytes+page.MaxValueBytes))
}

// valueRoom returns how much memory will probably hold the values of so many records, which end after maxBytes.
func (src source) valueRoom(records, maxBytes int) int {
	return min(records, maxBytes/src.recordBytes()+3) * src.recordBytes()
}

// values returns the values of records, or with keysOnly their hashes, and the
// size of the keys and values. It stops once that reaches maxBytes.
func (s *Service) values(src source, records []page.Record, keysOnly bool, maxBytes int) (values [][]byte, size int, err error) {
	return s.valuesIn(nil, src, records, keysOnly, maxBytes)
}

// valuesIn is values, with memory that it may keep them in.
func (s *Service) valuesIn(room []byte, src source, records []page.Record, keysOnly bool, maxBytes int) (values [][]byte, size int, err error) {
	values = make([][]byte, 0, len(records))
	add := func(value []byte) bool {
		size += len(records[len(values)].Key) + len(value)
		values = append(values, value)
		return size < maxBytes
	}
	if !keysOnly {
		kept := slices.Grow(room, max(1, src.valueRoom(len(records), maxBytes)))
		// The store reads and hashes ahead, so it is asked only for those that will probably fit.
		for err == nil && len(values) < len(records) && (size < maxBytes || len(values) == 0) {
			left := records[len(values):]
			left = left[:1+min(len(left)-1, max(0, maxBytes-size)/src.recordBytes())]
			err = s.cfg.Store.EachValue(src.state, left, func(lent []byte) bool {
				if len(kept)+len(lent) > cap(kept) { // The earlier values stay where they are.
					kept = make([]byte, 0, max(len(lent), min(cap(kept), maxBytes-size)))
				}
				kept = append(kept, lent...)
				return add(kept[len(kept)-len(lent) : len(kept) : len(kept)])
			})
		}
		return values, size, err
	}
	for i := range records {
		if !add(records[i].ValueHash[:]) {
			break
		}
	}
	return values, size, nil
}

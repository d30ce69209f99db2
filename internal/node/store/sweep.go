package store

import (
	"bytes"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// sweep removes the record rows in [lo, hi) that no kept version can see. It
// needs no list of what was superseded, so it is right after any split, repair
// or damage. The caller holds s.tidying.
func (s *Store) sweep(lo, hi []byte) error {
	sw := sweeper{spans: s.spans(lo, hi)}
	for i, p := range sw.spans {
		sw.spans[i].lo, sw.spans[i].hi = appendLower(nil, p.lo), appendUpper(nil, p.hi)
	}
	var freedBytes int64
	for start, end := appendLower(nil, lo), appendUpper(nil, hi); start != nil; {
		err := s.db.Read(start, end, func(it *pebble.Iterator) (err error) {
			start, err = sw.collect(it)
			return err
		})
		if err != nil {
			return err
		}
		err = s.db.Write(len(sw.keys)+len(sw.dead)*4, func(b *pebble.Batch) error {
			for _, d := range sw.dead {
				freedBytes += int64(d.end-d.start) + int64(d.valueBytes)
				if err := b.DeleteSized(sw.keys[d.start:d.end], d.valueBytes, nil); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return s.db.Reclaim(freedBytes)
}

type sweeper struct {
	spans []span // bounded by row keys
	keys  []byte
	dead  []rowRef
	// marks are rows that say "deleted" and have no needed row below them yet.
	marks []rowRef
}

// A rowRef names a row by a part of sweeper.keys.
type rowRef struct {
	start, end int
	valueBytes uint32
}

// collect fills sw.dead with about sweepRows rows, and returns the row key to go
// on from, if any. It stops only between records: removing a mark without the
// rows below it would bring a deleted record back.
func (sw *sweeper) collect(it *pebble.Iterator) (next []byte, err error) {
	sw.keys, sw.dead, sw.marks = sw.keys[:0], sw.dead[:0], sw.marks[:0]
	var current []byte
	var lastSeq uint64 // the last batch as of which the row can be seen
	for it.First(); it.Valid(); it.Next() {
		row := it.Key()
		name, seq, err := splitRowKey(row)
		if err != nil {
			sw.dead = append(sw.dead, sw.ref(row, 0))
			continue
		}
		if !bytes.Equal(name, current) {
			sw.dead, sw.marks = append(sw.dead, sw.marks...), sw.marks[:0]
			if len(sw.dead) >= sweepRows {
				return slices.Clone(row), nil
			}
			current, lastSeq = append(current[:0], name...), math.MaxUint64
		}
		value := it.LazyValue()
		switch valueBytes := value.Len(); {
		case !sw.needed(row, seq, lastSeq):
			sw.dead = append(sw.dead, sw.ref(row, valueBytes))
		case valueBytes == 0:
			sw.marks = append(sw.marks, sw.ref(row, 0))
		default:
			sw.marks = sw.marks[:0]
		}
		lastSeq = seq - 1
	}
	sw.dead = append(sw.dead, sw.marks...)
	return nil, nil
}

func (sw *sweeper) ref(row []byte, valueBytes int) rowRef {
	sw.keys = append(sw.keys, row...)
	return rowRef{len(sw.keys) - len(row), len(sw.keys), uint32(valueBytes)}
}

func (sw *sweeper) needed(row []byte, firstSeq, lastSeq uint64) bool {
	for i := range sw.spans {
		p := &sw.spans[i]
		if firstSeq <= p.lastSeq && p.firstSeq <= lastSeq && bytes.Compare(row, p.lo) >= 0 && bytes.Compare(row, p.hi) < 0 {
			return true
		}
	}
	return false
}

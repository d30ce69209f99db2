package proving

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

// A reading is the records of an answer that covers successive pages, and the values of the first of them.
type reading struct {
	shard    *Shard
	keysOnly bool // the values are their hashes
	records  []page.Record
	values   [][]byte
	size     int    // of the values and their keys
	room     []byte // in which the values are kept
}

// recordBytes returns a size above zero that is likely for a record of a Sized shard.
func (s *Shard) recordBytes() int {
	return min(max(1, s.MeanBytes), page.MaxKeyBytes+page.MaxValueBytes)
}

// valueRoom returns how much memory will probably hold the values of so many records, which end after maxBytes.
func (s *Shard) valueRoom(records, maxBytes int) int {
	return min(records, maxBytes/s.recordBytes()+3) * s.recordBytes()
}

// endPage follows the records of a page, which start at first. Unless the shard is Sized, it reads their values
// up to a size of maxBytes. With an error it has read none of them, and has dropped those records.
func (r *reading) endPage(first, maxBytes int) error {
	if r.shard.Sized {
		return nil
	}
	if err := r.read(maxBytes); err != nil && len(r.values) == first {
		r.records = r.records[:first]
		return err
	}
	return nil
}

// cutShort reports whether endPage has left a record without its value.
func (r *reading) cutShort() bool { return !r.shard.Sized && len(r.values) < len(r.records) }

// end follows the last page, and reads what endPage has put off.
func (r *reading) end(maxBytes int) (err error) {
	if r.shard.Sized {
		err = r.read(maxBytes)
	}
	if err == nil {
		r.shard.Read.Records, r.shard.Read.Bytes = len(r.records), r.size
	}
	return err
}

// read reads further values, until the size has reached maxBytes.
func (r *reading) read(maxBytes int) error {
	s := r.shard
	r.values = slices.Grow(r.values, len(r.records)-len(r.values))
	if r.keysOnly {
		for len(r.values) < len(r.records) && r.size < maxBytes {
			r.add(r.records[len(r.values)].ValueHash[:])
		}
		return nil
	}
	r.room = slices.Grow(r.room, max(1, s.valueRoom(len(r.records)-len(r.values), maxBytes)))
	for len(r.values) < len(r.records) && r.size < maxBytes {
		left := r.records[len(r.values):]
		if s.Sized { // A store reads and hashes ahead, so it is asked only for those that will probably fit.
			left = left[:1+min(len(left)-1, (maxBytes-r.size)/s.recordBytes())]
		}
		err := s.Source.EachValue(left, func(lent []byte) bool {
			if len(r.room)+len(lent) > cap(r.room) { // The earlier values stay where they are.
				r.room = make([]byte, 0, max(len(lent), min(cap(r.room), maxBytes-r.size)))
			}
			r.room = append(r.room, lent...)
			r.add(slices.Clip(r.room[len(r.room)-len(lent):]))
			return r.size < maxBytes
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *reading) add(value []byte) {
	r.size += len(r.records[len(r.values)].Key) + len(value)
	r.values = append(r.values, value)
}

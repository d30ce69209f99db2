package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardroot/shardroot/internal/page"
)

// maxCachedValueBytes keeps a few large values from displacing many small ones.
const maxCachedValueBytes = 4 << 10

// A valueKey is a value's hash.
type valueKey [4]uint64

func valueKeyOf(hash *[sha256.Size]byte) (key valueKey) {
	for i := range key {
		key[i] = binary.LittleEndian.Uint64(hash[8*i:])
	}
	return key
}

func (s *Store) cacheValue(hash *[sha256.Size]byte, value []byte) {
	if len(value) <= maxCachedValueBytes {
		s.values.Put(valueKeyOf(hash), bytes.Clone(value))
	}
}

// cacheOverwrites caches new values unasked: a popular record may be written
// more often than it is read, and then a cache filled by reads alone would
// never have it.
func (s *Store) cacheOverwrites(d *delta) {
	for i := range d.changes {
		if c := &d.changes[i]; c.overwrites {
			s.cacheValue(&c.ValueHash, c.value)
		}
	}
}

// Value returns the value of a record from one of v's pages, checked against
// its hash.
func (s *Store) Value(v *Version, r page.Record) (value []byte, err error) {
	if cached, ok := s.values.Get(valueKeyOf(&r.ValueHash)); ok {
		return append([]byte{}, cached...), nil
	}
	err = s.EachValue(v, []page.Record{r}, func(b []byte) bool {
		s.cacheValue(&r.ValueHash, b)
		value = append([]byte{}, b...)
		return true
	})
	return value, err
}

// EachValue lends yield the values of records in turn, until it returns false.
// For records in key order it is much cheaper than Value. yield must not call
// the store.
func (s *Store) EachValue(v *Version, records []page.Record, yield func(value []byte) bool) error {
	baseSeq, deltas := v.unsaved()
	err := s.db.Read([]byte{recordRow}, []byte{recordRow + 1}, func(it *pebble.Iterator) error {
		for _, r := range records {
			value, found := unsavedValue(deltas, r.Key)
			if !found {
				if row := seekRow(it, r.Key, baseSeq, len(records) == 1); row != nil {
					value, found = row[sha256.Size:], true
				}
			}
			if !found || sha256.Sum256(value) != r.ValueHash {
				return fmt.Errorf("%w: a value is missing or does not match its hash", ErrDamaged)
			}
			if !yield(value) {
				break
			}
		}
		return nil
	})
	return s.explain(v, baseSeq, err)
}

func unsavedValue(deltas []*delta, key []byte) ([]byte, bool) {
	for _, d := range slices.Backward(deltas) {
		if c := from(d.changes, key); len(c) > 0 && bytes.Equal(c[0].Key, key) {
			return c[0].value, true
		}
	}
	return nil, false
}

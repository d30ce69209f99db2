package store

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

// Value returns the value of a record from one of v's pages, checked against
// its hash.
func (s *Store) Value(v *Version, r page.Record) (value []byte, err error) {
	err = s.EachValue(v, []page.Record{r}, func(b []byte) bool {
		value = append([]byte{}, b...)
		return true
	})
	return value, err
}

// EachValue lends yield the values of records in turn, until it returns false.
func (s *Store) EachValue(v *Version, records []page.Record, yield func(value []byte) bool) error {
	reader := s.newValueReader(v)
	defer reader.release()
	for i := range records {
		value, err := reader.read(&records[i])
		if err != nil {
			return s.explain(v, reader.baseSeq, err)
		}
		if !yield(value) {
			break
		}
	}
	return nil
}

// A valueReader finds values of one version. Each is valid until the next call.
type valueReader struct {
	store   *Store
	version *Version
	baseSeq uint64
	deltas  []*delta
	row     []byte
	key     []byte
}

var valueReaders = sync.Pool{New: func() any { return new(valueReader) }}

func (s *Store) newValueReader(v *Version) *valueReader {
	r := valueReaders.Get().(*valueReader)
	r.store, r.version = s, v
	r.baseSeq, r.deltas = v.unsaved()
	return r
}

func (r *valueReader) release() {
	*r = valueReader{row: r.row, key: r.key}
	valueReaders.Put(r)
}

// read tries the cheapest ways first. Any of them is right if the hash is.
func (r *valueReader) read(record *page.Record) ([]byte, error) {
	r.key = appendRowKey(r.key[:0], record.Key, 0)
	var row []byte
	accept := func(guess []byte) bool { row = guess; return holds(guess, record) }
	if r.store.db.Peek(r.key[:len(r.key)-seqBytes], hashTag(&record.ValueHash), &r.row, accept) {
		return row[sha256.Size:], nil
	}
	// A row that is in no table yet is new, so the engine finds its key at once.
	if seq, ok := r.rowSeq(record.Key); ok {
		var err error
		r.key = appendRowKey(r.key[:0], record.Key, seq)
		if r.row, err = r.store.db.Get(r.row[:0], r.key); err != nil {
			return nil, err
		} else if holds(r.row, record) {
			return r.row[sha256.Size:], nil
		}
	}
	return r.seek(record)
}

func holds(row []byte, record *page.Record) bool {
	return len(row) >= sha256.Size && sha256.Sum256(row[sha256.Size:]) == record.ValueHash
}

// rowSeq guesses which committed batch wrote key's record.
func (r *valueReader) rowSeq(key []byte) (seq uint64, ok bool) {
	v := r.version
	born, ok := r.store.shelf.binder(v.shard).born(v.Slot(key), key, stamp(v.Seq()))
	seq = v.Seq() - uint64(stamp(v.Seq())-born)
	return seq, ok && seq <= r.baseSeq
}

// seek needs no guess.
func (r *valueReader) seek(record *page.Record) (value []byte, err error) {
	for _, d := range slices.Backward(r.deltas) {
		if c := from(d.changes, record.Key); len(c) > 0 && bytes.Equal(c[0].Key, record.Key) {
			if sha256.Sum256(c[0].value) != record.ValueHash {
				return nil, errBadValue
			}
			return c[0].value, nil
		}
	}
	r.store.valueSeeks.Add(1)
	err = r.store.db.Read([]byte{recordRow}, []byte{recordRow + 1}, func(it *pebble.Iterator) error {
		if r.row = append(r.row[:0], seekRow(it, record.Key, r.baseSeq)...); !holds(r.row, record) {
			return errBadValue
		}
		value = r.row[sha256.Size:]
		return nil
	})
	return value, err
}

var errBadValue = fmt.Errorf("%w: a value is missing or does not match its hash", ErrDamaged)

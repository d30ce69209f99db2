package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

// The first byte of each row's key. The rest of a row is:
//
//	format  -                              -> format version, registry id
//	record  escaped key, 00 01, ^seq (8)   -> value hash, value; nothing if deleted
//	step    shard (4), seq (8)             -> a storedStep
//
// Numbers are big-endian, and escaping turns each 00 into 00 ff. So record rows
// sort by key, and for one key newest first.
const (
	formatRow = 'f'
	recordRow = 'r'
	stepRow   = 's'
)

const (
	seqBytes    = 8
	suffixBytes = 2 + seqBytes
	// rowOverheadBytes is about what a record row takes beyond its key and value.
	rowOverheadBytes = 1 + suffixBytes + sha256.Size + 8
)

var errBadRow = fmt.Errorf("%w: a row is malformed", ErrDamaged)

// appendLower appends the least row key of key and all later keys.
func appendLower(dst, key []byte) []byte {
	dst = append(dst, recordRow)
	for {
		i := bytes.IndexByte(key, 0)
		if i < 0 {
			return append(dst, key...)
		}
		dst, key = append(append(dst, key[:i]...), 0, 0xff), key[i+1:]
	}
}

// appendUpper appends the row key that ends a range of keys at the bound hi.
func appendUpper(dst, hi []byte) []byte {
	if len(hi) == 0 {
		return append(dst, recordRow+1)
	}
	return appendLower(dst, hi)
}

func appendRowKey(dst, key []byte, seq uint64) []byte {
	return binary.BigEndian.AppendUint64(append(appendLower(dst, key), 0, 1), ^seq)
}

// rowPrefix returns the length of a row's key without a record's seq.
func rowPrefix(row []byte) int {
	if n := len(row) - suffixBytes; n > 0 && row[0] == recordRow && row[n] == 0 && row[n+1] == 1 {
		return len(row) - seqBytes
	}
	return len(row)
}

// rowTag tags the rows that have a value by its hash.
func rowTag(kind byte, row []byte) (uint64, bool) {
	if kind != recordRow || len(row) < sha256.Size {
		return 0, false
	}
	return hashTag((*[sha256.Size]byte)(row)), true
}

func hashTag(hash *[sha256.Size]byte) uint64 { return binary.LittleEndian.Uint64(hash[:]) }

// splitRowKey returns the part of a record row's key that all the rows of one
// record share, and the row's seq.
func splitRowKey(row []byte) (name []byte, seq uint64, err error) {
	if len(row) <= 1+suffixBytes {
		return nil, 0, errBadRow
	}
	return row[:len(row)-suffixBytes], ^binary.BigEndian.Uint64(row[len(row)-seqBytes:]), nil
}

// unescape returns the key for a name from splitRowKey. It may alias name.
func unescape(name []byte) []byte {
	if bytes.IndexByte(name, 0) < 0 {
		return name[1:]
	}
	return bytes.ReplaceAll(name[1:], []byte{0, 0xff}, []byte{0})
}

// putRows adds the rows that make changes as of batch seq.
func putRows(b *pebble.Batch, seq uint64, changes []change) error {
	key := make([]byte, 0, 128)
	for i := range changes {
		c, size := &changes[i], 0
		if !c.deleted {
			size = sha256.Size + len(c.value)
		}
		key = appendRowKey(key[:0], c.Key, seq)
		op := b.SetDeferred(len(key), size)
		copy(op.Key, key)
		copy(op.Value[copy(op.Value, c.ValueHash[:]):], c.value)
		if err := op.Finish(); err != nil {
			return err
		}
	}
	return nil
}

func rowsBytes(changes []change) (n int) {
	for i := range changes {
		n += len(changes[i].Key) + len(changes[i].value) + rowOverheadBytes
	}
	return n
}

// seekRow returns the hash and value that key had after batch seq, or nil.
func seekRow(it *pebble.Iterator, key []byte, seq uint64) []byte {
	row := appendRowKey(make([]byte, 0, len(key)+2*suffixBytes), key, seq)
	if it.SeekPrefixGE(row) && bytes.HasPrefix(it.Key(), row[:len(row)-seqBytes]) && len(it.Value()) >= sha256.Size {
		return it.Value()
	}
	return nil
}

// A scanner reads consecutive pages from record rows, as they were after a batch.
type scanner struct {
	it  *pebble.Iterator
	seq uint64
	// With checkValues, a record whose value does not match its hash is given
	// the zero hash, so that its page will not match its digest.
	checkValues bool
	readBytes   int
	// lend, unless nil, is shown each record with its value.
	lend func(key, value []byte)

	name, end []byte
	entries   entries
	// whole, unless nil, is asked after manyLaterRows on end whether the page has all its
	// records. Otherwise the last page before appends began would cost a scan of them all.
	whole func(entries) bool
}

var scanners = sync.Pool{New: func() any { return new(scanner) }}

// scan calls f with a scanner that stands at lo and ends at hi.
func (s *Store) scan(lo, hi []byte, seq uint64, f func(*scanner) error) error {
	return s.db.Read(appendLower(nil, lo), appendUpper(nil, hi), func(it *pebble.Iterator) error {
		it.First()
		sc := scanners.Get().(*scanner)
		defer scanners.Put(sc)
		*sc = scanner{it: it, seq: seq, name: sc.name[:0], end: sc.end, entries: sc.entries}
		return f(sc)
	})
}

const manyLaterRows = 512

// next returns the records up to hi. They are valid until the next call.
func (sc *scanner) next(hi []byte) (entries, error) {
	sc.end, sc.entries = appendUpper(sc.end[:0], hi), sc.entries[:0]
	later := 0 // rows on end that are of later batches
	for it := sc.it; it.Valid() && bytes.Compare(it.Key(), sc.end) < 0; it.Next() {
		name, seq, err := splitRowKey(it.Key())
		if err != nil {
			return nil, err
		}
		row := it.Value()
		sc.readBytes += len(name) + len(row)
		if seq > sc.seq {
			if later++; later == manyLaterRows && sc.whole != nil && sc.whole(sc.entries) {
				break
			}
			continue
		}
		if later = 0; bytes.Equal(name, sc.name) {
			continue
		}
		sc.name = append(sc.name[:0], name...)
		if len(row) < sha256.Size {
			continue
		}
		hash, value := (*[sha256.Size]byte)(row), row[sha256.Size:]
		if sc.checkValues && sha256.Sum256(value) != *hash {
			hash = new([sha256.Size]byte)
		}
		key := unescape(name)
		if len(key) > page.MaxKeyBytes {
			return nil, errBadRow
		}
		if sc.lend != nil {
			sc.lend(key, value)
		}
		sc.entries = sc.entries.add(key, hash, len(value), stamp(seq))
	}
	return sc.entries, sc.it.Error()
}

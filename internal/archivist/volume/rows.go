package volume

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file reads records. A row is one key's value, or its deletion, from an epoch on.

// The first byte of each of the database's keys. An epoch is counted from the volume's first, in four bytes.
const (
	emptyKind    = 'e' // and a page's digest: its long stretches of deleted keys
	rootKind     = 'h' // and an epoch: its signed root
	lateKind     = 'k' // the last epoch to which a shard was added late
	layoutKind   = 'l' // and an epoch: the shards' ranges, from then on
	openingsKind = 'o' // and an epoch: their top openings, from then on
	progressKind = 'p' // a summary
	rowKind      = 'r' // and an escaped key, and an epoch with its bits flipped, so that the newest comes first
	stepKind     = 's' // and a shard and an epoch: a step
	valueKind    = 'v' // and a large value's hash: that value
)

const (
	epochBytes = 4
	// A value of more than maxInlineBytes lies apart, so that checking its page does not read it.
	maxInlineBytes = 512
	// seekAfter is how many rows of one key are passed over before a seek is cheaper.
	seekAfter = 8
	// longStretch is how many deleted keys in a row are worth noting.
	longStretch = 256
)

// The first byte of a row's value. A deletion has none.
const inline, apart = 1, 2

func (v *Volume) offset(epoch uint64) uint32 { return uint32(epoch - v.first) }

// appendRowPrefix appends what all of key's rows start with. It sorts as key does, and starts no other key's rows.
func appendRowPrefix(dst, key []byte) []byte {
	dst = append(dst, rowKind)
	for _, b := range key {
		if dst = append(dst, b); b == 0 {
			dst = append(dst, 0xff)
		}
	}
	return append(dst, 0, 0)
}

func (v *Volume) appendRowKey(dst, key []byte, epoch uint64) []byte {
	return binary.BigEndian.AppendUint32(appendRowPrefix(dst, key), ^v.offset(epoch))
}

// splitRowKey returns the prefix and the offset of the epoch.
func splitRowKey(rowKey []byte) (prefix []byte, offset uint32) {
	n := len(rowKey) - epochBytes
	return rowKey[:n], ^binary.BigEndian.Uint32(rowKey[n:])
}

// appendKey is the inverse of appendRowPrefix.
func appendKey(dst, prefix []byte) []byte {
	for rest := prefix[1 : len(prefix)-2]; ; {
		i := bytes.IndexByte(rest, 0)
		if i < 0 {
			return append(dst, rest...)
		}
		dst, rest = append(dst, rest[:i+1]...), bytes.TrimPrefix(rest[i+1:], []byte{0xff})
	}
}

func keyOf(prefix []byte) []byte { return appendKey(make([]byte, 0, len(prefix)), prefix) }

// epochMapper lets Pebble skip the blocks that have no row of the epochs wanted. An old
// page's range may cover any number of keys that were added later.
type epochMapper struct{}

const epochProperty = "shardroot.epoch"

func (epochMapper) MapPointKey(k sstable.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	if k.UserKey[0] != rowKind {
		return sstable.BlockInterval{}, nil
	}
	_, offset := splitRowKey(k.UserKey)
	return sstable.BlockInterval{Lower: uint64(offset), Upper: uint64(offset) + 1}, nil
}

func (epochMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

// A row is the value that the database has for one.
type row []byte

func (r row) deleted() bool { return len(r) == 0 }

func (r row) hash() (hash [sha256.Size]byte) {
	if r[0] == inline {
		return sha256.Sum256(r[1:])
	}
	copy(hash[:], r[1:])
	return hash
}

func (r row) value(db *pebble.DB) ([]byte, error) {
	if r.deleted() || r[0] == inline {
		return r[min(1, len(r)):], nil
	}
	return getBytes(db, append([]byte{valueKind}, r[1:]...))
}

// A scan goes through the keys of a range that have a row among some epochs, and stops at each one's newest.
type scan struct {
	*pebble.Iterator
	first, last uint32
	prefix      []byte // of the current row
}

func (v *Volume) scan(db *pebble.DB, keys wire.KeyRange, first, last uint64, read func(s *scan) error) error {
	s := &scan{first: v.offset(max(first, v.first)), last: v.offset(last)}
	o := new(pebble.IterOptions)
	o.LowerBound, o.UpperBound = rowBounds(keys)
	o.PointKeyFilters = []pebble.BlockPropertyFilter{sstable.NewBlockIntervalFilter(epochProperty, uint64(s.first), uint64(s.last)+1, nil)}
	return iterate(db, o, func(it *pebble.Iterator) error {
		s.Iterator = it
		return read(s)
	})
}

func rowBounds(keys wire.KeyRange) (lower, upper []byte) {
	if len(keys.Hi) == 0 {
		return appendRowPrefix(nil, keys.Lo), []byte{rowKind + 1}
	}
	return appendRowPrefix(nil, keys.Lo), appendRowPrefix(nil, keys.Hi)
}

// within gives s another range, which costs less than another scan does.
func (s *scan) within(keys wire.KeyRange) { s.SetBounds(rowBounds(keys)) }

// from moves to the first key at or after key, and reports whether there is one.
func (s *scan) from(key []byte) bool {
	s.prefix = s.prefix[:0]
	s.SeekGE(binary.BigEndian.AppendUint32(appendRowPrefix(nil, key), ^s.last))
	return s.settle()
}

// next moves to the next key.
func (s *scan) next() bool {
	s.Next()
	return s.settle()
}

func (s *scan) settle() bool {
	for passed := 0; s.Valid(); passed++ {
		prefix, offset := splitRowKey(s.Key())
		spent := offset < s.first || bytes.Equal(prefix, s.prefix)
		switch {
		case !spent && offset <= s.last:
			s.prefix = append(s.prefix[:0], prefix...)
			return true
		case passed < seekAfter:
			s.Next()
		case spent:
			passed = 0
			s.SeekGE(append(slices.Clone(prefix[:len(prefix)-1]), 1))
		default:
			passed = 0
			s.SeekGE(binary.BigEndian.AppendUint32(slices.Clone(prefix), ^s.last))
		}
	}
	return false
}

func (s *scan) key() []byte { return keyOf(s.prefix) }

// row lends the current row. An error ends the scan, and comes from its Close.
func (s *scan) row() row {
	value, _ := s.ValueAndErr()
	return value
}

// stretches are ranges of a page in which all keys are deleted. They are hints, which the page's digest checks.
type stretches []wire.KeyRange

func (e *stretches) Walk(c *codec.C) { codec.List(c, (*[]wire.KeyRange)(e)) }

func emptyKey(digest scheme.Scalar) []byte {
	return append([]byte{emptyKind}, new(digest.Bytes())[:]...)
}

// A headReader hashes the values that it reads side by side.
type headReader struct {
	key, values []byte
	waiting     []unhashed
	messages    []page.Message
}

// An unhashed value ends at one offset among the values, and its entry at another in the head.
type unhashed struct{ valueEnd, entryEnd int }

// read appends the live records of a scan from a key on. stretch is called for each deleted key that is at least the
// longStretch'th in a row, with how many those are, and returns a key to skip to, if any. With false, nothing is appended.
func (r *headReader) read(h head, s *scan, from []byte, stretch func(first, key []byte, passed int) (skipTo []byte, goOn bool)) (_ head, whole bool) {
	const hashedAtOnce = 128
	var first []byte
	start, passed := len(h), 0
	for ok := s.from(from); ok; {
		r.key = appendKey(r.key[:0], s.prefix)
		var skipTo []byte
		switch row := s.row(); {
		case !row.deleted() && row[0] == inline:
			h, r.values, passed = h.with(r.key, new([sha256.Size]byte), false), append(r.values, row[1:]...), 0
			if r.waiting = append(r.waiting, unhashed{len(r.values), len(h)}); len(r.waiting) == hashedAtOnce {
				r.hash(h)
			}
		case !row.deleted():
			h, passed = h.with(r.key, new(row.hash()), false), 0
		default:
			if passed++; passed == 1 {
				first = append(first[:0], r.key...)
			} else if passed >= longStretch {
				if skipTo, ok = stretch(first, r.key, passed); !ok {
					r.values, r.waiting = r.values[:0], r.waiting[:0]
					return h[:start], false
				}
			}
		}
		if skipTo != nil {
			ok = s.from(skipTo)
		} else {
			ok = s.next()
		}
	}
	r.hash(h)
	return h, true
}

func (r *headReader) hash(h head) {
	start := 0
	for _, u := range r.waiting {
		r.messages = append(r.messages, page.Message{Data: r.values[start:u.valueEnd], Sum: (*[sha256.Size]byte)(h[u.entryEnd-sha256.Size:])})
		start = u.valueEnd
	}
	page.SumAll(r.messages)
	clear(r.messages)
	r.values, r.waiting, r.messages = r.values[:0], r.waiting[:0], r.messages[:0]
}

// readPage returns the records in a range at an epoch, and its long stretches. At the first
// of those it looks up the stretches of the pages with some digests, and from then on skips them.
func (v *Volume) readPage(epoch uint64, keys wire.KeyRange, like []scheme.Scalar) (p *page.Page, found stretches, err error) {
	var h head
	err = v.use(func(db *pebble.DB) error {
		return v.scan(db, keys, 0, epoch, func(s *scan) (err error) {
			var known stretches
			h, _ = new(headReader).read(nil, s, keys.Lo, func(first, key []byte, passed int) (skipTo []byte, goOn bool) {
				if passed == longStretch {
					found = append(found, wire.KeyRange{Lo: bytes.Clone(first)})
				}
				for ; len(like) > 0; like = like[1:] {
					var more stretches
					if failed := get(db, emptyKey(like[0]), &more); failed != nil && !errors.Is(failed, pebble.ErrNotFound) {
						err = failed
						return nil, false
					}
					known = append(known, more...)
				}
				found[len(found)-1].Hi = bytes.Clone(key)
				if i := slices.IndexFunc(known, func(r wire.KeyRange) bool { return r.Has(key) }); i >= 0 {
					skipTo = known[i].Hi
				}
				return skipTo, true
			})
			return err
		})
	})
	p = &page.Page{Lo: keys.Lo, Hi: keys.Hi}
	for e := range h.entries() {
		p.Records = append(p.Records, page.Record{Key: slices.Clip(e.key()), ValueHash: *e.valueHash()})
	}
	return p, found, err
}

// checkedPage returns the i'th page of l from the rows of an epoch, or nil if they do not give its digest.
func (v *Volume) checkedPage(epoch uint64, l *List, i int, like []scheme.Scalar) (*page.Page, stretches, error) {
	info := l.PageInfo(i)
	p, found, err := v.readPage(epoch, l.Keys(i), like)
	switch {
	case err != nil:
		return nil, nil, err
	case page.Digest(v.library.cfg.Params, l.Shard, info.Slot, p) == info.Digest:
		return p, found, nil
	case len(found) > 0 && len(like) > 0:
		return v.checkedPage(epoch, l, i, nil)
	}
	return nil, nil, nil
}

// Page returns the i'th page of l, which is a list of that epoch, checked against its digest.
func (v *Volume) Page(epoch uint64, l *List, i int) (*page.Page, error) {
	p, _, err := v.checkedPage(epoch, l, i, []scheme.Scalar{l.PageInfo(i).Digest})
	if p == nil && err == nil {
		err = v.Condemn(fmt.Errorf("page %d of shard %d at epoch %d does not match its digest", i, l.Shard, epoch))
	}
	return p, err
}

// EachValue lends yield the values that records had at an epoch, each checked against its hash, until it returns false.
func (v *Volume) EachValue(epoch uint64, records []page.Record, yield func(value []byte) bool) error {
	return v.use(func(db *pebble.DB) error {
		return v.scan(db, wire.KeyRange{}, 0, epoch, func(s *scan) error {
			for _, r := range records {
				if !s.from(r.Key) {
					return fmt.Errorf("key %q has no row at epoch %d", r.Key, epoch)
				}
				value, err := s.row().value(db)
				if err == nil && sha256.Sum256(value) != r.ValueHash {
					err = fmt.Errorf("the value of %q at epoch %d does not match its hash", r.Key, epoch)
				}
				if err != nil || !yield(value) {
					return err
				}
			}
			return nil
		})
	})
}

// Records answers another archive, which checks the reply. At damage it ends
// the reply early, unless that is still empty, so that another copy can go on from there.
func (v *Volume) Records(r *wire.RecordsRequest) (*wire.Records, error) {
	reply, first := new(wire.Records), uint64(0)
	if r.Base != nil {
		first = r.Base.Epoch + 1
	}
	var reached []byte // The reply has all that comes before it.
	err := v.use(func(db *pebble.DB) error {
		return v.scan(db, wire.KeyRange{}, first, r.Cut.Epoch, func(s *scan) error {
			for i := 0; i < len(r.Ranges) && s.Error() == nil; i++ {
				keys := r.Ranges[i]
				reached = keys.Lo
				s.within(keys)
				for ok := s.from(keys.Lo); ok; ok = s.next() {
					if s.row().deleted() && r.Base == nil {
						continue
					}
					reached = s.key()
					if value, err := s.row().value(db); err != nil || !reply.Add(reached, value, s.row().deleted()) {
						return err
					}
				}
			}
			return nil
		})
	})
	if err != nil && !endAt(reply, reached, r.Ranges) {
		return nil, err
	}
	return reply, nil
}

// endAt ends a reply at a key, or just after it if that is its last record. It reports whether any record is left.
func endAt(reply *wire.Records, key []byte, asked []wire.KeyRange) bool {
	reply.Next = key
	if last := len(reply.Written) - 1; last >= 0 && bytes.Equal(reply.Written[last].Key, key) {
		after := slices.Concat(key, []byte{0})
		if len(after) <= wire.MaxKeyBytes && slices.ContainsFunc(asked, func(keys wire.KeyRange) bool { return keys.Has(after) }) {
			reply.Next = after
		} else {
			reply.Written = reply.Written[:last]
		}
	}
	return len(reply.Written) > 0
}

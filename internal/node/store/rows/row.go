package rows

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

// A Row says what a key's record was from one batch on:
//
//	the key's length (2 bytes), the value's length (3), the batch's seq (5), the value's hash, the key
//
// A deletion has the greatest length, and no value. More bytes may follow a Row.
type Row []byte

const (
	hashAt = 10
	// KeyAt is the length of a Row without its key.
	KeyAt    = hashAt + sha256.Size
	seqShift = 24
	deletion = 1<<seqShift - 1
	// MaxSeq is the last batch that a Row can name.
	MaxSeq = 1<<(64-seqShift) - 1
)

// Size returns the length of the Row itself.
func (r Row) Size() int { return KeyAt + int(binary.LittleEndian.Uint16(r)) }

// Key returns the key.
func (r Row) Key() []byte { return r[KeyAt:r.Size():r.Size()] }

// Hash returns the value's hash.
func (r Row) Hash() *[sha256.Size]byte { return (*[sha256.Size]byte)(r[hashAt:]) }

// Seq returns the batch that wrote the Row.
func (r Row) Seq() uint64 { return binary.LittleEndian.Uint64(r[2:]) >> seqShift }

// Deleted reports whether the key has no record.
func (r Row) Deleted() bool { return binary.LittleEndian.Uint32(r[2:])&deletion == deletion }

// ValueBytes returns the length of the value, which is zero for a deletion.
func (r Row) ValueBytes() int {
	if r.Deleted() {
		return 0
	}
	return int(binary.LittleEndian.Uint32(r[2:]) & deletion)
}

// sound reports whether bytes from a disk start with a Row and trailerBytes more.
func (r Row) sound(trailerBytes int) bool {
	return len(r) >= KeyAt && r.Size() > KeyAt && r.Size() <= min(len(r)-trailerBytes, KeyAt+page.MaxKeyBytes) &&
		r.ValueBytes() <= page.MaxValueBytes
}

// IsRecord reports whether bytes from a peer start with a Row that is no deletion.
func (r Row) IsRecord() bool { return r.sound(0) && !r.Deleted() }

// A Change gives a key a new record, or none, in the batch Seq.
type Change struct {
	page.Record
	Value   []byte
	Seq     uint64
	Deleted bool
	// Replaces says that the key had a record. It is not stored.
	Replaces bool
}

// AppendRow appends c without its value.
func (c *Change) AppendRow(dst []byte) []byte {
	length := uint64(len(c.Value))
	if c.Deleted {
		length = deletion
	}
	dst = binary.LittleEndian.AppendUint16(dst, uint16(len(c.Key)))
	dst = binary.LittleEndian.AppendUint64(dst, c.Seq<<seqShift|length)
	return append(append(dst, c.ValueHash[:]...), c.Key...)
}

// PrefixOf returns a number that orders keys as their first eight bytes do.
func PrefixOf(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

// A bound is a key with its PrefixOf, which settles most comparisons.
type bound struct {
	prefix uint64
	key    []byte
}

func boundOf(key []byte) bound { return bound{PrefixOf(key), key} }

// reaches reports whether b is at or before the key with the given prefix.
func (b *bound) reaches(prefix uint64, key []byte) bool {
	return b.prefix < prefix || b.prefix == prefix && bytes.Compare(b.key, key) <= 0
}

// An interval is the keys in [lo, hi). An empty hi is no bound.
type interval struct{ lo, hi bound }

func intervalOf(lo, hi []byte) interval { return interval{boundOf(lo), boundOf(hi)} }

func (v *interval) holds(prefix uint64, key []byte) bool {
	return v.lo.reaches(prefix, key) && (len(v.hi.key) == 0 || !v.hi.reaches(prefix, key))
}

// within reports whether [lo, hi) lies inside [outerLo, outerHi).
func within(lo, hi, outerLo, outerHi []byte) bool {
	return bytes.Compare(outerLo, lo) <= 0 && bytes.Equal(page.MinBound(outerHi, hi), hi)
}

func maxKey(a, b []byte) []byte {
	if bytes.Compare(a, b) > 0 {
		return a
	}
	return b
}

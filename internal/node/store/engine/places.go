package engine

import (
	"math/bits"
	"slices"
	"unsafe"
)

// places is a hash table from tags to where rows start in one table. It is
// small enough to be built in the processor's cache, and then never changes.
type places []bucket

// A bucket is one line of that cache. When it is full, rows go in the next.
type bucket struct {
	checks  [bucketRows]uint16 // the low bits of tags
	used    uint32
	offsets [bucketRows]uint32
}

const (
	bucketRows = 10
	// meanBucketRows leaves one bucket in five full.
	meanBucketRows = 7
)

type placedRow struct {
	tag    uint64
	offset uint32
}

func placesBytes(rows int) int64 {
	return int64(rows/meanBucketRows+1) * int64(unsafe.Sizeof(bucket{}))
}

// newPlaces leaves out a row whose tag looks like an earlier one's. Nearly
// always they have the same value.
func newPlaces(rows []placedRow) places {
	t := make(places, len(rows)/meanBucketRows+1)
	for _, r := range rows {
		if b, i := t.probe(r.tag); i < 0 {
			b.checks[b.used], b.offsets[b.used] = uint16(r.tag), r.offset
			b.used++
		}
	}
	return t
}

func (t places) home(tag uint64) int {
	i, _ := bits.Mul64(tag, uint64(len(t)))
	return int(i)
}

// probe returns the entry that seems to have the tag, or else a bucket with room and -1.
func (t places) probe(tag uint64) (*bucket, int) {
	for at := t.home(tag); ; at = (at + 1) % len(t) {
		b := &t[at]
		if i := slices.Index(b.checks[:b.used], uint16(tag)); i >= 0 || b.used < bucketRows {
			return b, i
		}
	}
}

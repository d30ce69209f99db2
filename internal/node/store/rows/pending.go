package rows

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"unsafe"

	"github.com/shardroot/shardroot/internal/node/store/seglog"
)

// A bucket holds pending rows from its bound up to the next bucket's, in the order
// of their arrival. Each is followed by the Position of its value. The bytes never
// change once they are written, so a reader may keep the slice without a lock.
type bucket struct {
	bound
	rows []byte
	// minSeq is at most the seq of any row, so a read of an old version skips what was appended since.
	minSeq uint64
}

const (
	positionBytes = 8
	// A bucket that must grow is halved instead if it has this many bytes and rows.
	// A reader scans whole buckets, and a writer searches the list of them.
	bucketBytes = 2560
	bucketRows  = 12
	sampleRows  = 7

	bucketOverheadBytes = int(unsafe.Sizeof(bucket{})) * 3 / 2
)

func positionOf(r Row) seglog.Position {
	return seglog.Position(binary.LittleEndian.Uint64(r[r.Size():]))
}

// pending is the rows of a part that are in the log and not in its table.
type pending struct {
	buckets []bucket
	// memoryBytes is what the buckets take, and logBytes what the rows and values do.
	memoryBytes, logBytes int64
	// garbageBytes is the size of the records that these rows replace.
	garbageBytes int64
	oldest       seglog.Position
	minSeq       uint64
}

// find returns the index of the bucket for a key. There is at least one.
func (p *pending) find(prefix uint64, key []byte) int {
	return sort.Search(len(p.buckets)-1, func(i int) bool { return !p.buckets[i+1].reaches(prefix, key) })
}

// add takes a row whose value, or where that would be, is at a Position.
func (p *pending) add(r Row, at seglog.Position) {
	if p.buckets == nil {
		p.buckets, p.oldest, p.minSeq = []bucket{{minSeq: MaxSeq}}, at, MaxSeq
		p.memoryBytes += int64(bucketOverheadBytes)
	}
	key, size := r.Key(), r.Size()+positionBytes
	i := p.find(PrefixOf(key), key)
	if b := &p.buckets[i]; len(b.rows)+size > cap(b.rows) && len(b.rows) >= bucketBytes && p.halve(i) {
		i = p.find(PrefixOf(key), key)
	}
	b := &p.buckets[i]
	if len(b.rows)+size > cap(b.rows) {
		grown := append(roomFor(len(b.rows)+size), b.rows...)
		p.memoryBytes, b.rows = p.memoryBytes+int64(cap(grown)-cap(b.rows)), grown
	}
	b.rows = binary.LittleEndian.AppendUint64(append(b.rows, r[:r.Size()]...), uint64(at))
	p.logBytes += int64(r.Size() + r.ValueBytes())
	p.oldest, p.minSeq, b.minSeq = min(p.oldest, at), min(p.minSeq, r.Seq()), min(b.minSeq, r.Seq())
}

// roomFor leaves a half more, so that each row is copied about three times in all.
func roomFor(bytes int) []byte { return slices.Grow([]byte(nil), bytes+bytes/2) }

// halve cuts a bucket near its median key, unless it has few rows or only one key.
func (p *pending) halve(i int) bool {
	var room [64]bound
	keys, all := room[:0], p.buckets[i].rows
	for r := Row(all); len(r) > 0; r = r[r.Size()+positionBytes:] {
		keys = append(keys, boundOf(r.Key()))
	}
	if len(keys) < bucketRows {
		return false
	}
	// A sample will do, unless one key has most of the rows.
	var sample [sampleRows]bound
	for k := range sample {
		sample[k] = keys[(2*k+1)*len(keys)/(2*sampleRows)]
	}
	cut, below := median(sample[:])
	if below == sampleRows {
		if cut, below = median(keys); below == len(keys) {
			return false
		}
	}
	below = 0
	for r := Row(all); len(r) > 0; r = r[r.Size()+positionBytes:] {
		if !cut.reaches(PrefixOf(r.Key()), r.Key()) {
			below += r.Size() + positionBytes
		}
	}
	lower := bucket{p.buckets[i].bound, roomFor(below), MaxSeq}
	upper := bucket{boundOf(slices.Clone(cut.key)), roomFor(len(all) - below), MaxSeq}
	for r := Row(all); len(r) > 0; r = r[r.Size()+positionBytes:] {
		half := &lower
		if upper.reaches(PrefixOf(r.Key()), r.Key()) {
			half = &upper
		}
		half.rows, half.minSeq = append(half.rows, r[:r.Size()+positionBytes]...), min(half.minSeq, r.Seq())
	}
	p.buckets = slices.Replace(p.buckets, i, i+1, lower, upper)
	p.memoryBytes += int64(bucketOverheadBytes + cap(upper.key) + cap(lower.rows) + cap(upper.rows) - cap(all))
	return true
}

// median sorts keys, and returns the first from the middle on that is above the least, with
// its index. That is len(keys) if all are alike.
func median(keys []bound) (bound, int) {
	slices.SortFunc(keys, func(a, b bound) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return bytes.Compare(a.key, b.key)
	})
	for i := len(keys) / 2; i < len(keys); i++ {
		if !bytes.Equal(keys[i].key, keys[0].key) {
			return keys[i], i
		}
	}
	return bound{}, len(keys)
}

// overlapping returns the buckets that may have keys in v, or the first few of them.
func (p *pending) overlapping(v *interval, most int) []bucket {
	if len(p.buckets) == 0 {
		return nil
	}
	first := p.find(v.lo.prefix, v.lo.key)
	end := first + 1
	for end < len(p.buckets) && end-first < most && v.holds(p.buckets[end].prefix, p.buckets[end].key) {
		end++
	}
	return p.buckets[first:end]
}

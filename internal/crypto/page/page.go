// Package page defines pages and their digests.
//
// A page is the sorted records between two fence keys. Further fences, derived
// from the keys, cut it into cells of one record each, and the cells are the
// leaves of a balanced hash tree. One cell therefore settles every key between
// its fences: the key is the cell's own, or it is absent. docs/formats.md gives
// the bytes.
package page

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"sort"
)

// MaxKeyBytes is the length of the longest key, and so of the longest fence.
const MaxKeyBytes = 1024

// MaxValueBytes is the length of the longest value.
const MaxValueBytes = 1 << 20

// A Record is a key, which is never empty, and the SHA-256 of its value.
type Record struct {
	Key       []byte
	ValueHash [32]byte
}

// A Page holds all the records in [Lo, Hi), in ascending order. An empty Hi
// means no bound.
type Page struct {
	Lo, Hi  []byte
	Records []Record
}

// A Cell says that Record is the only record in [Lo, Hi). The one cell of an
// empty page has the zero Record.
type Cell struct {
	Lo, Hi []byte
	Record
}

// Cells returns how many cells p has.
func (p *Page) Cells() int { return max(1, len(p.Records)) }

// Cell returns cell i of p.
func (p *Page) Cell(i int) Cell {
	c := Cell{Lo: p.fence(i), Hi: p.fence(i + 1)}
	if len(p.Records) > 0 {
		c.Record = p.Records[i]
	}
	return c
}

// fence returns the key at which cell i starts, or Hi after the last cell.
func (p *Page) fence(i int) []byte {
	switch {
	case i == 0:
		return p.Lo
	case i >= len(p.Records):
		return p.Hi
	}
	return Fence(p.Records[i-1].Key, p.Records[i].Key)
}

// Find returns the index of the cell that holds key, which lies in p's range.
func (p *Page) Find(key []byte) int {
	// It is that of the first record at or after key, or of the one before.
	i := sort.Search(p.Cells()-1, func(i int) bool { return bytes.Compare(key, p.Records[i].Key) <= 0 })
	if i > 0 && bytes.Compare(key, p.fence(i)) < 0 {
		return i - 1
	}
	return i
}

// Within returns the records of p in [lo, hi).
func (p *Page) Within(lo, hi []byte) []Record {
	i := sort.Search(len(p.Records), func(i int) bool { return bytes.Compare(p.Records[i].Key, lo) >= 0 })
	j := sort.Search(len(p.Records), func(i int) bool { return !Below(p.Records[i].Key, hi) })
	return p.Records[i:max(i, j)]
}

// Fence returns the shortest prefix of right that sorts after left. It needs
// left < right, and the result aliases right.
func Fence(left, right []byte) []byte {
	n := min(Shared(left, right)+1, len(right))
	return right[:n:n]
}

// Shared returns the length of the longest common prefix of a and b.
func Shared(a, b []byte) int {
	n, i := min(len(a), len(b)), 0
	for ; i+8 <= n; i += 8 {
		if x := binary.LittleEndian.Uint64(a[i:]) ^ binary.LittleEndian.Uint64(b[i:]); x != 0 {
			return i + bits.TrailingZeros64(x)/8
		}
	}
	for i < n && a[i] == b[i] {
		i++
	}
	return i
}

// Below reports whether key sorts before the bound hi. An empty hi is no bound.
func Below(key, hi []byte) bool { return len(hi) == 0 || bytes.Compare(key, hi) < 0 }

// Within reports whether key lies in [lo, hi).
func Within(key, lo, hi []byte) bool { return bytes.Compare(key, lo) >= 0 && Below(key, hi) }

// MinBound returns the lower of two upper bounds.
func MinBound(a, b []byte) []byte {
	if len(a) > 0 && Below(a, b) {
		return a
	}
	return b
}

// PrefixEnd returns the least string above every string with the prefix, or
// nil if there is none.
func PrefixEnd(prefix []byte) []byte {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			return append(prefix[:i:i], prefix[i]+1)
		}
	}
	return nil
}

// Last returns the greatest key below the bound hi. The shard, page and cell that
// hold it are those that reach up to hi. It is empty if no key is below hi.
func Last(hi []byte) []byte {
	n := len(hi)
	if n > MaxKeyBytes || n > 0 && hi[n-1] == 0 {
		return hi[:min(n-1, MaxKeyBytes)]
	}
	last := bytes.Repeat([]byte{0xff}, MaxKeyBytes)
	if copy(last, hi); n > 0 {
		last[n-1]--
	}
	return last
}

// MaxKey returns the greater of two keys or lower bounds.
func MaxKey(a, b []byte) []byte {
	if bytes.Compare(a, b) < 0 {
		return b
	}
	return a
}

// Narrow returns the part of [lo, hi) whose keys start with prefix. It may be empty.
func Narrow(lo, hi, prefix []byte) (newLo, newHi []byte) {
	return MaxKey(lo, prefix), MinBound(hi, PrefixEnd(prefix))
}

// CheckTiling returns nil only if the shards' ranges, in their order, hold every
// key once.
func CheckTiling[S any](shards []S, rangeOf func(S) (number uint32, lo, hi []byte)) error {
	var edge []byte
	for i, s := range shards {
		number, lo, hi := rangeOf(s)
		if !bytes.Equal(lo, edge) || !Below(lo, hi) || i > 0 && len(edge) == 0 {
			return fmt.Errorf("the range of shard %d leaves a gap or overlaps another", number)
		}
		edge = hi
	}
	if len(shards) == 0 || len(edge) > 0 {
		return errors.New("the shards stop short of the end of the key space")
	}
	return nil
}

package gather

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// FindItem returns where a key is among some ascending rows, or would be.
func FindItem(items []rows.Item, key []byte) (int, bool) {
	return slices.BinarySearchFunc(items, key, func(item rows.Item, key []byte) int { return bytes.Compare(item.Row.Key(), key) })
}

// EachRecord lends record the rows that found takes from the disk of the pages [from, to), with
// their values, and calls endPage after each page, until that returns false.
func (g *Gatherer) EachRecord(from, to int, found func(number int) []rows.Item, record func(row rows.Row, value []byte), endPage func() bool) error {
	return g.EachRow(from, to, GroupPages, func(i int) int64 {
		_, sizeBytes := g.WantPage(i, rows.Values)
		return sizeBytes
	}, found, record, endPage)
}

// EachRow is EachRecord for the rows that want asks for, of up to so many pages at once.
func (g *Gatherer) EachRow(from, to, pages int, want func(i int) (sizeBytes int64), found func(number int) []rows.Item,
	record func(row rows.Row, value []byte), endPage func() bool,
) error {
	var items []rows.Item
	var ends []int
	for more := true; more && from < to; g.Reset() {
		count := 0
		for sizeBytes := int64(0); from < to && count < pages && sizeBytes < GroupBytes; from, count = from+1, count+1 {
			sizeBytes += want(from)
		}
		if err := g.Run(); err != nil {
			return err
		}
		// The values of all these pages that lie in the log are read together.
		items, ends = items[:0], ends[:0]
		for k := range count {
			items = append(items, found(k)...)
			ends = append(ends, len(items))
		}
		left := ends
		reach := func(item int) bool {
			for ; more && len(left) > 0 && left[0] <= item; left = left[1:] {
				more = endPage()
			}
			return more
		}
		err := g.EachValue(items, func(i int, value []byte) bool {
			if reach(i) {
				items[i].EachRecord(value, record)
			}
			return more
		})
		if err != nil {
			return err
		}
		reach(len(items))
	}
	return nil
}

// Scrub checks the pages [from, to) with their values, and passes each to yield until that returns an error.
func (g *Gatherer) Scrub(from, to int, yield func(i int, e rows.Entries) error) error {
	return g.ScrubEach(to-from, func(k int) int { return from + k }, yield)
}

// ScrubEach is Scrub for the pages at(0) to at(count-1), which ascend.
func (g *Gatherer) ScrubEach(count int, at func(k int) int, yield func(i int, e rows.Entries) error) error {
	h := NewHasher()
	defer h.Release()
	return g.eachChecked(h, count, at, rows.Values, true, func(i int, e rows.Entries, items []rows.Item) error {
		if sound, err := g.SoundItems(items); err != nil {
			return err
		} else if len(sound) < len(items) {
			return ErrBadValue
		}
		return yield(i, e)
	})
}

// SoundItems returns the items whose values match their hashes, in the same memory.
func (g *Gatherer) SoundItems(items []rows.Item) ([]rows.Item, error) {
	sound := items[:0]
	err := g.EachValue(items, func(i int, value []byte) bool {
		if HasHash(value, items[i].Row.Hash()) {
			sound = append(sound, items[i])
		}
		return true
	})
	return sound, err
}

// ErrBadValue is the ErrDamaged of a value.
var ErrBadValue = fmt.Errorf("%w: a value is missing or does not match its hash", state.ErrDamaged)

// HasHash reports whether value is not nil, and has a hash.
func HasHash(value []byte, hash *[sha256.Size]byte) bool {
	return value != nil && sha256.Sum256(value) == *hash
}

// UnsavedValue returns the value that an unsaved batch last gave key, or nil.
func (g *Gatherer) UnsavedValue(key []byte) []byte {
	for _, d := range slices.Backward(g.Deltas) {
		if c := state.ChangesFrom(d.Changes, key); len(c) > 0 && bytes.Equal(c[0].Key, key) {
			if c[0].Value == nil && !c[0].Deleted {
				return []byte{}
			}
			return c[0].Value
		}
	}
	return nil
}

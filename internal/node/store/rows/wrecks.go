package rows

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/disk"
)

// This file reads a table whose index is damaged. It belongs to no Set, but its rows may be the last copies.
// A block is told by its rows being in order, and by the values after them having their hashes.

// A wreck is such a table.
type wreck struct {
	file *disk.File

	mu       sync.Mutex
	surveyed bool
	blocks   []foundBlock
}

// A foundBlock has keys from first to last.
type foundBlock struct {
	at, headBytes, rowBytes, valueBytes int
	first, last                         []byte
}

// strayRows is how many rows too many the bytes after a block's head, or its past, may be taken for.
const strayRows = 3

// blockAt returns the block that starts at an offset, if one does. Some values may be damaged, so the one in which most fit is taken.
func blockAt(data []byte, at int) (best foundBlock, found bool) {
	head, headEnds := rowsAt(data, at, page.HashBytes)
	for h, mostBytes := len(head), 0; h >= max(0, len(head)-strayRows); h-- {
		past, pastEnds := rowsAt(data, headEnds(h), 0)
		for p := len(past); p >= max(0, len(past)-strayRows) && h+p > 0; p-- {
			all := slices.Concat(head[:h], past[:p])
			valueBytes, fitBytes, whole := fitValues(all, data[pastEnds(p):])
			// A short value may fit by chance, but the next block does not then follow it.
			end := pastEnds(p) + valueBytes
			sure := whole && (end == len(data) || Row(data[end:]).likely(0))
			if whole {
				fitBytes = len(data)
			}
			if sure || fitBytes > mostBytes {
				byKey := func(a, b Row) int { return bytes.Compare(a.Key(), b.Key()) }
				first, last := slices.MinFunc(all, byKey).Key(), slices.MaxFunc(all, byKey).Key()
				best = foundBlock{at, headEnds(h) - at, pastEnds(p) - at, valueBytes, bytes.Clone(first), bytes.Clone(last)}
				if mostBytes, found = fitBytes, true; sure {
					return best, true
				}
			}
		}
	}
	return best, found
}

// rowsAt returns the rows that follow each other in order from an offset on, and where so many of them end.
func rowsAt(data []byte, at, leafBytes int) (found []Row, end func(count int) int) {
	for r := Row(data[at:]); r.likely(leafBytes) && (leafBytes == 0 || !r.Deleted()); r = r[r.Size()+leafBytes:] {
		if n := len(found) - 1; n >= 0 {
			if order := bytes.Compare(found[n].Key(), r.Key()); order > 0 || order == 0 && leafBytes > 0 {
				break
			}
		}
		found = append(found, r)
	}
	return found, func(count int) int {
		if count == 0 {
			return at
		}
		return len(data) - len(found[count-1]) + found[count-1].Size() + leafBytes
	}
}

// likely is sound for bytes that may be a value's, whose small numbers would pass for lengths. A hash has many different bytes.
func (r Row) likely(trailerBytes int) bool {
	if !r.sound(trailerBytes) {
		return false
	}
	sorted := *r.Hash()
	slices.Sort(sorted[:])
	return r.Deleted() || len(slices.Compact(sorted[:])) >= sha256.Size/2
}

// fitValues returns the size of the rows' values, that of those which data has in their places, and whether it has all.
func fitValues(all []Row, data []byte) (sizeBytes, fitBytes int, whole bool) {
	whole = true
	for _, r := range all {
		at := sizeBytes
		if sizeBytes += r.ValueBytes(); r.Deleted() || sizeBytes <= len(data) && sha256.Sum256(data[at:sizeBytes]) == *r.Hash() {
			fitBytes += r.ValueBytes()
		} else {
			whole = false
		}
	}
	return sizeBytes, fitBytes, whole
}

// survey returns the blocks of w. It looks again the next time if a read has failed.
func (w *wreck) survey(start int) ([]foundBlock, error) {
	const pieceBytes = 64 << 10
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.surveyed {
		return w.blocks, nil
	}
	data, whole := make([]byte, w.file.Size()), true
	for at := 0; at < len(data); at += pieceBytes {
		piece, err := w.read(at, min(pieceBytes, len(data)-at))
		if err != nil {
			return nil, err
		}
		whole = copy(data[at:], piece) > 0 && whole
	}
	w.blocks, w.surveyed = nil, whole
	for at := start; at < len(data); at++ {
		if !Row(data[at:]).likely(0) {
			continue
		} else if b, ok := blockAt(data, at); ok {
			w.blocks, at = append(w.blocks, b), at+b.rowBytes+b.valueBytes-1
		}
	}
	return w.blocks, nil
}

// read returns nil for bytes that the disk does not give.
func (w *wreck) read(at, length int) ([]byte, error) {
	if length == 0 || int64(at+length) > w.file.Size() {
		return []byte{}, nil
	}
	reads := disk.NewReadGroup()
	defer reads.Release()
	ticket := reads.Add(w.file, int64(at), length)
	if err := reads.Run(); err != nil {
		return nil, err
	}
	return bytes.Clone(reads.Bytes(ticket)), nil
}

// Salvage lends use each row of some keys that a table without an index has, and the way to its value. Neither is checked.
func (db *DB) Salvage(lo, hi []byte, use func(row Row, value func() []byte)) error {
	defer db.dir.Leave(db.dir.Visit())
	db.mu.Lock()
	wrecks := db.wrecks
	db.mu.Unlock()
	for _, w := range wrecks {
		blocks, err := w.survey(int(db.dir.Start()))
		if err != nil {
			return err
		}
		for _, b := range blocks {
			if !page.Below(b.first, hi) || bytes.Compare(b.last, lo) < 0 {
				continue
			}
			data, err := w.read(b.at, b.rowBytes)
			if err != nil {
				return err
			}
			for at, valueAt := 0, b.at+b.rowBytes; at < len(data) && Row(data[at:]).sound(0); {
				row := Row(data[at:])
				if page.Within(row.Key(), lo, hi) {
					use(row, func() []byte {
						value, _ := w.read(valueAt, row.ValueBytes()) // It is then like a damaged one.
						return value
					})
				}
				if at < b.headBytes {
					at += page.HashBytes
				}
				at, valueAt = at+row.Size(), valueAt+row.ValueBytes()
			}
		}
	}
	return nil
}

// HasWrecks reports whether there is a table without an index.
func (db *DB) HasWrecks() bool {
	db.mu.Lock()
	defer db.mu.Unlock()
	return len(db.wrecks) > 0
}

// DropWrecks deletes those.
func (db *DB) DropWrecks() {
	db.mu.Lock()
	wrecks := db.wrecks
	db.wrecks = nil
	db.mu.Unlock()
	for _, w := range wrecks {
		db.dir.Retire(w.file)
	}
}

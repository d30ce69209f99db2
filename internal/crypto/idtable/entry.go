// Package idtable hashes what became of a shard's writes, and proves it.
//
// Each cut of a shard has a table of the writes that it decided, sorted by fingerprint and hashed as a tree.
// The cuts form a hash chain, whose end the sealers sign. So a few entries of one table show a write's
// outcome, and its neighbours in every table since some epoch show that it has none.
// docs/outcome-proofs.md specifies the bytes.
package idtable

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"
)

// A Fingerprint tells writes apart. It is the start of the digest that a publisher
// signs, so a request id that is reused for other content is another write.
type Fingerprint [16]byte

func (f *Fingerprint) head() uint64 { return binary.BigEndian.Uint64(f[:]) }

// Compare orders fingerprints by their bytes.
func Compare(a, b Fingerprint) int {
	if c := cmp.Compare(a.head(), b.head()); c != 0 {
		return c
	}
	return cmp.Compare(binary.BigEndian.Uint64(a[8:]), binary.BigEndian.Uint64(b[8:]))
}

// An Outcome is how a cut decided a write.
type Outcome uint8

// The outcomes.
const (
	Sealed     Outcome = 1 + iota // the cut's state has the write
	Superseded                    // a later write of the cut replaced it
	Failed                        // its condition did not hold
)

// An Entry is how one write ended.
type Entry struct {
	ID      Fingerprint
	Outcome Outcome
}

// EntryBytes is the size of an Entry, in memory and in a proof.
const EntryBytes = int(unsafe.Sizeof(Entry{}))

func compareEntry(e Entry, id Fingerprint) int { return Compare(e.ID, id) }

// Entries are sorted by their ids.
type Entries []Entry

// Bytes returns the entries' own memory, which is also their encoding, since an Entry has no padding.
func (es Entries) Bytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(es))), len(es)*EntryBytes)
}

// Search returns the index of an id, or else of the first entry after it, and whether the id is there.
//
// Ids are hashes, so the gap between two of them tells about how many entries lie between.
// A few such guesses leave at most a handful to search, at two cache misses in place of
// twenty. Ids that were made to cluster cost only the usual binary search.
func (es Entries) Search(id Fingerprint) (index int, found bool) {
	const guesses, handful = 6, 4
	share := func(gap uint64) int {
		entries, _ := bits.Mul64(gap, uint64(len(es)))
		return int(entries)
	}
	want, lo, hi := id.head(), 0, len(es)
	for at, round := share(want), 0; round < guesses && hi-lo > handful; round++ {
		at = min(max(at, lo), hi-1)
		if got := es[at].ID.head(); got < want {
			lo, at = at+1, at+1+share(want-got)
		} else if got > want {
			hi, at = at, at-1-share(got-want)
		} else if es[at].ID == id {
			return at, true
		}
	}
	index, found = slices.BinarySearchFunc(es[lo:hi], id, compareEntry)
	return lo + index, found
}

// Find returns the entry of a write, or nil.
func (es Entries) Find(id Fingerprint) *Entry {
	if i, found := es.Search(id); found {
		return &es[i]
	}
	return nil
}

// Sorted returns a copy of es in order. Ids are hashes, so one pass by their first bits puts
// each near its place, and leaves little for the comparisons.
func Sorted(es []Entry) Entries {
	shift := 64 - bits.Len(uint(len(es)))
	var room [257]uint32
	ends := append(room[:0], make([]uint32, 1<<(64-shift)+1)...)
	for i := range es {
		ends[es[i].ID.head()>>shift+1]++
	}
	for b := 1; b < len(ends); b++ {
		ends[b] += ends[b-1]
	}
	out := make(Entries, len(es))
	for i := range es {
		b := es[i].ID.head() >> shift
		out[ends[b]] = es[i]
		ends[b]++
	}
	start := uint32(0)
	for _, end := range ends {
		if end-start == 2 {
			if Compare(out[start].ID, out[start+1].ID) > 0 {
				out[start], out[start+1] = out[start+1], out[start]
			}
		} else if end-start > 2 {
			slices.SortFunc(out[start:end], func(a, b Entry) int { return Compare(a.ID, b.ID) })
		}
		start = end
	}
	return out
}

// Merge returns the entries of es and of more, and whether an id came twice. It may return more itself.
func (es Entries) Merge(more Entries) (all Entries, repeated bool) {
	all = more
	if len(es) > 0 {
		all = make(Entries, 0, len(es)+len(more))
		for _, e := range more {
			for len(es) > 0 && Compare(es[0].ID, e.ID) < 0 {
				all, es = append(all, es[0]), es[1:]
			}
			all = append(all, e)
		}
		all = append(all, es...)
	}
	for i := 1; i < len(all); i++ {
		repeated = repeated || all[i-1].ID == all[i].ID
	}
	return all, repeated
}

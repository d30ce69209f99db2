package volume

import (
	"hash/crc32"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file remembers the head of each page that a Writer has checked. The next write to that page then costs
// one read of about 6 kB, where the index would be searched at every level for a hundred rows with their values.
//
// Nothing depends on it. A head is that of one digest, whatever became of its epoch, and one that is missing, damaged or of
// another digest is made again from the index. So the file is never synced, and goes with its Writer or when the disk is short.

const (
	// A head's room is a power of two from leastRoomBytes up to diskBlockBytes, and then whole blocks.
	leastRoomBytes, diskBlockBytes = 512, 4 << 10
	maxHeadBytes                   = 1 << 20
	// A head is written again once its edits would pass maxEditBytes, or the memory for them is used up.
	maxEditBytes = 1280
)

// A headFile is safe for concurrent use. It remembers nothing until it is opened.
type headFile struct {
	library *Library
	path    string
	seed    maphash.Seed

	opened sync.RWMutex // held for reading to use file, and for writing to replace it
	file   vfs.File
	// droppedBytes is the size that it had when it last went.
	droppedBytes int64

	mu       sync.Mutex
	shards   map[uint32]*shardHeads
	free     map[int][]int64 // offsets, by the room there
	endBytes atomic.Int64
}

// shardHeads are by slot. The lock is held while one's room is read or written.
type shardHeads struct {
	sync.Mutex
	all []storedHead
}

func (s *shardHeads) at(slot uint32) *storedHead {
	s.all = append(s.all, make([]storedHead, max(0, int(slot)+1-len(s.all)))...)
	return &s.all[slot]
}

// A pageHead is what is remembered of a page.
type pageHead struct {
	// From get, the page is its records after the edits. For put, the records include those.
	records, edits head
	crown          crown
	// deletions counts those since the page was last read from the index.
	deletions int
}

// A storedHead has its records in the file, and then a crown.
type storedHead struct {
	// name is a keyed hash of the page's digest, or zero for no head.
	name       uint64
	offset     int64
	bytes, sum uint32
	// edits, unless empty, are those since it was written, and then the crown that they led to.
	edits     []byte
	deletions uint8
	wanted    bool
}

func (f *headFile) init(v *Volume) {
	// Any release deletes a name with this suffix when it starts.
	f.library, f.path, f.seed = v.library, v.dir+".heads"+deletedSuffix, maphash.MakeSeed()
}

func roomFor(bytes int) int {
	if bytes <= diskBlockBytes {
		return 1 << bits.Len(uint(max(bytes, leastRoomBytes)-1))
	}
	return (bytes + diskBlockBytes - 1) &^ (diskBlockBytes - 1)
}

func (f *headFile) nameOf(digest scheme.Scalar) uint64 { return maphash.Comparable(f.seed, digest) | 1 }

// use calls work with a shard's heads, unless there is no file.
func (f *headFile) use(shard uint32, work func(s *shardHeads)) {
	f.opened.RLock()
	defer f.opened.RUnlock()
	if f.file == nil {
		return
	}
	f.mu.Lock()
	s := f.shards[shard]
	if s == nil {
		s = new(shardHeads)
		f.shards[shard] = s
	}
	f.mu.Unlock()
	s.Lock()
	defer s.Unlock()
	work(s)
}

// get reports whether it has set h to a page's head. Its records lie in the buffer, and its edits must not be changed.
func (f *headFile) get(shard uint32, info wire.PageInfo, h *pageHead, buffer *[]byte) (ok bool) {
	f.use(shard, func(s *shardHeads) {
		if int(info.Slot) >= len(s.all) || s.all[info.Slot].name != f.nameOf(info.Digest) {
			return
		}
		stored := &s.all[info.Slot]
		*buffer = slices.Grow((*buffer)[:0], int(stored.bytes))[:stored.bytes]
		n, _ := f.file.ReadAt(*buffer, stored.offset) // A failed read is a short one.
		if ok = n == len(*buffer) && crc32.Checksum(*buffer, castagnoli) == stored.sum; !ok {
			return
		}
		h.records, h.edits, h.deletions = h.crown.cutFrom(*buffer), nil, int(stored.deletions)
		if len(stored.edits) > 0 {
			h.edits = h.crown.cutFrom(stored.edits)
		}
	})
	return ok
}

// put remembers a page's head. Unless before is zero, its edits go on from what get gave for that digest of the same slot.
func (f *headFile) put(shard uint32, info wire.PageInfo, h *pageHead, before scheme.Scalar) {
	f.use(shard, func(s *shardHeads) {
		stored, editBytes := s.at(info.Slot), len(h.edits)+crownBytes
		if !before.IsZero() && stored.name == f.nameOf(before) && editBytes <= maxEditBytes && f.library.editBytes.take(editBytes-len(stored.edits)) {
			stored.edits = h.crown.appendTo(append(make([]byte, 0, editBytes), h.edits...))
		} else if f.release(stored); len(h.records) <= maxHeadBytes {
			data := h.crown.appendTo(append(spare.Take(len(h.records)+crownBytes), h.records...))
			stored.offset, stored.bytes, stored.sum = f.allot(roomFor(len(data))), uint32(len(data)), crc32.Checksum(data, castagnoli)
			_, _ = f.file.WriteAt(data, stored.offset) // The sum shows a failure.
			spare.Give(data)
		} else {
			return
		}
		stored.name, stored.deletions = f.nameOf(info.Digest), uint8(h.deletions)
	})
}

// want reports whether a slot has no head, and could be given one. It says so only once, since some pages never get one.
func (f *headFile) want(shard, slot uint32) (wanted bool) {
	f.use(shard, func(s *shardHeads) {
		stored := s.at(slot)
		wanted, stored.wanted = stored.name == 0 && !stored.wanted, true
	})
	return wanted
}

// allot returns where there is so much room. The last that was released comes first, since it has just been read.
func (f *headFile) allot(roomBytes int) int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.free[roomBytes]) == 0 {
		added := int64(max(roomBytes, diskBlockBytes))
		for end := f.endBytes.Add(added); added > 0; added -= int64(roomBytes) {
			f.free[roomBytes] = append(f.free[roomBytes], end-added)
		}
	}
	free := f.free[roomBytes]
	f.free[roomBytes] = free[:len(free)-1]
	return free[len(free)-1]
}

func (f *headFile) release(stored *storedHead) {
	if stored.name != 0 {
		f.mu.Lock()
		defer f.mu.Unlock()
		roomBytes := roomFor(int(stored.bytes))
		f.free[roomBytes] = append(f.free[roomBytes], stored.offset)
		f.library.editBytes.give(len(stored.edits))
	}
	*stored = storedHead{wanted: true}
}

// keepOnly forgets all other shards. One that is lacked keeps its heads, for the epochs that it is to be added to.
func (f *headFile) keepOnly(lists map[uint32]*List) {
	f.opened.Lock()
	defer f.opened.Unlock()
	for shard, s := range f.shards {
		if _, has := lists[shard]; !has {
			for i := range s.all {
				f.release(&s.all[i])
			}
			delete(f.shards, shard)
		}
	}
}

// open makes the file, unless it is there or the disk has no room to spare.
func (f *headFile) open() {
	f.opened.Lock()
	defer f.opened.Unlock()
	if f.file != nil || !f.library.maySpare(f.droppedBytes) {
		return
	}
	if file, err := f.library.cfg.FS.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified, vfs.RandomReadsOption); err == nil {
		f.file, f.shards, f.free = file, map[uint32]*shardHeads{}, map[int][]int64{}
	}
}

// drop gives back the file's room and memory, until the next open.
func (f *headFile) drop() {
	f.opened.Lock()
	defer f.opened.Unlock()
	if f.file == nil {
		return
	}
	for _, s := range f.shards {
		for i := range s.all {
			f.library.editBytes.give(len(s.all[i].edits))
		}
	}
	_, _ = f.file.Close(), f.library.cfg.FS.Remove(f.path) // Otherwise the next start deletes it.
	f.file, f.shards, f.free, f.droppedBytes = nil, nil, nil, f.endBytes.Swap(0)
}

// An allowance is memory that can be done without.
type allowance struct{ leftBytes atomic.Int64 }

func (a *allowance) take(bytes int) bool {
	if a.leftBytes.Add(-int64(bytes)) >= 0 || bytes <= 0 {
		return true
	}
	a.give(bytes)
	return false
}

func (a *allowance) give(bytes int) { a.leftBytes.Add(int64(bytes)) }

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
)

// This file remembers the head of each page that a Writer has checked. The next write to that page then costs
// one read of about 6 kB, where the index would be searched at every level for a hundred rows with their values.
//
// Nothing depends on it. A head is that of one digest, whatever became of its epoch, and one that is missing, damaged or of
// another digest is made again from the index. So the file is never synced, and goes with its Writer or when the disk is short.

const (
	// A head's room is a power of two from leastRoomBytes up to diskBlockBytes, and then whole blocks.
	leastRoomBytes, diskBlockBytes = 256, 4 << 10
	maxHeadBytes                   = 1 << 20
	// A head is written again once its edits would pass maxEditBytes, or the memory for them is used up.
	maxEditBytes = 1 << 10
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

type storedHead struct {
	// name is a keyed hash of the page's digest, or zero for no head.
	name       uint64
	offset     int64
	bytes, sum uint32
	edits      head // since it was written
	deletions  uint8
}

// A lineage says how a head came about, if not from the index.
type lineage struct {
	// edits, unless empty, lead to it from what is written for its slot while that has the digest before.
	before scheme.Scalar
	edits  head
	// deletions counts those since the page was last read from the index.
	deletions int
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

// get reads the head of l's i'th page into buffer. The page is that after the edits, which must not be changed.
func (f *headFile) get(l *List, i int, buffer head) (written head, since lineage, ok bool) {
	info := l.PageInfo(i)
	f.use(l.Shard, func(s *shardHeads) {
		if int(info.Slot) >= len(s.all) || s.all[info.Slot].name != f.nameOf(info.Digest) {
			return
		}
		stored := &s.all[info.Slot]
		written, since = slices.Grow(buffer[:0], int(stored.bytes))[:stored.bytes], lineage{edits: stored.edits, deletions: int(stored.deletions)}
		n, _ := f.file.ReadAt(written, stored.offset) // A failed read is a short one.
		ok = n == len(written) && crc32.Checksum(written, castagnoli) == stored.sum
	})
	return written, since, ok
}

// put remembers h as the head of l's i'th page.
func (f *headFile) put(l *List, i int, h head, from lineage) {
	info := l.PageInfo(i)
	f.use(l.Shard, func(s *shardHeads) {
		s.all = append(s.all, make([]storedHead, max(0, int(info.Slot)+1-len(s.all)))...)
		stored := &s.all[info.Slot]
		if n := len(from.edits); 0 < n && n <= maxEditBytes && stored.name == f.nameOf(from.before) && f.library.editBytes.take(n-len(stored.edits)) {
			stored.edits = slices.Clone(from.edits)
		} else if f.release(stored); len(h) <= maxHeadBytes {
			stored.offset, stored.bytes, stored.sum = f.allot(roomFor(len(h))), uint32(len(h)), crc32.Checksum(h, castagnoli)
			_, _ = f.file.WriteAt(h, stored.offset) // The sum shows a failure.
		} else {
			return
		}
		stored.name, stored.deletions = f.nameOf(info.Digest), uint8(from.deletions)
	})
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
	*stored = storedHead{}
}

// keepOnly forgets the shards that have no list. It must not overlap get or put.
func (f *headFile) keepOnly(lists map[uint32]*List) {
	f.opened.Lock()
	defer f.opened.Unlock()
	for shard, s := range f.shards {
		if lists[shard] == nil {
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

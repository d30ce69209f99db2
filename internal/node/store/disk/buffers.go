package disk

import (
	"slices"
	"sync"
	"weak"

	"github.com/shardroot/shardroot/internal/sys/spare"
)

// buffers lends out pieces of one stretch of huge pages. In small pages a read of 10 KB
// takes five of a device's descriptors and not three, and the kernel pins each page. That
// halves the reads that a virtual disk gives (journal/dense.md).
type buffers struct {
	sizeBytes int

	mu     sync.Mutex
	memory []byte // made on first use
	// free is in ascending order. The lowest that fits is taken, so few pages are ever touched.
	free []piece
}

// A piece is a part of the buffers' memory.
type piece struct{ from, to int }

const hugePageBytes = 2 << 20

// take returns at least length bytes that start on a block, or nil if there is no room.
func (b *buffers) take(length int) ([]byte, piece) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.memory == nil && b.sizeBytes >= 2*hugePageBytes {
		b.memory = alignedTo(b.sizeBytes/hugePageBytes*hugePageBytes-hugePageBytes, hugePageBytes)
		b.free = []piece{{0, len(b.memory)}}
		adviseHugePages(b.memory)
		b.releaseAtRest()
	}
	length = roundUp(length, blockBytes)
	i := slices.IndexFunc(b.free, func(p piece) bool { return p.to-p.from >= length })
	if i < 0 {
		return nil, piece{}
	}
	p := piece{b.free[i].from, b.free[i].from + length}
	if b.free[i].from = p.to; p.to == b.free[i].to {
		b.free = slices.Delete(b.free, i, i+1)
	}
	return b.memory[p.from:p.to:p.to], p
}

// releaseAtRest has the memory let go once the process rests. That does not keep b alive.
func (b *buffers) releaseAtRest() {
	self := weak.Make(b)
	spare.AtRest(self, func() {
		if b := self.Value(); b != nil {
			b.mu.Lock()
			defer b.mu.Unlock()
			if len(b.free) == 1 && b.free[0] == (piece{0, len(b.memory)}) {
				b.memory, b.free = nil, nil
			} else {
				b.releaseAtRest()
			}
		}
	})
}

// give takes a piece back.
func (b *buffers) give(p piece) {
	b.mu.Lock()
	defer b.mu.Unlock()
	first, _ := slices.BinarySearchFunc(b.free, p.from, func(free piece, from int) int { return free.to - from })
	end := first
	for ; end < len(b.free) && b.free[end].from <= p.to; end++ {
		p = piece{min(p.from, b.free[end].from), max(p.to, b.free[end].to)}
	}
	b.free = slices.Replace(b.free, first, end, p)
}

// A loan is a piece that its holder must give back.
type loan struct {
	owner *buffers
	piece
}

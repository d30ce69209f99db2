package commitment

import (
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/curve"
)

// ChunkSlots is how many slots' keys are loaded together.
const ChunkSlots = 64

// A Part is one of the two halves of a chunk, which are loaded apart because a
// backup needs only the first.
type Part int

// The parts of a chunk.
const (
	Bases Part = iota // h for each slot
	Keys              // for each slot its tag, then W for each level
	Parts = 2
)

// A Slice is one shard's part of the opening key. It loads chunks as their
// slots come into use, and is safe for concurrent use.
type Slice struct {
	checker *Checker
	shard   uint32
	load    func(chunk int, part Part) ([]Point, error)

	loading sync.Mutex
	chunks  [][Parts]atomic.Pointer[[]Point]
	combs   combCache
}

// NewSlice returns a shard's slice. load must return only points that it has
// checked against the registry's manifest.
func NewSlice(checker *Checker, shard uint32, load func(chunk int, part Part) ([]Point, error)) *Slice {
	chunks := make([][Parts]atomic.Pointer[[]Point], ceilDiv(checker.slots(), ChunkSlots))
	s := &Slice{checker: checker, shard: shard, load: load, chunks: chunks}
	s.combs.chunks = make([]atomic.Pointer[[]atomic.Pointer[curve.Comb]], len(chunks))
	return s
}

// Shard returns the number of the shard that s belongs to.
func (s *Slice) Shard() uint32 { return s.shard }

func (s *Slice) chunk(i int, part Part) ([]Point, error) {
	cell := &s.chunks[i][part]
	if points := cell.Load(); points != nil {
		return *points, nil
	}
	s.loading.Lock()
	defer s.loading.Unlock()
	if points := cell.Load(); points != nil {
		return *points, nil
	}
	points, err := s.load(i, part)
	if err == nil {
		cell.Store(&points)
	}
	return points, err
}

// unload forgets what was loaded, because memory may have damaged it.
func (s *Slice) unload() {
	s.DropCombs()
	for i := range s.chunks {
		for part := range Parts {
			s.chunks[i][part].Store(nil)
		}
	}
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }

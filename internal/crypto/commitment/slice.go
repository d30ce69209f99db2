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
	// lastKeys has each slot's W of the last level, for the chunks whose Keys are not loaded.
	lastKeys []atomic.Pointer[[]Point]
	combs    combCache
}

// NewSlice returns a shard's slice. load must return only points that it has
// checked against the registry's manifest.
func NewSlice(checker *Checker, shard uint32, load func(chunk int, part Part) ([]Point, error)) *Slice {
	chunks := make([][Parts]atomic.Pointer[[]Point], ceilDiv(checker.slots(), ChunkSlots))
	s := &Slice{checker: checker, shard: shard, load: load, chunks: chunks, lastKeys: make([]atomic.Pointer[[]Point], len(chunks))}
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

// hasKeys reports whether the Keys of a slot are loaded.
func (s *Slice) hasKeys(slot uint32) bool { return s.chunks[slot/ChunkSlots][Keys].Load() != nil }

// leafKeys returns a slot's h and its W of the last level, each as a list of one. That is all
// that a backup's reader needs, so it keeps a seventh of what a primary does.
func (s *Slice) leafKeys(slot uint32) (base, key []Point, err error) {
	chunk, at := int(slot/ChunkSlots), slot%ChunkSlots
	bases, err := s.chunk(chunk, Bases)
	if err != nil {
		return nil, nil, err
	}
	last := s.lastKeys[chunk].Load()
	if last == nil {
		rows, err := s.load(chunk, Keys)
		if err != nil {
			return nil, nil, err
		}
		last = new(make([]Point, len(bases)))
		for i := range *last {
			(*last)[i] = rows[(i+1)*(1+s.checker.params.Levels())-1]
		}
		s.lastKeys[chunk].Store(last)
	}
	return bases[at : at+1], (*last)[at : at+1], nil
}

// unload forgets what was loaded, because memory may have damaged it.
func (s *Slice) unload() {
	s.DropCombs()
	for i := range s.chunks {
		s.lastKeys[i].Store(nil)
		for part := range Parts {
			s.chunks[i][part].Store(nil)
		}
	}
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }

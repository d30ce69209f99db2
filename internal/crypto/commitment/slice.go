package commitment

import (
	"fmt"
	"slices"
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
	// leanKeys has each slot's W of the last leanLevels, for the chunks whose Keys are not loaded.
	leanKeys []atomic.Pointer[[]Point]
	// wanted marks the chunks whose Keys or leanKeys have been used since Follow last looked.
	wanted     []atomic.Bool
	follows    atomic.Uint32 // calls of Follow
	combs      combCache
	fixedBases fixedBaseCache
	demand     demand
}

// NewSlice returns a shard's slice. load must return only points that it has
// checked against the registry's manifest.
func NewSlice(checker *Checker, shard uint32, load func(chunk int, part Part) ([]Point, error)) *Slice {
	chunks := make([][Parts]atomic.Pointer[[]Point], ceilDiv(checker.slots(), ChunkSlots))
	s := &Slice{checker: checker, shard: shard, load: load, chunks: chunks, leanKeys: make([]atomic.Pointer[[]Point], len(chunks))}
	s.wanted = make([]atomic.Bool, len(chunks))
	s.combs.chunks = make([]atomic.Pointer[[]atomic.Pointer[curve.Comb]], len(chunks))
	return s
}

// Shard returns the number of the shard that s belongs to.
func (s *Slice) Shard() uint32 { return s.shard }

// idleBatches is how long a replica that moves only its data keeps keys that nobody uses.
const idleBatches = 32

// Follow says that a batch moves the shard's data alone, as on a backup. That needs only the
// bases, so when memory is short the keys that are left from leading the shard, or from stray
// reads, go once they lie idle.
func (p *Prover) Follow() {
	s := p.slice
	s.fixedBases.drop(0, dataBases)
	if s.dropCombs(); s.follows.Add(1)%idleBatches != 0 || !p.budget.isTight() {
		return
	}
	for i := range s.chunks {
		if !s.wanted[i].Swap(false) {
			s.chunks[i][Keys].Store(nil)
			s.leanKeys[i].Store(nil)
		}
	}
}

func (s *Slice) want(chunk int) {
	if !s.wanted[chunk].Load() {
		s.wanted[chunk].Store(true)
	}
}

func (s *Slice) chunk(i int, part Part) ([]Point, error) {
	if part == Keys {
		s.want(i)
	}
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

// leanLevels are the last levels, whose keys are all that a backup's readers need.
const leanLevels = 2

// leanKey returns a slot's h and its W of one of the last leanLevels, counted back from 0.
// Unless the slot's Keys are loaded, it keeps only those levels' of them.
func (s *Slice) leanKey(slot uint32, back int) (base, key Point, err error) {
	chunk, at := int(slot/ChunkSlots), int(slot%ChunkSlots)
	bases, err := s.chunk(chunk, Bases)
	if err != nil {
		return base, key, fmt.Errorf("opening key of shard %d: %w", s.shard, err)
	}
	s.want(chunk)
	width := 1 + s.checker.params.Levels()
	if rows := s.chunks[chunk][Keys].Load(); rows != nil {
		return bases[at], (*rows)[(at+1)*width-1-back], nil
	}
	lean := s.leanKeys[chunk].Load()
	if lean == nil {
		rows, err := s.load(chunk, Keys)
		if err != nil {
			return base, key, fmt.Errorf("opening key of shard %d: %w", s.shard, err)
		}
		lean = new(make([]Point, 0, len(bases)*leanLevels))
		for row := range slices.Chunk(rows, width) {
			*lean = append(*lean, row[width-leanLevels:]...)
		}
		s.leanKeys[chunk].Store(lean)
	}
	return bases[at], (*lean)[(at+1)*leanLevels-1-back], nil
}

// leanColumns returns what leanKey does for some slots, in lists that last until b has run.
func (b *sumSet) leanColumns(s *Slice, slots []uint32, back int) (bases, keys []Point, err error) {
	bases, keys = b.room(len(slots)), b.room(len(slots))
	for i := 0; i < len(slots) && err == nil; i++ {
		bases[i], keys[i], err = s.leanKey(slots[i], back)
	}
	return bases, keys, err
}

// dropMultiples gives back all the memory that only makes products quicker.
func (s *Slice) dropMultiples() {
	s.dropCombs()
	s.fixedBases.drop(0, fixedBaseColumns)
}

// unload forgets what was loaded, because memory may have damaged it.
func (s *Slice) unload() {
	s.dropMultiples()
	for i := range s.chunks {
		s.leanKeys[i].Store(nil)
		for part := range Parts {
			s.chunks[i][part].Store(nil)
		}
	}
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }

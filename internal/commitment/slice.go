package commitment

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/curve"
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
}

// NewSlice returns a shard's slice. load must return only points that it has
// checked against the registry's manifest.
func NewSlice(checker *Checker, shard uint32, load func(chunk int, part Part) ([]Point, error)) *Slice {
	chunks := make([][Parts]atomic.Pointer[[]Point], ceilDiv(checker.slots(), ChunkSlots))
	return &Slice{checker: checker, shard: shard, load: load, chunks: chunks}
}

// Shard returns the number of the shard that s belongs to.
func (s *Slice) Shard() uint32 { return s.shard }

// row returns a slot's h, or for Keys its row as provingRows makes it.
func (s *Slice) row(slot uint32, part Part) ([]Point, error) {
	if int64(slot) >= int64(s.checker.slots()) {
		return nil, fmt.Errorf("shard %d has no slot %d", s.shard, slot)
	}
	points, err := s.chunk(int(slot/ChunkSlots), part)
	if err != nil {
		return nil, fmt.Errorf("opening key of shard %d: %w", s.shard, err)
	}
	width := 1
	if part == Keys {
		width += 1 + s.checker.params.Levels()
	}
	return points[int(slot%ChunkSlots)*width:][:width], nil
}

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
	points, err := s.load(i, Bases)
	if err == nil && part == Keys {
		points, err = s.provingRows(i, points)
	}
	if err == nil {
		cell.Store(&points)
	}
	return points, err
}

// provingRows returns h, the tag and each W for every slot of a chunk. The h and
// the lower levels' W are multiplied by the lower levels' scale. So are all the
// terms that are made from them, and an opening is one round of short sums.
func (s *Slice) provingRows(chunk int, bases []Point) ([]Point, error) {
	keys, err := s.load(chunk, Keys)
	if err != nil {
		return nil, err
	}
	c := s.checker
	top, lower := 1+len(c.top), len(c.lower)
	scaled := make([]Point, 0, len(bases)*(1+lower))
	for i, h := range bases {
		scaled = append(append(scaled, h), keys[i*(top+lower)+top:][:lower]...)
	}
	curve.ScaleAll(scaled, scaled, &c.scale)
	rows := make([]Point, 0, len(bases)+len(keys))
	for i := range bases {
		own := scaled[i*(1+lower):][:1+lower]
		rows = append(append(append(rows, own[0]), keys[i*(top+lower):][:top]...), own[1:]...)
	}
	return rows, nil
}

// unload forgets what was loaded, because memory may have damaged it.
func (s *Slice) unload() {
	for i := range s.chunks {
		for part := range Parts {
			s.chunks[i][part].Store(nil)
		}
	}
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }

package commitment

import (
	"errors"
	"fmt"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// ErrDamaged means that the opening key or the machine's memory gives points
// that fail their check even when computed afresh. The replica must stop.
var ErrDamaged = errors.New("the commitment's points fail their check")

// A Move takes a shard's data from one state to another. With a zero Data and
// From it recomputes the data of To, as recovery must (R10).
type Move struct {
	Slice    *Slice
	Data     Point // D_s of From
	From, To Vector
	// Budget, unless nil, may pay for memory that makes later moves of the data quicker.
	Budget *Budget
}

// MoveData returns D_s after each move. It is all that a backup computes.
func MoveData(moves []Move) ([]Point, error) {
	data := make([]Point, len(moves))
	b := batches.Get()
	for i, m := range moves {
		d := b.diff(m.From, m.To)
		m.Slice.demand.changed(len(d.slots))
		data[i] = m.Data
		if err := b.moveData(&data[i], &m, &d); err != nil {
			return nil, err
		}
	}
	b.run()
	batches.Put(b)
	for i, m := range moves {
		if !onCurve(data[i]) {
			m.Slice.unload()
			return nil, fmt.Errorf("shard %d: %w", m.Slice.shard, ErrDamaged)
		}
	}
	return data, nil
}

func (b *sumSet) moveData(to *Point, m *Move, d *difference) error {
	n := len(d.slots)
	if n == 0 {
		return nil
	}
	if _, err := m.Slice.growFixedBases(b, m.Budget, n, int(d.slots[n-1])+1, dataBases); err != nil {
		return err
	}
	if b.byFixedBases.move(to, m.Slice.fixedBases.column(dataBases), d, 0, n) {
		return nil
	}
	bases, err := b.columns(m.Slice, Bases, d.slots)
	if err == nil {
		b.move(to, bases, d.deltas)
	}
	return err
}

// Units returns by how much the shard's report changes when 1 is added to each of some ascending slots. Those are
// points of its opening key. They have terms only if asked, since a backup needs none.
func (s *Slice) Units(slots []uint32, withTerms bool) (_ []Report, err error) {
	b := batches.Get()
	k, terms := keyedDifference{difference: difference{slots: slots}}, 0
	if withTerms {
		terms = 1 + len(s.checker.top)
		k, err = b.keyed(s, k.difference)
	} else {
		k.bases, err = b.columns(s, Bases, slots)
	}
	if err != nil {
		return nil, err
	}
	units, points := make([]Report, len(slots)), make([]Point, terms*len(slots))
	for i := range units {
		units[i] = Report{Data: k.bases[i], Terms: points[i*terms:][:terms:terms]}
		for level := range terms {
			units[i].Terms[level] = k.key(level)[i]
		}
	}
	b.run()
	batches.Put(b)
	return units, nil
}

// A difference lists slots in ascending order, with what to add to each.
type difference struct {
	slots  []uint32
	deltas []Scalar
}

// diff returns the difference of two vectors, which lasts until b has run.
func (b *sumSet) diff(from, to Vector) difference {
	all, first := &b.differences, len(b.differences.slots)
	for slot, value := range from.Diff(to) {
		old := from.Get(slot)
		all.slots, all.deltas = append(all.slots, slot), append(all.deltas, *value.Sub(&value, &old))
	}
	return difference{all.slots[first:], all.deltas[first:]}
}

// diffWithin is diff for the slots from lo up to hi.
func diffWithin(from, to Vector, lo, hi int) difference {
	d := difference{make([]uint32, 0, hi-lo), make([]Scalar, 0, hi-lo)}
	for slot := uint32(lo); slot < uint32(hi); slot++ {
		if old, value := from.Get(slot), to.Get(slot); old != value {
			d.slots, d.deltas = append(d.slots, slot), append(d.deltas, *value.Sub(&value, &old))
		}
	}
	return d
}

// A keyedDifference has the keys of its slots too, or their fixed-base tables, until its sumSet has run.
type keyedDifference struct {
	difference
	fixedBases  [fixedBaseColumns][]curve.FixedBase // The slice may drop its own at any time.
	bases, keys []Point
	slice       *Slice
	combBudget  *Budget // pays for the combs that are missing; nil to make none
}

// key returns each slot's W of a level, counted from 1, or its tag for 0.
func (d *keyedDifference) key(level int) []Point { return d.keys[level*len(d.slots):][:len(d.slots)] }

// keyed takes the fixed-base tables of the columns that will be summed. It leaves the keys out if those have every slot.
func (b *sumSet) keyed(s *Slice, d difference, columns ...fixedBaseColumn) (k keyedDifference, err error) {
	k.difference, k.slice = d, s
	byFixedBases := len(columns) > 0 && len(d.slots) > 0
	for _, column := range columns {
		k.fixedBases[column] = s.fixedBases.column(column)
		byFixedBases = byFixedBases && int(d.slots[len(d.slots)-1]) < len(k.fixedBases[column])
	}
	if byFixedBases {
		return k, nil
	}
	if k.bases, err = b.columns(s, Bases, d.slots); err == nil {
		k.keys, err = b.columns(s, Keys, d.slots)
	}
	return k, err
}

// columns returns one part of the keys of some ascending slots, transposed: every
// slot's first point, then every slot's second, and so on.
func (b *sumSet) columns(s *Slice, part Part, slots []uint32) ([]Point, error) {
	n, width := len(slots), 1
	if n > 0 && int64(slots[n-1]) >= int64(s.checker.slots()) {
		return nil, fmt.Errorf("shard %d has no slot %d", s.shard, slots[n-1])
	}
	if part == Keys {
		width += s.checker.params.Levels()
	}
	columns := b.room(n * width)
	for lo, hi := range runs(slots, ChunkSlots) {
		chunk, err := s.chunk(int(slots[lo]/ChunkSlots), part)
		if err != nil {
			return nil, fmt.Errorf("opening key of shard %d: %w", s.shard, err)
		}
		for _, slot := range slots[lo:hi] {
			prefetch.Slice(chunk[int(slot%ChunkSlots)*width:][:width])
		}
		for i := lo; i < hi; i++ {
			row := chunk[int(slots[i]%ChunkSlots)*width:][:width]
			for j := range row {
				columns[j*n+i] = row[j]
			}
		}
	}
	return columns, nil
}

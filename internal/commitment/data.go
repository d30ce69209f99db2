package commitment

import (
	"errors"
	"fmt"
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
}

// MoveData returns D_s after each move. It is all that a backup computes.
func MoveData(moves []Move) ([]Point, error) {
	data := make([]Point, len(moves))
	var b batch
	for i, m := range moves {
		d := diff(m.From, m.To)
		bases, err := d.columns(m.Slice, Bases)
		if err != nil {
			return nil, err
		}
		data[i] = m.Data
		b.move(&data[i], bases, d.deltas)
	}
	b.run()
	for i, m := range moves {
		if !onCurve(data[i]) {
			m.Slice.unload()
			return nil, fmt.Errorf("shard %d: %w", m.Slice.shard, ErrDamaged)
		}
	}
	return data, nil
}

// A difference lists slots in ascending order, with what to add to each.
type difference struct {
	slots  []uint32
	deltas []Scalar
}

func diff(from, to Vector) difference {
	const usualSlots = 8
	d := difference{make([]uint32, 0, usualSlots), make([]Scalar, 0, usualSlots)}
	for slot, value := range from.Diff(to) {
		old := from.Get(slot)
		d.slots, d.deltas = append(d.slots, slot), append(d.deltas, *value.Sub(&value, &old))
	}
	return d
}

// columns returns one part of the keys of d's slots, transposed: every slot's
// first point, then every slot's second, and so on.
func (d difference) columns(s *Slice, part Part) ([]Point, error) {
	var columns []Point
	for i, slot := range d.slots {
		row, err := s.row(slot, part)
		if err != nil {
			return nil, err
		}
		if i == 0 {
			columns = make([]Point, len(row)*len(d.slots))
		}
		for j := range row {
			columns[j*len(d.slots)+i] = row[j]
		}
	}
	return columns, nil
}

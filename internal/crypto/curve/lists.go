package curve

import (
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"

	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// A listAdder adds up a sorter's lists.
type listAdder interface {
	// addLists sets the totals of some rows, in each column. None of them is in these rows' lists.
	// Cold points are probably not in the processor's cache.
	addLists(columns []listColumn, rows []listRow, places []place, cold bool)
}

// rotations multiply x when ω and ω² multiply a point.
var rotations = [2]fp.Element{beta, *new(fp.Element).Square(&beta)}

// arenaLists is the listAdder of kernels without lanes. A list has a bucket for each rotation,
// so that only their totals have to be rotated.
type arenaLists struct {
	arena
	digits []digit
	totals []*[lanes]Point // for each row
}

func (a *arenaLists) addLists(columns []listColumn, rows []listRow, places []place, cold bool) {
	for _, c := range columns {
		for _, r := range rows {
			a.digits = a.digits[:0]
			for i, p := range places[r.start:][:r.length*lanes] {
				if cold {
					prefetch.Value(places[int(r.start)+i+lookAhead/2].in(c.blocks))
				}
				if p != 0 {
					a.digits = append(a.digits, digitOf(i%lanes*3+int(p&unitMask/2), refTo(len(a.pool))|ref(p)&negated))
					a.pool = append(a.pool, *p.in(c.blocks))
				}
			}
			a.drop(a.digits, a.open(3*lanes), 0)
			if a.totals = append(a.totals, (*[lanes]Point)(c.totals[r.total:])); len(a.pool) >= batchAdditions/2 {
				a.finish()
			}
		}
	}
	a.finish()
}

func (a *arenaLists) finish() {
	a.settle()
	a.digits = a.digits[:0]
	for first := 0; first < len(a.held); first += 3 {
		for i, r := range a.held[first+1:][:2] {
			if r != 0 {
				x := &a.at(r)[0].X
				x.Mul(x, &rotations[i])
				a.digits = append(a.digits, digitOf(first, r))
			}
		}
	}
	a.drop(a.digits, 0, 0)
	a.settle()
	for list := range len(a.held) / 3 {
		a.totals[list/lanes][list%lanes] = a.held[3*list].in(a.pool)
	}
	a.reset(1)
	a.totals = a.totals[:0]
}

//go:build !purego

package curve

import "github.com/consensys/gnark-crypto/ecc/bn254/fp"

// A rowAdder adds rows in rounds, each of which shares one inversion.
type rowAdder struct {
	kernel *vectorKernel
	// The first of rows holds identities, and evens out a round.
	rows []row
	// chords are the additions of this round, into the rows that targets name.
	chords  []rowChord
	targets []int32
}

// reset leaves so many rows after the first.
func (a *rowAdder) reset(rows int) {
	if a.chords == nil {
		// They are large enough for the allocator to start them on a page.
		a.rows, a.chords = make([]row, 1, 2*roundRows), make([]rowChord, 0, 2*roundRows)
	}
	a.rows, a.kernel.scratch.runs = resized(a.rows, 1+rows), vectorOne
}

// begin has the round set a row, which may be x, to x + y.
func (a *rowAdder) begin(target int32, x, y *row) {
	n := len(a.chords)
	a.chords, a.targets = resized(a.chords, n+1), append(a.targets, target)
	c, sum := &a.chords[n], &a.rows[target]
	if beginRows(c, &a.kernel.scratch.runs, sum, x, y); c.both != c.ordinary {
		c.addSpecialLanes(sum, y)
	}
}

// finish completes the additions that have begun.
func (a *rowAdder) finish() {
	if len(a.chords)%2 != 0 {
		a.begin(0, &a.rows[0], &a.rows[0])
	}
	runs := &a.kernel.scratch.runs
	invert(runs, &wholeScale)
	for i := len(a.chords) - 2; i >= 0; i -= 2 {
		finishRows((*[2]rowChord)(a.chords[i:]), runs, &a.rows[a.targets[i]], &a.rows[a.targets[i+1]])
	}
	a.chords, a.targets, *runs = a.chords[:0], a.targets[:0], vectorOne
}

// addSpecialLanes adds to z the lanes of x that c has left out.
func (c *rowChord) addSpecialLanes(z, x *row) {
	sums, addends := z.points(), x.points()
	for lane := range sums {
		if (c.both&^c.ordinary)>>lane&1 != 0 {
			sums[lane].Add(&sums[lane], &addends[lane])
		}
	}
	loadRow(z, &sums)
}

func (r *row) points() (points [lanes]Point) {
	var xs, ys [lanes]fp.Element
	storeElements(&xs, &r.x)
	storeElements(&ys, &r.y)
	for lane := range points {
		points[lane] = Point{X: xs[lane], Y: ys[lane]}
	}
	return points
}

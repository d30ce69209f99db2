package curve

import "github.com/consensys/gnark-crypto/ecc/bn254/fp"

// A listAdder adds up a sorter's lists.
type listAdder interface {
	// addLists sets the totals of some rows, in each column. None of them is in these rows' lists.
	// Cold points are probably not in the processor's cache.
	addLists(columns []listColumn, rows []listRow, places []place, cold bool)
}

// rotations multiply x when ω and ω² multiply a point.
var rotations = [2]fp.Element{beta, *new(fp.Element).Square(&beta)}

// A placeKernel works on places without a rotation.
type placeKernel interface {
	// addPlaces sets out[i] to the sum of pairs[i].
	addPlaces(out []Point, blocks []*Point, pairs []pair)
	// rotatePlaces sets out[i] to the first of steps[i], without its sign, times the one of rotations that is second.
	rotatePlaces(out []Point, blocks []*Point, steps []pair)
}

// pairedLists is the listAdder of kernels without lanes. It plans rounds of pairs once for all
// columns, and leaves the points where they lie. A list has a bucket for each rotation, so that
// only their totals have to be rotated.
type pairedLists struct {
	placeKernel
	arena  // It only pairs up places, and has no points.
	digits []digit
	// Each step of the plan makes the next of made, whose blocks follow the columns' own.
	steps  []pair
	rounds []pairedRound
	first  ref
	made   []Point
}

// A pairedRound is the steps before end.
type pairedRound struct {
	end     int
	rotates bool
}

// pairedPlaces is how many places hide the inversions of a plan.
const pairedPlaces = 4096

func (a *pairedLists) addLists(columns []listColumn, rows []listRow, places []place, _ bool) {
	a.first = ref(placeOf(len(columns[0].blocks), 0))
	for len(rows) > 0 {
		n := 0
		for taken := 0; n < len(rows) && taken < pairedPlaces; n++ {
			taken += int(rows[n].length) * lanes
		}
		a.plan(rows[:n], places)
		for i := range columns {
			a.follow(&columns[i], rows[:n])
		}
		rows = rows[n:]
	}
}

// plan leaves the place of each list's total in the first of its buckets.
func (a *pairedLists) plan(rows []listRow, places []place) {
	a.held, a.steps, a.rounds = a.held[:0], a.steps[:0], a.rounds[:0]
	for _, r := range rows {
		a.digits = resized(a.digits, int(r.length)*lanes)
		digits, n := a.digits, 0
		for i, p := range places[r.start:][:len(digits)] {
			digits[n] = digitOf(int(uint(i)%lanes*3+uint(p&unitMask/2)), ref(p)&^(unitMask-negated))
			n -= int(-int64(p) >> 63)
		}
		a.drop(digits[:n], a.open(3*lanes), 0)
	}
	a.planRounds()

	first, n := len(a.steps), 0
	a.digits, a.steps = resized(a.digits, len(a.held)), resized(a.steps, first+len(a.held))
	for bucket := 0; bucket < len(a.held); bucket += 3 {
		for i, r := range a.held[bucket+1:][:2] {
			a.steps[first+n], a.digits[n] = pairOf(r, ref(i)), digitOf(bucket, a.first+refTo(first+n)|r&negated)
			n -= int(-int64(r) >> 63)
		}
	}
	a.steps, a.rounds = a.steps[:first+n], append(a.rounds, pairedRound{first + n, true})
	a.drop(a.digits[:n], 0, 0)
	a.planRounds()
}

// planRounds is settle, but only notes the pairs.
func (a *pairedLists) planRounds() {
	for len(a.pairs) > 0 {
		sums, first := a.sums, a.first+refTo(len(a.steps))
		a.steps = append(a.steps, a.pairs...)
		a.rounds, a.pairs, a.sums = append(a.rounds, pairedRound{end: len(a.steps)}), a.pairs[:0], a.sums[:0]
		a.drop(sums, 0, first)
	}
}

func (a *pairedLists) follow(c *listColumn, rows []listRow) {
	a.made = resized(a.made, max(minPoolPoints, len(a.steps)))
	blocks := c.blocks
	for at := 0; at < len(a.steps); at += blockPoints {
		blocks = append(blocks, &a.made[at])
	}
	c.blocks = blocks[:len(c.blocks)]
	from := 0
	for _, r := range a.rounds {
		if made, steps := a.made[from:r.end], a.steps[from:r.end]; r.rotates {
			a.rotatePlaces(made, blocks, steps)
		} else {
			a.addPlaces(made, blocks, steps)
		}
		from = r.end
	}
	for i, r := range rows {
		for lane := range lanes {
			c.totals[int(r.total)+lane] = place(a.held[3*(i*lanes+lane)]).value(blocks)
		}
	}
}

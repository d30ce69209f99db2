//go:build !purego

package curve

// rowLists is the vector kernel's listAdder. A row of lists is added up as a tree, and stays in lanes throughout.
// Each round halves what is under way, and takes in as many more points as fill it.
type rowLists struct {
	kernel *vectorKernel
	*listScratch
	groups []listGroup
	// The round has begun so many additions, and fills so many of sums.
	begun, filled int
	sums, earlier *[2 * roundRows]row
}

// listScratch is aligned as vectorScratch is.
type listScratch struct {
	// A group may have one row more than additions.
	rows    [2][2 * roundRows]row
	chords  [roundRows + 1]rowChord
	idle    row // It holds identities, and evens out a round.
	runs    vector
	targets [roundRows]uint16
}

// A listGroup is one column of a listRow.
type listGroup struct {
	totals *[lanes]Point
	rest   []place // those that are not gathered yet
	sums   span    // its part of the round's
}

func (k *vectorKernel) listAdder() listAdder { return &rowLists{kernel: k} }

func (a *rowLists) addLists(columns []listColumn, rows []listRow, places []place, cold bool) {
	if a.listScratch == nil {
		a.listScratch = &listScratch{runs: vectorOne}
		a.sums, a.earlier = &a.rows[0], &a.rows[1]
	}
	for i := range columns {
		c := &columns[i]
		for _, r := range rows {
			a.groups = resized(a.groups, len(a.groups)+1)
			g := &a.groups[len(a.groups)-1]
			g.totals, g.rest, g.sums.from = (*[lanes]Point)(c.totals[r.total:]), places[r.start:][:r.length*lanes], int32(a.filled)
			for more := true; more; {
				for more = a.gather(&a.groups[len(a.groups)-1], &c.blocks[0], cold); a.begun == roundRows; {
					a.round()
				}
			}
		}
	}
	for len(a.groups) > 0 {
		a.round()
	}
}

// gather begins additions of a group's points until the round is full, and reports whether any are left.
func (a *rowLists) gather(g *listGroup, blocks **Point, cold bool) bool {
	s, rest, begun, filled := a.listScratch, g.rest, a.begun, a.filled
	if len(rest)/lanes%2 != 0 {
		if cold {
			fetchPlaces(blocks, (*[2 * lanes]place)(rest[lookAhead-2*lanes:lookAhead]))
		}
		gatherRow(&a.sums[filled], blocks, (*[lanes]place)(rest))
		rest, filled = rest[lanes:], filled+1
	}
	for ; len(rest) >= 2*lanes && begun < roundRows; rest, begun, filled = rest[2*lanes:], begun+1, filled+1 {
		if cold {
			fetchPlaces(blocks, (*[2 * lanes]place)(rest[lookAhead-2*lanes:lookAhead]))
		}
		c, sum := &s.chords[begun], &a.sums[filled]
		s.targets[begun] = uint16(filled)
		if beginGathered(c, &s.runs, sum, blocks, (*[2 * lanes]place)(rest)); c.both != c.ordinary {
			operand := &a.kernel.scratch.operand
			gatherRow(operand, blocks, (*[lanes]place)(rest[lanes:]))
			c.addSpecialLanes(sum, operand)
		}
	}
	g.rest, g.sums.length, a.begun, a.filled = rest, int32(filled)-g.sums.from, begun, filled
	return len(rest) > 0
}

// round completes the additions that have begun, and begins those of their sums.
func (a *rowLists) round() {
	a.finish()
	a.sums, a.earlier = a.earlier, a.sums
	s, groups, begun, filled := a.listScratch, a.groups, 0, 0
	a.groups = groups[:0]
	for _, g := range groups {
		rows, from := within(a.earlier[:], g.sums), filled
		if len(rows) == 1 && len(g.rest) == 0 {
			storeGathered(g.totals, &rows[0])
			continue
		}
		for ; len(rows) >= 2; rows, begun, filled = rows[2:], begun+1, filled+1 {
			c, sum := &s.chords[begun], &a.sums[filled]
			s.targets[begun] = uint16(filled)
			if beginRows(c, &s.runs, sum, &rows[0], &rows[1]); c.both != c.ordinary {
				c.addSpecialLanes(sum, &rows[1])
			}
		}
		filled += copy(a.sums[filled:], rows)
		g.sums = span{int32(from), int32(filled - from)}
		a.groups = append(a.groups, g)
	}
	a.begun, a.filled = begun, filled
}

func (a *rowLists) finish() {
	s, i := a.listScratch, a.begun
	if i%2 != 0 {
		beginRows(&s.chords[i], &s.runs, &s.idle, &s.idle, &s.idle)
	}
	if invert(&s.runs, &wholeScale); i%2 != 0 {
		i--
		finishRows((*[2]rowChord)(s.chords[i:]), &s.runs, &a.sums[s.targets[i]], &s.idle)
	}
	for i -= 2; i >= 0; i -= 2 {
		finishRows((*[2]rowChord)(s.chords[i:]), &s.runs, &a.sums[s.targets[i]], &a.sums[s.targets[i+1]])
	}
	s.runs = vectorOne
}

var residueKernels = [...]func(*residueRows, *weightRow, *carries){3: residuesOf8, 4: residuesOf16, 5: residuesOf32}

func (*vectorKernel) recode(z *residueRows, weights *weightRow, how *sorting) {
	residueKernels[how.bits](z, weights, &how.carries)
}

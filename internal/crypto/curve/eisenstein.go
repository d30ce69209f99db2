package curve

// Multiplying a point by ω, a cube root of one modulo the order, only scales
// its x. So a weight is split as a + bω with halves of 127 bits (GLV), and that
// Eisenstein integer is written in base 8. Of its 63 nonzero digits only 11
// need a point addition or the point itself: the rest follow by the six units
// ±1, ±ω, ±ω². A term costs 10 additions for its table and 43 for its digits.
var eisensteinRecoding = recoding{
	digitBits: 3,
	additions: func(length int) int { return tableAdditions + min(length, halfBits)/3 + 1 },
	spread:    spreadEisenstein,
}

const (
	// tableAdditions is the cost of a table, its rotations included.
	tableAdditions = 14
	tableOrbits    = 11

	// The halves are recoded in three pieces that each fit a machine word.
	pieceDigits = 15
	pieceBits   = 3 * pieceDigits
	maxDigits   = 3 * pieceDigits
)

// An eisenstein is the integer a + bω, where ω² = -1 - ω.
type eisenstein struct{ a, b int64 }

func (e eisenstein) plus(f eisenstein) eisenstein { return eisenstein{e.a + f.a, e.b + f.b} }
func (e eisenstein) norm() int64                  { return e.a*e.a - e.a*e.b + e.b*e.b }
func (e eisenstein) residue() int64               { return e.a&7 | e.b&7<<3 }

// A multiple is ±ω^rotation times the representative of an orbit.
type multiple struct {
	orbit, rotation int
	sign            ref
}

// multiples lists the six unit multiples of an orbit.
func multiples(orbit int) (all [6]multiple) {
	for i := range all {
		all[i] = multiple{orbit, i / 2, ref(i % 2)}
	}
	return all
}

// A tablePlan says how to build the table of a point, and how to read it.
type tablePlan struct {
	orbits []eisenstein
	// rounds[i] lists, for each new orbit, two multiples from earlier rounds that add up to it.
	rounds    [][][2]multiple
	digits    [64]eisenstein // By residue: its smallest member.
	multiples [64]multiple   // By residue: where the table holds that digit.
}

var plan = newTablePlan()

func (t *tablePlan) value(m multiple) eisenstein {
	e := t.orbits[m.orbit]
	for range m.rotation {
		e = eisenstein{-e.b, e.a - e.b}
	}
	if m.sign == negated {
		e = eisenstein{-e.a, -e.b}
	}
	return e
}

// adopt makes e an orbit if it is the smallest member of a residue that has no digit yet.
func (t *tablePlan) adopt(e eisenstein) bool {
	if e.residue() == 0 || t.digits[e.residue()] != (eisenstein{}) {
		return false
	}
	for _, step := range [...]eisenstein{{8, 0}, {-8, 0}, {0, 8}, {0, -8}, {8, 8}, {-8, -8}} {
		if e.plus(step).norm() < e.norm() {
			return false
		}
	}
	t.orbits = append(t.orbits, e)
	for _, m := range multiples(len(t.orbits) - 1) {
		digit := t.value(m)
		t.digits[digit.residue()], t.multiples[digit.residue()] = digit, m
	}
	return true
}

// newTablePlan finds the orbits breadth first, without doubling any point.
func newTablePlan() *tablePlan {
	t := new(tablePlan)
	t.adopt(eisenstein{1, 0})
	for len(t.orbits) < tableOrbits {
		var round [][2]multiple
		for known, i := len(t.orbits), 0; i < known*known; i++ {
			first := multiple{orbit: i / known}
			for _, second := range multiples(i % known) {
				if first != second && t.adopt(t.value(first).plus(t.value(second))) {
					round = append(round, [2]multiple{first, second})
				}
			}
		}
		t.rounds = append(t.rounds, round)
	}
	return t
}

// buildTables appends the multiples of all terms to the pool. It returns, by
// residue, where the first term's multiple is; the other terms' follow it.
func (b *evaluation) buildTables() (byResidue [64]ref) {
	terms := len(b.weights)
	var rows [tableOrbits][3]ref
	find := func(m multiple) ref { return rows[m.orbit][m.rotation] | m.sign }

	orbit := 0
	addRows := func(orbits int) {
		count, end := orbits*terms, len(b.pool)
		b.rotateLast(count)
		for i := range orbits {
			at := end - count + i*terms
			rows[orbit] = [3]ref{refTo(at), refTo(at + count), refTo(at + 2*count)}
			orbit++
		}
	}
	addRows(1)
	for _, round := range plan.rounds {
		b.pairs = resized(b.pairs, len(round)*terms)
		for i, step := range round {
			first, second := find(step[0]), find(step[1])
			for term := range terms {
				b.pairs[i*terms+term] = pair{first + refTo(term), second + refTo(term)}
			}
		}
		b.addPairs()
		addRows(len(round))
	}
	for residue, m := range plan.multiples {
		byResidue[residue] = find(m)
	}
	return byResidue
}

// A remainder is what is left of a term's weight while its digits are taken.
type remainder struct {
	rest   eisenstein
	pieces [3]eisenstein
	ref    ref // The term's place in a table row, and its sign.
}

func spreadEisenstein(b *evaluation) {
	table := b.buildTables()
	b.remainders = resized(b.remainders, len(b.weights))
	for term := range b.remainders {
		w, r := &b.weights[term], &b.remainders[term]
		x, y := split(&w.size)
		r.rest, r.ref = eisenstein{}, refTo(term)|w.sign
		r.pieces[0].a, r.pieces[1].a, r.pieces[2].a = x.pieces()
		r.pieces[0].b, r.pieces[1].b, r.pieces[2].b = y.pieces()
	}
	for i := range b.jobs {
		j := &b.jobs[i]
		lists, remainders := b.openJob(j, maxDigits, 1), b.remainders[j.from:j.to]
		for position := range lists {
			if position%pieceDigits == 0 {
				for term := range remainders {
					r := &remainders[term]
					r.rest = r.rest.plus(r.pieces[position/pieceDigits])
				}
			}
			l := &lists[position]
			taken, more := takeDigits(b.refs[l.start+l.length:], remainders, &table)
			l.length += taken
			if !more && position >= maxDigits-pieceDigits {
				j.listCount = position + 1
				b.trimJob(j)
				break
			}
		}
	}
}

// takeDigits takes one digit from each remainder and writes the refs of the
// nonzero ones to out. It does not branch on digits, which are random.
func takeDigits(out []ref, remainders []remainder, table *[64]ref) (taken uint32, more bool) {
	digits := &plan.digits
	var left int64
	for i := range remainders {
		r := &remainders[i]
		residue := r.rest.residue()
		out[taken] = (table[residue] + r.ref&^negated) ^ r.ref&negated
		taken += uint32(residue+63) >> 6
		a, b := (r.rest.a-digits[residue].a)>>3, (r.rest.b-digits[residue].b)>>3
		r.rest = eisenstein{a, b}
		left |= a | b
	}
	return taken, left != 0
}

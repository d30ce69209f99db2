package curve

import "slices"

// Multiplying a point by ω, a cube root of one modulo the order, only scales
// its x. So a weight is split as a + bω with halves of 127 bits (GLV), and that
// Eisenstein integer is written in base 8, 16 or 32. The six units ±1, ±ω, ±ω² are almost
// free, so the digits count only up to a unit: the 63 of base 8 fall into 11 such orbits.

// An eisenstein is the integer a + bω, where ω² = -1 - ω.
type eisenstein struct{ a, b int64 }

func (e eisenstein) plus(f eisenstein) eisenstein  { return eisenstein{e.a + f.a, e.b + f.b} }
func (e eisenstein) minus(f eisenstein) eisenstein { return eisenstein{e.a - f.a, e.b - f.b} }
func (e eisenstein) norm() int64                   { return e.a*e.a - e.a*e.b + e.b*e.b }

// halved returns e/2^times, which must be whole.
func (e eisenstein) halved(times int) eisenstein {
	return eisenstein{e.a >> (times & 63), e.b >> (times & 63)}
}

// A unit is ±ω^rotation.
type unit struct {
	rotation uint8
	sign     uint8 // It is negated or 0.
}

var units = [...]unit{{0, 0}, {0, 1}, {1, 0}, {1, 1}, {2, 0}, {2, 1}}

func (u unit) times(e eisenstein) eisenstein {
	for range u.rotation {
		e = eisenstein{-e.b, e.a - e.b}
	}
	if u.sign != 0 {
		e = eisenstein{-e.a, -e.b}
	}
	return e
}

// in returns where u times the first point of a row is, if the two rotations of the
// row follow it at the given distance.
func (u unit) in(distance int) ref { return refTo(int(u.rotation)*distance) | ref(u.sign) }

// A multiple is a unit times the representative of an orbit.
type multiple struct {
	orbit uint8
	unit
}

// A residue has the smallest Eisenstein integer of one class modulo a base, as a + bω and as a multiple.
type residue struct {
	a, b int8
	multiple
	// row is where a table has the digit: see [evaluation.buildTables].
	row     uint8
	nonzero uint8
	_       uint8 // It makes the size a power of two.
}

// A digitSet has the digits of base 2^bits.
type digitSet struct {
	bits     int
	orbits   []eisenstein
	residues [maxResidues]residue // by the low bits of a, and above them those of b
	// rounds[i] lists, for each new orbit, two multiples from earlier rounds that add up to it.
	rounds [][][2]multiple
	// sparse has each orbit as few units times powers of two.
	sparse [][]shiftedUnit
}

const maxResidues = 1 << 10

var octal, hexadecimal = newDigitSet(3), newDigitSet(4)

// count returns how many buckets a position has.
func (s *digitSet) count() int {
	if s == nil {
		return 1
	}
	return len(s.orbits)
}

func (s *digitSet) residueOf(e eisenstein) *residue {
	shift := s.bits & 7
	return &s.residues[e.a&(1<<shift-1)|e.b&(1<<shift-1)<<shift]
}

func (s *digitSet) value(m multiple) eisenstein { return m.times(s.orbits[m.orbit]) }

// adopt makes e an orbit if it is the smallest member of a residue that has no digit yet.
func (s *digitSet) adopt(e eisenstein) bool {
	if r := s.residueOf(e); r == &s.residues[0] || r.nonzero != 0 {
		return false
	}
	for _, u := range units {
		if e.plus(u.times(eisenstein{1 << s.bits, 0})).norm() < e.norm() {
			return false
		}
	}
	for _, u := range units {
		d := u.times(e)
		*s.residueOf(d) = residue{a: int8(d.a), b: int8(d.b), multiple: multiple{uint8(len(s.orbits)), u}, nonzero: 1}
	}
	s.orbits, s.sparse = append(s.orbits, e), append(s.sparse, sparseForm(e, 0))
	return true
}

// newDigitSet finds the orbits breadth first, without doubling any point.
func newDigitSet(bits int) *digitSet {
	s := &digitSet{bits: bits}
	s.adopt(eisenstein{1, 0})
	for {
		var round [][2]multiple
		for known, i := len(s.orbits), 0; i < known*known; i++ {
			for _, u := range units {
				first, second := multiple{orbit: uint8(i / known)}, multiple{uint8(i % known), u}
				if first != second && s.adopt(s.value(first).plus(s.value(second))) {
					round = append(round, [2]multiple{first, second})
				}
			}
		}
		if round == nil {
			break
		}
		s.rounds = append(s.rounds, round)
	}
	for i := range s.residues {
		s.residues[i].row = uint8(s.row(s.residues[i].multiple))
	}
	return s
}

// row returns where a table has a multiple. It has the orbits of each round in turn,
// followed by their rotations.
func (s *digitSet) row(m multiple) int {
	earlier, count := 0, 1
	for i := 0; int(m.orbit) >= earlier+count; i++ {
		earlier, count = earlier+count, len(s.rounds[i])
	}
	return 2*earlier + int(m.orbit) + int(m.rotation)*count
}

// A choice is what a residue means to one evaluation.
type choice struct {
	digit   digit // of the first term, at the lowest position
	a, b    int16
	nonzero uint32
}

// choose readies b for recodeWindows. place gives each nonzero residue's digit.
func (s *digitSet) choose(b *evaluation, place func(*residue) digit) {
	for i := 1; i < 1<<(2*s.bits); i++ {
		r := &s.residues[i]
		b.choices[i] = choice{place(r), int16(r.a), int16(r.b), 1}
	}
}

// recodeWindows writes a weight in base 2^digitBits.
func recodeWindows(b *evaluation, w *weight, first ref) (height int) {
	bits, step := b.recoding.digitBits, digitOf(b.recoding.orbits.count(), 0)
	n, perPiece := len(b.digits), pieceBits/bits
	digits, at := resized(b.digits, n+3*perPiece), digitOf(0, first)
	var rest eisenstein
	pieces, count := splitInPieces(w)
	for i, piece := range pieces[:count] {
		rest = rest.plus(piece)
		positions := perPiece
		if i == count-1 {
			positions = -1
		}
		var taken int
		rest, taken, positions = takeDigits(digits[n:], &b.choices, rest, uint(bits), positions, at, step)
		n, height, at = n+taken, height+positions, at+step*digit(positions)
	}
	b.digits = digits[:n]
	return height
}

// takeDigits writes the nonzero digits of the lowest positions of e, or with -1 of all.
// It does not branch on digits, which are random.
func takeDigits(out []digit, choices *[256]choice, e eisenstein, bits uint, positions int, at, step digit) (rest eisenstein, taken, done int) {
	a, b, bits := e.a, e.b, bits&7
	mask := int64(1)<<bits - 1
	for ; done != positions && a|b != 0; done++ {
		c := &choices[uint8(a&mask|b&mask<<bits)]
		out[taken] = c.digit + at
		a, b, at, taken = (a-int64(c.a))>>bits, (b-int64(c.b))>>bits, at+step, taken+int(c.nonzero)
	}
	return eisenstein{a, b}, taken, max(done, positions)
}

// tableRecoding is Straus's method, for sums of few terms. A term costs 10 additions for its
// table of multiples, about 3 for their rotations, and one for each digit.
var tableRecoding = recoding{
	digitBits: octal.bits, termPoints: 1, tabulate: (*evaluation).buildTables, recode: recodeWindows,
	additions: func(terms, weightBits int) int { return terms * (len(octal.orbits) + 2 + octal.positions(weightBits)) },
}

// positions estimates how many digits a weight has.
func (s *digitSet) positions(weightBits int) int { return min(weightBits, halfBits)/s.bits + 1 }

// buildTables appends the multiples of all terms to the pool, a row for each.
func (b *evaluation) buildTables() {
	terms := len(b.weights)
	octal.choose(b, func(r *residue) digit { return digitOf(0, refTo(int(r.row)*terms)|ref(r.sign)) })
	b.rotateLast(terms)
	for _, round := range octal.rounds {
		b.pairs = resized(b.pairs, len(round)*terms)
		for i, step := range round {
			first, second := refTo(1+octal.row(step[0])*terms), refTo(1+octal.row(step[1])*terms)|ref(step[1].sign)
			for term := range terms {
				b.pairs[i*terms+term] = pairOf(first+refTo(term), second+refTo(term))
			}
		}
		b.addPairs()
		b.rotateLast(len(round) * terms)
	}
}

// A shiftedUnit is a unit times 2^shift.
type shiftedUnit struct {
	unit
	shift int
}

// sparseForm returns the fewest shifted units that add up to e·2^shift.
func sparseForm(e eisenstein, shift int) (best []shiftedUnit) {
	for (e.a|e.b)&1 == 0 {
		e, shift = e.halved(1), shift+1
	}
	for _, u := range units {
		if u.times(eisenstein{1, 0}) == e {
			return []shiftedUnit{{u, shift}}
		}
	}
	for _, u := range units {
		if rest := e.minus(u.times(eisenstein{1, 0})); (rest.a|rest.b)&1 == 0 {
			if form := sparseForm(rest, shift); best == nil || len(form) < len(best)-1 {
				best = slices.Insert(form, 0, shiftedUnit{u, shift})
			}
		}
	}
	return best
}

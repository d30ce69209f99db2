package curve

import (
	"math"
	"sync"
)

// A sorting has the lists of one position: one for each orbit of digits. An orbit is the sum of two earlier
// ones times units, so its total joins their lists, and that of the first is the value of the whole.
type sorting struct {
	bits    int
	lists   []sortedList
	digits  [maxResidues]join // by residue
	carries carries
}

type sortedList struct {
	level uint8 // Lower levels are added up first.
	joins [2]join
}

// maxLevels bounds a sorting's levels.
const maxLevels = 8

// A join puts a point, times a unit, into a list.
type join struct{ list, unit uint8 }

// sortings are by a digit's bits.
var sortings = [...]func() *sorting{3: lazySorting(3), 4: lazySorting(4), 5: lazySorting(5)}

func lazySorting(bits int) func() *sorting {
	return sync.OnceValue(func() *sorting { return newSorting(newDigitSet(bits)) })
}

func newSorting(set *digitSet) *sorting {
	s := &sorting{bits: set.bits, lists: []sortedList{{level: uint8(len(set.rounds))}}}
	// The last two levels have one list each, so few sums leave their lanes idle.
	loads := append([]int{8, 8}, make([]int, len(set.orbits))...)
	for i, round := range set.rounds {
		known := len(s.lists)
		for _, e := range set.orbits[known:][:len(round)] {
			s.lists = append(s.lists, sortedList{uint8(len(set.rounds) - 1 - i), lightestJoins(set, e, loads[:known])})
		}
	}
	base := 1 << set.bits
	for i, r := range set.residues[:base*base] {
		a, b := i%base, i/base
		s.digits[i] = join{r.orbit, r.code()}
		s.carries[0][b] |= uint32((a-int(r.a))/base) << a
		s.carries[1][b] |= uint32((b-int(r.b))/base) << a
	}
	return s
}

// lightestJoins writes e as two multiples of the orbits that have the least loads, and adds to those.
func lightestJoins(set *digitSet, e eisenstein, loads []int) (best [2]join) {
	least := math.MaxInt
	for i := range loads {
		for _, u := range units {
			rest := e.minus(u.times(set.orbits[i]))
			r := set.residueOf(rest)
			j := int(r.orbit)
			// The same point twice would need a doubling.
			if j < len(loads) && set.value(r.multiple) == rest && (j != i || r.unit != u) && loads[i]+loads[j] < least {
				best, least = [2]join{{uint8(i), u.code()}, {r.orbit, r.code()}}, loads[i]+loads[j]
			}
		}
	}
	loads[best[0].list]++
	loads[best[1].list]++
	return best
}

// sortingFor returns the quickest sorting for a sum without fixed-base tables (journal/rakes.md).
func sortingFor(terms int) *sorting {
	switch {
	case terms < 170:
		return sortings[3]()
	case terms < 650:
		return sortings[4]()
	}
	return sortings[5]()
}

// maxHeight is the most octal digits that a weight has.
const maxHeight = 44

// A weightRow has eight weights in pieces: the a's of the first piece, its b's, and so on.
type weightRow [3][2][lanes]int64

func (r *weightRow) set(lane int, pieces *[3]eisenstein) {
	for i, piece := range pieces {
		r[i][0][lane], r[i][1][lane] = piece.a, piece.b
	}
}

func (r *weightRow) setHalf(half int, lane uint, x wrapped) {
	const mask = 1<<pieceBits - 1
	r[0][half][lane] = int64(x.lo & mask)
	r[1][half][lane] = int64((x.lo>>pieceBits | x.hi<<(64-pieceBits)) & mask)
	r[2][half][lane] = int64(x.hi) >> (2*pieceBits - 64)
}

// residueRows are the digits of eight weights, the lowest first, each as its index among a digitSet's residues.
type residueRows [maxHeight][lanes]uint16

// carries say whether a digit carries into the next position's a, and into its b. A residue's b
// picks the word, and its a the bit.
type carries [2][32]uint32

func (*plainKernel) recode(z *residueRows, weights *weightRow, how *sorting) {
	bits := uint(how.bits) & 7
	mask, perPiece := int64(1)<<bits-1, pieceBits/how.bits
	for lane := range lanes {
		var a, b int64
		rows := z[:positionsFor(halfBits, how.bits)]
		for piece := range weights {
			a, b = a+weights[piece][0][lane], b+weights[piece][1][lane]
			for i := piece * perPiece; i < min((piece+1)*perPiece, len(rows)); i++ {
				x, y := a&mask&31, b&mask&31
				rows[i][lane] = uint16(x | y<<bits)
				a, b = a>>bits+int64(how.carries[0][y]>>x&1), b>>bits+int64(how.carries[1][y]>>x&1)
			}
		}
	}
}

// positionsFor returns how many digits are enough for halves of the given length.
func positionsFor(length, digitBits int) int { return (length+2)/digitBits + 1 }

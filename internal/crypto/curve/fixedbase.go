package curve

import "slices"

// A FixedBase is a fixed-base table. It holds a point times 2^i for each position i of a digit, as far as the difference of two page digests
// reaches. Products with fixed-base tables need no doubling and no further table, and all their digits are sorted together.
// Making one costs about what three products save.
type FixedBase []Point

// A Pitch is how many bits lie between a fixed-base table's teeth.
type Pitch int

const (
	// Fine suits a sum of a few terms. A term takes 35 additions, and the sum 10 more.
	Fine Pitch = 3
	// Coarse suits a sum of over twenty. A term takes 21 additions, and the sum 170 more.
	Coarse Pitch = 5
)

// fixedBaseBits is a multiple of each Pitch. One more tooth takes the last digit's carry.
const fixedBaseBits = 105

// Teeth returns the length of a FixedBase.
func (p Pitch) Teeth() int { return fixedBaseBits/int(p) + 1 }

// FixedBaseSum stands for Start + Σ Scalars[i]·FixedBases[i]. The slices have equal lengths, and the fixed-base tables one Pitch.
type FixedBaseSum struct {
	Start      Point
	FixedBases []FixedBase
	Scalars    []Scalar
}

// AppendFixedBases appends a FixedBase of each point.
func AppendFixedBases(fixedBases []FixedBase, points []Point, pitch Pitch) []FixedBase {
	withWorkspace(0, func(w *workspace) { fixedBases = w.appendFixedBases(fixedBases, points, pitch) })
	return fixedBases
}

// FixedBaseSums sets out[i] to the value of sums[i]. Neighbouring sums with the same scalars and
// Pitch share their plan.
func FixedBaseSums(out []Point, sums []FixedBaseSum) {
	withWorkspace(termsOf(sums, func(s *FixedBaseSum) int { return len(s.Scalars) }), func(w *workspace) { w.fixedBaseSums(out, sums) })
}

func (w *workspace) appendFixedBases(fixedBases []FixedBase, points []Point, pitch Pitch) []FixedBase {
	for some := range slices.Chunk(points, lanes) {
		for _, p := range some {
			r := make(FixedBase, pitch.Teeth())
			r[0], fixedBases = p, append(fixedBases, r)
		}
		w.binary.kernel.fillFixedBases(fixedBases[len(fixedBases)-len(some):], pitch)
	}
	return fixedBases
}

func (k *plainKernel) fillFixedBases(fixedBases []FixedBase, pitch Pitch) {
	k.sums = k.sums[:0]
	for _, r := range fixedBases {
		k.registers[0].FromAffine(&r[0])
		for range r[1:] {
			for range pitch {
				k.double(&k.registers[0])
			}
			k.sums = append(k.sums, k.registers[0])
		}
	}
	each := pitch.Teeth() - 1
	k.affine(k.sums, func(i int) *Point { return &fixedBases[i/each][1+i%each] })
}

func (w *workspace) fixedBaseSums(out []Point, all []FixedBaseSum) {
	w.begin(len(all))
	w.eachRun(out, func(i int) []Scalar { return all[i].Scalars }, func(index, columns int) {
		sums := all[index:][:columns]
		if w.sorter.addFixedBase(out, index, sums) {
			return
		}
		plain := make([]Sum, columns)
		for i, sum := range sums {
			plain[i] = Sum{Start: sum.Start, Scalars: sum.Scalars}
			for _, r := range sum.FixedBases {
				plain[i].Points = append(plain[i].Points, r[0])
			}
		}
		w.addRun(out, index, plain)
	})
}

// addFixedBase is add for fixed-base tables. It does nothing, and reports that, unless they have one Pitch and a tooth for every digit.
func (s *sorter) addFixedBase(out []Point, index int, sums []FixedBaseSum) bool {
	scalars := sums[0].Scalars
	if len(scalars) == 0 || len(scalars) > maxSortedTerms {
		return false
	}
	how, teeth := sortings[Fine](), Fine.Teeth()
	if len(sums[0].FixedBases[0]) != teeth {
		how, teeth = sortings[Coarse](), Coarse.Teeth()
	}
	sum := s.split(how, index, scalars)
	sum.positions, sum.termStep, sum.toothStep = 1, placeOf(1, 0), placeOf(0, 1)
	for column := range sums {
		if sum.digits > teeth || slices.ContainsFunc(sums[column].FixedBases, func(r FixedBase) bool { return len(r) != teeth }) {
			return false
		}
	}
	for column := range sums {
		c := &s.columns[column]
		for _, r := range sums[column].FixedBases {
			c.blocks = append(c.blocks, &r[0])
		}
		c.starts = append(c.starts, sums[column].Start)
	}
	s.endSum(out, sum)
	return true
}

package curve

import "slices"

// A Rake holds a point times 2^i for each position i of a digit, as far as the difference of two page digests
// reaches. Products with rakes need no doubling and no table, and all their digits are sorted together.
// Making one costs about what three products save.
type Rake []Point

// A Pitch is how many bits lie between a rake's teeth.
type Pitch int

const (
	// Fine suits a sum of a few terms. A term takes 35 additions, and the sum 10 more.
	Fine Pitch = 3
	// Coarse suits a sum of over twenty. A term takes 21 additions, and the sum 170 more.
	Coarse Pitch = 5
)

// rakeBits is a multiple of each Pitch. One more tooth takes the last digit's carry.
const rakeBits = 105

// Teeth returns the length of a Rake.
func (p Pitch) Teeth() int { return rakeBits/int(p) + 1 }

// RakeSum stands for Start + Σ Scalars[i]·Rakes[i]. The slices have equal lengths, and the rakes one Pitch.
type RakeSum struct {
	Start   Point
	Rakes   []Rake
	Scalars []Scalar
}

// AppendRakes appends a Rake of each point.
func AppendRakes(rakes []Rake, points []Point, pitch Pitch) []Rake {
	withWorkspace(0, func(w *workspace) { rakes = w.appendRakes(rakes, points, pitch) })
	return rakes
}

// RakeSums sets out[i] to the value of sums[i]. Neighbouring sums with the same scalars and
// Pitch share their plan.
func RakeSums(out []Point, sums []RakeSum) {
	withWorkspace(termsOf(sums, func(s *RakeSum) int { return len(s.Scalars) }), func(w *workspace) { w.rakeSums(out, sums) })
}

func (w *workspace) appendRakes(rakes []Rake, points []Point, pitch Pitch) []Rake {
	for some := range slices.Chunk(points, lanes) {
		for _, p := range some {
			r := make(Rake, pitch.Teeth())
			r[0], rakes = p, append(rakes, r)
		}
		w.binary.kernel.fillRakes(rakes[len(rakes)-len(some):], pitch)
	}
	return rakes
}

func (k *plainKernel) fillRakes(rakes []Rake, pitch Pitch) {
	k.sums = k.sums[:0]
	for _, r := range rakes {
		k.registers[0].FromAffine(&r[0])
		for range r[1:] {
			for range pitch {
				k.double(&k.registers[0])
			}
			k.sums = append(k.sums, k.registers[0])
		}
	}
	each := pitch.Teeth() - 1
	k.affine(k.sums, func(i int) *Point { return &rakes[i/each][1+i%each] })
}

func (w *workspace) rakeSums(out []Point, all []RakeSum) {
	w.begin(len(all))
	w.eachRun(out, func(i int) []Scalar { return all[i].Scalars }, func(index, columns int) {
		sums := all[index:][:columns]
		if w.sorter.addRaked(out, index, sums) {
			return
		}
		plain := make([]Sum, columns)
		for i, sum := range sums {
			plain[i] = Sum{Start: sum.Start, Scalars: sum.Scalars}
			for _, r := range sum.Rakes {
				plain[i].Points = append(plain[i].Points, r[0])
			}
		}
		w.addRun(out, index, plain)
	})
}

// addRaked is add for rakes. It does nothing, and reports that, unless they have one Pitch and a tooth for every digit.
func (s *sorter) addRaked(out []Point, index int, sums []RakeSum) bool {
	scalars := sums[0].Scalars
	if len(scalars) == 0 || len(scalars) > maxSortedTerms {
		return false
	}
	how, teeth := sortings[Fine](), Fine.Teeth()
	if len(sums[0].Rakes[0]) != teeth {
		how, teeth = sortings[Coarse](), Coarse.Teeth()
	}
	sum := s.split(how, index, scalars)
	sum.positions, sum.termStep, sum.toothStep = 1, placeOf(1, 0), placeOf(0, 1)
	for column := range sums {
		if sum.digits > teeth || slices.ContainsFunc(sums[column].Rakes, func(r Rake) bool { return len(r) != teeth }) {
			return false
		}
	}
	for column := range sums {
		c := &s.columns[column]
		for _, r := range sums[column].Rakes {
			c.blocks = append(c.blocks, &r[0])
		}
		c.starts = append(c.starts, sums[column].Start)
	}
	s.endSum(out, sum)
	return true
}

package main

import "math/big"

// These kernels work in Fp12 = Fp2[w]/(w^6 - ξ), where Fp2 = Fp[i]/(i^2 + 1) and
// ξ = 9 + i. Their types are declared in ../pairing_amd64.go.
var towerKernels = []kernel{
	// These have an element in each lane. Each makes one coefficient, which keeps the code in the instruction cache.
	{"twist", []string{"z *quadratic", "x *quadratic"}, "sets z to ξ·x.", twist},
	{
		"blockCoefficient", []string{"z *quadratic", "x *[blockTerms]quadratic", "monomials *vector"},
		"sets z to the sum of each x[j] times lane j of monomials.", blockCoefficient,
	},
	{
		"productCoefficient", []string{"z *quadratic", "x *[6]quadratic", "y *[6]quadratic"},
		"sets z to the sum of x[5-j]·y[j].", productCoefficient,
	},
	// These have one element, with a coefficient in each lane.
	{"multiplySpread", []string{"z *spread", "y *spread"}, "multiplies z by y, which is not z.", multiplySpread},
	{"squareSpread", []string{"z *spread"}, "squares z.", squareSpread},
	{"squareCyclotomic", []string{"z *spread"}, "squares z, whose order divides p^4 - p^2 + 1.", squareCyclotomic},
	{"conjugateSpread", []string{"z *spread"}, "replaces w by -w in z, which is then good only as the y of multiplySpread.", conjugateSpread},
}

const (
	blockTerms   = 5 // as in ../pairing_amd64.go
	coefficients = 6
)

// A quadratic is an element of Fp2.
type quadratic struct{ re, im *element }

func (p *program) loadQuadratic(a address, index int, bound float64) quadratic {
	a = a.plus(2 * index * elementBytes)
	return quadratic{p.loadElement(a, bound), p.loadElement(a.plus(elementBytes), bound)}
}

func (p *program) storeQuadratic(a address, x quadratic, bound float64) {
	p.storeElement(a, x.re, bound)
	p.storeElement(a.plus(elementBytes), x.im, bound)
}

func (x quadratic) each(f func(*element) *element) quadratic { return quadratic{f(x.re), f(x.im)} }

// addQuadratic returns (re + im·i) + x·y.
func (p *program) addQuadratic(re, im product, x, y quadratic) (product, product) {
	return p.addProduct(p.addProduct(re, x.re, y.re), x.im, p.negated(y.im)),
		p.addProduct(p.addProduct(im, x.re, y.im), x.im, y.re)
}

func (p *program) reduceQuadratic(re, im product) quadratic {
	return quadratic{p.reduce(re), p.reduce(im)}
}

func twist(p *program) {
	x, nine := p.loadQuadratic(param(1), 0, productBound), p.residue(new(big.Int).Lsh(big.NewInt(9), 260))
	p.storeQuadratic(param(0), p.reduceQuadratic(p.addQuadratic(product{}, product{}, quadratic{nine, p.one()}, x)), productBound)
}

func blockCoefficient(p *program) {
	var re, im product
	for j := range blockTerms {
		x := p.loadQuadratic(param(1), j, productBound)
		limb := eachLimb(func(i int) *value { return p.input(param(2).plus(i*vectorBytes+8*j).String(), true) })
		monomial := newElement(limb, productBound, 1)
		re, im = p.addProduct(re, x.re, monomial), p.addProduct(im, x.im, monomial)
	}
	p.storeQuadratic(param(0), p.reduceQuadratic(re, im), productBound)
}

func productCoefficient(p *program) {
	var re, im product
	for j := range coefficients {
		re, im = p.addQuadratic(re, im, p.loadQuadratic(param(1), 5-j, productBound), p.loadQuadratic(param(2), j, productBound))
	}
	p.storeQuadratic(param(0), p.reduceQuadratic(re, im), productBound)
}

// spreadProduct returns, for each k, the sum of x[i]·y[j] over the powers w^(i+j) that are w^k or ξ·w^k. For each such
// product, kind picks which of ys it takes, or leaves it out with -1. The last two lanes are zero, and stay so.
func (p *program) spreadProduct(x quadratic, ys [2]quadratic, kind func(i, j int) int) quadratic {
	nine := x.each(func(e *element) *element { return p.plus(p.shifted(e, 3), e) })
	twisted := quadratic{p.minus(nine.re, x.im), p.plus(nine.im, x.re)}.each(p.normal)
	var places [][2][lanes]uint64 // for each step, those in x and in y
	for k := range coefficients {
		step := 0
		for j := range coefficients {
			i := (k - j + coefficients) % coefficients
			if kind(i, j) < 0 {
				continue
			}
			if step == len(places) {
				zeros := [lanes]uint64{7, 7, 7, 7, 7, 7, 7, 7}
				places = append(places, [2][lanes]uint64{zeros, zeros})
			}
			places[step][0][k], places[step][1][k] = uint64(i+(i+j)/coefficients*lanes), uint64(j+kind(i, j)*lanes)
			step++
		}
	}
	var re, im product
	for _, step := range places {
		re, im = p.addQuadratic(re, im, p.pick(step[0], x, twisted), p.pick(step[1], ys[0], ys[1]))
		p.nextStage()
	}
	return p.reduceQuadratic(re, im)
}

// pick returns the lanes at some places among those of first and then of second, which are both normal.
func (p *program) pick(places [lanes]uint64, first, second quadratic) quadratic {
	index := p.input(p.data.place(places[:]...), false)
	pick := func(a, b *element) *element {
		return newElement(eachLimb(func(i int) *value {
			if a == b {
				return p.shuffle("VPERMQ", index, a.limb[i])
			}
			return p.emit(instruction{
				text: "VPERMI2Q {2}, {1}, {r}", args: []*value{index, a.limb[i], b.limb[i]}, unit: shifter, latency: 5, inPlace: true, foldLast: true,
			})
		}), max(a.bound, b.bound), 1)
	}
	return quadratic{pick(first.re, second.re), pick(first.im, second.im)}
}

func (p *program) storeSpread(x quadratic) {
	p.storeQuadratic(param(0), x.each(p.nearlyReduced), loadedBound)
}

func multiplySpread(p *program) {
	y := p.loadQuadratic(param(1), 0, productBound)
	p.storeSpread(p.spreadProduct(p.loadQuadratic(param(0), 0, loadedBound), [2]quadratic{y, y}, func(_, _ int) int { return 0 }))
}

func squareSpread(p *program) {
	x := p.loadQuadratic(param(0), 0, loadedBound)
	twice := x.each(func(e *element) *element { return p.normal(p.plus(e, e)) })
	p.storeSpread(p.spreadProduct(x, [2]quadratic{x, twice}, func(i, j int) int { return max(-1, min(1, j-i)) }))
}

// squareCyclotomic is Granger and Scott's formula. Over Fp4 = Fp2[w^3] an element has three coefficients, and only their own squares are needed.
func squareCyclotomic(p *program) {
	x := p.loadQuadratic(param(0), 0, loadedBound)
	thrice := x.each(func(e *element) *element { return p.normal(p.thrice(e)) })
	z := p.spreadProduct(x, [2]quadratic{thrice, thrice}, func(i, j int) int { return -min(1, (i+2*j)%3) })
	rest := x.each(func(e *element) *element { return p.choose(p.oddLanes(), p.plus(e, e), p.negated(p.plus(e, e))) })
	p.storeSpread(quadratic{p.plus(z.re, rest.re), p.plus(z.im, rest.im)})
}

func conjugateSpread(p *program) {
	x := p.loadQuadratic(param(0), 0, loadedBound)
	p.storeQuadratic(param(0), x.each(func(e *element) *element { return p.choose(p.oddLanes(), p.negated(e), e) }), productBound)
}

func (p *program) oddLanes() *value { return p.lanesOf(0xaa) }

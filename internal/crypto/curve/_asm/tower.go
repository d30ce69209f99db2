package main

import "math/big"

// These kernels work in Fp12 = Fp2[w]/(w^6 - ξ), where Fp2 = Fp[i]/(i^2 + 1) and
// ξ = 9 + i. Each makes one coefficient, which keeps the code in the instruction
// cache. Their types are declared in ../pairing_amd64.go.
var towerKernels = []kernel{
	{"twist", []string{"z *quadratic", "x *quadratic"}, "sets z to ξ·x.", twist},
	{
		"evaluateLines", []string{"z *[2]quadratic", "line *[2]quadratic", "at *[2]vector"},
		"multiplies each of a line's coefficients by its factor.", evaluateLines,
	},
	{
		"lineCoefficient", []string{"z *quadratic", "x *[4]quadratic", "line *[2]quadratic"},
		"sets z to x[3] + x[2]·line[0] + x[0]·line[1].", lineCoefficient,
	},
	{
		"productCoefficient", []string{"z *quadratic", "x *[6]quadratic", "y *[6]quadratic"},
		"sets z to the sum of x[5-j]·y[j].", productCoefficient,
	},
}

// A quadratic is an element of Fp2.
type quadratic struct{ re, im *element }

func (p *program) loadQuadratic(a address, index int) quadratic {
	a = a.plus(2 * index * elementBytes)
	return quadratic{p.loadElement(a, productBound), p.loadElement(a.plus(elementBytes), productBound)}
}

func (p *program) storeQuadratic(a address, index int, re, im product) {
	a = a.plus(2 * index * elementBytes)
	p.storeElement(a, p.reduce(re), productBound)
	p.storeElement(a.plus(elementBytes), p.reduce(im), productBound)
}

// addQuadratic returns (re + im·i) + x·y.
func (p *program) addQuadratic(re, im product, x, y quadratic) (product, product) {
	return p.addProduct(p.addProduct(re, x.re, y.re), x.im, p.negated(y.im)),
		p.addProduct(p.addProduct(im, x.re, y.im), x.im, y.re)
}

func twist(p *program) {
	x, nine := p.loadQuadratic(param(1), 0), p.residue(new(big.Int).Lsh(big.NewInt(9), 260))
	re, im := p.addQuadratic(product{}, product{}, quadratic{nine, p.one()}, x)
	p.storeQuadratic(param(0), 0, re, im)
}

func evaluateLines(p *program) {
	for i := range 2 {
		c, factor := p.loadQuadratic(param(1), i), p.loadElement(param(2).plus(i*elementBytes), productBound)
		p.storeQuadratic(param(0), i, p.addProduct(product{}, c.re, factor), p.addProduct(product{}, c.im, factor))
	}
}

func lineCoefficient(p *program) {
	x := p.loadQuadratic(param(1), 3)
	re, im := p.addProduct(product{}, x.re, p.one()), p.addProduct(product{}, x.im, p.one())
	re, im = p.addQuadratic(re, im, p.loadQuadratic(param(1), 2), p.loadQuadratic(param(2), 0))
	re, im = p.addQuadratic(re, im, p.loadQuadratic(param(1), 0), p.loadQuadratic(param(2), 1))
	p.storeQuadratic(param(0), 0, re, im)
}

func productCoefficient(p *program) {
	var re, im product
	for j := range 6 {
		re, im = p.addQuadratic(re, im, p.loadQuadratic(param(1), 5-j), p.loadQuadratic(param(2), j))
	}
	p.storeQuadratic(param(0), 0, re, im)
}

package edlanes

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// This file has the formulas of Hisil, Wong, Carter and Dawson, "Twisted Edwards Curves
// Revisited". They are complete: no pair of points on the curve is a special case.

// points are eight points in extended coordinates: (x/z, y/z), with xy = zt.
type points struct{ x, y, z, t elements }

// addends are eight points, in the form in which they are added.
type addends struct{ yPlusX, yMinusX, twiceZ, twiceDT elements }

var (
	identities = points{y: broadcast(one), z: broadcast(one)}
	noAddends  = addends{yPlusX: broadcast(one), yMinusX: broadcast(one), twiceZ: broadcast(small(2))}
)

func (p *points) set(lane int, from *edwards25519.Point) {
	x, y, z, t := from.ExtendedCoordinates()
	p.x.set(lane, x)
	p.y.set(lane, y)
	p.z.set(lane, z)
	p.t.set(lane, t)
}

func (p *points) get(lane int) *edwards25519.Point {
	x, y, z, t := p.x.get(lane), p.y.get(lane), p.z.get(lane), p.t.get(lane)
	point, err := new(edwards25519.Point).SetExtendedCoordinates(&x, &y, &z, &t)
	// All zeros would pass that test, and be equal to every point.
	if err != nil || z.Equal(new(field.Element)) == 1 {
		panic("edlanes: a sum has left the curve")
	}
	return point
}

func (a *addends) set(p *points) {
	addSub(&a.yPlusX, &a.yMinusX, &p.y, &p.x)
	addSub(&a.twiceZ, &a.twiceDT, &p.z, &p.z)
	mul(&a.twiceDT, &p.t, &twiceD)
}

// choose takes for each lane the multiple that its digit names.
func (a *addends) choose(multiples *[maxDigit + 1]addends, digits *[lanes]int8) {
	var chosen [maxDigit + 1]uint8
	var negative uint8
	for lane, digit := range digits {
		sign := digit >> 7
		chosen[(digit^sign)-sign] |= 1 << lane
		negative |= uint8(sign) & (1 << lane)
	}
	blend(a, multiples, &chosen, negative)
}

func (p *points) add(q *addends) {
	var a, b, c, d, e, f, g, h elements
	addSub(&b, &a, &p.y, &p.x)
	mul(&c, &p.t, &q.twiceDT)
	mul(&d, &p.z, &q.twiceZ)
	mul(&a, &a, &q.yMinusX)
	mul(&b, &b, &q.yPlusX)
	addSub(&g, &f, &d, &c)
	addSub(&h, &e, &b, &a)
	p.complete(&e, &f, &g, &h)
}

func (p *points) double() {
	var a, b, c, e, f, g, h, unused elements
	mul(&a, &p.x, &p.x)
	mul(&b, &p.y, &p.y)
	mul(&c, &p.z, &p.z)
	mul(&e, &p.x, &p.y)
	addSub(&h, &g, &b, &a)
	addSub(&c, &unused, &c, &c)
	addSub(&e, &unused, &e, &e)
	addSub(&unused, &f, &c, &g)
	p.complete(&e, &f, &g, &h)
}

// complete sets p to (e/g, h/f).
func (p *points) complete(e, f, g, h *elements) {
	mul(&p.z, f, g)
	mul(&p.x, e, f)
	mul(&p.y, g, h)
	mul(&p.t, e, h)
}

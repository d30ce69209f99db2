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

// A ratios is room for the point (e/g, h/f), with which an addition or a doubling ends.
// Callers keep one, since clearing it for each would take a tenth of their time.
type ratios struct{ e, f, g, h elements }

func (p *points) add(q *addends, r *ratios) {
	a, b, c, d := &p.x, &p.y, &p.t, &p.z
	addSub(b, a, &p.y, &p.x)
	mul(c, &p.t, &q.twiceDT)
	mul(d, &p.z, &q.twiceZ)
	mul(a, a, &q.yMinusX)
	mul(b, b, &q.yPlusX)
	addSub(&r.g, &r.f, d, c)
	addSub(&r.h, &r.e, b, a)
	p.complete(r)
}

func (p *points) double(r *ratios) {
	a, b, c, unused := &p.x, &p.y, &p.z, &p.t
	mul(&r.e, &p.x, &p.y)
	mul(a, &p.x, &p.x)
	mul(b, &p.y, &p.y)
	mul(c, &p.z, &p.z)
	addSub(&r.e, unused, &r.e, &r.e)
	addSub(&r.h, &r.g, b, a)
	addSub(c, unused, c, c)
	addSub(unused, &r.f, c, &r.g)
	p.complete(r)
}

func (p *points) complete(r *ratios) {
	mul(&p.z, &r.f, &r.g)
	mul(&p.x, &r.e, &r.f)
	mul(&p.y, &r.g, &r.h)
	mul(&p.t, &r.e, &r.h)
}

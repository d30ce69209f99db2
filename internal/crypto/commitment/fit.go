package commitment

import (
	"slices"

	"github.com/shardroot/shardroot/internal/sys/spare"
)

// unfit returns the steps whose terms fail the check, found by bisection.
func unfit(steps []*versionUpdate) []*versionUpdate {
	switch {
	case len(steps) == 0 || termsFit(steps):
		return nil
	case len(steps) == 1:
		return steps
	}
	return slices.Concat(unfit(steps[:len(steps)/2]), unfit(steps[len(steps)/2:]))
}

// A fitting is the scratch memory of termsFit.
type fitting struct {
	sumSet
	us byDigit
	ps weighted
}

var fittings spare.List[fitting]

func (f *fitting) release() {
	f.ps.reset()
	for level := range f.us {
		for digit := range f.us[level] {
			f.us[level][digit].reset()
		}
	}
	fittings.Put(f)
}

// termsFit tests P = (a_i - digit*b)*U for every lower term that the steps
// moved, as one random sum. The sealers test the reports' terms in that way, so
// those only have to be undamaged here.
func termsFit(steps []*versionUpdate) bool {
	c := steps[0].slice.checker
	f := fittings.Get()
	defer f.release()
	us, ps := &f.us, &f.ps
	put := func(depth, digit int, u, p *Point) {
		r := checkWeight()
		us[len(c.top)+depth-1][digit].put(*u, r)
		ps.put(*p, r)
	}
	radix := c.familySlots()
	for _, s := range steps {
		if !onCurve(s.to.data()) || !onCurve(s.to.live.report...) {
			return false
		}
		for depth := 1; depth < len(c.lower); depth++ {
			if !c.hasSiblings(depth, s.to.span) {
				continue
			}
			l, t := &c.lower[depth-1], s.to.level(c, depth)
			for lo := range runs(s.movedFamilies, l.under) {
				node := int(s.movedFamilies[lo]) / l.under
				put(depth, node%l.radix, &t.u[node], &t.p[node])
			}
		}
		for _, slot := range s.movedSlots {
			digit, t := int(slot)%radix, split(s.to.live.leaves[int(slot)/radix])
			put(len(c.lower), digit, &t.u[digit], &t.p[digit])
		}
		for i := range s.bareKeys {
			k := &s.bareKeys[i]
			put(len(c.lower), k.digit, &k.base, &k.key)
		}
	}
	if len(ps.points) == 0 {
		return true
	}
	var e equation
	f.weigh(&e.one, ps.points, ps.weights)
	e.b = us.sum(&f.sumSet, &e)
	return c.holds(&e)
}

//go:build !purego

package curve

import "github.com/consensys/gnark-crypto/ecc/bn254/fp"

func fastestScaler() scaler {
	if haveVectors {
		return vectorScaler
	}
	if haveMulx {
		return mulxScaler
	}
	return plainScaler
}

// mulxComplete are completeFormulas in scalar assembly, which has no branch either.
type mulxComplete struct{ completeFormulas[limbs] }

var b3 = limbsOf(fp.NewElement(9))

func (mulxComplete) Double(p *homogeneous[limbs]) { mulxCompleteDouble(p, &b3) }
func (mulxComplete) Add(p, q *homogeneous[limbs]) { mulxCompleteAdd(p, q, &b3) }

func (mulxComplete) Take(p, q *homogeneous[limbs], mask *uint64) {
	p.x.take(&q.x, *mask)
	p.y.take(&q.y, *mask)
	p.z.take(&q.z, *mask)
}

func (x *limbs) take(y *limbs, mask uint64) {
	x.w0 ^= (x.w0 ^ y.w0) & mask
	x.w1 ^= (x.w1 ^ y.w1) & mask
	x.w2 ^= (x.w2 ^ y.w2) & mask
	x.w3 ^= (x.w3 ^ y.w3) & mask
}

func mulxScaler(out []homogeneous[limbs], bases [][]Point, digits [][][]int8) {
	scaleEach(mulxComplete{g1Formulas}, out, bases, digits)
}

// vectorFormulas are completeFormulas for eight points. Their assembly has no branch.
type vectorFormulas struct{}

func (vectorFormulas) Double(p *projective) { doubleProjective(p) }
func (vectorFormulas) Add(p, q *projective) { addProjective(p, q) }
func (vectorFormulas) Negate(p *projective) { negateProjective(p) }

func (vectorFormulas) Take(p, q *projective, mask *uint64) { takeProjective(p, q, mask) }

func vectorScaler(out []homogeneous[limbs], bases [][]Point, digits [][][]int8) {
	l, n := newSecretLadder[projective](len(bases)), len(bases[0])
	var pool [1 + lanes]Point
	var none, each [lanes]ref
	for i := range each {
		each[i] = refTo(1 + i)
	}
	for at := 0; at < n; at += lanes {
		for t, from := range bases {
			copy(pool[1:], from[at:])
			loadProjective(&l.tables[t][0], &pool[0], &none)
			loadProjective(&l.tables[t][1], &pool[0], &each)
		}
		l.fill(vectorFormulas{})
		for k := range digits {
			l.run(vectorFormulas{}, digits[k]...)
			var xyz [3][lanes]fp.Element
			storeProjective(&xyz, &l.sum)
			for i := range min(lanes, n-at) {
				out[k*n+at+i] = homogeneous[limbs]{limbsOf(xyz[0][i]), limbsOf(xyz[1][i]), limbsOf(xyz[2][i])}
			}
		}
	}
}

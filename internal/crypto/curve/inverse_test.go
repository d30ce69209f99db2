package curve

import (
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
)

func TestInverseEqualsTheLibrarys(t *testing.T) {
	s, elements := newSource(1), edgeElements()
	for i := range 20000 {
		var x, small fp.Element
		x.SetBigInt(s.integer(1 + i%300))
		elements = append(elements, x, fp.Element(x.Bits()), *small.Inverse(&x))
	}
	for _, x := range elements {
		if got, want := inverse(&x), *new(fp.Element).Inverse(&x); got != want {
			t.Fatalf("1/%v = %v, want %v", &x, &got, &want)
		}
	}
}

func BenchmarkInverse(b *testing.B) {
	for name, invert := range map[string]func(x *fp.Element){
		"library": func(x *fp.Element) { x.Inverse(x) },
		"ours":    func(x *fp.Element) { *x = inverse(x) },
	} {
		b.Run(name, func(b *testing.B) {
			for x := beta; b.Loop(); x.Add(&x, &one) {
				invert(&x)
			}
		})
	}
}

package edlanes

import (
	"bytes"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

var modulus = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func (e *elements) big(lane int) *big.Int {
	sum := new(big.Int)
	for i := limbs - 1; i >= 0; i-- {
		sum.Lsh(sum, limbBits).Add(sum, new(big.Int).SetUint64(e[i][lane]))
	}
	return sum.Mod(sum, modulus)
}

// edgy returns elements with many limbs at or near their bounds.
func edgy(random *rand.Rand, most uint64) (e elements) {
	for i := range limbs {
		for lane := range lanes {
			e[i][lane] = []uint64{0, 1, limbMask - 18, limbMask, most, most, random.Uint64N(most)}[random.IntN(7)]
		}
	}
	return e
}

func TestKernelsAgreeWithBigIntegers(t *testing.T) {
	if !haveLanes {
		t.Skip("this processor or build has no vector kernel")
	}
	const carried = 1<<limbBits + 1<<15
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		a, b, wideA, wideB := edgy(random, carried-1), edgy(random, carried-1), edgy(random, 1<<52-1), edgy(random, 1<<52-1)
		var product, sum, difference elements
		mul(&product, &wideA, &wideB)
		addSub(&sum, &difference, &a, &b)
		for lane := range lanes {
			for got, want := range map[*elements]*big.Int{
				&product: new(big.Int).Mul(wideA.big(lane), wideB.big(lane)), &a: a.big(lane),
				&sum: new(big.Int).Add(a.big(lane), b.big(lane)), &difference: new(big.Int).Sub(a.big(lane), b.big(lane)),
			} {
				out := new(got.get(lane)).Bytes()
				slices.Reverse(out)
				if new(big.Int).SetBytes(out).Cmp(want.Mod(want, modulus)) != 0 || slices.ContainsFunc(got[:], func(l [lanes]uint64) bool { return l[lane] >= carried }) {
					t.Fatalf("lane %d of %x: want %x, in carried limbs", lane, *got, want)
				}
			}
		}
	}
}

// encodings returns random bytes, and those of the points that are special: the identity,
// others of small order, and each with a y that is not reduced or with the other sign.
func encodings(random *rand.ChaCha8, n int) (all []*[32]byte) {
	for low := range 256 {
		for _, rest := range [][]byte{make([]byte, 31), bytes.Repeat([]byte{0xff}, 31)} {
			e := [32]byte(append([]byte{byte(low)}, rest...))
			other := e
			other[31] ^= 0x80
			all = append(all, &e, &other)
		}
	}
	for range n {
		all = append(all, new([32]byte))
		_, _ = random.Read(all[len(all)-1][:])
	}
	return all
}

func TestDecodeAgreesWithTheLibrary(t *testing.T) {
	generator := (*[32]byte)(edwards25519.NewGeneratorPoint().Bytes())
	for i, encoding := range encodings(rand.NewChaCha8([32]byte{}), 1000) {
		among, got := slices.Repeat([]*[32]byte{generator}, 43), make([]edwards25519.Point, 43)
		among[i%43] = encoding
		want, err := new(edwards25519.Point).SetBytes(encoding[:])
		if ok := Decode(got, among); ok != (err == nil) || ok && got[i%43].Equal(want) != 1 {
			t.Errorf("%x: decoded %v, and the library says %v", *encoding, ok, err)
		}
	}
}

func terms(random *rand.ChaCha8, pool []*[32]byte, n int) (scalars []*edwards25519.Scalar, points []*edwards25519.Point) {
	for len(points) < n {
		if p, err := new(edwards25519.Point).SetBytes(pool[random.Uint64()%uint64(len(pool))][:]); err == nil {
			var wide [64]byte
			_, _ = random.Read(wide[:[]int{16, 64}[2*len(points)/n]])
			s, _ := edwards25519.NewScalar().SetUniformBytes(wide[:])
			scalars, points = append(scalars, s), append(points, p)
		}
	}
	return scalars, points
}

func TestSumAgreesWithTheLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	pool := encodings(random, 500)
	zero := edwards25519.NewScalar()
	unit, _ := edwards25519.NewScalar().SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	eights, _ := edwards25519.NewScalar().SetCanonicalBytes(append(bytes.Repeat([]byte{0x88}, 31), 0x08))
	special := []*edwards25519.Scalar{zero, unit, eights, edwards25519.NewScalar().Negate(unit)}
	for round := range 600 {
		scalars, points := terms(random, pool, 1+round%40)
		if at := round % len(points); round%3 == 0 {
			scalars[at], points[at] = special[round/3%4], new(edwards25519.Point).Add(points[0], points[0])
		}
		if want := new(edwards25519.Point).VarTimeMultiScalarMult(scalars, points); !bytes.Equal(Sum(scalars, points).Bytes(), want.Bytes()) {
			t.Fatalf("round %d: the sum of %d terms differs", round, len(points))
		}
	}
	for _, n := range []int{40, 327, 1000} {
		scalars, points := terms(random, pool, n)
		for i, b := range []byte{0x7f, 0x80, 0xff} {
			scalars[i], _ = edwards25519.NewScalar().SetCanonicalBytes(append(bytes.Repeat([]byte{b}, 16), make([]byte, 16)...))
		}
		copy(scalars[3:], special)
		want := new(edwards25519.Point).VarTimeMultiScalarMult(scalars, points)
		if Sum(scalars, points).Equal(want) != 1 || sumInBuckets(byteTerms(scalars, points), plainTotals).Equal(want) != 1 {
			t.Errorf("the sum of %d terms in buckets differs", n)
		}
	}
}

func FuzzAgainstTheLibrary(f *testing.F) {
	var seed []byte
	for _, encoding := range encodings(rand.NewChaCha8([32]byte{}), 0)[:2*lanes] {
		seed = slices.Concat(seed, encoding[:], bytes.Repeat([]byte{0x78}, 31), []byte{0x0f})
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var good []*[32]byte
		var scalars []*edwards25519.Scalar
		var points []*edwards25519.Point
		for ; len(data) >= 64; data = data[64:] {
			encoding := (*[32]byte)(data)
			want, err := new(edwards25519.Point).SetBytes(encoding[:])
			if ok := Decode(make([]edwards25519.Point, 2), []*[32]byte{encoding, encoding}); ok != (err == nil) {
				t.Fatalf("%x: decoded %v, and the library says %v", *encoding, ok, err)
			} else if ok {
				s, _ := edwards25519.NewScalar().SetUniformBytes(slices.Concat(data[32:64], make([]byte, 32)))
				good, scalars, points = append(good, encoding), append(scalars, s), append(points, want)
			}
		}
		decoded := make([]edwards25519.Point, len(good))
		if !Decode(decoded, good) || !slices.EqualFunc(decoded, points, func(p edwards25519.Point, q *edwards25519.Point) bool { return p.Equal(q) == 1 }) {
			t.Error("the points differ")
		}
		if want := edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(scalars, points); len(points) > 0 && Sum(scalars, points).Equal(want) != 1 {
			t.Error("the sums differ")
		}
	})
}

func BenchmarkSum(b *testing.B) {
	random := rand.NewChaCha8([32]byte{})
	for _, n := range []int{4, 8, 16, 128, 512, 2000} {
		scalars, points := terms(random, encodings(random, 500), n)
		b.Run(fmt.Sprint("lanes-", n), func(b *testing.B) {
			for b.Loop() {
				Sum(scalars, points)
			}
		})
		b.Run(fmt.Sprint("library-", n), func(b *testing.B) {
			for b.Loop() {
				new(edwards25519.Point).VarTimeMultiScalarMult(scalars, points)
			}
		})
	}
}

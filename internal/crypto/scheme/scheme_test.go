package scheme

import (
	"crypto/sha256"
	"math/big"
	"reflect"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"pgregory.net/rapid"
)

func TestShapeFor(t *testing.T) {
	for _, c := range []struct {
		shards, slots int
		want          Shape
	}{
		{8192, 4096, Shape{[]int{24, 23, 23}, []int{16, 16, 16}}},
		{512, 256, Shape{[]int{28, 28}, []int{16, 16}}},
		{16, 512, Shape{[]int{8, 16}, []int{2, 16, 16}}},
		{1, 1, Shape{[]int{32}, []int{2}}},
	} {
		if got, err := ShapeFor(c.shards, c.slots); err != nil || !reflect.DeepEqual(got, c.want) {
			t.Errorf("ShapeFor(%d, %d) = %v, %v; want %v", c.shards, c.slots, got, err, c.want)
		}
	}
	for _, bad := range [][2]int{{0, 16}, {16, 0}, {699051, 16}, {16, 65537}} {
		if got, err := ShapeFor(bad[0], bad[1]); err == nil {
			t.Errorf("ShapeFor(%d, %d) = %v, want an error", bad[0], bad[1], got)
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		shards, slots := rapid.IntRange(1, 699050).Draw(t, "shards"), rapid.IntRange(1, 65536).Draw(t, "slots")
		s, err := ShapeFor(shards, slots)
		if err != nil || s.Validate() != nil || 2*s.Shards() < 3*shards || s.Slots() < slots || slices.Max(s.Lower) > 16 {
			t.Fatalf("ShapeFor(%d, %d) = %v, %v", shards, slots, s, err)
		}
	})
}

func TestDigitsAndL(t *testing.T) {
	s := Shape{[]int{32, 24, 16}, []int{16, 16, 16}}
	if got, want := s.Digits(1000, 300), []int{2, 14, 8, 1, 2, 12}; !slices.Equal(got, want) {
		t.Errorf("Digits = %v, want %v", got, want)
	}
	for radix, want := range map[int]int64{2: 1, 5: 12, 16: 360360, 32: 72201776446800} {
		if got := (Shape{[]int{2}, []int{radix}}).L(); got != want {
			t.Errorf("L for radix %d = %d, want %d", radix, got, want)
		}
	}
}

func TestBasesFollowRFC9380(t *testing.T) {
	p := Params{ID: [32]byte{7}, Shape: Shape{[]int{3, 5}, []int{4}}}
	if want, err := bn254.HashToG1(append(p.ID[:], 1, 2, 3), []byte(slotDomain)); err != nil || p.SlotBase(7, 3) != want {
		t.Errorf("SlotBase = %v, want %v (%v)", p.SlotBase(7, 3), want, err)
	}
	if want, err := bn254.HashToG1(append(p.ID[:], 1, 2), []byte(deedDomain)); err != nil || p.DeedBase(7) != want {
		t.Errorf("DeedBase = %v, want %v (%v)", p.DeedBase(7), want, err)
	}
	if p.Deed([]byte("a"), []byte("bc")) == p.Deed([]byte("ab"), []byte("c")) {
		t.Error("two ranges have one deed")
	}
}

// With a cube root of unity, x + lambda*y = 0 makes x^2 - xy + y^2 a multiple of
// the group's order, which no short pair but (0, 0) can be.
func TestLambdaIsACubeRootOfUnity(t *testing.T) {
	var sum, one Scalar
	if !sum.Square(&lambda).Add(&sum, &lambda).Add(&sum, one.SetOne()).IsZero() {
		t.Errorf("lambda^2 + lambda + 1 = %v, want 0", &sum)
	}
}

func TestHashToScalarFollowsItsFormula(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := rapid.SliceOf(rapid.Byte()).Draw(t, "data")
		sum := sha256.Sum256(data)
		n := lambda.BigInt(new(big.Int))
		n.Mul(n, new(big.Int).SetBytes(sum[13:26])).Add(n, new(big.Int).SetBytes(sum[:13])).Add(n, big.NewInt(1))
		if got, want := HashToScalar(data), *new(Scalar).SetBigInt(n); got != want {
			t.Fatalf("HashToScalar(%x) = %v, want %v", data, &got, &want)
		}
	})
}

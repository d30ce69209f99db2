//go:build !purego

package curve

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

// The formulas are polynomials, so the two agree on any coordinates.
func checkCompleteFormulas(t *testing.T, c [6]limbs) {
	t.Helper()
	p, q := homogeneous[limbs]{c[0], c[1], c[2]}, homogeneous[limbs]{c[3], c[4], c[5]}
	got, want := [2]homogeneous[limbs]{p, q}, [2]homogeneous[limbs]{p, q}
	mulxComplete{}.Add(&got[0], &q)
	mulxComplete{}.Double(&got[1])
	g1Formulas.Add(&want[0], &q)
	if g1Formulas.Double(&want[1]); got != want {
		t.Fatalf("from %x: got %x, want %x", c, got, want)
	}
}

func FuzzScalarCompleteFormulas(f *testing.F) {
	if !haveMulx {
		f.Skip("the processor has no MULX")
	}
	edges := edgeElements()
	for seed := range uint64(8) {
		f.Add(seed, []byte{byte(seed)})
	}
	f.Fuzz(func(t *testing.T, seed uint64, bytes []byte) {
		s, pool := newSource(seed), append(edges[:len(edges):len(edges)], one)
		pool[len(edges)].SetBytes(bytes)
		for range 500 {
			var c [6]limbs
			for i, x := range draw(s, pool, len(c)) {
				c[i] = limbsOf(x)
			}
			checkCompleteFormulas(t, c)
		}
	})
}

func TestTheScalarKernelsForSecretsHaveNoBranchAndNoIndex(t *testing.T) {
	assembly, err := os.ReadFile("adx_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	found, telling := 0, regexp.MustCompile(`\bJ[A-Z]+ |\)\(`)
	for function := range strings.SplitSeq(string(assembly), "TEXT ·") {
		if strings.HasPrefix(function, "mulxComplete") {
			if found++; telling.MatchString(function) {
				t.Errorf("%.20s has %q", function, telling.FindString(function))
			}
		}
	}
	if found != 2 {
		t.Errorf("found %d kernels, want 2", found)
	}
}

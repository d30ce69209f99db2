package rows

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPendingRowsAreSortedHoweverAlikeTheirKeys(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, format := range []string{"%d%d", "%d/a-long-name@%d", "one-start/%d/%d"} {
		var p memory
		for range 30 {
			for range rng.IntN(300) {
				var c Change
				c.Key = fmt.Appendf(nil, format, rng.IntN(1+rng.IntN(40)), rng.IntN(200))
				p.add(c.AppendRow(nil), 0)
			}
			want := slices.SortedFunc(slices.Values(p.index), func(a, b ref) int {
				return cmp.Or(bytes.Compare(p.row(a).Key(), p.row(b).Key()), cmp.Compare(b, a))
			})
			if p.sort(); !slices.Equal(p.index, want) {
				t.Fatalf("%s: %d rows are not by key and then latest first", format, len(want))
			}
		}
	}
}

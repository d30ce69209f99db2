package page

import (
	"fmt"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

func TestUpperNodesAndABoughGiveEachCellsPath(t *testing.T) {
	for _, cells := range []int{MinUpperNodesCells, 49, 63, 64, 65, 127, 300} {
		var p Page
		for i := range cells {
			p.Records = append(p.Records, Record{Key: fmt.Appendf(nil, "%03d", i)})
		}
		var c UpperNodes
		whole := p.Tree()
		if c.Take(whole, scheme.Scalar{7}); !c.IsOf(scheme.Scalar{7}) || c.IsOf(scheme.Scalar{8}) {
			t.Fatal("UpperNodes do not know their digest")
		}
		for cell := range cells {
			from, to := c.Bough(cell)
			got, bough := make(Tree, c.TreeLength()), whole[2*from:2*to-1]
			if !c.Graft(got, cell, bough) || got[2*cell] != whole[2*cell] {
				t.Fatalf("cell %d of %d was not grafted", cell, cells)
			}
			for lo, hi := 0, cells; hi-lo > 1; {
				middle := Middle(lo, hi)
				sibling := treeIndex(lo, middle)
				if cell < middle {
					sibling, hi = treeIndex(middle, hi), middle
				} else {
					lo = middle
				}
				if got[sibling] != whole[sibling] {
					t.Fatalf("cell %d of %d has a wrong hash at %d", cell, cells, sibling)
				}
			}
			if c.Graft(got, (cell+cells/2)%cells, bough) || c.Graft(got, cells, bough) {
				t.Fatalf("the bough of cell %d of %d passes for another", cell, cells)
			}
		}
	}
}

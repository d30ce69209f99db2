package page

import "github.com/shardroot/shardroot/internal/crypto/scheme"

const (
	// A tree is cut into boughs at boughDepth.
	boughDepth = 3
	boughs     = 1 << boughDepth
	// minCrownCells is the size from which a Crown saves more than it costs.
	minCrownCells = 4 * boughs
)

// A Crown holds the hashes of a page's boughs, the eight subtrees three levels from the top.
//
// An insertion makes one bough longer, so it changes those from there to its own, and
// leaves the others as they were. That spares about half of the hashes. A Crown names the
// digest that it led to, so one that is out of date does no harm.
type Crown struct {
	digest scheme.Scalar
	cells  int
	boughs [boughs]Hash
}

// WorthACrown reports whether a page of so many cells can use one.
func WorthACrown(cells int) bool { return minCrownCells <= cells && cells <= maxPlanCells }

// Crown has SaveCrowns save the last page's crown in c. If c is that of the digest before, Hash
// uses it too, and leaves the page's Tree incomplete. The page must then differ from that one
// only in the stretch of cells from the first that AddCell took to the last.
func (f *Forest) Crown(c *Crown, before *scheme.Scalar) {
	p := &f.pages[len(f.pages)-1]
	cells := p.to - p.from
	if !WorthACrown(cells) {
		return
	}
	if p.crown = c; c.digest != *before || c.cells == 0 || p.newTo == 0 {
		return
	}
	old, now, growth := &planFor(c.cells).edges, &planFor(cells).edges, cells-c.cells
	keep := func(bough int) { f.nodes[p.boughIndex(now, bough)].set(&c.boughs[bough]) }
	for ; now[p.keptBefore+1] == old[p.keptBefore+1] && p.from+int(now[p.keptBefore+1]) <= p.newFrom; p.keptBefore++ {
		keep(p.keptBefore)
	}
	for bough := boughs - 1; int(now[bough]) == int(old[bough])+growth && p.from+int(now[bough]) >= p.newTo; bough-- {
		keep(bough)
		p.keptAfter++
	}
}

func (p *planted) boughIndex(edges *[boughs + 1]uint16, bough int) int {
	return treeIndex(p.from+int(edges[bough]), p.from+int(edges[bough+1]))
}

// SaveCrowns follows Digests.
func (f *Forest) SaveCrowns() {
	for i := range f.pages {
		if p := &f.pages[i]; p.crown != nil {
			f.saveCrown(p, &f.digests[i])
		}
	}
}

func (f *Forest) saveCrown(p *planted, digest *scheme.Scalar) {
	c := p.crown
	c.digest, c.cells = *digest, p.to-p.from
	edges := &planFor(c.cells).edges
	for bough := p.keptBefore; bough < boughs-p.keptAfter; bough++ {
		c.boughs[bough].set(&f.nodes[p.boughIndex(edges, bough)])
	}
}

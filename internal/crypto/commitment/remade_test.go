package commitment_test

import (
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
)

// readOnce returns an old state of which a backup has a coarse copy, and has opened one slot in each family.
func readOnce(t *testing.T) (p *pair, old state, loseKeys func()) {
	const used = 50
	p = newPair(t, used)
	p.backup, loseKeys = keyless(t, p.setup, commitment.NewBudget(1<<30))
	for slot := range uint32(12) {
		if err := p.adopt(p.write(4 * slot)); err != nil {
			t.Fatal(err)
		}
		p.backup.KeepCopy(p.seq, p.Data, false)
		if p.backup.Sealed(p.seq); slot == 0 {
			old = p.state
		}
	}
	for slot := uint32(0); slot < used; slot += uint32(testShape.Lower[len(testShape.Lower)-1]) {
		checkLikeFresh(t, p.backup, p.setup.Slice(t, testShard), p.state, slot)
		checkLikeFresh(t, p.backup, p.setup.Slice(t, testShard), old, slot)
	}
	return p, old, loseKeys
}

func TestReadersOfAnOldStateShareItsLeavesAndGroups(t *testing.T) {
	p, old, loseKeys := readOnce(t)
	loseKeys()
	for slot := range old.values.All() {
		checkLikeFresh(t, p.backup, p.setup.Slice(t, testShard), old, slot)
	}
}

func TestAFlippedBitInARemadeTermIsNeverServed(t *testing.T) {
	for flip, points := 0, []*commitment.Point{nil}; flip < len(points); flip += 7 {
		p, old, _ := readOnce(t)
		points = p.backup.RemadePoints()
		points[flip].X[0] ^= 1
		for slot := range old.values.All() {
			checkOpen(t, p.setup, p.backup, testShard, old.seq, old.values, old.Report, slot)
		}
	}
}

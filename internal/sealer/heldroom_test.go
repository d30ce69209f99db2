package sealer

import (
	"math"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestAHoldLeavesANodeHalfOfItsRoom(t *testing.T) {
	const mib, gib, unknown = 1 << 20, 1 << 30, math.MaxInt64
	for name, rooms := range map[string][]int64{ // Only the last ends the hold.
		"half":                 {600 * mib, 300 * mib, 299 * mib},
		"half of the most":     {600 * mib, 800 * mib, 500 * mib, 399 * mib},
		"a large disk":         {1000 * gib, 100 * gib, 8 * gib, 7 * gib},
		"a small disk":         {120 * mib, 96 * mib, 95 * mib},
		"a node that is short": {-1},
		"before a report":      {unknown, 600 * mib, unknown, 299 * mib},
	} {
		h := heldRoom{}
		h.isUsedUp(wire.Node(2), 5000*gib)
		if got := slices.IndexFunc(rooms, func(room int64) bool { return h.isUsedUp(wire.Node(1), room) }); got != len(rooms)-1 {
			t.Errorf("%s: the hold ends at index %d of %v, want the last", name, got, rooms)
		}
	}
}

package rows

import (
	"cmp"
	"slices"
)

// SortPending puts pending rows in the order in which their values lie in the log.
func SortPending(items []Item) {
	// The rows are scattered in memory, so each is visited once.
	for i := range items {
		items[i].offset = int64(positionOf(items[i].Row))
	}
	slices.SortFunc(items, func(a, b Item) int { return cmp.Compare(a.offset, b.offset) })
}

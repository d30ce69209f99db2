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

// IsPending reports whether an item's value lies in the log.
func (item *Item) IsPending() bool { return item.block < 0 }

// Kept returns a copy of a pending item that outlasts its Reader's Reset.
func (item *Item) Kept() Item {
	kept := *item
	kept.Row = slices.Clone(item.Row[:item.Row.Size()+positionBytes])
	return kept
}

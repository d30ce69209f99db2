// Package spare keeps large scratch buffers for reuse.
//
// A sync.Pool loses its contents to the collector, and keeps a set for each processor. In a
// process near its memory limit, making them again brings on the next collection, which
// loses them again (journal/page-store.md).
package spare

import (
	"sync"
	"time"
)

// keepTime is how often a List in use starts afresh, so that the number and the size of
// its items follow the load down as well as up.
const keepTime = 10 * time.Second

// A List hands out the item that was put back last. It is safe for concurrent use.
type List[T any] struct {
	// New, unless nil, makes an item when there is none. Otherwise that is a zero T.
	New func() *T
	// Uses is how many must also pass before it starts afresh. It is for items that are dear to make, and that a small node needs only now and then.
	Uses int

	mu    sync.Mutex
	items []*T
	since time.Time
	left  int // of the Uses
}

// lists has each List that has been given an item.
var lists sync.Map

// Shed lets go of all the items that are not in use. It is for a process that has run out of other memory to give up.
func Shed() {
	lists.Range(func(l, _ any) bool {
		l.(interface{ shed() }).shed()
		return true
	})
}

// resters has the functions that Rest calls, by their keys.
var resters sync.Map

// AtRest has the next Rest call release, unless it is given another function with the same key first.
func AtRest(key any, release func()) { resters.Store(key, release) }

// Rest is Shed for a process that has nothing to do. It also frees the scratch memory that only a busy one could not spare.
func Rest() {
	Shed()
	resters.Range(func(key, _ any) bool {
		if release, ok := resters.LoadAndDelete(key); ok {
			release.(func())()
		}
		return true
	})
}

func (l *List[T]) shed() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.items = nil
}

// Get returns an item that nobody else has.
func (l *List[T]) Get() *T {
	l.mu.Lock()
	if n := len(l.items) - 1; n >= 0 {
		item := l.items[n]
		l.items, l.items[n] = l.items[:n], nil
		l.mu.Unlock()
		return item
	}
	l.mu.Unlock()
	if l.New == nil {
		return new(T)
	}
	return l.New()
}

// Put gives an item back.
func (l *List[T]) Put(item *T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.left = max(0, l.left-1); l.left > 0 || time.Since(l.since) < keepTime {
		l.items = append(l.items, item)
	} else {
		l.items, l.since, l.left = nil, time.Now(), l.Uses
		lists.Store(l, nil)
	}
}

package diskfault

import (
	"sync"
)

// This file tells the operator of damage that takes no replica out of service, or that would
// pass for a replica's being behind. The disk may have to be replaced all the same.

// Noticed gathers such damage from any goroutine, also before the loop runs.
type Noticed struct {
	mu     sync.Mutex
	errors []error
}

// Add keeps an error until the next tick.
func (d *Noticed) Add(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.errors = append(d.errors, err)
}

func (w *Watch) tickNoticed() {
	d := w.noticed
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, err := range d.errors {
		w.env.Log().Warn("the store is damaged", "error", err)
		w.counts.Damaged++
	}
	d.errors = nil
}

package transport

import (
	"errors"
	"time"

	"github.com/shardroot/shardroot/internal/net/dial"
)

// This file lets a process with more callers than files keep the connections that matter. A node speaks to its home
// at least once an epoch. What it has left open to other sealers, and for past calls, gives way to a newcomer.

const (
	// unusedAfter is a little longer than a node leaves its home without a word.
	unusedAfter = 3 * time.Second
	// One place in sparePart is kept free, since a connection takes some time to close.
	sparePart = 32
)

var (
	errDisplaced = errors.New("another needed its place")
	placesBegan  = time.Now()
)

func newPlaces(most int) *dial.Pool { return dial.NewPool(max(1, most-most/sparePart)) }

// IdleSince implements dial.Kept.
func (c *conn) IdleSince() (time.Duration, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lastUsed.Sub(placesBegan), time.Since(c.lastUsed) > unusedAfter && c.answering.Load() == 0 && !c.reading && len(c.ordered.payloads) == 0
}

// CloseIfIdle implements dial.Kept.
func (c *conn) CloseIfIdle() bool {
	_, idle := c.IdleSince()
	if idle {
		c.close(errDisplaced)
	}
	return idle
}

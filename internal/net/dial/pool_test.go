package dial

import (
	"testing"
	"time"
)

type keptConn struct {
	usedAt       time.Duration
	busy, closed bool
}

func (c *keptConn) IdleSince() (time.Duration, bool) { return c.usedAt, !c.busy }

func (c *keptConn) CloseIfIdle() bool {
	c.closed = !c.busy
	return c.closed
}

func TestOnlyConnectionsInUseTakeAPoolPastItsBound(t *testing.T) {
	const most = 100
	p := NewPool(most)
	var all []*keptConn
	add := func(count int, busy bool) (open int) {
		for range count {
			all = append(all, &keptConn{usedAt: time.Duration(len(all)), busy: busy})
			p.Add(all[len(all)-1])
		}
		for _, c := range all {
			if !c.closed {
				open++
			}
		}
		return open
	}
	if open := add(2*most, true); open != 2*most {
		t.Errorf("%d are open of %d that are in use", open, 2*most)
	}
	for _, c := range all {
		c.busy = false
	}
	if open := add(30_000, false); open != most {
		t.Errorf("%d are open, want %d", open, most)
	}
	for _, c := range all {
		p.Remove(c)
	}
	if len(p.kept)+len(p.places) != 0 {
		t.Errorf("an empty pool counts %d and %d", len(p.kept), len(p.places))
	}
}

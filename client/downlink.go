package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// This file fits large transfers to a slow link. A client starts as if its link were fast. Requests
// that share a slow one all run out of time together, so then it has fewer under way, and smaller ones.

const (
	// A node counts as sending if some of a large reply has come from it within flowSilence.
	flowSilence = 3 * time.Second
	// A link that chokes gets one part in narrowing of the requests that it had. Each quick one earns
	// another, and at maxWidth there is no limit again.
	narrowing = 8
	maxWidth  = 64
	// A request is put at most maxChokes times, and maxLoneChokes times with the link to itself.
	maxChokes     = 6
	maxLoneChokes = 2
)

// errChoked marks the failure of a request whose reply was arriving, but too slowly.
var errChoked = errors.New("the reply was arriving too slowly")

// A link bounds the requests with large replies that are under way. The zero value has no limit.
type link struct {
	mu              sync.Mutex
	width, underWay int // a width of zero is no limit
	narrowings      int
	waiting         []chan passage
}

// A passage is how the link stood when a request got its turn.
type passage struct{ width, narrowings int }

func (n *node) sending() bool {
	at := time.Duration(n.sendingAt.Load())
	return at != 0 && now()-at < flowSilence
}

// enter waits for a turn. Each one before it ends within the time of a read.
func (l *link) enter(ctx context.Context) (passage, error) {
	turn := make(chan passage, 1)
	l.mu.Lock()
	l.waiting = append(l.waiting, turn)
	l.admit()
	l.mu.Unlock()
	select {
	case p := <-turn:
		return p, nil
	case <-ctx.Done():
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.Index(l.waiting, turn); i >= 0 {
		l.waiting = slices.Delete(l.waiting, i, i+1)
	} else {
		l.underWay--
		l.admit()
	}
	return passage{}, ctx.Err()
}

// admit is called with mu held.
func (l *link) admit() {
	for ; len(l.waiting) > 0 && (l.width == 0 || l.underWay < l.width); l.waiting = l.waiting[1:] {
		l.waiting[0] <- passage{l.width, l.narrowings}
		l.underWay++
	}
}

// leave ends a turn. Requests that choked together narrow the link once.
func (l *link) leave(p passage, choked, quick bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case p.narrowings != l.narrowings:
	case choked:
		l.width, l.narrowings = max(1, l.underWay/narrowing), l.narrowings+1
	case quick && l.width > 0:
		l.width = (l.width + 1) % maxWidth
	}
	l.underWay--
	l.admit()
}

// runBulk is run for a request whose reply may be large. Its time starts with its turn, and it is put
// again if it chokes. A node that only trickles gains nothing, since it is then asked last.
func (a ask[T]) runBulk(ctx context.Context, c *Client) error {
	for tries, lone := 1, 0; ; tries++ {
		p, err := c.downlink.enter(ctx)
		if err != nil {
			return err
		}
		a.sparing = p.width > 0
		s, err := a.runOnce(ctx, c)
		// A full link also fails the dialling of further connections.
		took := now() - s.began
		choked := err != nil && ctx.Err() == nil && c.life.Err() == nil &&
			(took >= c.options.ReadTimeout || telling(err) == 0) && slices.ContainsFunc(s.queue, (*node).sending)
		if c.downlink.leave(p, choked, err == nil && took < c.options.ReadTimeout/4); !choked {
			return err
		}
		for _, slow := range s.waiting {
			slow.to.shun()
		}
		if p.width == 1 {
			lone++
		}
		if a.spent = 0; a.only != nil || tries == maxChokes || lone == maxLoneChokes {
			return errors.Join(err, errChoked)
		}
	}
}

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
	// A reply that is still arriving crawlTime after its start shows a slow link.
	crawlTime = 500 * time.Millisecond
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

// noteSending notes a piece of a large reply that has been arriving for some time.
func (n *node) noteSending(arrivingFor time.Duration) {
	at := int64(now())
	if n.sendingAt.Store(at); arrivingFor >= crawlTime {
		n.crawlingAt.Store(at)
	}
}

func lately(at int64) bool { return at != 0 && now()-time.Duration(at) < flowSilence }

func (n *node) sending() bool  { return lately(n.sendingAt.Load()) }
func (n *node) crawling() bool { return lately(n.crawlingAt.Load()) }

// choked reports whether the link is why a read has failed: a node whose replies crawl kept it waiting
// for longer than quick, or could not be reached. A node that refused it, or that answers others at speed, shows nothing.
func (s *asking[T]) choked(quick time.Duration) bool {
	for n, f := range s.failures {
		// A full link also fails the dialling of further connections.
		if telling(f.err) == 0 && n.crawling() {
			return true
		}
	}
	return slices.ContainsFunc(slices.Concat(s.waiting, s.cutOff), func(a attempt) bool { return now()-a.sentAt >= quick && a.to.crawling() })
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

// limit leaves a link that has no limit room for one request.
func (l *link) limit() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.width = max(l.width, 1)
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

// failedForLink reports whether err, with which the ask has just ended, is the link's doing.
func (s *asking[T]) failedForLink(ctx context.Context, err error) bool {
	c := s.client
	return err != nil && ctx.Err() == nil && c.lifetime.Err() == nil &&
		(now()-s.began >= c.options.ReadTimeout || telling(err) == 0) && s.choked((c.options.ReadTimeout-s.spent)/4)
}

func (s *asking[T]) shunWaiting() {
	for _, slow := range s.waiting {
		slow.to.shun()
	}
}

// orInTurn returns err, with which an ask that took no turn has ended. If its reply proved too large for a link
// that it shared with its hedges or with other reads, it is put again as a large one.
func (s *asking[T]) orInTurn(ctx context.Context, err error) error {
	if s.only != nil || !s.failedForLink(ctx, err) {
		return err
	}
	s.shunWaiting()
	s.client.downlink.limit()
	a := s.ask
	a.pace, a.start, a.relief, a.spent = s.client.bulkPace, nil, nil, 0
	return a.runBulk(ctx, s.client)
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
		took := now() - s.began
		choked := s.failedForLink(ctx, err)
		if c.downlink.leave(p, choked, err == nil && took < c.options.ReadTimeout/4); !choked {
			return err
		}
		s.shunWaiting()
		if p.width == 1 {
			lone++
		}
		if a.spent = 0; a.only != nil || tries == maxChokes || lone == maxLoneChokes {
			return errors.Join(err, errChoked)
		}
	}
}

package asking

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
)

// This file fits large transfers to a slow link. A client starts as if its link were fast. Requests
// that share a slow one all run out of time together, so then it has fewer under way, and smaller ones.

const (
	// Narrowing divides the requests that a link has once it chokes. Each quick one earns
	// another, and at maxWidth there is no limit again.
	Narrowing = 8
	maxWidth  = 64
	// A request is put at most maxChokes times, and maxLoneChokes times with the link to itself.
	maxChokes     = 6
	maxLoneChokes = 2
)

// ErrChoked marks the failure of a request whose reply was arriving, but too slowly.
var ErrChoked = errors.New("the reply was arriving too slowly")

// A link bounds the requests with large replies that are under way. The zero value has no limit.
type link struct {
	mu              sync.Mutex
	width, underWay int // a width of zero is no limit
	narrowings      int
	waiting         []chan passage
}

// A passage is how the link stood when a request got its turn.
type passage struct{ width, narrowings int }

// choked reports whether the link is why a read has failed: a node whose replies crawl kept it waiting
// for longer than quick, or could not be reached. A node that refused it, or that answers others at speed, shows nothing.
func (s *asking[T]) choked(quick time.Duration) bool {
	for n, err := range s.failures {
		// A full link also fails the dialling of further connections.
		if telling(err) == 0 && n.Crawling() {
			return true
		}
	}
	return slices.ContainsFunc(slices.Concat(s.waiting, s.cutOff), func(a attempt) bool { return remote.Now()-a.sentAt >= quick && a.to.Crawling() })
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
		l.width, l.narrowings = max(1, l.underWay/Narrowing), l.narrowings+1
	case quick && l.width > 0:
		l.width = (l.width + 1) % maxWidth
	}
	l.underWay--
	l.admit()
}

// failedForLink reports whether err, with which the ask has just ended, is the link's doing.
func (s *asking[T]) failedForLink(ctx context.Context, err error) bool {
	k := s.asker
	return err != nil && ctx.Err() == nil && k.Lifetime.Err() == nil &&
		(remote.Now()-s.began >= k.Timeout || telling(err) == 0) && s.choked((k.Timeout-s.Spent)/4)
}

func (s *asking[T]) shunWaiting() {
	for _, slow := range s.waiting {
		slow.to.Shun()
	}
}

// orInTurn returns err, with which an ask that took no turn has ended. If its reply proved too large for a link
// that it shared with its hedges or with other reads, it is put again as a large one.
func (s *asking[T]) orInTurn(ctx context.Context, err error) error {
	if s.Only != nil || !s.failedForLink(ctx, err) {
		return err
	}
	s.shunWaiting()
	s.asker.downlink.limit()
	a := s.Ask
	a.Pace, a.Start, a.Relief, a.Spent = s.asker.BulkPace, nil, nil, 0
	return a.runBulk(ctx, s.asker)
}

// runBulk is run for a request whose reply may be large. Its time starts with its turn, and it is put
// again if it chokes. A node that only trickles gains nothing, since it is then asked last.
func (a Ask[T]) runBulk(ctx context.Context, k *Asker) error {
	for tries, lone := 1, 0; ; tries++ {
		p, err := k.downlink.enter(ctx)
		if err != nil {
			return err
		}
		a.sparing = p.width > 0
		s, err := a.runOnce(ctx, k)
		took := remote.Now() - s.began
		choked := s.failedForLink(ctx, err)
		if k.downlink.leave(p, choked, err == nil && took < k.Timeout/4); !choked {
			return err
		}
		s.shunWaiting()
		if p.width == 1 {
			lone++
		}
		if a.Spent = 0; a.Only != nil || tries == maxChokes || lone == maxLoneChokes {
			return errors.Join(err, ErrChoked)
		}
	}
}

package asking

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
)

// This file fits large transfers to a slow link. A client starts as if its link were fast. Requests
// that share a slow one all run out of time together, so then it has fewer under way, and smaller ones.

const (
	// Narrowing divides the requests that a link has once it chokes. Each quick one earns another.
	Narrowing = 8
	// A request is put at most maxChokes times, and maxLoneChokes times with the link to itself.
	maxChokes     = 6
	maxLoneChokes = 2
)

// ErrChoked marks the failure of a request whose reply was arriving, but too slowly.
var ErrChoked = errors.New("the reply was arriving too slowly")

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

// orAsLarge returns err, with which a small ask has ended. If its reply proved too large for a link
// that it shared with its hedges or with other reads, it is put again as a large one.
func (s *asking[T]) orAsLarge(ctx context.Context, err error) error {
	if s.Only != nil || !s.failedForLink(ctx, err) {
		return err
	}
	s.shunWaiting()
	s.asker.lines[large].limit()
	a := s.Ask
	a.Pace, a.Start, a.Relief, a.Spent = s.asker.BulkPace, nil, nil, 0
	return a.runBulk(ctx, s.asker)
}

// runBulk is run for a request whose reply may be large. Its time starts with its permit, and it is put
// again if it chokes. A node that only trickles gains nothing, since it is then asked last.
func (a Ask[T]) runBulk(ctx context.Context, k *Asker) error {
	for tries, lone := 1, 0; ; tries++ {
		permit, err := k.lines[large].wait(ctx, a.subject())
		if err != nil {
			return err
		}
		a.sparing, a.Spent = permit.narrow(), a.Spent+permit.spent
		s, err := a.runOnce(ctx, k)
		took := remote.Now() - s.began
		choked := s.failedForLink(ctx, err)
		permit.fit(choked, err == nil && took < k.Timeout/4)
		if permit.leave(ctx, err); !choked {
			return err
		}
		s.shunWaiting()
		if a.Patience.Renew(); permit.width == 1 {
			lone++
		}
		if a.Spent = 0; a.Only != nil || tries == maxChokes || lone == maxLoneChokes {
			return errors.Join(err, ErrChoked)
		}
	}
}

package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/verify"
)

const (
	// nextRootPatience is how long RootAt asks for later roots. The first that a cache gives may be some epochs old.
	nextRootPatience = 3 * time.Second
	// Two roots that are more than steadyGap apart lie around an outage, or around a jump of the sealers' clocks.
	steadyGap = 10 * time.Second
)

// RootAt returns the root that was the latest at a time, by the times in the signed roots. Pass its epoch to AtEpoch.
// It takes about twenty requests. For a time that no later root has passed yet, it waits a few seconds, and then
// returns ErrFutureEpoch. For one before the registry's first root it returns ErrOutsideWindow.
func (c *Client) RootAt(ctx context.Context, at time.Time) (*verify.SignedRoot, error) {
	latest, err := c.Root(ctx)
	for began := time.Now(); err == nil && !latest.Time.After(at); latest, err = c.Root(ctx, MinEpoch(latest.Epoch+1)) {
		if time.Since(began) > nextRootPatience {
			return nil, fmt.Errorf("%w: the newest root is of %s", ErrFutureEpoch, latest.Time.Format(time.RFC3339))
		}
	}
	if err != nil {
		return nil, err
	}
	return searchRoots(at, latest, func(epoch uint64) (*verify.SignedRoot, error) { return c.Root(ctx, AtEpoch(epoch)) })
}

// A rootSearch looks for the epochs at which the roots' times pass a moment. There may be several, since the
// times step back once wrong clocks are set right.
type rootSearch struct {
	at    time.Time
	fetch func(epoch uint64) (*verify.SignedRoot, error)
	seen  []*verify.SignedRoot // by epoch
	err   error
}

// searchRoots takes the latest root, which is after the moment.
func searchRoots(at time.Time, latest *verify.SignedRoot, fetch func(epoch uint64) (*verify.SignedRoot, error)) (*verify.SignedRoot, error) {
	s := &rootSearch{at: at, fetch: fetch, seen: []*verify.SignedRoot{latest}}
	s.see(min(1, latest.Epoch)) // Epoch 0 is made with the registry, and has no time.
	found, gap := s.narrow()
	if found == nil || gap > steadyGap {
		// If this is where the clocks jumped, they jumped the other way on one side of it.
		jump := cmp.Or(found, s.seen[0]).Epoch
		for step := uint64(1); step < latest.Epoch; step *= 2 {
			s.see(min(jump+step, latest.Epoch))
			s.see(jump - min(step, jump-1))
		}
		found, _ = s.narrow()
	}
	if s.err != nil {
		return nil, s.err
	} else if found == nil {
		return nil, fmt.Errorf("%w: the registry's first root is of %s", ErrOutsideWindow, s.seen[0].Time.Format(time.RFC3339))
	}
	return found, nil
}

func (s *rootSearch) see(epoch uint64) {
	i, known := slices.BinarySearchFunc(s.seen, epoch, func(r *verify.SignedRoot, e uint64) int { return cmp.Compare(r.Epoch, e) })
	if known || s.err != nil {
		return
	}
	var root *verify.SignedRoot
	if root, s.err = s.fetch(epoch); s.err == nil {
		s.seen = slices.Insert(s.seen, i, root)
	}
}

// narrow bisects wherever the times are seen to pass the moment or to fall. It returns the root before the
// last steady pass, or else before the shortest, and the time to the next root.
func (s *rootSearch) narrow() (found *verify.SignedRoot, gap time.Duration) {
	for i := 0; i+1 < len(s.seen) && s.err == nil; {
		a, b := s.seen[i], s.seen[i+1]
		passes := !a.Time.After(s.at) && b.Time.After(s.at)
		if b.Epoch > a.Epoch+1 && (passes || b.Time.Before(a.Time)) {
			s.see(a.Epoch + (b.Epoch-a.Epoch)/2)
			continue
		}
		if i++; passes && (found == nil || b.Time.Sub(a.Time) <= max(gap, steadyGap)) {
			found, gap = a, b.Time.Sub(a.Time)
		}
	}
	return found, gap
}

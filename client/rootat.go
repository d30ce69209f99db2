package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/verify"
)

const (
	// nextRootPatience is how long RootAt asks for later roots. The first that a cache gives may be some epochs old.
	nextRootPatience = 3 * time.Second
	// detourSlack is the time that clocks may have taken to go wrong and to come back, which no dates show.
	detourSlack = 10 * time.Second
	// A pass is compared with so many epochs on each side.
	epochsBeside = 3
)

// beforeAnyRegistry is later than the dates to which clocks are reset, and earlier than this program.
var beforeAnyRegistry = time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)

// RootAt returns the root that was the latest at a time by the sealers' clocks: it is dated no later, and the next one is.
// Pass its epoch to AtEpoch. It takes about thirty requests. Without most sealers, or before format 5, it takes two
// more for every 256 epochs since that time, or for every epoch where it gets no tiles.
// For a time that no later root has passed yet, it waits a few seconds, and then
// returns ErrFutureEpoch. For one before the registry's first root it returns ErrOutsideWindow, and for one that the
// sealers' clocks have run through twice or may have jumped over, ErrAmbiguousTime.
func (c *Client) RootAt(ctx context.Context, at time.Time) (*verify.SignedRoot, error) {
	latest, err := c.Root(ctx)
	if err != nil {
		return nil, err
	}
	signed, newest := c.canvassLog(ctx)
	if newest > latest.Epoch {
		if latest, err = c.Root(ctx, AtEpoch(newest)); err != nil {
			return nil, err
		}
	}
	if latest, err = c.rootAfter(ctx, at, latest); err != nil {
		return nil, err
	}
	root, soonest, err := c.searchLog(ctx, at, signed, latest)
	if err != nil || signed.Through > 0 || soonest.After(at) {
		return root, err
	}
	// The roots in reach may all be older than the time, and the right one be unknown to nodes that are cut off.
	// Those can show neither the sealers' list nor a new root. A later one that is not dated about now may be another such node's last.
	next, err := c.Root(ctx, MinEpoch(latest.Epoch+1))
	if err != nil || !isRecent(next) || !next.Time.After(at) {
		return nil, cmp.Or(ctx.Err(), fmt.Errorf("%w: they may have jumped ahead before epoch %d, and no new root, dated about now, shows that the log is current", ErrAmbiguousTime, latest.Epoch))
	}
	root, _, err = c.searchLog(ctx, at, signed, next)
	return root, err
}

// rootAfter returns latest, or a root that soon follows it, if that is dated after a time.
func (c *Client) rootAfter(ctx context.Context, at time.Time, latest *verify.SignedRoot) (_ *verify.SignedRoot, err error) {
	for began := time.Now(); err == nil && !latest.Time.After(at); latest, err = c.Root(ctx, MinEpoch(latest.Epoch+1)) {
		if time.Since(began) > nextRootPatience {
			return nil, fmt.Errorf("%w: the newest root is of %s", ErrFutureEpoch, latest.Time.Format(time.RFC3339))
		}
	}
	return latest, err
}

// searchLog finds the root of a time in the log that ends with latest. It also returns the survey's soonest.
func (c *Client) searchLog(ctx context.Context, at time.Time, signed rootlog.StepsBack, latest *verify.SignedRoot) (*verify.SignedRoot, time.Time, error) {
	fetch := func(epoch uint64) (*verify.SignedRoot, error) { return c.Root(ctx, AtEpoch(epoch)) }
	// What is not read may step back, so a time in an outage needs the whole log.
	for backTo := at; ; backTo = (time.Time{}) {
		log, err := c.survey(ctx, signed, latest, backTo)
		if err != nil {
			return nil, time.Time{}, err
		}
		root, err := searchRoots(at, time.Now(), latest, log, fetch)
		if !errors.Is(err, ErrAmbiguousTime) || log.since == 0 || len(log.steps) > 0 {
			return root, log.soonest, err
		}
	}
}

// A rootSearch looks for the epochs at which the roots' times pass a moment. There may be several, since the
// times step back once wrong clocks are set right.
type rootSearch struct {
	at    time.Time
	fetch func(epoch uint64) (*verify.SignedRoot, error)
	seen  []*verify.SignedRoot // by epoch
	err   error
}

// A pass is a pair of consecutive roots, of which only the second is dated after the moment.
type pass struct{ before, after *verify.SignedRoot }

// searchRoots takes the latest root, which is after the moment, and a survey that goes back to the moment.
func searchRoots(at, now time.Time, latest *verify.SignedRoot, log survey, fetch func(epoch uint64) (*verify.SignedRoot, error)) (*verify.SignedRoot, error) {
	s := &rootSearch{at: at, fetch: fetch, seen: []*verify.SignedRoot{latest}}
	if log.since > 0 {
		s.see(log.since)
	}
	for _, epoch := range log.steps {
		s.see(epoch - 1)
		s.see(epoch)
	}
	// It goes back no further than it must, since old roots may be out of reach. Epoch 0 has no time.
	for s.err == nil && s.seen[0].Epoch > 1 && s.seen[0].Time.After(at) {
		s.see((s.seen[0].Epoch + 1) / 2)
	}
	s.narrow(beforeAnyRegistry) // That shows where clocks which were reset came back.
	found := s.narrow(at)
	if s.err != nil {
		return nil, s.err
	} else if len(found) == 0 {
		return nil, fmt.Errorf("%w: the registry's first root is of %s", ErrOutsideWindow, s.seen[0].Time.Format(time.RFC3339))
	}
	p, err := s.choosePass(found, laterOf(now, latest.Time))
	if err != nil {
		return nil, err
	}
	// A gap is an outage only if nothing speaks against the clocks. One step may undo several jumps, so sizes prove nothing.
	if suspect := len(log.steps) > 0 || log.since > 0 || latest.Time.Sub(now) > recentRoot; suspect && s.isGap(p, max(1, log.since), latest.Epoch) {
		return nil, cmp.Or(s.err, fmt.Errorf("%w: they may have jumped over it after epoch %d", ErrAmbiguousTime, p.before.Epoch))
	}
	return p.before, nil
}

func laterOf(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// isGap judges p among the epochs beside it, within first and last. It reports true if the search fails.
func (s *rootSearch) isGap(p pass, first, last uint64) bool {
	var dates []time.Time
	for epoch := max(p.before.Epoch, first+epochsBeside) - epochsBeside; epoch <= min(p.after.Epoch+epochsBeside, last); epoch++ {
		root := s.see(epoch)
		if s.err != nil {
			return true
		}
		dates = append(dates, root.Time)
	}
	return p.after.Time.Sub(p.before.Time) >= leastGap(dates)
}

// A detour is a run of roots whose dates no right clock can have given, between two others.
type detour struct {
	before, after *verify.SignedRoot
	end           time.Time // the earliest, by the time that its roots took
}

func (s *rootSearch) detours(now time.Time) (all []detour) {
	impossible := func(i int) bool { return s.seen[i].Time.Before(beforeAnyRegistry) || s.seen[i].Time.After(now) }
	for i := 0; i+1 < len(s.seen); i++ {
		if !impossible(i) {
			continue
		}
		before := s.seen[max(0, i-1)]
		end := before.Time
		for i++; i+1 < len(s.seen) && impossible(i); i++ {
			end = end.Add(max(0, s.seen[i].Time.Sub(s.seen[i-1].Time)))
		}
		all = append(all, detour{before, s.seen[i], end})
	}
	return all
}

// choosePass returns the only pass of the moment. Clocks that jump ahead and are set right sign the same times
// as an outage after which they fall behind. So it leaves out only detours from which the clocks came back in time.
func (s *rootSearch) choosePass(found []pass, now time.Time) (pass, error) {
	var epochs []uint64
	for _, p := range found {
		epochs = append(epochs, p.before.Epoch)
	}
	for _, d := range s.detours(now) {
		if !d.after.Time.Before(d.end) {
			found = slices.DeleteFunc(found, func(p pass) bool { return d.before.Epoch <= p.before.Epoch && p.after.Epoch <= d.after.Epoch })
		} else if !s.at.Before(d.before.Time) && s.at.Before(d.end.Add(detourSlack)) {
			found = nil // The clocks came back to a time that had gone by.
		}
	}
	if len(found) != 1 {
		return pass{}, fmt.Errorf("%w: they passed it after the epochs %v", ErrAmbiguousTime, epochs)
	}
	return found[0], nil
}

// see returns an epoch's root, or nil once the search has failed.
func (s *rootSearch) see(epoch uint64) (root *verify.SignedRoot) {
	i, known := slices.BinarySearchFunc(s.seen, epoch, func(r *verify.SignedRoot, e uint64) int { return cmp.Compare(r.Epoch, e) })
	if s.err != nil {
		return nil
	} else if known {
		return s.seen[i]
	}
	if root, s.err = s.fetch(epoch); s.err == nil {
		s.seen = slices.Insert(s.seen, i, root)
	}
	return root
}

// narrow bisects wherever the times pass a moment, and returns the passes in order.
func (s *rootSearch) narrow(at time.Time) (found []pass) {
	for i := 0; i+1 < len(s.seen) && s.err == nil; {
		switch a, b := s.seen[i], s.seen[i+1]; {
		case a.Time.After(at) || !b.Time.After(at):
			i++
		case b.Epoch > a.Epoch+1:
			s.see(a.Epoch + (b.Epoch-a.Epoch)/2)
		default:
			found, i = append(found, pass{a, b}), i+1
		}
	}
	return found
}

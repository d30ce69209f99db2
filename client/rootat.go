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

// beforeAnyRegistry is later than the dates to which clocks are reset, and earlier than this program.
var beforeAnyRegistry = time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)

// RootAt returns the root that was the latest at a time, by the times in the signed roots. Pass its epoch to AtEpoch.
// It takes about thirty requests. Without most sealers, or before format 5, it takes two more for every 256 epochs,
// or for every epoch where it gets no tiles.
// For a time that no later root has passed yet, it waits a few seconds, and then
// returns ErrFutureEpoch. For one before the registry's first root it returns ErrOutsideWindow, and for one that the
// sealers' clocks have run through twice or jumped over, ErrAmbiguousTime.
func (c *Client) RootAt(ctx context.Context, at time.Time) (*verify.SignedRoot, error) {
	latest, err := c.Root(ctx)
	if err != nil {
		return nil, err
	}
	_ = c.ready(ctx, false) // The map names nodes to compare a lone seed with. An archive has none.
	signed := c.signedSteps(ctx)
	if newest := max(signed.Through, c.newestEpoch(ctx)); newest > latest.Epoch {
		latest, err = c.Root(ctx, AtEpoch(newest))
	}
	for began := time.Now(); err == nil && !latest.Time.After(at); latest, err = c.Root(ctx, MinEpoch(latest.Epoch+1)) {
		if time.Since(began) > nextRootPatience {
			return nil, fmt.Errorf("%w: the newest root is of %s", ErrFutureEpoch, latest.Time.Format(time.RFC3339))
		}
	}
	if err != nil {
		return nil, err
	}
	steps, err := c.stepsBack(ctx, signed, latest.Epoch)
	if err != nil {
		return nil, err
	}
	return searchRoots(at, time.Now(), latest, steps, func(epoch uint64) (*verify.SignedRoot, error) { return c.Root(ctx, AtEpoch(epoch)) })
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

// searchRoots takes the latest root, which is after the moment, and all the epochs at which the times step back.
func searchRoots(at, now time.Time, latest *verify.SignedRoot, steps []uint64, fetch func(epoch uint64) (*verify.SignedRoot, error)) (*verify.SignedRoot, error) {
	s := &rootSearch{at: at, fetch: fetch, seen: []*verify.SignedRoot{latest}}
	for _, epoch := range steps {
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
	return s.choosePass(found, slices.MaxFunc([]time.Time{now, latest.Time}, time.Time.Compare))
}

// mayBeJump reports whether the log steps back, and p is longer than steadyGap, or twice as long as an epoch beside it.
// One step may undo several jumps, so their sizes prove nothing.
func (s *rootSearch) mayBeJump(p pass) bool {
	gap := p.after.Time.Sub(p.before.Time)
	if slices.IsSortedFunc(s.seen, func(a, b *verify.SignedRoot) int { return a.Time.Compare(b.Time) }) {
		return false
	} else if gap > steadyGap {
		return true
	}
	for _, epoch := range []uint64{p.before.Epoch, p.after.Epoch + 1} {
		if epoch < 2 || epoch > s.seen[len(s.seen)-1].Epoch {
			continue
		}
		if a, b := s.see(epoch-1), s.see(epoch); s.err != nil || b.Time.After(a.Time) && gap >= 2*b.Time.Sub(a.Time) {
			return true
		}
	}
	return false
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

// choosePass returns the root before the only pass of the moment. Clocks that jump ahead and are set right sign the same times
// as an outage after which they fall behind. So it leaves out only detours from which the clocks came back in time.
func (s *rootSearch) choosePass(found []pass, now time.Time) (*verify.SignedRoot, error) {
	var epochs []uint64
	for _, p := range found {
		epochs = append(epochs, p.before.Epoch)
	}
	for _, d := range s.detours(now) {
		if !d.after.Time.Before(d.end) {
			found = slices.DeleteFunc(found, func(p pass) bool { return d.before.Epoch <= p.before.Epoch && p.after.Epoch <= d.after.Epoch })
		} else if !s.at.Before(d.before.Time) && s.at.Before(d.end.Add(steadyGap)) {
			found = nil // The clocks came back to a time that had gone by.
		}
	}
	if len(found) != 1 || s.mayBeJump(found[0]) {
		return nil, cmp.Or(s.err, fmt.Errorf("%w: they passed it after the epochs %v", ErrAmbiguousTime, epochs))
	}
	return found[0].before, nil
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

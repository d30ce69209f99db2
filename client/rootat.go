package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

const (
	// nextRootPatience is how long RootAt asks for later roots. The first that a cache gives may be some epochs old.
	nextRootPatience = 3 * time.Second
	// Two roots that are more than steadyGap apart lie around an outage, or around a jump of the sealers' clocks.
	steadyGap = 10 * time.Second
	// Up to stepsAsked nodes are asked where the times have stepped back, until stepsHeard have said so, or for stepsPatience.
	stepsAsked, stepsHeard, stepsPatience = 4, 2, 3 * time.Second
)

// RootAt returns the root that was the latest at a time, by the times in the signed roots. Pass its epoch to AtEpoch.
// It takes about twenty requests. For a time that no later root has passed yet, it waits a few seconds, and then
// returns ErrFutureEpoch. For one before the registry's first root it returns ErrOutsideWindow, and for one that the
// sealers' clocks have run through twice or jumped over, ErrAmbiguousTime.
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
	return searchRoots(at, latest, c.stepsBack(ctx), func(epoch uint64) (*verify.SignedRoot, error) { return c.Root(ctx, AtEpoch(epoch)) })
}

// stepsBack returns some nodes' lists of the epochs at which the roots' times step back. A node
// has none without a sealer, or before format 5. The search then goes by the steps that it sees.
func (c *Client) stepsBack(ctx context.Context) (lists [][]uint64) {
	ctx, cancel := context.WithTimeout(ctx, stepsPatience)
	defer cancel()
	var asked []*remote.Node
	replies := make(chan []uint64, stepsAsked)
	for _, n := range c.router.AnyNodes() {
		if len(asked) == stepsAsked || slices.Contains(asked, n) {
			continue
		}
		asked = append(asked, n)
		go func() {
			var reply httpwire.StepsBack
			if data, err := n.Fetch(ctx, httpwire.PathSteps, &httpwire.Query{}, nil); err != nil || json.Unmarshal(data, &reply) != nil {
				reply.Epochs = nil
			}
			replies <- reply.Epochs
		}()
	}
	for i := 0; i < len(asked) && len(lists) < stepsHeard; i++ {
		if epochs := <-replies; epochs != nil {
			lists = append(lists, epochs)
		}
	}
	return lists
}

// A rootSearch looks for the epochs at which the roots' times pass a moment. There may be several, since the
// times step back once wrong clocks are set right.
type rootSearch struct {
	at    time.Time
	fetch func(epoch uint64) (*verify.SignedRoot, error)
	seen  []*verify.SignedRoot // by epoch
	err   error
}

// A crossing is a pair of consecutive roots that lie on either side of the moment.
type crossing struct {
	before *verify.SignedRoot
	gap    time.Duration // negative for a step back
}

// searchRoots takes the latest root, which is after the moment, and unchecked lists of steps back.
func searchRoots(at time.Time, latest *verify.SignedRoot, steps [][]uint64, fetch func(epoch uint64) (*verify.SignedRoot, error)) (*verify.SignedRoot, error) {
	s := &rootSearch{at: at, fetch: fetch, seen: []*verify.SignedRoot{latest}}
	s.see(min(1, latest.Epoch)) // Epoch 0 is made with the registry, and has no time.
	for _, epochs := range steps {
		s.seeSteps(epochs, latest.Epoch)
	}
	found := s.narrow()
	if len(found) == 0 || found[len(found)-1].gap > steadyGap {
		// If this is where the clocks jumped, they jumped the other way on one side of it.
		jump := s.seen[0].Epoch
		if len(found) > 0 {
			jump = found[len(found)-1].before.Epoch
		}
		for step := uint64(1); step < latest.Epoch; step *= 2 {
			s.see(min(jump+step, latest.Epoch))
			s.see(jump - min(step, jump-1))
		}
		found = s.narrow()
	}
	if s.err != nil {
		return nil, s.err
	} else if len(found) == 0 {
		return nil, fmt.Errorf("%w: the registry's first root is of %s", ErrOutsideWindow, s.seen[0].Time.Format(time.RFC3339))
	} else if len(found) == 1 && s.mayBeJump(found[0]) {
		return nil, fmt.Errorf("%w: it may lie in their jump after epoch %d", ErrAmbiguousTime, found[0].before.Epoch)
	}
	return choosePass(found)
}

// mayBeJump reports whether some step back could pair with c. The moment's own root would then be misdated.
func (s *rootSearch) mayBeJump(c crossing) bool {
	for i := 1; i < len(s.seen); i++ {
		if back := s.seen[i-1].Time.Sub(s.seen[i].Time); steadyGap < back && back < c.gap {
			return true
		}
	}
	return false
}

// choosePass returns the root before the one pass of the moment that is no jump of the clocks. A jump is
// longer than the step back that comes before it or undoes it, since time goes on during both.
func choosePass(found []crossing) (*verify.SignedRoot, error) {
	var epochs []uint64
	var passes []*verify.SignedRoot
	for i, c := range found {
		if c.gap < 0 {
			continue
		}
		epochs = append(epochs, c.before.Epoch)
		undoes := func(back crossing) bool { return back.gap < 0 && -back.gap < c.gap }
		if !slices.ContainsFunc(found[max(0, i-1):min(len(found), i+2)], undoes) {
			passes = append(passes, c.before)
		}
	}
	if len(passes) != 1 {
		return nil, fmt.Errorf("%w: name one of the epochs %v", ErrAmbiguousTime, epochs)
	}
	return passes[0], nil
}

// seeSteps fetches the roots around each step, and drops the rest of a list once that has proved false.
func (s *rootSearch) seeSteps(epochs []uint64, latest uint64) {
	for _, epoch := range epochs {
		if epoch < 2 || epoch > latest {
			return
		} else if before, after := s.see(epoch-1), s.see(epoch); s.err != nil || !after.Time.Before(before.Time) {
			return
		}
	}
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

// narrow bisects wherever the times are seen to pass the moment or to fall, and returns the crossings in order.
func (s *rootSearch) narrow() (found []crossing) {
	for i := 0; i+1 < len(s.seen) && s.err == nil; {
		a, b := s.seen[i], s.seen[i+1]
		crosses := a.Time.After(s.at) != b.Time.After(s.at)
		if b.Epoch > a.Epoch+1 && (crosses || b.Time.Before(a.Time)) {
			s.see(a.Epoch + (b.Epoch-a.Epoch)/2)
			continue
		}
		if i++; crosses {
			found = append(found, crossing{a, b.Time.Sub(a.Time)})
		}
	}
	return found
}

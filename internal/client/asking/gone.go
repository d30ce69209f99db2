package asking

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// This file decides whether refusals show that an epoch is gone, since a watcher then passes over it for good.

// LacksEpoch reports whether err says that an epoch is not to be had.
func LacksEpoch(err error) bool {
	code := remote.CodeOf(err)
	return code == httpwire.OutsideWindow || code == httpwire.NotHeld
}

// Lacked is the error of a watcher's read, if nobody who may have its epoch is left to hear from.
type Lacked struct {
	error
	// Outside says that enough seeds call the epoch gone. Otherwise its holders only lack it.
	Outside bool
	// Next is then the nearest that any node named. Nodes of earlier releases name none.
	Next httpwire.Landing
}

func (l Lacked) Unwrap() error { return l.error }

// orUnsettled makes an err that LacksEpoch a Lacked, if that is known. A node that refers to one that is away or busy
// says that the epoch is still there, and it takes more nodes that call it gone to outvote those.
func (s *asking[T]) orUnsettled(err error) error {
	if !LacksEpoch(err) {
		return err
	}
	var awaited *remote.Node
	var landing httpwire.Landing // the one that skips least
	lead := 0
	for _, failure := range s.failures {
		named := s.asker.Directory.Referrals(failure)
		if remote.CodeOf(failure) == httpwire.OutsideWindow {
			lead, landing = lead+1, nearer(landing, remote.LandingOf(failure))
		} else if i := slices.IndexFunc(named, func(n *remote.Node) bool { return !LacksEpoch(s.failures[n]) }); i >= 0 {
			lead, awaited = lead-1, named[i]
		}
	}
	switch {
	case lead > 0 && s.seedsAgree(func(err error) bool { return errors.Is(err, remote.ErrOutsideWindow) }):
		return Lacked{err, true, landing}
	case awaited == nil && s.seedsAgree(LacksEpoch):
		return Lacked{error: err}
	case awaited == nil:
		return fmt.Errorf("no second seed of the config confirms that the epoch is gone: %s", err.Error())
	case s.failures[awaited] != nil:
		return fmt.Errorf("%s may have the epoch, and gives no answer: %w", awaited.URL, s.failures[awaited])
	}
	return fmt.Errorf("%s may have the epoch, and has not answered", awaited.URL)
}

// seedsAgree reports whether two seeds have refused in some way, or the only one. Other nodes
// do not count, since a liar can put any number of its own addresses in a map or a referral.
func (s *asking[T]) seedsAgree(says func(error) bool) bool {
	seeds, all := 0, s.asker.Seeds
	for n, failure := range s.failures {
		if says(failure) && slices.Contains(all, n) {
			seeds++
		}
	}
	return seeds >= 2 || !slices.ContainsFunc(all, func(n *remote.Node) bool { return !says(s.failures[n]) })
}

func nearer(a, b httpwire.Landing) httpwire.Landing {
	switch {
	case a.Epoch == 0:
		return b
	case b.Epoch == 0:
		return a
	}
	return httpwire.Landing{Epoch: min(a.Epoch, b.Epoch), Expiring: a.Expiring && b.Expiring}
}

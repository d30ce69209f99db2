package asking

import (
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
	// Next is the nearest that any node named. Nodes of earlier releases name none.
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
	if awaited == nil || lead > 0 {
		return Lacked{err, landing}
	}
	if why := s.failures[awaited]; why != nil {
		return fmt.Errorf("%s may have the epoch, and gives no answer: %w", awaited.URL, why)
	}
	return fmt.Errorf("%s may have the epoch, and has not answered", awaited.URL)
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

package node

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/node/store"
)

// This file brings a replica back from a fault that has passed. A shard's replicas do the same work
// at the same time, so one fault may take them all out of service while the sealed cut is only in their
// WALs. No repair can succeed then, and each must go back to what it has itself (R9).

const (
	// A replica goes back to its own store once its repairs have failed for a wait that doubles between these.
	minFallbackWait = 2 * time.Second
	maxFallbackWait = 32 * time.Second
	// warnInterval is the least time between two warnings of one shard's error that may pass.
	warnInterval = time.Minute
)

// A fallback is what a shard remembers while it has failed to recover.
type fallback struct {
	dueAt, wait time.Duration
	// replayTo is how far it replays before its pages are checked. Even if they fail,
	// its store then has the cut, and may have what a peer's lacks.
	replayTo uint64
}

// passing reports whether an error is the machine's, and so says nothing of the replica's data.
func passing(err error) bool {
	_, system := errors.AsType[syscall.Errno](err)
	return errors.Is(err, setup.ErrUnavailable) || system && !errors.Is(err, store.ErrDamaged)
}

// tryLater has a shard repeat the work that met such an error.
func (n *Node) tryLater(s *shard, err error) {
	now := n.env.Now()
	if s.retryAt = now + retryWait; now >= s.warnAt {
		s.warnAt = now + warnInterval
		n.env.Log().Warn("a replica is held up, and will try again", "shard", s.Shard(), "error", err)
	}
}

// fallBack follows a repair that failed, and reports whether its shard is now to be loaded instead.
func (n *Node) fallBack(a *attempt) bool {
	s, f, now := a.shard, &a.shard.fallback, n.env.Now()
	if f.dueAt == 0 {
		f.wait = min(max(2*f.wait, minFallbackWait), maxFallbackWait)
		f.dueAt = now + f.wait
	}
	if now < f.dueAt || !a.stored || s.state == damaged || !s.Reaches(a.storedSeq) {
		return false
	}
	f.dueAt, f.replayTo, s.state = 0, s.State().Cut.Seq, stored
	n.readers.close(s)
	return true
}

// halfIsBusy reports whether a shard that s would split off is in the midst of a repair. The
// replay would leave that half out, and the repair may fail for the reason that its parent's did.
func (n *Node) halfIsBusy(s *shard) bool {
	return slices.ContainsFunc(s.Splits(), func(number uint32) bool {
		half := n.shards[number]
		return half != nil && half.state == absent && !half.atRest()
	})
}

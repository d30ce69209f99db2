package recovery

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

// due reports whether the next repair that fails will have the shard loaded instead, if its store leads to the sealed cut.
func (f *fallback) due(now time.Duration) bool { return f.dueAt != 0 && now >= f.dueAt }

// passing reports whether an error is the machine's, and so says nothing of the replica's data.
func passing(err error) bool {
	_, system := errors.AsType[syscall.Errno](err)
	return errors.Is(err, setup.ErrUnavailable) || system && !errors.Is(err, store.ErrDamaged)
}

// tryLater has a shard repeat the work that met such an error.
func (m *Manager) tryLater(c *Copy, err error) {
	now := m.env.Now()
	if c.retryAt = now + retryWait; now >= c.warnAt {
		c.warnAt = now + warnInterval
		m.env.Log().Warn("a replica is held up, and will try again", "shard", c.Shard(), "error", err)
	}
}

// fallBack follows a repair that failed, and reports whether its shard is now to be loaded instead.
func (m *Manager) fallBack(a *attempt) bool {
	c, f, now := a.copy, &a.copy.fallback, m.env.Now()
	if f.dueAt == 0 {
		f.wait = min(max(2*f.wait, minFallbackWait), maxFallbackWait)
		f.dueAt = now + f.wait
	}
	if !f.due(now) || !a.stored || c.state == Damaged || !c.Reaches(a.storedSeq) {
		return false
	}
	f.dueAt, f.replayTo, c.state = 0, c.State().Cut.Seq, Stored
	m.host.Withdrawn(c)
	return true
}

// halfIsBusy reports whether a shard that c would split off is in the midst of a repair. The
// replay would leave that half out, and the repair may fail for the reason that its parent's did.
func (m *Manager) halfIsBusy(c *Copy) bool {
	return slices.ContainsFunc(c.Splits(), func(number uint32) bool {
		half := m.find(number)
		return half != nil && half.state == Absent && !half.AtRest()
	})
}

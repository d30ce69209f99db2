package recovery

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/store"
)

// This file brings a replica back from a fault that has passed. A shard's replicas do the same work
// at the same time, so one fault may take them all out of service while the sealed cut is only in their
// WALs. No repair can succeed then, and each must go back to what it has itself (R9), mended from the others.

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
	// damaged says that the stored version has been found so since any mend, and mended that one has succeeded.
	damaged, mended bool
	mendAt          time.Duration
}

func (f *fallback) mendDue(now time.Duration) bool { return f.damaged && now >= f.mendAt }

// noteMend follows an attempt. A mend reads the whole shard, so one that failed is not repeated at once.
func (f *fallback) noteMend(a *attempt, now time.Duration) {
	if a.mended {
		f.damaged, f.mended = false, true
	} else if a.mend {
		f.mendAt = now + f.wait
	}
}

// mendsFirst reports whether c is to be mended in place of a repair, if it can be. A repair
// would skip its split, and its batches may be the only way to a page of the upper half.
func (m *Manager) mendsFirst(c *Copy) bool {
	return c.fallback.damaged && !c.fallback.mended && slices.ContainsFunc(c.Splits(), func(number uint32) bool {
		half := m.find(number)
		return half != nil && half.state == Absent
	})
}

// offerBatches lets the other members mend a page with the writes that c has logged, and cannot apply.
func (m *Manager) offerBatches(c *Copy) {
	var batches []*wire.Batch
	c.Batches(func(b *replica.Batch) {
		if b.Seq > c.storedSeq && (b.Logged || b.Body.Commit() != nil) {
			batches = append(batches, &b.Body)
		}
	})
	m.Unreplayed.Set(c.Shard(), batches)
}

// due reports whether the next repair that fails will have the shard loaded instead, if its store leads to the sealed cut.
func (f *fallback) due(now time.Duration) bool { return f.dueAt != 0 && now >= f.dueAt }

func (f *fallback) nextWait() time.Duration {
	f.wait = min(max(2*f.wait, minFallbackWait), maxFallbackWait)
	return f.wait
}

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
		f.dueAt = now + f.nextWait()
	}
	if !a.stored || c.state == Damaged || !a.mended && (!a.refill || !c.Reaches(a.storedSeq)) {
		return false
	}
	m.reload(c)
	return true
}

// reload has a copy without a base begin again from its store, as it would after a start.
func (m *Manager) reload(c *Copy) {
	c.fallback.dueAt, c.fallback.replayTo, c.state = 0, c.State().Cut.Seq, Stored
	m.host.Withdrawn(c)
}

// stranded reports whether c is a former holder with batches that its store lacks, and no base to apply
// them to. No repair comes for it, yet those batches may be the only way to the shard's sealed cut.
func (c *Copy) stranded() (found bool) {
	if c.listed && !c.Follows() && c.Base() == nil {
		c.Batches(func(b *replica.Batch) { found = found || b.Seq > c.storedSeq })
	}
	return found
}

// finishRefill has a stranded copy loaded, if the store has anything of it by now.
func (m *Manager) finishRefill(a *attempt) {
	c := a.copy
	if c.retryAt = m.env.Now() + c.fallback.nextWait(); a.stored && c.state != Damaged {
		m.reload(c)
	}
}

// halfIsBusy reports whether a shard that c would split off is in the midst of a repair. The
// replay would leave that half out, and the repair may fail for the reason that its parent's did.
func (m *Manager) halfIsBusy(c *Copy) bool {
	return slices.ContainsFunc(c.Splits(), func(number uint32) bool {
		half := m.find(number)
		return half != nil && half.state == Absent && !half.AtRest()
	})
}

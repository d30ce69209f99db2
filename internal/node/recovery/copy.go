package recovery

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// A State is how far a copy has come. It attests once it has reproduced the sealed commitment
// from its page list, and is served only once its pages have been checked against that list too (R10).
//
//	Stored ──────────────loaded─────────────┐
//	                                        v
//	Absent, Unusable ──────repaired────> Replaying ──reproduces the commitment──> Current <──> Behind
//	           ^
//	           └──no job uses it── Damaged <── any copy that is loaded, computed or read
//
// The check goes on beside all that, unless the copy is suspect: see check.go.
// A repair begins by giving up the base, which makes a copy Unusable, or Behind if it was Current. One that no
// peer repairs is Stored again, if its store and its batches lead to the sealed cut. So is a former holder,
// which is never repaired, if it has batches that its store lacks. The upper half of a
// split starts as Replaying, and is trusted as far as its parent.
type State uint8

// The states of a copy.
const (
	Absent    State = iota // the store has nothing of it
	Stored                 // the store has it, and it has yet to be loaded
	Unusable               // the store may have some of it, but only a repair can give it a base
	Replaying              // it has a base, and has yet to reproduce the sealed commitment
	Current                // it takes batches, and is offered to readers once it is checked
	Behind                 // it is being repaired, and is still offered for the epochs that it has
	Damaged                // it is to be reset as soon as no job uses it
)

func (s State) String() string {
	return [...]string{"absent", "stored", "unusable", "replaying", "current", "behind", "damaged"}[s]
}

// A chore is what a job is doing to a copy, or is queued to. A copy has one at a time.
type chore uint8

const (
	idle chore = iota
	computing
	loading   // its page list, which is quick
	checking  // all the pages of a suspect copy against that list
	refilling // a former holder, from the folders that are set aside
	repairing
	outrun // repairing, but it has given up the batches since its cut, and takes no more
)

// A Copy is a replica, with how far it has recovered.
type Copy struct {
	*replica.Replica
	// Commits counts its retirements that have not reached the store.
	Commits int

	state    State
	chore    chore
	trust    trust
	check    *check            // while it is unchecked
	slice    *commitment.Slice // set with the first base
	listed   bool
	retryAt  time.Duration // when a chore that failed may be tried again
	warnAt   time.Duration // when an error that may pass is next logged
	openedAt time.Duration // when it last became Current from Replaying
	// oversized says that its last repair was given up for want of memory. That can happen in any state.
	oversized bool

	// storedSeq is the last batch that the store had of it at the start or its last attempt, and
	// checkpointSeq when the WAL last said so before the start.
	storedSeq, checkpointSeq uint64
	// firstSeq is the highest from LearnFirstSeq, and choreSeq that of the sealed cut when its chore was queued.
	firstSeq, choreSeq uint64

	lag      lag
	listing  listing
	repair   repairPlan
	hurried  atomic.Bool // repair.vital, for its job
	fallback fallback
	past     past
	// pins has its cut at the pinned epochs for which that is known, or nil if it was made later.
	pins        map[uint64]*pinnedCut
	staleSince  uint64 // the epoch since which it has lacked the sealed cut, or zero
	servesSince uint64 // the epoch since which it has served beside unread files, or zero
}

// Is reports whether c is in the given state.
func (c *Copy) Is(state State) bool { return c.state == state }

// Ready reports whether c can take the next batch.
func (c *Copy) Ready() bool { return c.state == Current }

// Active reports whether c has reproduced a sealed commitment, and so may attest.
func (c *Copy) Active() bool { return c.state == Current || c.state == Behind }

// Serves reports whether readers may use c.
func (c *Copy) Serves() bool { return c.Active() && c.trust == checked }

// Whole reports whether c is ready and serves. Only then does it count as a copy of its shard.
func (c *Copy) Whole() bool { return c.Ready() && c.Serves() }

// OpenedAt returns when c last became active.
func (c *Copy) OpenedAt() time.Duration { return c.openedAt }

// Slice returns the shard's part of the opening key, once c has had a base.
func (c *Copy) Slice() *commitment.Slice { return c.slice }

// Listed reports whether the newest notice names this node for the shard.
func (c *Copy) Listed() bool { return c.listed }

// List notes that it does.
func (c *Copy) List() { c.listed = true }

// Idle reports whether no job computes, loads, checks or repairs c, or is queued to.
func (c *Copy) Idle() bool { return c.chore == idle }

// AtRest reports whether no job at all uses c, or will.
func (c *Copy) AtRest() bool { return c.chore == idle && c.Commits == 0 }

// Resting reports whether c waits to repeat a chore that failed.
func (c *Copy) Resting(now time.Duration) bool { return c.chore == idle && now < c.retryAt }

// FailedSince reports whether it has at any time since the given one. A repair that came too early has not failed.
func (c *Copy) FailedSince(then time.Duration) bool {
	return then < c.retryAt && c.repair.target == nil
}

// Computing reports whether the node applies batches of c, or is about to.
func (c *Copy) Computing() bool { return c.chore == computing }

// BeginComputing keeps other jobs from an idle copy until EndComputing.
func (c *Copy) BeginComputing() { c.chore = computing }

// EndComputing leaves c idle.
func (c *Copy) EndComputing() { c.chore = idle }

// Outrun reports whether c takes no batches until its repair has ended.
func (c *Copy) Outrun() bool { return c.chore == outrun }

// Oversized reports whether the last repair of c found the shard too large for the node.
func (c *Copy) Oversized() bool { return c.oversized }

// FoundStored notes that the store has an absent copy, as of a batch.
func (c *Copy) FoundStored(seq uint64) { c.state, c.storedSeq = Stored, seq }

// StoredSeq returns the last batch that the store had of c at the start or its last attempt.
func (c *Copy) StoredSeq() uint64 { return c.storedSeq }

// Checkpointed notes, from the WAL, which batch the store had of c before the start.
func (c *Copy) Checkpointed(seq uint64) { c.checkpointSeq = seq }

// Advance makes the changes of state that need no job.
func (m *Manager) Advance(c *Copy) {
	switch {
	case c.state == Damaged && c.AtRest():
		c.Reset()
		c.state = Unusable
		m.setTrust(c, suspect) // A repair may have ended meanwhile.
	// A copy that is leaving or ahead is not told the commitment of its cut, and is checked read by read.
	case c.state == Replaying && c.trust != suspect && c.listed && (c.Holds() || !c.Follows() || m.ahead(c)):
		if c.state, c.openedAt = Current, m.env.Now(); c.Serves() {
			m.open(c)
		}
	}
	m.reviewCheck(c)
}

// open follows when c has begun to serve.
func (m *Manager) open(c *Copy) {
	m.Unreplayed.Forget(c.Shard())
	m.host.Opened(c)
}

// Damage takes a copy out of service until it is repaired.
func (m *Manager) Damage(c *Copy, err error) {
	if c.state == Damaged {
		return
	}
	m.env.Log().Warn("a replica is damaged, and will be repaired", "shard", c.Shard(), "error", err)
	m.counts.Damaged++
	c.state, c.fallback.damaged = Damaged, true
	m.setTrust(c, suspect)
	m.doubtPins(c)
	m.host.Withdrawn(c)
	m.host.Touch(c)
}

// FoundDamaged takes the word of a reader, which counts only for a copy that is still active.
func (m *Manager) FoundDamaged(number uint32, err error) {
	if c := m.find(number); c != nil && c.Active() {
		m.Damage(c, err)
	}
}

// Failed takes the error of a job that read c. Unless the fault is the machine's, c is damaged.
func (m *Manager) Failed(c *Copy, err error) {
	if passing(err) {
		m.tryLater(c, err)
	} else {
		m.Damage(c, err)
	}
}

// Adopt starts the upper half of a split from its parent's result. It
// returns false if that half has moved on without it.
func (m *Manager) Adopt(half, parent *Copy, r *replica.Retirement) bool {
	if half.state != Absent || half.chore != idle {
		return false
	}
	m.setTrust(half, parent.trust)
	half.Commits++
	m.setBase(half, r.Child, r.ChildIDs)
	return true
}

// Erase notes that the store's copy is about to be deleted.
func (m *Manager) Erase(c *Copy) {
	m.host.Withdrawn(c)
	c.Reset()
	c.state, c.storedSeq = Absent, 0
	m.setTrust(c, suspect)
	m.Unreplayed.Forget(c.Shard())
}

// PartlyErased notes that the deletion of a shard that had left has failed. What is left is not loaded,
// since a part may be gone. It is deleted again, or repaired if the shard has come back.
func (c *Copy) PartlyErased() {
	if c.state == Absent {
		c.state, c.listing.released = Unusable, true
	}
}

// dropBase begins a repair.
func (c *Copy) dropBase() {
	c.Reset()
	switch c.state {
	case Current:
		c.state = Behind
	case Replaying:
		c.state = Unusable
	}
}

// Rebuilt gives c a base of which every page has just been hashed.
func (m *Manager) Rebuilt(c *Copy, base *replica.Batch, ids replica.IDs) {
	m.setTrust(c, checked)
	m.setBase(c, base, ids)
}

func (m *Manager) setBase(c *Copy, base *replica.Batch, ids replica.IDs) {
	// Terms left from a damaged state are not built upon.
	fresh := !c.Active()
	if fresh {
		c.slice = base.Slice
	}
	switch c.state {
	case Absent, Stored, Unusable:
		c.state = Replaying
	case Behind:
		c.state = Current
	}
	c.oversized = false
	c.SetBase(base, ids)
	m.host.Based(c, fresh)
	m.host.Touch(c)
}

// noticeLoss follows an attempt, and tells if the store has less of the shard than before the start.
// A store that has lost its newest version edits cannot tell that from a crash by itself.
func (m *Manager) noticeLoss(c *Copy) {
	if c.storedSeq < c.checkpointSeq {
		m.host.Noticed(fmt.Errorf("it had shard %d as of batch %d, and has lost what came after batch %d",
			c.Shard(), c.checkpointSeq, c.storedSeq))
	}
	c.checkpointSeq = 0
}

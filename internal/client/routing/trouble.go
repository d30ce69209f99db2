package routing

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

const (
	// A shard is down once attempts at writes have failed for downAfter, the last within downMemory.
	downAfter  = 3 * time.Second
	downMemory = 2*httpwire.StreamPulse + time.Second + 3*remote.DialTimeout // A stream falls silent, and the next does not open.
	// One transaction in each probeInterval is sent to a shard that is down.
	probeInterval = time.Second
)

// A Cause says why an attempt at a write failed.
type Cause struct{ Reason, Detail string }

// trouble is how the client's writes to a shard have been failing.
type trouble struct {
	since    atomic.Int64 // when the attempts began to fail, or zero if one has been decided since
	last     atomic.Pointer[Cause]
	lastAt   atomic.Int64
	triedAt  atomic.Int64 // when the first write left since the last failure, or zero
	probedAt atomic.Int64 // when a transaction last left for the shard in spite of them
}

// NoteFailure notes an attempt that decided nothing, and returns for how long none has.
func (t *trouble) NoteFailure(at time.Duration) time.Duration {
	t.since.CompareAndSwap(0, int64(at))
	t.triedAt.Store(0)
	return at - time.Duration(cmp.Or(t.since.Load(), int64(at)))
}

// Blame notes that such a failure was the shard's doing.
func (t *trouble) Blame(why Cause, at time.Duration) {
	if t.lastAt.Load() != int64(at) {
		t.last.Store(new(why))
		t.lastAt.Store(int64(at))
	}
}

// NoteWorking notes an attempt that has got somewhere.
func (t *trouble) NoteWorking() {
	if t.since.Load() != 0 {
		t.since.Store(0)
	}
}

// Failing reports whether the last attempt at the shard got nowhere.
func (t *trouble) Failing() bool { return t.since.Load() != 0 }

// NoteLeaving notes that a write is being sent.
func (t *trouble) NoteLeaving() {
	if t.Failing() {
		t.triedAt.CompareAndSwap(0, int64(remote.Now()))
	}
}

// UnrefusedSince reports whether a write left before that time, and no attempt has failed since.
func (t *trouble) UnrefusedSince(at time.Duration) bool {
	tried := time.Duration(t.triedAt.Load())
	return tried != 0 && tried <= at
}

// Down reports whether attempts at the shard keep failing, and none has lately got anywhere.
func (t *trouble) Down(at time.Duration) bool {
	since, last := time.Duration(t.since.Load()), time.Duration(t.lastAt.Load())
	return since != 0 && last-since > downAfter && at-last < downMemory
}

// LastCause returns why the shard last failed, if it has.
func (t *trouble) LastCause() Cause { return *cmp.Or(t.last.Load(), new(Cause)) }

// HoldsBack reports whether a transaction should wait for the shard.
func (t *trouble) HoldsBack(at time.Duration) bool {
	return t.Down(at) && at-time.Duration(t.probedAt.Load()) < probeInterval
}

// NoteTransaction notes that a transaction leaves for the shard.
func (t *trouble) NoteTransaction(at time.Duration) {
	if t.Down(at) {
		t.probedAt.Store(int64(at))
	}
}

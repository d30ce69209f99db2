package node

import (
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/replica"
)

const (
	// A node leads no more unsealed writes than its memory has room for, nor more than
	// unsealedBytesPerCore, which is what a core can apply to one shard in a few epochs.
	unsealedBytesPerCore = 64 << 20
	maxUnsealedBytes     = 512 << 20
	minWindowBytes       = 64 << 10
	// A node that is short of memory takes one part in shortShare of that. If it took
	// nothing, it might stay short for as long as it remembers request ids.
	shortShare = 16
)

// An allowance counts the writes that a node holds, and says how many it may. Senders
// pace themselves by its window, which follows what the node can compute and store, so
// overload makes them wait. Its limits are only the last guard of the node's memory.
type allowance struct {
	limitBytes int64
	short      *atomic.Bool // the node is short of memory
	window     *pace.Window

	// ownBytes is the unsealed writes that this node leads, and heldBytes all the
	// batches it holds. They are counted afresh at each review and each seal.
	ownBytes, heldBytes int64

	// Any goroutine may use these.
	windowBytes atomic.Int64
	postedBytes atomic.Int64 // submitted, and waiting for the loop
}

// unsealedLimit returns the limitBytes of a node with so many cores and so much memory for batches.
func unsealedLimit(cores int, memoryBytes int64) int64 {
	return max(replica.MaxBatchBytes, min(int64(cores)*unsealedBytesPerCore, maxUnsealedBytes, memoryBytes))
}

// ownLimit returns the most unsealed bytes that the node leads.
func (a *allowance) ownLimit() int64 {
	if a.short.Load() {
		return a.limitBytes / shortShare
	}
	return a.limitBytes
}

// heldLimit returns the most bytes of batches that the node holds in all roles,
// from their arrival until the store has them.
func (a *allowance) heldLimit() int64 { return 2 * max(2*replica.MaxBatchBytes, a.limitBytes) }

// post counts writes on their way to the loop, unless too many are. The loop applies
// every other limit, so this one must hold while it is late.
func (a *allowance) post(bytes int64) bool {
	if a.postedBytes.Add(bytes)-bytes < 2*a.limitBytes {
		return true
	}
	a.postedBytes.Add(-bytes)
	return false
}

// count adds what the shards hold to the bytes that are in none of them yet.
func (a *allowance) count(shards []*shard, ownBytes, othersBytes int64) {
	a.ownBytes, a.heldBytes = ownBytes, ownBytes+othersBytes
	for _, s := range shards {
		held := int64(s.IntakeBytes())
		s.Steps(func(step *replica.Step) { held += int64(len(step.Raw)) })
		if a.heldBytes += held; s.Leads() {
			a.ownBytes += held
		}
	}
}

// sizeWindow sets windowBytes. For each write that a node leads it follows about two,
// so a quarter of the room for batches is a safe share for its own. Sealed batches that
// wait for the store take from that room, so a slow store slows the senders.
func (a *allowance) sizeWindow(unstoredBytes int64) {
	room := min((a.heldLimit()-unstoredBytes)/4, a.ownLimit()/2)
	a.windowBytes.Store(max(minWindowBytes, min(a.window.Bytes(), room)))
}

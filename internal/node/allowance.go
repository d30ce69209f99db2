package node

import (
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/replica"
)

const (
	// A node leads no more unsealed writes than its memory has room for, nor more than
	// unsealedBytesPerCore, which is what a core can apply to one shard in a few epochs.
	// The window gets about a quarter of it, which must hold an epoch of sorted inserts.
	unsealedBytesPerCore = 128 << 20
	// minWindowBytes are always taken, so that a node can find out that it has room again.
	minWindowBytes = 32 << 10
	// A node that is short of memory takes one part in shortShare of that. If it took
	// nothing, it might stay short for as long as it remembers request ids.
	shortShare = 16
	// A publisher is alone once no other has written for companyMemory.
	companyMemory = time.Hour
)

// An allowance counts the writes that a node holds, and says how many it may. Senders
// pace themselves by its window, which follows what the node can compute and store, so
// overload makes them wait. Its limits are only the last guard of the node's memory.
type allowance struct {
	limitBytes int64
	short      *atomic.Bool // the node is short of memory
	speed      *pace.Speed
	// fittingWrites, unless zero, is how many can be under way without taking the shards far past their memory.
	fittingWrites int64

	// ownBytes is the size of the unsealed writes that this node leads, and heldBytes the
	// memory of all the batches that it holds. They are counted afresh at each review and each seal.
	ownBytes, heldBytes int64
	// finishedBytes is the part of ownBytes that only waits for its seal, and
	// overdueBytes what a lagging backup owes. See refunds.go.
	finishedBytes, overdueBytes int64
	// freedBytes is the part of finishedBytes that has made room for more. It does not grow
	// while the seal is late, since more work could starve sealers that share the nodes' cores.
	freedBytes int64
	sealLate   bool
	// partsBytes is the size of the unanswered parts that have made room for more.
	partsBytes int64

	lastSigner *wire.Signer
	aloneFrom  time.Duration

	// Any goroutine may use these.
	windowBytes atomic.Int64
	postedBytes atomic.Int64 // submitted, and waiting for the loop
}

// unsealedLimit returns the limitBytes of a node with so many cores and so much memory for batches.
func unsealedLimit(cores int, memoryBytes int64) int64 {
	return max(replica.MaxBatchBytes, min(int64(cores)*unsealedBytesPerCore, memoryBytes))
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

// tookFrom notes who has signed a request that the node takes.
func (a *allowance) tookFrom(signer *wire.Signer, now time.Duration) {
	if a.lastSigner != nil && a.lastSigner != signer {
		a.aloneFrom = now + companyMemory
	}
	a.lastSigner = signer
	a.speed.Alone(now >= a.aloneFrom)
}

// count adds what the shards hold to the bytes that are in none of them yet.
func (a *allowance) count(shards []*shard, ownBytes, othersBytes int64) {
	a.ownBytes, a.heldBytes = ownBytes, ownBytes+othersBytes
	for _, s := range shards {
		size := int64(s.IntakeBytes() + s.Backlog().Bytes)
		a.heldBytes += size
		s.Batches(func(batch *replica.Batch) {
			size, a.heldBytes = size+int64(len(batch.Raw)), a.heldBytes+batch.MemoryBytes()
		})
		if s.Leads() {
			a.ownBytes += size
		}
	}
}

// sizeWindow sets windowBytes. For each write that a node leads it follows about two,
// so a quarter of the room for batches is a safe share for its own. Sealed batches that
// wait for the store take from that room, so a slow store slows the senders.
func (a *allowance) sizeWindow(unstoredBytes int64) {
	size := a.speed.WriteBytes()
	room := min(int64(float64((a.heldLimit()-unstoredBytes)/4)*size/(size+float64(replica.DecodedWriteBytes))), a.ownLimit()/2)
	if a.fittingWrites > 0 {
		room = min(room, int64(float64(a.fittingWrites)*size))
	}
	if a.freedBytes = min(a.freedBytes, a.finishedBytes); !a.sealLate {
		a.freedBytes = a.finishedBytes
	}
	a.windowBytes.Store(max(minWindowBytes, min(a.freedBytes+a.partsBytes+a.speed.Window(), room)-a.overdueBytes))
}

// full reports whether senders are filling the window.
func (a *allowance) full() bool {
	return a.ownBytes-a.finishedBytes >= (a.windowBytes.Load()-a.finishedBytes)*3/4
}

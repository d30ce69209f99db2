package node

import (
	"time"

	"github.com/shardroot/shardroot/internal/node/cache"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/store"
)

// Counts are totals since the process started.
type Counts struct {
	recovery.Counts
	Cache       cache.Counts
	Sealed      uint64 // writes acknowledged
	Refused     uint64 // writes refused before they reached a batch
	Batches     uint64 // batches closed
	LateBatches uint64 // batches that missed the seal they were closed for
	// Of other primaries' batches, so many were applied with a multiproof, from state diffs, and without the aids that were promised.
	MultiproofBatches, StateDiffBatches, FailedAids uint64
}

// Status is a node's state as of a moment ago.
type Status struct {
	Counts
	Informed      bool // it has heard of a seal since it started
	Stuck         bool // it has no room to grow, or its disk does not finish fsyncs
	ShortOfMemory bool
	Epoch         uint64
	Replicas      int
	Primaries     int
	Unready       int // replicas that are recovering or being repaired
	Strays        int // shards that it holds, and has no replica of
	UnsealedBytes int64
	ComputeDelay  time.Duration
	Delay         time.Duration // how long it usually takes over the work for one seal
	WriteLimit    float64       // the writes a second that it takes while overloaded, or zero
	// ReadsFailingFor is for how long the disk has kept failing to read files of the store, or zero.
	ReadsFailingFor time.Duration
	FoldersAside    int // the times that the store has been set aside, of those that are still kept
}

// Ready reports whether every replica on the node is in service.
func (s Status) Ready() bool { return s.Informed && !s.Stuck && s.Unready == 0 }

// Status may be called from any goroutine.
func (n *Node) Status() Status { return *n.status.Load() }

// totals gathers the parts' counts.
func (n *Node) totals() Counts {
	c := Counts{Counts: n.recovered, Cache: n.cache.Counts()}
	c.Sealed, c.Refused = n.intake.Answered()
	c.Batches, c.LateBatches = n.schedule.Batches()
	aided := n.aids.Counts()
	c.MultiproofBatches, c.StateDiffBatches, c.FailedAids = aided.WithMultiproof, aided.FromDiff, aided.Failed
	return c
}

// showCounts brings the counts of Status up to date before the next review, so that
// nobody sees a replica serve and its repair not yet counted.
func (n *Node) showCounts() {
	status := n.Status()
	status.Counts = n.totals()
	n.status.Store(&status)
}

// StoreStats may be called from any goroutine.
func (n *Node) StoreStats() store.Stats { return n.store.Stats() }

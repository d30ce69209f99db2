package api

import (
	"cmp"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// Limits on the requests in progress. Readers are anonymous, so they have
// allowances of their own and cannot crowd out publishers.
const (
	maxReads      = 8192
	maxBulkyReads = 256 // ranges, pages and lists of every shard
	// Replies that are being built may hold
	// maxHeldBytes, or one part in heldShare of the process's budget if that is less.
	maxHeldBytes = 128 << 20
	heldShare    = 16

	// smallBytes is the size up to which a reply is bounded by maxReads alone.
	smallBytes = 16 << 10
)

// An allowance is an amount that requests share. Nobody queues for it. The last
// taker may overdraw it, so that no request is too large for an idle node.
type allowance struct {
	left    atomic.Int64
	refusal error
}

func newAllowance(amount int64, of string) *allowance {
	a := &allowance{refusal: httpwire.Errorf(httpwire.Overloaded, "too many %s are in progress; try again soon", of)}
	a.left.Store(amount)
	return a
}

func (a *allowance) take(n int64) error {
	if a.left.Add(-n)+n <= 0 {
		a.give(n)
		return a.refusal
	}
	return nil
}

func (a *allowance) give(n int64) { a.left.Add(n) }

type limits struct {
	reads, bulkyReads, readBytes *allowance
	builders                     *builders
}

func newLimits(budgetBytes int64) limits {
	heldBytes := min(maxHeldBytes, cmp.Or(budgetBytes/heldShare, maxHeldBytes))
	return limits{
		reads:      newAllowance(maxReads, "reads"),
		bulkyReads: newAllowance(maxBulkyReads, "large reads"),
		readBytes:  newAllowance(heldBytes, "bytes of reads"),
		builders:   newBuilders(heldBytes),
	}
}

// holdRead counts a request among the reads in progress, unless it is a write. Those wait for credit instead.
func (x *exchange) holdRead() error {
	if x.publishing() {
		return nil
	}
	return x.hold(x.limits.reads, 1)
}

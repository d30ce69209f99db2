package api

import (
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/httpwire"
)

// Limits on the requests in progress. Readers are anonymous, so they have
// allowances of their own and cannot crowd out publishers.
const (
	maxReads      = 8192
	maxBulkyReads = 256 // ranges, pages and lists of every shard
	maxReadBytes  = 128 << 20
	maxWrites     = 32768
	maxWriteBytes = 128 << 20 // of bodies that the node has not taken yet

	// smallBytes is the size up to which a reply is bounded by maxReads alone.
	smallBytes = 16 << 10
)

// An allowance is an amount that requests share. Nobody queues for it.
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
	if a.left.Add(-n) < 0 {
		a.give(n)
		return a.refusal
	}
	return nil
}

func (a *allowance) give(n int64) { a.left.Add(n) }

type limits struct{ reads, bulkyReads, readBytes, writes, writeBytes *allowance }

func newLimits() limits {
	return limits{
		reads:      newAllowance(maxReads, "reads"),
		bulkyReads: newAllowance(maxBulkyReads, "large reads"),
		readBytes:  newAllowance(maxReadBytes, "bytes of reads"),
		writes:     newAllowance(maxWrites, "writes"),
		writeBytes: newAllowance(maxWriteBytes, "bytes of writes"),
	}
}

func (l *limits) requests(publishing bool) *allowance {
	if publishing {
		return l.writes
	}
	return l.reads
}

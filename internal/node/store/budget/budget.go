// Package budget is the one account of a store's memory, which cached pages, cached values, kept version edits and rows share.
package budget

import "sync/atomic"

// A Budget counts what each user of a store's memory holds. All its methods are safe for concurrent use.
type Budget struct {
	// FullBytes is the limit while nothing else in the node is short of memory.
	FullBytes int64
	// LimitBytes is FullBytes, less what a squeeze has taken. It may instead be higher, for the pages of led shards.
	LimitBytes atomic.Int64
	// Pages are the cached pages, which give way to all the rest.
	Pages Meter
	// History is what makes older versions cheap to read: the cached pages' pasts, and
	// the version edits that histories keep.
	History           Meter
	historyLimitBytes int64
	// Indexes, of version edits and of cached pages, cannot give way. Values is what cached values have taken beyond their own share.
	Indexes, Values Meter
	// Rows cannot give way either. It is set once, when they have been opened.
	Rows Rows
}

// Rows says what the pending rows and the indexes of tables take.
type Rows interface {
	MemoryBytes() (pendingBytes, indexBytes int64)
}

// A Meter counts bytes.
type Meter struct{ atomic.Int64 }

// Count adds bytes, which may be negative.
func (m *Meter) Count(bytes int) {
	if bytes != 0 {
		m.Add(int64(bytes))
	}
}

// New returns a Budget of fullBytes, of which History may take historyLimitBytes.
func New(fullBytes, historyLimitBytes int64) *Budget {
	b := &Budget{FullBytes: fullBytes, historyLimitBytes: historyLimitBytes}
	b.LimitBytes.Store(fullBytes)
	return b
}

// Bytes returns all that counts against the budget.
func (b *Budget) Bytes() int64 {
	pendingBytes, indexBytes := b.Rows.MemoryBytes()
	return b.Pages.Load() + b.History.Load() + b.Indexes.Load() + b.Values.Load() + pendingBytes + indexBytes
}

// ShortOfHistory reports whether the kept version edits must shrink.
func (b *Budget) ShortOfHistory() bool { return b.History.Load() > b.historyLimitBytes }

// ShortOfPasts reports whether the cached pages' pasts must. They give way before any cached page is
// evicted, since the disk has them at the cost of one read.
func (b *Budget) ShortOfPasts() bool {
	return b.History.Load() > b.historyLimitBytes/4*3 || b.Bytes() > b.LimitBytes.Load()/8*7
}

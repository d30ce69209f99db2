package space

import (
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
)

// This file keeps a node within its memory. Caches and queues have fixed parts of
// it. What grows with the load is measured, and taken from the page cache and then
// from new writes. What grows with the shards cannot be given up, and has a limit (fit.go).

// Shares are the parts of a node's memory for caches and queues, in bytes.
type Shares struct {
	Store   int64
	Led     int64 // more for the store, as far as the others leave it unused
	Terms   int64
	Reads   int64
	Batches int64
	Lent    int64 // more for batches, while the store has no use for it
	Relay   int64 // only while shards are copied or mended
	Hot     int64 // up to twice, and only while a shard is hot
	Signers int64 // only for a crowd of publishers
}

// A node of smallNodeBytes lends nothing to batches.
const smallNodeBytes = 128 << 20

// Share divides a node's memory.
func Share(memoryBytes int64) Shares {
	percent := func(p int64) int64 { return memoryBytes * p / 100 }
	return Shares{
		Store: percent(55), Led: percent(55), Terms: percent(15), Reads: percent(10), Batches: percent(10),
		Lent: max(0, memoryBytes-smallNodeBytes) * 15 / 100, Relay: percent(5), Hot: percent(15), Signers: percent(8),
	}
}

// Reads is the read path, as a user of memory. See reads.Service.
type Reads interface {
	Pinch(short bool)
	Stretch(bytes int64)
	SetLargestPage(bytes int64)
}

// A Memory moves memory among a node's caches and queues.
type Memory struct {
	shares Shares
	shards *shards.Table
	store  *store.Store
	terms  *commitment.Budget
	reads  Reads

	shortBytes atomic.Int64 // what the last Squeeze took beyond all that the caches could give
}

// NewMemory returns a Memory for users that have been given their shares.
func NewMemory(shares Shares, table *shards.Table, store *store.Store, terms *commitment.Budget, reads Reads) *Memory {
	return &Memory{shares: shares, shards: table, store: store, terms: terms, reads: reads}
}

// Short reports whether the last Squeeze took more than the caches could give.
func (m *Memory) Short() bool { return m.shortBytes.Load() > 0 }

// ShortBytes returns by how much, for flow control to watch.
func (m *Memory) ShortBytes() *atomic.Int64 { return &m.shortBytes }

// Review fits the caches to the shards' pages, and lends the allowance what the store leaves.
func (m *Memory) Review(pages Pages, allowance *pace.Allowance) {
	m.terms.SetSlots(pages.Count)
	for _, s := range m.shards.All() {
		if s.Prover != nil {
			s.Prover.ReviewFixedBases()
		}
	}
	m.reads.SetLargestPage(pages.LargestBytes)
	// The store keeps these shards' pages in memory. The preferred member is about to be handed its shard.
	m.store.Lead(func(shard uint32) bool {
		s := m.shards.Get(shard)
		return s != nil && (s.Leads() || s.Listed() && s.Preferred())
	})
	// A node with large values has few records, and the memory for batches is all that limits its rate.
	allowance.Borrow(m.shares.Lent, m.store.Ample() && !m.Short())
}

// Squeeze tells the node that the process holds overBytes more than is best, or if that is
// negative how much more it may. If its caches cannot bring that down to slackBytes, it reports
// that it is short, and takes fewer writes until a later call. Any goroutine may call it.
func (m *Memory) Squeeze(overBytes, slackBytes int64) (short bool) {
	m.shortBytes.Store(max(0, m.store.Squeeze(overBytes, slackBytes)-slackBytes))
	short = m.Short()
	m.terms.Spare(-overBytes)
	m.terms.Pinch(short)
	m.reads.Pinch(short)
	// The window's terms of full-size shards outgrow their part, and take what they lack
	// from the page cache. So do a hot shard's pages.
	if short {
		m.terms.Stretch(0)
		m.reads.Stretch(0)
	} else {
		m.terms.Stretch(m.shares.Terms)
		m.reads.Stretch(m.shares.Hot)
	}
	return short
}

// CacheBytes returns how much the node may hold of other nodes' hot shards. Any goroutine may call it.
func (m *Memory) CacheBytes() int64 {
	if m.Short() {
		return m.shares.Hot / 2
	}
	return 2 * m.shares.Hot
}

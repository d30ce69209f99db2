package space

import (
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/node/cache"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

// This file keeps a node within its memory. What grows with the load has a claim on the process's account. The store's
// cache has what those leave. What grows with the shards cannot be given up, and has a limit (fit.go).

// Shares say how a node uses its memory.
type Shares struct {
	Store   int64
	Led     int64 // more for the store, as far as the others leave it unused
	Relay   int64 // only while shards are copied or mended
	Signers int64 // only for a crowd of publishers

	Batches *memory.Claim
	// The window's terms of full-size shards outgrow their least, and so do the read path's caches while a shard is hot.
	Terms, Reads *memory.Claim
	Hot          *memory.Claim // for other nodes' hot shards
	// Reads take these for as long as they work.
	LargePages, StoredEpochs *memory.Claim
}

// A node of smallNodeBytes lends nothing to batches.
const smallNodeBytes = 128 << 20

// Share opens a node's claims on an account of memoryBytes.
func Share(account *memory.Account, memoryBytes int64) Shares {
	percent := func(p int64) int64 { return memoryBytes * p / 100 }
	return Shares{
		Store: percent(55), Led: percent(55), Relay: percent(5), Signers: percent(8),
		Batches:      account.Open("batches", percent(10), percent(10)+max(0, memoryBytes-smallNodeBytes)*15/100),
		Terms:        account.Open("terms", percent(15), percent(30)),
		Reads:        account.Open("reads", percent(10), percent(25)),
		Hot:          account.Open("hot_shards", percent(15)/2, percent(30)),
		LargePages:   account.Open("large_pages", 0, percent(10)),
		StoredEpochs: account.Open("stored_epochs", 0, percent(15)),
	}
}

// A Memory moves memory among a node's caches and queues.
type Memory struct {
	shares Shares
	shards *shards.Table
	store  *store.Store
	terms  *commitment.Budget
	reads  *reads.Service
	cache  *cache.Cache

	largestPageBytes atomic.Int64
}

// NewMemory returns a Memory for users that have been given their shares.
func NewMemory(shares Shares, table *shards.Table, store *store.Store, terms *commitment.Budget, reads *reads.Service, cache *cache.Cache) *Memory {
	return &Memory{shares: shares, shards: table, store: store, terms: terms, reads: reads, cache: cache}
}

// Short reports whether the node holds more than it should, even with its caches at their least.
func (m *Memory) Short() bool { return m.shares.Batches.Lack() > 0 }

// LeapBytes returns the size of the largest buffer that the node may make at once. The collector
// sees that only afterwards, so the heap needs room for it beyond its limit. Any goroutine may call it.
func (m *Memory) LeapBytes() int64 { return m.largestPageBytes.Load() / 4 * 5 }

// Review fits the caches to the shards' pages, and lends the allowance what the store leaves.
func (m *Memory) Review(pages Pages, allowance *pace.Allowance) {
	m.terms.SetSlots(pages.Count)
	for _, s := range m.shards.All() {
		if s.Prover != nil {
			s.Prover.ReviewFixedBases()
		}
	}
	m.reads.SetLargestPage(pages.LargestBytes)
	m.largestPageBytes.Store(pages.LargestBytes)
	// The store keeps these shards' pages in memory. The preferred member is about to be handed its shard.
	m.store.Lead(func(shard uint32) bool {
		s := m.shards.Get(shard)
		return s != nil && (s.Leads() || s.Listed() && s.Preferred())
	})
	// A node with large values has few records, and the memory for batches is all that limits its rate.
	allowance.Borrow(m.store.Ample() && !m.Short())
	m.fitCaches()
}

// fitCaches charges the caches beside the store's, and tells them how far they may grow.
func (m *Memory) fitCaches() {
	s := &m.shares
	s.Terms.Set(m.terms.UsedBytes())
	s.Reads.Set(m.reads.Counts().CacheBytes)
	s.Hot.Set(m.cache.Counts().HeldBytes)
	m.terms.Stretch(s.Terms.Limit() - s.Terms.Least())
	m.reads.Stretch(s.Reads.Limit() - s.Reads.Least())
}

// Squeeze tells the node that the process holds overBytes more than is best, or if that is negative how much more it
// may. Up to slackBytes more do no harm. It returns how much of what it held the store could give up. Any goroutine may call it.
func (m *Memory) Squeeze(overBytes, slackBytes int64) (spareBytes int64) {
	spareBytes = m.store.Squeeze(overBytes, slackBytes)
	short := overBytes > slackBytes+spareBytes
	m.terms.Spare(-overBytes)
	m.terms.Pinch(short)
	m.reads.Pinch(short)
	m.fitCaches()
	return spareBytes
}

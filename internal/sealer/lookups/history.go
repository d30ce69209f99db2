package lookups

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
	"github.com/shardroot/shardroot/internal/sealer/view"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/memory"
	"github.com/shardroot/shardroot/verify"
)

// This file keeps past epochs at hand for lookups.

// MaxCached is the most epochs that the cache may hold.
const MaxCached = 512

// LeastCached is how many never give way: the newest epoch, and one that was loaded.
const LeastCached = 2

// A pastEpoch is a cached view with its signed root.
type pastEpoch struct {
	number uint64
	*view.View
	signedRoot []byte
	bytes      int64
}

type history struct {
	// tail covers the newest hashes of the root log until the chronicle has them.
	tail   *rootlog.Tail
	memory *memory.Claim

	mu       sync.Mutex
	epochs   []*pastEpoch // the most recently used comes last
	sketches []*sketch    // the most recently made comes last

	// loading lets one epoch be read at a time.
	loading sync.Mutex
	// paidAt is when the loads that readers have caused will have had no more than their share. loading guards it.
	paidAt time.Duration
}

func (h *history) get(number uint64) *pastEpoch {
	h.mu.Lock()
	defer h.mu.Unlock()
	i := slices.IndexFunc(h.epochs, func(e *pastEpoch) bool { return e.number == number })
	if i < 0 {
		return nil
	}
	e := h.epochs[i]
	h.epochs = append(slices.Delete(h.epochs, i, i+1), e)
	return e
}

// nearest returns the view of the epoch at hand that is closest to number, and so has most of its sums and deeds.
func (h *history) nearest(number uint64, shown *view.Epoch) *view.View {
	h.mu.Lock()
	defer h.mu.Unlock()
	distance := func(other uint64) uint64 { return max(number, other) - min(number, other) }
	best, least := shown.View, distance(shown.State.Epoch)
	for _, e := range h.epochs {
		if d := distance(e.number); d < least {
			best, least = e.View, d
		}
	}
	return best
}

func (h *history) put(e *pastEpoch, mostEpochs int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	assert.That(0 < mostEpochs && mostEpochs <= MaxCached, "the cache has room for an epoch, and the root log's tail covers it")
	for len(h.epochs) >= mostEpochs {
		h.epochs = slices.Delete(h.epochs, 0, 1)
	}
	h.epochs = append(h.epochs, e)
	h.trim()
}

// trim charges what is held, and lets go of what there is no memory for. An epoch takes as much as
// a hundred sketches, so those go last. The caller holds mu.
func (h *history) trim() {
	var heldBytes int64
	for _, e := range h.epochs {
		heldBytes += e.bytes
	}
	for _, k := range h.sketches {
		heldBytes += k.bytes()
	}
	h.memory.Set(heldBytes)
	limitBytes := h.memory.Limit()
	for heldBytes > limitBytes && len(h.epochs) > LeastCached {
		heldBytes, h.epochs = heldBytes-h.epochs[0].bytes, slices.Delete(h.epochs, 0, 1)
	}
	for heldBytes > limitBytes && len(h.sketches) > 0 {
		heldBytes, h.sketches = heldBytes-h.sketches[0].bytes(), slices.Delete(h.sketches, 0, 1)
	}
	h.memory.Set(heldBytes)
}

// Trim has the past epochs give way, if the process is short of memory.
func (s *Service) Trim() {
	if h := &s.history; h.memory.Lack() > 0 {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.trim()
	}
}

// Remember caches an epoch that is being shown, without its nodes' openings.
func (s *Service) Remember(e *view.Epoch) {
	head := &e.State.Head
	s.history.tail.Add(&verify.SignedRoot{Header: head.Header(), Checkpoint: verify.Checkpoint{Size: head.Epoch + 1}, Inclusion: head.Inclusion})
	s.history.put(&pastEpoch{head.Epoch, e.WithoutOpenings(), e.SignedRoot, s.config.EpochBytes(e.Shards)}, s.config.CacheEpochs(e.Shards))
}

func (s *Service) signedRootOf(number uint64) ([]byte, error) {
	if e := s.history.get(number); e != nil {
		return e.signedRoot, nil
	}
	return s.config.Roots.SignedRoot(number)
}

// recall returns a provable epoch, from the cache or the chronicle.
func (s *Service) recall(p *Present, number uint64) (*pastEpoch, error) {
	if e := s.history.get(number); e != nil {
		return e, nil
	}
	s.history.loading.Lock()
	defer s.history.loading.Unlock()
	return s.load(p, number)
}

// load is recall for a caller that holds history.loading.
func (s *Service) load(p *Present, number uint64) (*pastEpoch, error) {
	h := &s.history
	if e := h.get(number); e != nil {
		return e, nil
	}
	signedRoot, err := s.config.Roots.SignedRoot(number)
	if err != nil {
		return nil, err
	}
	signed, err := verify.ParseSignedRoot(signedRoot)
	if err != nil {
		return nil, err
	}
	shards, index, err := s.config.Tables.Get(number, len(p.Shown.Shards), p.Shown.Top.FamilySize())
	if err != nil {
		return nil, err
	}
	e := &pastEpoch{number, view.Derive(s.env, h.nearest(number, p.Shown), shards), signedRoot, s.config.EpochBytes(shards)}
	if root := e.Top.Root(); root.Bytes() != signed.Root {
		return nil, fmt.Errorf("%w: the table of epoch %d does not add up to its root", chronicle.ErrMissing, number)
	}
	h.put(e, s.config.CacheEpochs(e.Shards))
	h.keepSketch(e, index, p.State)
	return e, nil
}

// Cached returns the view of an epoch that is in the cache, or nil.
func (s *Service) Cached(number uint64) *view.View {
	if e := s.history.get(number); e != nil {
		return e.View
	}
	return nil
}

// Evict drops an epoch from the cache, and reports whether it was there. Tests and benchmarks
// use it to reach what a large registry does all the time.
func (s *Service) Evict(number uint64) bool {
	h := &s.history
	h.mu.Lock()
	defer h.mu.Unlock()
	had := len(h.epochs)
	h.epochs = slices.DeleteFunc(h.epochs, func(e *pastEpoch) bool { return e.number == number })
	return len(h.epochs) < had
}

// eitherHashes reads each hash from the first reader that has it.
type eitherHashes [2]tlog.HashReader

func (r eitherHashes) ReadHashes(indexes []int64) (hashes []tlog.Hash, err error) {
	for i := range indexes {
		one, err := r[0].ReadHashes(indexes[i : i+1])
		if err != nil {
			if one, err = r[1].ReadHashes(indexes[i : i+1]); err != nil {
				return nil, err
			}
		}
		hashes = append(hashes, one...)
	}
	return hashes, nil
}

package reads

import (
	"sync/atomic"
	"time"
)

// This file says which shards are hot.
//
// A hot shard's values are fetched in long runs, its reads
// have a line of their own, and the node tells the sealers of it at once.

const (
	// A shard is hot from hotReadsPerSecond, if those are one in hotShare of the node's
	// reads. A node whose shards are all that busy has no hot one: it is merely busy.
	hotReadsPerSecond = 250
	hotShare          = 8
)

// heat is what TakeReadCounts and KeepHot remember.
type heat struct {
	extraBytes atomic.Int64 // as given to Stretch
	filling    atomic.Bool
	surging    atomic.Bool // Config.Surging has been called since TakeReadCounts
	kept       atomic.Bool
}

func (h *holding) isHot() bool { return h != nil && h.warmth.Load() != nil }

// The rate of a shard's reads is looked at after each lapReads.
const lapReads = 32

// countRead counts a read of h, unless that is nil. A flood does not wait for the next TakeReadCounts to be noticed.
func (s *Service) countRead(h *holding) {
	if h == nil || h.reads.Add(1)%lapReads != 0 || h.isHot() || s.cfg.Surging == nil {
		return
	}
	now := s.cfg.Uptime()
	if lap := now - time.Duration(h.lapAt.Swap(int64(now))); lap < lapReads*time.Second/hotReadsPerSecond && !s.heat.surging.Swap(true) {
		s.cfg.Surging()
	}
}

// Stretch lets the cache of pages take extraBytes beyond its share while a shard is hot.
// That shard's pages are needed for each epoch that is read, and most change in every one.
func (s *Service) Stretch(extraBytes int64) { s.heat.extraBytes.Store(extraBytes) }

// Hot reports whether a shard was hot at the last TakeReadCounts.
func (s *Service) Hot(shard uint32) bool {
	return s.view.Load().holdingOf(shard).isHot() || s.cachedShard(shard) != nil
}

// TakeReadCounts returns, for each shard that was read, how many reads it has had
// in the time since the last call, and decides which are hot. Calls must not overlap.
func (s *Service) TakeReadCounts(elapsed time.Duration) map[uint32]uint64 {
	s.heat.surging.Store(false)
	holdings, counts, all := s.view.Load().holdings, map[uint32]uint64{}, uint64(0)
	for _, h := range holdings {
		if total := h.reads.Load(); total > h.reported {
			counts[h.shard], all, h.reported = total-h.reported, all+total-h.reported, total
		}
	}
	for _, cached := range s.cfg.Cache.Shards() {
		if count := cached.Reads.Swap(0); count > 0 {
			counts[cached.Shard], all = count, all+count
		}
	}
	var extraBytes int64
	for _, h := range holdings {
		count := counts[h.shard]
		rate := float64(count) / elapsed.Seconds()
		// A shard whose readers are held back stays hot however few get through.
		hot := rate >= hotReadsPerSecond && count*hotShare >= all || h.isHot() && (s.heat.kept.Load() || rate >= hotReadsPerSecond/2 && count*2*hotShare >= all)
		if !hot {
			if h.warmth.Store(nil); h.lastWarmth.Load() != nil && len(h.holders.Load().Caches) == 0 {
				h.lastWarmth.Store(nil)
			}
		} else if extraBytes = s.heat.extraBytes.Load(); !h.isHot() {
			h.warmth.Store(new(make(warmth, s.params.Slots())))
			h.lastWarmth.Store(h.warmth.Load())
		}
	}
	s.pages.stretch(extraBytes)
	return counts
}

// TakeRefusing reports whether the node has refused a read of a cached shard for lack of pages or time since the last call.
func (s *Service) TakeRefusing(shard uint32) bool {
	cached := s.cachedShard(shard)
	return cached != nil && cached.Refusing.Swap(false)
}

// KeepHot says whether the readers of hot shards are being held back. It has the caller of TakeReadCounts.
func (s *Service) KeepHot(keep bool) { s.heat.kept.Store(keep) }

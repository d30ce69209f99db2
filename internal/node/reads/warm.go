package reads

import (
	"math"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/node/store"
)

// This file fetches values in long runs, which readers would otherwise take from
// the disk one at a time. It only fills the store's cache, so errors are left for a reader to meet.

// maxWarmedRecords bounds the memory of one job of Warm's.
const maxWarmedRecords = 1 << 18

// A slot of a hot shard is unread at first, and then sought. It is cold once a reader has needed the disk for a value, and then warmed.
const (
	unread = iota
	sought
	cold
	warmed
)

// A warmth has one of those for each slot.
type warmth []atomic.Int32

// noteCold is told that a value in a slot of h, which may be nil, came from the disk.
func (h *holding) noteCold(slot uint32) { h.noteSlot(slot, cold) }

func (h *holding) noteSlot(slot uint32, atLeast int32) {
	if h == nil {
		return
	}
	if w := h.warmth.Load(); w != nil {
		if was := (*w)[slot].Load(); was < atLeast {
			(*w)[slot].CompareAndSwap(was, atLeast)
		}
	}
}

// wasSought reports whether a slot of h was read while the shard was last hot.
func (h *holding) wasSought(slot uint32) bool {
	w := h.lastWarmth.Load()
	return w != nil && (*w)[slot].Load() != unread
}

// Warm returns a job that has the store cache the values of a hot shard's pages that are being
// read, or nil if there are no new ones. It has the caller of TakeReadCounts.
//
// A client divides a hot shard's keys among the holders, so a holder leaves most pages alone.
func (s *Service) Warm(shard uint32) func() {
	v := s.view.Load()
	h, c := v.holdingOf(shard), v.newestCut(shard)
	if !h.isHot() || c == nil || h.warming.Load() || !s.cfg.Store.Warms() {
		return nil
	}
	state, slots := c.version.Load(), *h.warmth.Load()
	if state == nil {
		return nil
	}
	var pages []int
	most := pagesFor(state, maxWarmedRecords)
	for i := 0; i < state.SlotsUsed() && len(pages) < most; i++ {
		if slots[state.PageInfo(i).Slot].CompareAndSwap(cold, warmed) {
			pages = append(pages, i)
		}
	}
	if len(pages) == 0 {
		return nil
	}
	h.warming.Store(true)
	return func() {
		defer h.warming.Store(false)
		_ = s.cfg.Store.Warm(state, pages)
	}
}

// pagesFor returns about how many of a state's pages hold so many records, and at least one.
func pagesFor(state *store.Version, records int64) int {
	return 1 + int(records*int64(state.SlotsUsed())/max(1, state.Records()))
}

// Fill returns a job that caches some more values of the shards that this node has come to lead, or nil. It asks idle
// whether there is time for one. It has the caller of TakeReadCounts.
//
// A primary caches what is written to it while memory is ample. So this gives one that has
// just started, or taken over, what it would have had, before any of its shards turns hot.
func (s *Service) Fill(idle func() bool) func() {
	type part struct {
		state *store.Version
		pages []int
	}
	if s.starting.Load() {
		return nil
	}
	var parts []part
	v, records := s.view.Load(), int64(maxWarmedRecords)
	for _, h := range v.holdings {
		if h.holders.Load().Primary != s.cfg.Self {
			h.filledPages = 0
			continue
		}
		if h.filledPages == math.MaxInt || records <= 0 {
			continue
		}
		p := part{state: v.newestCut(h.shard).version.Load()}
		if p.state == nil {
			continue
		} else if p.state.Records() == 0 || h.filledPages == 0 && !s.cfg.Store.HasSpare(p.state.Bytes()) {
			h.filledPages = math.MaxInt
			continue
		} else if len(parts) == 0 && (s.heat.filling.Load() || !idle()) {
			return nil
		}
		all := p.state.SlotsUsed()
		for most := pagesFor(p.state, records); h.filledPages < all && len(p.pages) < most; h.filledPages++ {
			p.pages = append(p.pages, h.filledPages)
		}
		if h.filledPages >= all {
			h.filledPages = math.MaxInt
		}
		parts, records = append(parts, p), records-p.state.Records()*int64(len(p.pages))/int64(all)
	}
	if len(parts) == 0 {
		return nil
	}
	s.heat.filling.Store(true)
	return func() {
		defer s.heat.filling.Store(false)
		for _, p := range parts {
			if s.cfg.Store.HasSpare(0) {
				_ = s.cfg.Store.Warm(p.state, p.pages)
			}
		}
	}
}

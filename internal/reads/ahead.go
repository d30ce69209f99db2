package reads

import (
	"runtime"

	"github.com/shardroot/shardroot/internal/commitment"
	"github.com/shardroot/shardroot/internal/store"
	"github.com/shardroot/shardroot/internal/wire"
)

// This file does in the background what the readers of a hot shard would
// otherwise do. It only fills caches, whose entries serve no state but their own.
// So a wrong guess costs time and nothing else, and errors are left for a reader to meet.

// Hot reports whether a shard is read so often that its opened pages are kept.
func (s *Service) Hot(shard uint32) bool { return s.view.Load().hotCache(shard) != nil }

func (v *view) hotCache(shard uint32) *hotCache {
	if h := v.holdingOf(shard); h != nil {
		return h.heat.cache.Load()
	}
	return nil
}

// Anticipate readies a hot shard for a state that the next epoch will probably
// seal: it opens the slots that are being read, and hashes their new pages.
// Otherwise readers would do all that in the first moments after the seal.
func (s *Service) Anticipate(state *store.Version, data commitment.Point) {
	v, prover := s.view.Load(), s.cfg.Replica(state.Shard())
	cache := v.hotCache(state.Shard())
	if cache == nil || prover == nil {
		return
	}
	src := source{cut: &cut{span: span{shard: state.Shard()}, epoch: v.epoch + 1}, state: state}
	// A page that has split passes its readers on to the pages after it.
	var popular *opened
	for i := range state.SlotsUsed() {
		info := state.PageInfo(i)
		if o := cache.slots[info.Slot].popular(v.epoch); o != nil {
			popular = o
		} else if popular == nil || !popular.covers(info.Lo) {
			continue
		}
		prover.OpenAhead(state.Seq(), data, info.Slot)
		if s.loadAhead(src, info, cache) != nil {
			return
		}
		runtime.Gosched() // Readers go first.
	}
}

// loadAhead caches a page of src without an opening, unless its slot has it. It
// holds no lock while it works, since a background job may be kept waiting.
func (s *Service) loadAhead(src source, info wire.PageInfo, cache *hotCache) error {
	slot := &cache.slots[info.Slot]
	if slot.withDigest(&info.Digest) != nil {
		return nil
	}
	o, err := s.loadPage(src, info.Lo)
	if err != nil {
		return err
	}
	o.epoch, o.ahead = src.epoch, true
	slot.mu.Lock()
	defer slot.mu.Unlock()
	if slot.at(src.epoch) == nil {
		slot.keep(o, &s.hot, cache)
	}
	return nil
}

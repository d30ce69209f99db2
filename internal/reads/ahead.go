package reads

import (
	"runtime"

	"github.com/shardroot/shardroot/internal/commitment"
	"github.com/shardroot/shardroot/internal/store"
	"github.com/shardroot/shardroot/internal/wire"
)

// Anticipate readies a hot shard for a state that the next epoch will probably
// seal: it opens the slots that are being read, and hashes their new pages.
// Otherwise readers would do all that in the first moments after the seal.
//
// It only fills caches, whose entries serve no state but their own. So a wrong
// guess costs time and nothing else, and errors are left for a reader to meet.
func (s *Service) Anticipate(state *store.Version, data commitment.Point) {
	v, prover := s.view.Load(), s.cfg.Replica(state.Shard())
	h := v.holdingOf(state.Shard())
	if h == nil || prover == nil {
		return
	}
	cache := h.heat.cache.Load()
	if cache == nil {
		return
	}
	src := source{cut: &cut{span: span{shard: h.shard}, epoch: v.epoch + 1}, state: state}
	for i := range state.SlotsUsed() {
		info := state.PageInfo(i)
		if cache.slots[info.Slot].at(v.epoch) == nil {
			continue
		}
		prover.OpenAhead(state.Seq(), data, info.Slot)
		if s.loadAhead(src, info, cache) != nil {
			return
		}
		runtime.Gosched() // Readers go first.
	}
}

// loadAhead caches a page of src without an opening, unless its slot has it.
func (s *Service) loadAhead(src source, info wire.PageInfo, cache *hotCache) error {
	slot := &cache.slots[info.Slot]
	slot.mu.Lock()
	defer slot.mu.Unlock()
	if slot.at(src.epoch) != nil || slot.withDigest(&info.Digest) != nil {
		return nil
	}
	o, err := s.loadPage(src, info.Lo)
	if err == nil {
		o.epoch, o.ahead = src.epoch, true
		slot.keep(o, &s.hot, cache)
	}
	return err
}

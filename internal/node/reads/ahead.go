package reads

import (
	"iter"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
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

// readsPerJob is how many reads in an epoch earn a shard one more job of Anticipate's.
const readsPerJob = 4096

// Anticipate returns jobs, no more than cores, that ready a hot shard for a state
// that the next epoch will probably seal: they open the slots that are being read,
// and hash their new pages. Otherwise readers would do all that in the first
// moments after the seal. The jobs for the shard's earlier states stop.
func (s *Service) Anticipate(state *store.Version, data commitment.Point, cores int) (jobs []func()) {
	v, prover := s.view.Load(), s.cfg.Replica(state.Shard())
	h, cache := v.holdingOf(state.Shard()), v.hotCache(state.Shard())
	if cache == nil || prover == nil {
		return nil
	}
	src := source{cut: &cut{shardRange: shardRange{shard: h.shard}, epoch: v.epoch + 1, seq: state.Seq(), data: data}, state: state, prover: prover}
	guess := cache.guesses.Add(1)
	parts := min(cores, 1+int((h.reads.Load()-h.heat.readsBefore.Load())/readsPerJob))
	for part := range parts {
		jobs = append(jobs, func() {
			for i, info := range cache.popularPages(state, v.epoch) {
				if i%parts != part {
					continue
				}
				if cache.guesses.Load() != guess {
					return
				}
				if prover.OpenAhead(src.seq, data, info.Slot); s.loadAhead(src, info, cache) != nil {
					return
				}
			}
		})
	}
	return jobs
}

// popularPages yields the pages of state whose keys several readers wanted at
// epoch, with their places in key order. A page may have split since.
func (c *hotCache) popularPages(state *store.Version, epoch uint64) iter.Seq2[int, wire.PageInfo] {
	return func(yield func(int, wire.PageInfo) bool) {
		var last *opened
		for i := range state.SlotsUsed() {
			info := state.PageInfo(i)
			if o := c.slots[info.Slot].popular(epoch); o != nil {
				last = o
			} else if last == nil || !last.covers(info.Lo) {
				continue
			}
			if !yield(i, info) {
				return
			}
		}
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

package reads

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// This file does in the background what the readers of a hot shard would
// otherwise do. It only fills caches, whose entries serve no state but their own.
// So a wrong guess costs time and nothing else, and errors are left for a reader to meet.

// slotsPerJob is how many slots earn a shard one more job of Anticipate's.
const slotsPerJob = 2048

// Anticipate returns jobs that ready a hot shard for a state that the next epoch
// will probably seal: they hash the new pages of the keys that are being read, and open
// their slots. Otherwise readers would do all that in the first moments after the
// seal. The jobs for the shard's earlier states stop.
func (s *Service) Anticipate(state *store.Version, data commitment.Point) (jobs []func()) {
	v, prover := s.view.Load(), s.cfg.Replica(state.Shard())
	h := v.holdingOf(state.Shard())
	if !h.isHot() || prover == nil {
		return nil
	}
	next := source{cut: &cut{shardRange: shardRange{shard: h.shard}, epoch: wire.NoEpoch, seq: state.Seq(), data: data}, state: state, prover: prover}
	guess := h.guesses.Add(1)
	parts, family := min(s.cfg.Cores, 1+state.SlotsUsed()/slotsPerJob), s.params.Lower[len(s.params.Lower)-1]
	for part := range parts {
		jobs = append(jobs, func() {
			if sealed := s.newestVersion(v, h); sealed != nil {
				s.workAhead(sealed, next, func(slot uint32) bool { return int(slot)/family%parts == part }, func() bool { return h.guesses.Load() == guess })
			}
		})
	}
	return jobs
}

// workAhead readies those of next's slots that are mine and are being read in the
// sealed state, while it is still wanted.
func (s *Service) workAhead(sealed *store.Version, next source, mine func(slot uint32) bool, wanted func() bool) {
	var slots []uint32
	for i := range next.state.SlotsUsed() {
		// A page is looked for by its keys, since it may have split.
		info := next.state.PageInfo(i)
		if !mine(info.Slot) {
			continue
		}
		if _, read := s.pages.fresh(sealed.Values().Get(sealed.Slot(info.Lo))); !read {
			continue
		}
		if !wanted() {
			return
		}
		if s.cachedPage(next, info.Slot) == nil && s.pages.hasRoom() {
			s.cfg.Store.WarmUnsaved(next.state, i)
			if _, err := s.loadPage(next, info.Lo, true); err != nil {
				return
			}
		}
		if s.cachedOpening(next, info.Slot) == nil {
			slots = append(slots, info.Slot)
		}
	}
	requests := []commitment.Request{next.request()}
	if commitment.Adopt([]commitment.State{requests[0].State}) != nil {
		return
	}
	slices.Sort(slots)
	for requests[0].Slots = range slices.Chunk(slots, keysPerTurn) {
		if !wanted() {
			return
		}
		if commitment.OpenAll(requests); requests[0].Err != nil {
			return // A backup's terms may be on their way, and it then guesses again.
		}
		s.keepOpenings(next, &requests[0], nil)
	}
}

// maxWarmedRecords bounds the memory of one job of Warm's.
const maxWarmedRecords = 1 << 18

// Warm returns a job that has the store cache the values of a hot shard's pages that are being
// read, or nil if there are no new ones. It has the caller of TakeReadCounts.
//
// A client divides a hot shard's keys among the holders, so a holder leaves most pages alone.
func (s *Service) Warm(shard uint32) func() {
	v := s.view.Load()
	h, c := v.holdingOf(shard), v.newestCut(shard)
	if !h.isHot() || c == nil || h.warming.Load() {
		return nil
	}
	state := c.version.Load()
	if state == nil {
		return nil
	}
	if h.warmed == nil {
		h.warmed = make([]bool, s.params.Slots())
	}
	var pages []int
	for i, records := 0, 0; i < state.SlotsUsed() && records < maxWarmedRecords; i++ {
		if info := state.PageInfo(i); !h.warmed[info.Slot] {
			p, read := s.pages.fresh(info.Digest)
			if h.warmed[info.Slot] = read; read && s.lacksValues(p) {
				pages, records = append(pages, i), records+len(p.heads)
			}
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

// lacksValues judges by a few records whether the store's cache lacks many of a page's values.
// Each half of a page that has split has them already.
func (s *Service) lacksValues(p *keptPage) bool {
	const samples = 3
	for i := range min(samples, len(p.heads)) {
		if !s.cfg.Store.MayHaveValue(p.record(i * len(p.heads) / min(samples, len(p.heads))).ValueHash) {
			return true
		}
	}
	return false
}

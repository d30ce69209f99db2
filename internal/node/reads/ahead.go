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

const (
	// slotsPerJob is how many slots earn a shard one more job of Anticipate's.
	slotsPerJob = 2048
	// One step of such a job opens stepSlots, or loads half as many pages.
	stepSlots = 4 * keysPerTurn
)

// Anticipate returns jobs that ready a hot shard for a state that the next epoch
// will probably seal: they hash the new pages of the keys that are being read, and open
// their slots. Otherwise readers would do all that in the first moments after the
// seal. The jobs for the shard's earlier states stop.
//
// A job does a few milliseconds' work, and reports whether to run it again. So the batches
// of other shards, which that seal needs, wait for no more than that.
func (s *Service) Anticipate(state *store.Version, data commitment.Point) (jobs []func() (more bool)) {
	v, prover := s.view.Load(), s.cfg.Replica(state.Shard())
	h := v.holdingOf(state.Shard())
	if !h.isHot() || prover == nil {
		return nil
	}
	next := source{cut: &cut{shardRange: shardRange{shard: h.shard}, epoch: wire.NoEpoch, seq: state.Seq(), data: data}, state: state, prover: prover}
	guess, parts := h.guesses.Add(1), min(s.cfg.Cores, 1+state.SlotsUsed()/slotsPerJob)
	for part := range parts {
		a := &anticipation{Service: s, next: next, part: part, parts: parts}
		jobs = append(jobs, func() bool {
			sealed := s.newestVersion(v, h)
			return sealed != nil && h.guesses.Load() == guess && a.step(sealed)
		})
	}
	return jobs
}

// An anticipation readies one of several parts of a state's slots.
type anticipation struct {
	*Service
	next        source
	part, parts int

	page  int      // the next to look at
	slots []uint32 // that are yet to be opened
}

// step works on the slots that are being read in the sealed state, and reports whether any are left.
func (a *anticipation) step(sealed *store.Version) (more bool) {
	if a.page < a.next.state.SlotsUsed() {
		return a.loadPages(sealed) == nil
	}
	if len(a.slots) == 0 {
		return false
	}
	requests := []commitment.Request{a.next.request()}
	if commitment.Check([]commitment.State{requests[0].State}) != nil {
		return false
	}
	count := min(len(a.slots), stepSlots)
	for requests[0].Slots = range slices.Chunk(a.slots[:count], keysPerTurn) {
		if commitment.OpenAll(requests); requests[0].Err != nil {
			return false // A backup's terms may be on their way, and it then guesses again.
		}
		a.keepOpenings(a.next, &requests[0], nil)
	}
	a.slots = a.slots[count:]
	return len(a.slots) > 0
}

func (a *anticipation) loadPages(sealed *store.Version) error {
	state, family := a.next.state, a.params.Lower[len(a.params.Lower)-1]
	for loaded := 0; a.page < state.SlotsUsed() && loaded < stepSlots/2; a.page++ {
		info := state.PageInfo(a.page)
		if int(info.Slot)/family%a.parts != a.part {
			continue
		}
		// A page is looked for by its keys, since it may have split.
		before, read := a.pages.fresh(sealed.Values().Get(sealed.Slot(info.Lo)))
		if !read {
			continue
		}
		if a.cachedPage(a.next, info.Slot) == nil && a.mayKeepPage() {
			a.cfg.Store.WarmUnsaved(state, a.page)
			if err := a.keepPage(a.next, a.page, before); err != nil {
				return err
			}
			loaded++
		}
		if a.cachedOpening(a.next, info.Slot) == nil {
			a.slots = append(a.slots, info.Slot)
		}
	}
	if a.page == state.SlotsUsed() {
		slices.Sort(a.slots) // Those of a family share much of their work.
	}
	return nil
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

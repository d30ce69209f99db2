package reads

import (
	"bytes"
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
		before, read := s.pages.fresh(sealed.Values().Get(sealed.Slot(info.Lo)))
		if !read {
			continue
		}
		if !wanted() {
			return
		}
		if s.cachedPage(next, info.Slot) == nil && s.pages.hasRoom() {
			if after, err := s.loadPage(next, info.Lo, true); err != nil || s.touchNewValues(next, before, after) != nil {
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
		s.keepOpenings(next, &requests[0])
	}
}

// touchNewValues reads the values that a page has gained, so that the store caches
// them while their batch is in memory. Later each would take a read of the disk.
func (s *Service) touchNewValues(next source, before, after *hashedPage) error {
	old := before.Records
	for _, r := range after.Records {
		for len(old) > 0 && old[0].ValueHash != r.ValueHash && bytes.Compare(old[0].Key, r.Key) < 0 {
			old = old[1:]
		}
		if len(old) > 0 && old[0].ValueHash == r.ValueHash {
			old = old[1:]
		} else if _, err := s.cfg.Store.Value(next.state, r); err != nil {
			return err
		}
	}
	return nil
}

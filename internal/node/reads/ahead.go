package reads

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/node/store"
)

// This file opens a hot shard's slots before their state is sealed. Its readers would otherwise
// open them all within milliseconds of the seal, and keep each other waiting (journal/hot-start.md).

// A slot is opened ahead if it has had aheadReaders in the newest epoch.
const aheadReaders = 8

// OpenAhead returns a job that opens the much read slots of a state that will probably be
// sealed next, or nil. A wrong guess costs only time, since a reader compares the data.
func (s *Service) OpenAhead(next *store.Version, data commitment.Point) func() {
	v, shard := s.view.Load(), next.Shard()
	h, prover := v.holdingOf(shard), s.cfg.Replica(shard)
	if !h.isHot() || prover == nil || next.Bare() || v.newestCut(shard) == nil || h.opening.Swap(true) {
		return nil
	}
	sealedSeq := v.newestCut(shard).seq
	return func() {
		defer h.opening.Store(false)
		var slots []uint32
		var o opening
		for slot := range next.Values().All() {
			if s.openings.get(slotName{shard, slot, sealedSeq}, &o) > aheadReaders {
				slots = append(slots, slot)
			}
		}
		// The top levels are not known yet, so each slot's first reader adds them.
		requests := []commitment.Request{{State: commitment.State{Prover: prover, Seq: next.Seq(), Data: data}, Values: next.Values()}}
		r := &requests[0]
		for r.Slots = range slices.Chunk(slots, keysPerTurn) {
			if commitment.OpenAll(requests); r.Err != nil {
				return // A reader meets the error again.
			}
			for i, slot := range r.Slots {
				o = openingOf(r, i, 0)
				s.openings.put(slotName{shard, slot, r.Seq}, &o)
			}
		}
	}
}

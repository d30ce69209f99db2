package reads

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/node/store"
)

// This file opens a hot shard's slots before their state is sealed.

const (
	// A slot is opened ahead if it has had aheadReaders in the two newest epochs. The newest may have only just begun.
	aheadReaders = 8
	// The job ends after aheadTime, since a seal may be waiting for it.
	aheadTime = 300 * time.Millisecond
)

// OpenAhead returns a job that opens the much read slots of a state that will probably be
// sealed next, or nil. A wrong guess costs only time, since a reader compares the data.
func (s *Service) OpenAhead(next *store.Version, data commitment.Point) func() {
	v, shard := s.view.Load(), next.Shard()
	h, prover := v.holdingOf(shard), s.cfg.Replica(shard)
	if !h.isHot() || prover == nil || next.Bare() || v.newestCut(shard) == nil {
		return nil
	}
	seqs, end := []uint64{v.newestCut(shard).seq}, s.cfg.Uptime()+aheadTime
	lo, _ := next.Range()
	if state, i := v.spanOf(v.epoch-1, lo); i >= 0 && state.seqOf(i) != seqs[0] {
		seqs = append(seqs, state.seqOf(i))
	}
	return func() {
		var slots []uint32
		var o opening
		for slot := range next.Values().All() {
			readers := 0
			for _, seq := range seqs {
				readers += s.openings.get(slotName{shard, slot, seq}, &o)
			}
			if readers > aheadReaders {
				slots = append(slots, slot)
			}
		}
		// The top levels are not known yet, so each slot's first reader adds them.
		requests := []commitment.Request{{State: commitment.State{Prover: prover, Seq: next.Seq(), Data: data}, Values: next.Values()}}
		r := &requests[0]
		for r.Slots = range slices.Chunk(slots, keysPerTurn) {
			if s.cfg.Uptime() > end {
				return
			}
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

package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

const (
	// maxExpiredSteps is how many steps may outlive the window, so that the cost
	// of removing them is shared.
	maxExpiredSteps = 32
	// A shard's rows are swept when one byte in sweepShare can be freed.
	sweepShare = 8
	// sweepRows is how many rows a sweep removes in one write.
	sweepRows = 8192
	// holdEpochs is how far the window may move before a Hold lapses.
	holdEpochs = 30
	// maxHolds bounds the versions held of one shard.
	maxHolds = 8
)

// Hold is At, and keeps the version from being pruned for a while. Calling it again
// is cheap and extends the time, so a repair that outlasts the proof window still finishes.
func (s *Store) Hold(shard uint32, seq uint64) (*Version, error) {
	v := s.inMemory(shard, seq)
	if v == nil {
		// New mirrors all ask for one version at once, and one of them reads it.
		s.holding.Lock()
		defer s.holding.Unlock()
		var err error
		if v, err = s.At(shard, seq); err != nil {
			return nil, err
		}
	}
	s.withHistory(v.shard, func(h *history) {
		if i := h.holdOf(v.Seq()); i >= 0 {
			h.holds = slices.Delete(h.holds, i, i+1)
		} else if len(h.holds) == maxHolds {
			h.holds = slices.Delete(h.holds, 0, 1)
		}
		h.holds = append(h.holds, hold{v, h.oldestEpoch + holdEpochs})
	})
	return v, nil
}

// A pruning is what one call of Prune will do.
type pruning struct {
	remove []uint64 // steps
	// whole lists the steps that lose the one before them, and so need a whole
	// page list of their own.
	whole  []uint64
	sweep  bool
	lo, hi []byte // the keys to sweep
	// garbageBytes is the garbage count of the oldest step in the window.
	garbageBytes int64
}

// Prune lets go of a shard's versions from before oldestEpoch, except for those
// of pinnedEpochs. It frees their space when enough has gathered, so most calls
// do nothing.
func (s *Store) Prune(shard uint32, oldestEpoch uint64, pinnedEpochs []uint64) error {
	// Pruning may make the room that a salvage lacks.
	if err := s.Salvage(); err != nil && !errors.Is(err, ErrDiskFull) {
		return fmt.Errorf("store: %w", err)
	}
	s.tidying.Lock()
	defer s.tidying.Unlock()
	var p pruning
	var horizon, newestSeq uint64
	s.withHistory(shard, func(h *history) {
		p = h.planPruning(oldestEpoch, pinnedEpochs)
		if floor := h.stepAt(oldestEpoch); floor >= 0 {
			horizon, newestSeq = h.steps[floor].seq, h.steps[len(h.steps)-1].seq
			h.forgetBefore(&s.shelf.history, horizon)
		}
	})
	s.shelf.binder(shard).age(horizon, newestSeq)
	err := s.removeSteps(shard, p)
	if err == nil && p.sweep {
		if err = s.sweep(p.lo, p.hi); err == nil {
			s.withHistory(shard, func(h *history) { h.sweptBytes = p.garbageBytes })
		}
	}
	if err != nil {
		return fmt.Errorf("store: pruning shard %d: %w", shard, err)
	}
	return nil
}

// stepAt returns the index of the step in force at an epoch, or -1.
func (h *history) stepAt(epoch uint64) int {
	return sort.Search(len(h.steps), func(i int) bool { return h.steps[i].epoch > epoch }) - 1
}

func (h *history) planPruning(oldestEpoch uint64, pinnedEpochs []uint64) (p pruning) {
	if h.oldestEpoch == 0 {
		for i := range h.holds {
			h.holds[i].untilEpoch = oldestEpoch + holdEpochs // taken before the window was known
		}
	}
	h.oldestEpoch = oldestEpoch
	h.holds = slices.DeleteFunc(h.holds, func(x hold) bool { return x.untilEpoch < oldestEpoch })
	floor := h.stepAt(oldestEpoch)
	if floor < 0 {
		return p
	}
	keep := make([]bool, floor+1)
	for i := range keep {
		keep[i] = i == floor || h.holdOf(h.steps[i].seq) >= 0
	}
	for _, epoch := range pinnedEpochs {
		if i := h.stepAt(epoch); i >= 0 && i < floor {
			keep[i] = true
		}
	}
	for i, st := range h.steps[:floor+1] {
		if !keep[i] {
			p.remove = append(p.remove, st.seq)
			// The garbage count does not cover what goes with a range that has
			// been given away, with a repair, or with a step that a sweep spared.
			p.sweep = p.sweep || h.eraOf(st.seq) != h.eraOf(h.steps[floor].seq) ||
				!h.steps[i+1].adjacent || st.garbageBytes < h.sweptBytes
		} else if i > 0 && !keep[i-1] {
			p.whole = append(p.whole, st.seq)
		}
	}
	head := h.steps[len(h.steps)-1]
	p.garbageBytes = h.steps[floor].garbageBytes
	if gain := p.garbageBytes - h.sweptBytes; gain > 0 && gain*sweepShare >= head.liveBytes+head.garbageBytes-p.garbageBytes {
		p.sweep = true
	}
	if !p.sweep && len(p.remove) < maxExpiredSteps {
		return pruning{}
	}
	if !p.sweep {
		p.stopAtWhole(h.steps[max(0, floor+1-maxExpiredSteps) : floor+1])
	}
	p.lo, p.hi = h.extent()
	return p
}

// stopAtWhole spares the steps from the last of these that has a whole page list,
// so that none after it must be read and written again.
func (p *pruning) stopAtWhole(steps []step) {
	for _, st := range slices.Backward(steps) {
		if st.whole {
			spared := func(seq uint64) bool { return seq >= st.seq }
			p.remove, p.whole = slices.DeleteFunc(p.remove, spared), slices.DeleteFunc(p.whole, spared)
			return
		}
	}
}

// extent returns a range that covers every key that the shard has rows for.
func (h *history) extent() (lo, hi []byte) {
	ranges := h.ranges
	if b := h.rebuilding; b != nil {
		ranges = append(slices.Clone(ranges), era{lo: b.lo, hi: b.hi})
	}
	for i, e := range ranges {
		if i == 0 || bytes.Compare(e.lo, lo) < 0 {
			lo = e.lo
		}
		if i == 0 || bytes.Equal(page.MinBound(hi, e.hi), hi) {
			hi = e.hi
		}
	}
	return lo, hi
}

func (s *Store) removeSteps(shard uint32, p pruning) error {
	if len(p.remove) == 0 {
		return nil
	}
	var rewrite []plan
	for _, seq := range p.whole {
		v, row, err := s.readVersion(shard, seq)
		if errors.Is(err, ErrDamaged) {
			continue // It is unreadable either way, and must not stop pruning.
		} else if err != nil {
			return err
		}
		if !row.whole {
			rewrite = append(rewrite, plan{to: v, row: row})
			rewrite[len(rewrite)-1].setWhole()
		}
	}
	// Memory forgets first, so that a reader who misses a row is told ErrNotKept.
	var undo func(*history)
	s.withHistory(shard, func(h *history) { undo = h.remove(p.remove) })
	err := s.db.Write(0, func(b *pebble.Batch) error {
		for i := range rewrite {
			if err := rewrite[i].put(b); err != nil {
				return err
			}
		}
		return deleteSteps(b, shard, p.remove)
	})
	if err != nil {
		s.withHistory(shard, undo)
	}
	return err
}

func deleteSteps(b *pebble.Batch, shard uint32, seqs []uint64) error {
	for _, seq := range seqs {
		if err := b.Delete(stepKey(shard, seq), nil); err != nil {
			return err
		}
	}
	return nil
}

// remove forgets the steps seqs, which ascend and leave out the newest. It
// returns a function that brings them back, whatever has been added meanwhile.
func (h *history) remove(seqs []uint64) (undo func(*history)) {
	oldSteps, oldRanges := h.steps, h.ranges
	h.steps = make([]step, 0, len(oldSteps)+maxExpiredSteps)
	for i, st := range oldSteps {
		if len(seqs) > 0 && seqs[0] == st.seq {
			seqs = seqs[1:]
			continue
		}
		st.adjacent = st.adjacent && len(h.steps) > 0 && h.steps[len(h.steps)-1].seq == oldSteps[i-1].seq
		h.steps = append(h.steps, st)
	}
	h.ranges = h.ranges[h.eraOf(h.steps[0].seq):]
	steps, ranges := len(h.steps), len(h.ranges)
	return func(h *history) {
		h.steps, h.ranges = slices.Concat(oldSteps, h.steps[steps:]), slices.Concat(oldRanges, h.ranges[ranges:])
	}
}

// Drop deletes a shard, but for the rows that it shares with other shards here.
func (s *Store) Drop(shard uint32) error {
	s.tidying.Lock()
	defer s.tidying.Unlock()
	var gone *history
	s.withHistory(shard, func(h *history) { gone = h; delete(s.shards, shard) })
	if gone == nil {
		return nil
	}
	lo, hi := gone.extent()
	shared := len(s.spans(lo, hi)) > 0
	err := s.db.Write(0, func(b *pebble.Batch) error {
		err := b.DeleteRange(stepKey(shard, 0), stepKey(shard+1, 0), nil)
		if err != nil || shared {
			return err
		}
		return b.DeleteRange(appendLower(nil, lo), appendUpper(nil, hi), nil)
	})
	if err != nil {
		s.mu.Lock()
		s.shards[shard] = gone
		s.mu.Unlock()
	} else if shared {
		err = s.sweep(lo, hi)
	} else if n := len(gone.steps); n > 0 {
		err = s.db.Reclaim(gone.steps[n-1].liveBytes)
	}
	if err != nil {
		return fmt.Errorf("store: dropping shard %d: %w", shard, err)
	}
	s.shelf.binder(shard).empty()
	gone.forget(&s.shelf.history, len(gone.kept))
	return nil
}

package versions

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

const (
	// holdEpochs is how far the window may move before a Hold lapses.
	holdEpochs = 30
	// maxHolds bounds the versions held of one shard.
	maxHolds = 8
	// A list of steps may always have room for minStepsRoom more.
	minStepsRoom = 32
)

// ErrNotYet is the ErrNotKept of a version that is later than the shard's last. It may yet be committed.
var ErrNotYet = fmt.Errorf("%w yet", state.ErrNotKept)

// Hold is At, and keeps the version from being pruned for a while. Calling it again
// is cheap and extends the time, so a repair that outlasts the proof window still finishes.
// It also gives a version that a Commit has failed to store.
func (s *Disk) Hold(shard uint32, seq uint64) (*Version, error) {
	if v := s.Expected(shard, seq); v != nil {
		return v, nil
	}
	if head, ok := s.head(shard); ok && head.seq < seq {
		return nil, fmt.Errorf("store: shard %d at batch %d: %w", shard, seq, ErrNotYet)
	}
	v := s.inMemory(shard, seq)
	if v == nil {
		// New mirrors all ask for one version at once, and one of them reads it.
		s.holding.Lock()
		defer s.holding.Unlock()
		var err error
		if v, err = s.at(shard, seq); err != nil {
			return nil, err
		}
	}
	s.withHistory(v.Shard(), func(h *history) {
		if i := h.holdOf(v.Seq()); i >= 0 {
			h.holds = slices.Delete(h.holds, i, i+1)
		} else if len(h.holds) == maxHolds {
			h.holds = slices.Delete(h.holds, 0, 1)
		}
		h.holds = append(h.holds, hold{v, s.oldestEpoch + holdEpochs})
	})
	return v, nil
}

// Prune lets go of a shard's versions from before oldestEpoch, except for those that Pin
// named and any that may be of pinnedEpochs. It changes only memory, and leaves it to Tidy to free their room.
func (s *Disk) Prune(shard uint32, oldestEpoch uint64, pinnedEpochs []uint64) {
	var set *rows.Set
	var needs rows.Needs
	var newestSeq uint64
	s.withHistory(shard, func(h *history) {
		s.moveWindow(oldestEpoch)
		h.holds = slices.DeleteFunc(h.holds, func(x hold) bool { return x.untilEpoch < oldestEpoch })
		if floor := h.stepAt(oldestEpoch); floor >= 0 {
			s.pruneSteps(h, floor, pinnedEpochs)
			h.forgetBefore(&s.budget.History, h.floor)
			set, needs, newestSeq = h.set, h.needs(), h.steps[len(h.steps)-1].seq
		}
	})
	if set != nil {
		set.Review(needs)
		s.cache(shard).Age(needs.Floor, newestSeq)
	}
}

// KeepNotes has Prune leave a shard's notes from after an epoch. Their steps' rows go all the same.
func (s *Disk) KeepNotes(shard uint32, afterEpoch uint64) {
	s.withHistory(shard, func(h *history) { h.notesFrom = afterEpoch + 1 })
}

// moveWindow notes where the window starts. The caller holds mu.
func (s *Disk) moveWindow(oldestEpoch uint64) {
	if s.oldestEpoch == 0 {
		for _, h := range s.shards {
			for i := range h.holds {
				h.holds[i].untilEpoch = oldestEpoch + holdEpochs // taken before the window was known
			}
		}
	}
	s.oldestEpoch = max(s.oldestEpoch, oldestEpoch)
	s.epoch = max(s.epoch, oldestEpoch)
}

// stepAt returns the index of the step in force at an epoch, or -1.
func (h *history) stepAt(epoch uint64) int {
	return sort.Search(len(h.steps), func(i int) bool { return h.steps[i].epoch > epoch }) - 1
}

// wanted reports for each step before the index floor whether it stays outside the window, for a pin or for its clues.
func (h *history) wanted(floor int, pinnedEpochs []uint64) []bool {
	wanted := make([]bool, floor)
	for _, epoch := range pinnedEpochs {
		i := h.stepAt(epoch)
		if i >= 0 && i < floor {
			wanted[i] = true
		}
		// A replica that missed notices dates several steps by the next cut that it heard of, which is the last of them.
		for k := i + 1; k < floor && h.steps[k+1].epoch == h.steps[i+1].epoch; k++ {
			wanted[k] = true
		}
	}
	for i, st := range h.steps[:floor] {
		wanted[i] = wanted[i] || slices.Contains(h.pinned, st.seq) || h.filling != nil && h.filling.nextSeq == st.seq
	}
	for _, keys := range h.toMend {
		for i := range h.lastWith(keys) {
			if i < floor {
				wanted[i] = true
			}
		}
	}
	return wanted
}

// pruneSteps forgets the steps before the index floor that are neither pinned nor held,
// except those that a later page list builds on, or whose notes are kept. The caller holds mu.
func (s *Disk) pruneSteps(h *history, floor int, pinnedEpochs []uint64) {
	wanted := h.wanted(floor, pinnedEpochs)
	h.floor = max(h.floor, h.steps[floor].seq)
	first := floor // of the steps that stay, which are moved up over the others
	for i := floor - 1; i >= 0; i-- {
		st := h.steps[i]
		st.pruned = st.pruned || !wanted[i] && h.holdOf(st.seq) < 0
		next := h.steps[first]
		// Only the range before a split tells NotesOf that the split's note is the upper half's too.
		beforeSplit := next.adjacent && h.keepsNote(next) && h.eraOf(st.seq) != h.eraOf(next.seq)
		if st.pruned && next.startsChain() && !h.keepsNote(st) && !beforeSplit {
			s.release(&st)
			h.steps[first].adjacent = false
			continue
		}
		first--
		h.steps[first] = st
	}
	if h.steps = slices.Delete(h.steps, 0, first); cap(h.steps) > 2*len(h.steps)+minStepsRoom {
		h.steps = slices.Clone(h.steps) // The window has shrunk, and the memory is counted as given back.
	}
	h.ranges = h.ranges[h.eraOf(h.steps[0].seq):]
	h.replaced = slices.DeleteFunc(h.replaced, func(st stepRef) bool {
		if h.keepsNote(st) {
			return false
		}
		s.release(&st)
		return true
	})
}

func (h *history) keepsNote(st stepRef) bool { return h.notesFrom != 0 && st.epoch >= h.notesFrom }

// Drop deletes a shard. It works on a full disk too, but a restart may then find a part
// of the shard again, as a damaged one.
func (s *Disk) Drop(shard uint32) error {
	s.steps.Lock()
	defer s.steps.Unlock()
	var gone *history
	s.withHistory(shard, func(h *history) {
		gone = h
		s.makeRelics(h)
		delete(s.shards, shard)
		for _, st := range slices.Concat(h.steps, h.replaced) {
			s.release(&st)
		}
		h.forget(&s.budget.History, len(h.kept))
		h.cutTrail(&s.budget.History, len(h.trail))
	})
	if gone == nil {
		return nil
	}
	// The mark outlasts the shard's steps, since the log is cleaned oldest first.
	s.unmarked = append(s.unmarked, gone.set.ID)
	err := s.appendSteps(func() {})
	if errors.Is(err, state.ErrDiskFull) {
		err = nil
	}
	if !s.isRelic(gone.set.ID) {
		gone.set.Drop()
	}
	s.cache(shard).Dropped()
	if err = errors.Join(err, s.dir.Sweep()); err != nil {
		return fmt.Errorf("store: dropping shard %d: %w", shard, err)
	}
	return nil
}

// appendSteps is the log's Append, after the marks of dropped incarnations. The caller holds its lock.
func (s *Disk) appendSteps(write func()) error {
	relics := map[NoteName]stepRef{}
	err := s.steps.Append(func() {
		for _, id := range s.unmarked {
			s.putRelics(id, relics)
			s.steps.Put(codec.Append(nil, &storedStep{set: id, link: dropped}), 0)
		}
		write()
	})
	if err != nil {
		return err
	}
	s.unmarked = nil
	for name, at := range relics {
		s.mu.Lock()
		s.putOnShelf(name, at)
		s.mu.Unlock()
	}
	return nil
}

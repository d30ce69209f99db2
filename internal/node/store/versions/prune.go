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
	// retainEpochs is how far the window may move before a Retain lapses.
	retainEpochs = 60
	// maxRetained bounds the versions retained of one shard.
	maxRetained = 8
	// A list of edits may always have room for minEditsRoom more.
	minEditsRoom = 32
)

// ErrNotYet is the ErrNotKept of a version that is later than the shard's last. It may yet be committed.
var ErrNotYet = fmt.Errorf("%w yet", state.ErrNotKept)

// Retain is At, and keeps the version from being pruned for a while. Calling it again
// is cheap and extends the time, so a repair that outlasts the proof window still finishes.
// It also gives a version that a Commit has failed to store.
func (s *Disk) Retain(shard uint32, seq uint64) (*Version, error) {
	if v := s.Expected(shard, seq); v != nil {
		return v, nil
	}
	if head, ok := s.head(shard); ok && head.seq < seq {
		return nil, fmt.Errorf("store: shard %d at batch %d: %w", shard, seq, ErrNotYet)
	}
	v := s.inMemory(shard, seq)
	if v == nil {
		// Caches all ask for one version at once, and one of them reads it.
		s.retaining.Lock()
		defer s.retaining.Unlock()
		var err error
		if v, err = s.at(shard, seq); err != nil {
			return nil, err
		}
	}
	s.withHistory(v.Shard(), func(h *history) {
		if i := h.retainedAt(v.Seq()); i >= 0 {
			h.retained = slices.Delete(h.retained, i, i+1)
		} else if len(h.retained) == maxRetained {
			h.retained = slices.Delete(h.retained, 0, 1)
		}
		h.retained = append(h.retained, retainedVersion{v, s.oldestEpoch + retainEpochs})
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
		h.retained = slices.DeleteFunc(h.retained, func(x retainedVersion) bool { return x.untilEpoch < oldestEpoch })
		if floor := h.editAt(oldestEpoch); floor >= 0 {
			s.pruneEdits(h, floor, pinnedEpochs)
			h.forgetBefore(&s.budget.History, h.floor)
			if h.reading != nil && !h.hasEdit(h.reading.seq) {
				h.setReading(&s.budget.History, nil)
			}
			set, needs, newestSeq = h.set, h.needs(), h.edits[len(h.edits)-1].seq
		}
	})
	if set != nil {
		set.Review(needs)
		s.cache(shard).Age(needs.Floor, newestSeq)
	}
}

// KeepNotes has Prune leave a shard's notes from after an epoch. Their edits' rows go all the same.
func (s *Disk) KeepNotes(shard uint32, afterEpoch uint64) {
	s.withHistory(shard, func(h *history) { h.notesFrom = afterEpoch + 1 })
}

// moveWindow notes where the window starts. The caller holds mu.
func (s *Disk) moveWindow(oldestEpoch uint64) {
	if s.oldestEpoch == 0 {
		for _, h := range s.shards {
			for i := range h.retained {
				h.retained[i].untilEpoch = oldestEpoch + retainEpochs // taken before the window was known
			}
		}
	}
	s.oldestEpoch = max(s.oldestEpoch, oldestEpoch)
	s.epoch = max(s.epoch, oldestEpoch)
}

// editAt returns the index of the edit in force at an epoch, or -1.
func (h *history) editAt(epoch uint64) int {
	return sort.Search(len(h.edits), func(i int) bool { return h.edits[i].epoch > epoch }) - 1
}

// wanted reports for each edit before the index floor whether it stays outside the window, for a pin or for its clues.
func (h *history) wanted(floor int, pinnedEpochs []uint64) []bool {
	wanted := make([]bool, floor)
	for _, epoch := range pinnedEpochs {
		i := h.editAt(epoch)
		if i >= 0 && i < floor {
			wanted[i] = true
		}
		// A replica that missed notices dates several edits by the next cut that it heard of, which is the last of them.
		for k := i + 1; k < floor && h.edits[k+1].epoch == h.edits[i+1].epoch; k++ {
			wanted[k] = true
		}
	}
	for i, st := range h.edits[:floor] {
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

// pruneEdits forgets the edits before the index floor that are neither pinned nor retained,
// except those that a later page list builds on, or whose notes are kept. The caller holds mu.
func (s *Disk) pruneEdits(h *history, floor int, pinnedEpochs []uint64) {
	wanted := h.wanted(floor, pinnedEpochs)
	h.floor = max(h.floor, h.edits[floor].seq)
	first := floor // of the edits that stay, which are moved up over the others
	for i := floor - 1; i >= 0; i-- {
		st := h.edits[i]
		st.pruned = st.pruned || !wanted[i] && h.retainedAt(st.seq) < 0
		next := h.edits[first]
		// Only the range before a split tells NotesOf that the split's note is the upper half's too.
		beforeSplit := next.adjacent && h.keepsNote(next) && h.eraOf(st.seq) != h.eraOf(next.seq)
		if st.pruned && next.startsChain() && !h.keepsNote(st) && !beforeSplit {
			s.release(&st)
			h.edits[first].adjacent = false
			continue
		}
		first--
		h.edits[first] = st
	}
	if h.edits = slices.Delete(h.edits, 0, first); cap(h.edits) > 2*len(h.edits)+minEditsRoom {
		h.edits = slices.Clone(h.edits) // The window has shrunk, and the memory is counted as given back.
	}
	h.ranges = h.ranges[h.eraOf(h.edits[0].seq):]
	h.replaced = slices.DeleteFunc(h.replaced, func(st editRef) bool {
		if h.keepsNote(st) {
			return false
		}
		s.release(&st)
		return true
	})
}

func (h *history) keepsNote(st editRef) bool { return h.notesFrom != 0 && st.epoch >= h.notesFrom }

// Drop deletes a shard. It works on a full disk too, but a restart may then find a part
// of the shard again, as a damaged one.
func (s *Disk) Drop(shard uint32) error {
	s.edits.Lock()
	defer s.edits.Unlock()
	var gone *history
	s.withHistory(shard, func(h *history) {
		gone = h
		s.makeRelics(h)
		delete(s.shards, shard)
		for _, st := range slices.Concat(h.edits, h.replaced) {
			s.release(&st)
		}
		h.forget(&s.budget.History, len(h.kept))
		h.cutTrail(&s.budget.History, len(h.trail))
		h.setReading(&s.budget.History, nil)
	})
	if gone == nil {
		return nil
	}
	// The tombstone outlasts the shard's edits, since the log is cleaned oldest first.
	s.tombstones = append(s.tombstones, gone.set.ID)
	err := s.appendEdits(func() {})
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

// appendEdits is the log's Append, after the tombstones of dropped incarnations. The caller holds its lock.
func (s *Disk) appendEdits(write func()) error {
	relics := map[NoteName]editRef{}
	err := s.edits.Append(func() {
		for _, id := range s.tombstones {
			s.putRelics(id, relics)
			s.edits.Put(codec.Append(nil, &storedEdit{set: id, link: dropped}), 0)
		}
		write()
	})
	if err != nil {
		return err
	}
	s.tombstones = nil
	for name, at := range relics {
		s.mu.Lock()
		s.putOnShelf(name, at)
		s.mu.Unlock()
	}
	return nil
}

package versions

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// This file keeps the rows of a shard that has been dropped, for the mend of another that has its keys.
// They are no longer a shard's, so its number can serve again, and they are read only for clues.

// A relic is some keys of a dropped incarnation, as of a batch. A record on the shelf tells a start of it.
type relic struct {
	id   rows.SetID
	keys wire.KeyRange
	seq  uint64
	set  *rows.Set // nil if it has no rows
}

const relicLabel = "shardroot relic\x00"

func (r *relic) name() NoteName {
	return NoteName(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(relicLabel), uint64(r.id)), r.seq))
}

func (r *relic) serves(toMend []wire.KeyRange) bool {
	return slices.ContainsFunc(toMend, func(keys wire.KeyRange) bool { return keys.Overlaps(r.keys.Lo, r.keys.Hi) })
}

// replayRelic is given each record of the shelf.
func (s *Disk) replayRelic(record *storedEdit) {
	r := relic{rows.SetID(binary.BigEndian.Uint64(record.meta[len(relicLabel):])), wire.KeyRange{Lo: slices.Clone(record.lo), Hi: slices.Clone(record.hi)}, record.seq, nil}
	if _, known := s.shelf[r.name()]; !known && r.name() == NoteName(record.meta) {
		s.relics, s.lastIncarnation = append(s.relics, r), max(s.lastIncarnation, incarnationOf(r.id))
	}
}

// makeRelics keeps what KeepClues has named of a history that is being dropped. The caller holds mu.
func (s *Disk) makeRelics(h *history) {
	for _, st := range h.lastWith(wire.KeyRange{}) {
		e := h.ranges[h.eraOf(st.seq)]
		if r := (relic{h.set.ID, wire.KeyRange{Lo: e.lo, Hi: e.hi}, st.seq, h.set}); !st.pruned && r.serves(h.toMend) {
			s.relics = append(s.relics, r)
		}
	}
}

// isRelic needs mu, or the lock of edits.
func (s *Disk) isRelic(id rows.SetID) bool {
	return slices.ContainsFunc(s.relics, func(r relic) bool { return r.id == id })
}

// putRelics adds the records of an incarnation's relics to an Append.
func (s *Disk) putRelics(id rows.SetID, written map[NoteName]editRef) {
	for _, r := range s.relics {
		if name := r.name(); r.id == id {
			record := storedEdit{set: shelfSet, seq: r.seq, epoch: wire.NoEpoch, lo: r.keys.Lo, hi: r.keys.Hi, meta: name[:]}
			body := codec.Append(nil, &record)
			written[name] = record.ref(s.edits.Put(body, 0), len(body))
		}
	}
}

// HasSpareClues reports whether ForgetClues would delete anything. It reads only memory.
func (s *Disk) HasSpareClues(toMend []wire.KeyRange) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(toMend) == 0 && s.db.HasWrecks() || slices.ContainsFunc(s.relics, func(r relic) bool { return !r.serves(toMend) })
}

// ForgetClues deletes what is left of dropped shards, and the tables without an index, unless they may have keys of the ranges.
func (s *Disk) ForgetClues(toMend []wire.KeyRange) error {
	s.edits.Lock()
	defer s.edits.Unlock()
	var gone []relic
	s.mu.Lock()
	s.relics = slices.DeleteFunc(s.relics, func(r relic) bool {
		if r.serves(toMend) {
			return false
		}
		if at, shelved := s.shelf[r.name()]; shelved {
			s.release(&at)
			delete(s.shelf, r.name())
		}
		gone = append(gone, r)
		return true
	})
	s.mu.Unlock()
	for _, r := range gone {
		if r.set != nil && !s.isRelic(r.id) {
			r.set.Drop()
		}
	}
	if len(toMend) == 0 {
		s.db.DropWrecks()
	}
	if err := s.dir.Sweep(); err != nil {
		return fmt.Errorf("store: deleting what was kept for a mend: %w", err)
	}
	return nil
}

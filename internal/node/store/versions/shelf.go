package versions

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// The shelf has the notes that belong to no edit. They lie in the log of edits too, but stay
// whatever becomes of any shard, and are found by name.

// shelfSet is the set of their records. It is no shard's.
const shelfSet = ^rows.SetID(0)

// A NoteName stands for a note's content.
type NoteName = [sha256.Size]byte

// A ShelvedNote is a note of the given epoch.
type ShelvedNote struct {
	Name  NoteName
	Epoch uint64
	Note  []byte
}

// Shelve stores notes durably. Like a repair, it leaves the room that the store has reserved.
func (s *Disk) Shelve(notes []ShelvedNote) error {
	if len(notes) == 0 {
		return nil
	}
	neededBytes := s.db.ReserveBytes()
	for _, n := range notes {
		neededBytes += int64(len(n.Note))
	}
	if s.dir.FreeBytes() < neededBytes {
		return fmt.Errorf("store: shelving notes: %w", state.ErrDiskFull)
	}
	s.edits.Lock()
	defer s.edits.Unlock()
	written := make([]editRef, len(notes))
	err := s.appendEdits(func() {
		var body []byte
		for i, n := range notes {
			record := storedEdit{set: shelfSet, epoch: n.Epoch, meta: n.Name[:], note: n.Note}
			body = codec.Append(body[:0], &record)
			written[i] = record.ref(s.edits.Put(body, 0), len(body))
		}
	})
	if err != nil {
		return fmt.Errorf("store: shelving notes: %w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, n := range notes {
		s.putOnShelf(n.Name, written[i])
	}
	return nil
}

// putOnShelf records where a note lies now. The caller holds mu.
func (s *Disk) putOnShelf(name NoteName, at editRef) {
	if old, ok := s.shelf[name]; ok {
		s.account(&old, -1)
	}
	s.shelf[name] = at
	s.account(&at, 1)
}

// Shelved returns the note of that name, or nil if there is none or it cannot be read.
func (s *Disk) Shelved(name NoteName) []byte {
	defer s.dir.Leave(s.dir.Visit())
	s.mu.RLock()
	at, ok := s.shelf[name]
	s.mu.RUnlock()
	if !ok {
		return nil
	}
	reads := disk.NewReadGroup()
	defer reads.Release()
	var record storedEdit
	bodies, err := s.edits.Bodies(reads, 1, func(int) (seglog.Position, int) { return at.at, int(at.length) })
	if err != nil || codec.Decode(bodies[0], &record) != nil {
		return nil
	}
	return slices.Clone(record.note)
}

// ClearShelf lets go of the notes up to an epoch. It never waits for the disk.
func (s *Disk) ClearShelf(lastEpoch uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.shelf, func(_ NoteName, at editRef) bool {
		if at.epoch <= lastEpoch {
			s.release(&at)
		}
		return at.epoch <= lastEpoch
	})
}

// shelvedIn returns the notes that lie in a segment, in their order there. The caller holds mu.
func (s *Disk) shelvedIn(segment uint32) (names []NoteName) {
	for name, note := range s.shelf {
		if note.at.Segment() == segment {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b NoteName) int { return cmp.Compare(s.shelf[a].at, s.shelf[b].at) })
	return names
}

func (s *Disk) moveOnShelf(names []NoteName, to []editRef) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, name := range names {
		s.putOnShelf(name, to[i])
	}
}

package rows

import (
	"encoding/binary"
	"slices"

	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
)

// A crash or an abandoned repair leaves rows of batches that no version has reached. If Open could not
// read them, no check of a version finds them. This file keeps them from coming back under a later one.

// An unreadTable is a table whose index Open could not read, with what its name says. An earlier release's says nothing.
type unreadTable struct {
	file   *disk.File
	set    SetID
	maxSeq uint64
}

// HasUnreadTableAfter reports whether a table that Open could not read has rows of the Set from after a batch.
func (s *Set) HasUnreadTableAfter(seq uint64) bool {
	s.db.log.Lock()
	defer s.db.log.Unlock()
	return slices.ContainsFunc(s.db.unreadTables, func(t unreadTable) bool { return t.set == s.ID && t.maxSeq > seq })
}

// UnreadFiles counts the logs and tables that Open could not read, and that may have rows of the Set.
func (s *Set) UnreadFiles() int {
	s.db.log.Lock()
	defer s.db.log.Unlock()
	count := s.db.dir.UnreadFiles(LogSuffix)
	for _, t := range s.db.unreadTables {
		if t.set == s.ID || t.set == 0 {
			count++
		}
	}
	return count
}

// Retract durably takes back the pending rows and voids from after a batch, with those that Open could not
// read. Later calls have none of those left to mind, and do nothing. A fold that is under way may keep some.
func (s *Set) Retract(after uint64) error {
	if s.retracted.Load() {
		return nil
	}
	err := s.putRecords(binary.LittleEndian.AppendUint64(s.startRecord(retractMark), after))
	s.retracted.Store(err == nil)
	return err
}

// takeRetraction applies the Retract in a record that ends at a Position. The caller holds mu.
func (s *Set) takeRetraction(after uint64, at seglog.Position) {
	for _, p := range s.parts {
		old := p.pending
		s.db.pendingMemoryBytes.Add(-old.memoryBytes)
		s.db.pendingLogBytes.Add(-old.logBytes)
		p.pending = pending{garbageBytes: old.garbageBytes}
		for row := range old.all {
			if row.Seq() <= after {
				s.take(row[:row.Size()], positionOf(row), 0)
			}
		}
	}
	s.voids = slices.DeleteFunc(s.voids, func(v Void) bool { return v.Seq > after })
	// The record must stay until every part is folded past those rows, as a Void does. One of batch 0 deletes nothing.
	s.addVoid(Void{at: at})
}

// Outrank reports whether folds have replaced every table since a start that could not read everything, so
// that no unread row of the Set can come back. If not, it asks for those folds, which wait for Trust.
func (s *Set) Outrank() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unreadEnd == 0 {
		return true
	}
	s.logged = max(s.logged, s.unreadEnd+1)
	return !s.hasten(Void{at: s.unreadEnd})
}

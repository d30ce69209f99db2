package store

import "errors"

// No repair brings back the past epochs whose rows or version edits went with a file that was given up. So a read of
// one falls back on the folders that are set aside, and a failure that passes costs no epoch of the window.

// FallBackOn gives the store a function that calls read with each such folder which may have a shard,
// until that succeeds, and reports whether it did. It must come before any other use of the store.
func (s *Store) FallBackOn(folders func(shard uint32, read func(old *Store) error) bool) {
	s.folders = folders
}

// orAside returns the error of a read, or nil if a folder could do that read instead.
// Damage to the newest version is not hidden, since it must be repaired.
func (s *Store) orAside(err error, shard uint32, seq uint64, read func(old *Store) error) error {
	if s.folders == nil || !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrNotKept) {
		return err
	}
	if newest, _ := s.StoredSeq(shard); seq < newest && s.folders(shard, read) {
		return nil
	}
	return err
}

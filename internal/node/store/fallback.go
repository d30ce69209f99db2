package store

import (
	"bytes"
	"errors"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

// No repair brings back the past epochs whose rows or steps went with a file that was given up. So a read of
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
	if head, _ := s.head(shard); seq < head.seq && s.folders(shard, read) {
		return nil
	}
	return err
}

// lookAside repeats a Lookup that has failed, and puts the answer in keeper.
func (s *Store) lookAside(l *Lookup, keeper *looker) {
	l.Err = s.orAside(l.Err, l.Version.shard, l.Version.Seq(), func(old *Store) error {
		again := []Lookup{{Version: l.Version, Key: l.Key}}
		defer old.Look(again)()
		found := &again[0]
		if found.Err == nil {
			*l = *found
			l.Cell.Key, l.Cell.Lo, l.Cell.Hi = bytes.Clone(l.Cell.Key), bytes.Clone(l.Cell.Lo), bytes.Clone(l.Cell.Hi)
			l.Tree, l.Value = keeper.newTree(len(found.Tree)), bytes.Clone(l.Value)
			copy(l.Tree, found.Tree)
		}
		return found.Err
	})
}

func (s *Store) atAside(failure error, shard uint32, seq uint64) (v *Version, err error) {
	err = s.orAside(failure, shard, seq, func(old *Store) (err error) {
		v, err = old.at(shard, seq)
		return err
	})
	return v, err
}

func (s *Store) pageAside(failure error, v *Version, i int) (p *page.Page, tree page.Tree, err error) {
	err = s.orAside(failure, v.shard, v.Seq(), func(old *Store) (err error) {
		p, err = old.pageAt(new(PageRoom), v, i, &tree)
		return err
	})
	return p, tree, err
}

// valueAside returns the value of the first of the records.
func (s *Store) valueAside(failure error, v *Version, records []page.Record) (value []byte, err error) {
	if len(records) == 0 {
		return nil, failure
	}
	record := page.Record{Key: bytes.Clone(records[0].Key), ValueHash: records[0].ValueHash}
	err = s.orAside(failure, v.shard, v.Seq(), func(old *Store) (err error) {
		value, err = old.FindValue(v.Seq(), record)
		return err
	})
	return value, err
}

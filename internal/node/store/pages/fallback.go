package pages

import (
	"bytes"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

// This file repeats a read that has failed in the folders that are set aside.

// lookAside repeats a Lookup that has failed, and puts the answer in keeper.
func (s *Memory) lookAside(l *Lookup, keeper *looker) {
	l.Err = s.orAside(l.Err, l.Version.Shard(), l.Version.Seq(), func(old *Memory) error {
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

func (s *Memory) pageAside(failure error, v *Version, i int) (p *page.Page, tree page.Tree, err error) {
	err = s.orAside(failure, v.Shard(), v.Seq(), func(old *Memory) (err error) {
		p, err = old.pageAt(new(PageRoom), v, i, &tree)
		return err
	})
	return p, tree, err
}

// valueAside returns the value of the first of the records.
func (s *Memory) valueAside(failure error, v *Version, records []page.Record) (value []byte, err error) {
	if len(records) == 0 {
		return nil, failure
	}
	record := page.Record{Key: bytes.Clone(records[0].Key), ValueHash: records[0].ValueHash}
	err = s.orAside(failure, v.Shard(), v.Seq(), func(old *Memory) (err error) {
		value, err = old.disk.FindValue(v.Seq(), record)
		return err
	})
	return value, err
}

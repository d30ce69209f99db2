package importer

import (
	"slices"
	"sort"
)

// This file follows which of a watch's steps have all their records finished, so that they can be confirmed.
//
// A record that a later line has replaced is finished too. That line's step stays unconfirmed until the key is written.

// A step is the lines up to one that ends a step of a watch.
type step struct {
	lastLine   int
	confirm    func() error
	unfinished int
}

// steps are the unconfirmed ones, oldest first. A record that was not sealed stays unfinished, and holds back all later steps.
type steps struct {
	ended      []step
	unfinished int // of the records after those
}

func (s *steps) end(line int, confirm func() error) {
	s.ended, s.unfinished = append(s.ended, step{line, confirm, s.unfinished}), 0
}

func (s *steps) finish(line int) {
	if i := sort.Search(len(s.ended), func(i int) bool { return s.ended[i].lastLine > line }); i < len(s.ended) {
		s.ended[i].unfinished--
	} else {
		s.unfinished--
	}
}

// confirm confirms the steps that are finished, and follow no other.
func (s *steps) confirm() (err error) {
	n := 0
	for ; n < len(s.ended) && s.ended[n].unfinished == 0 && err == nil; n++ {
		err = s.ended[n].confirm()
	}
	s.ended = slices.Delete(s.ended, 0, n)
	return err
}

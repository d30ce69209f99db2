package store

import (
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// This file is for a start at which the disk failed some reads. That may be a bad sector, or storage
// that is late, so the store opens without those bytes and changes nothing that they could bear on:
// it keeps the files that it found, and folds no shard until Trust. If the reads come to succeed,
// another Open finds everything, with what has been committed meanwhile.

// Lasting is how long the disk must have failed a read before the past epochs that need it are given up.
const Lasting = rows.Lasting

// unreadLives is more lives than can lie unread beyond the newest one that was read.
const unreadLives = 1 << 16

// Unread returns the error of the first read that failed in Open, or nil.
func (s *Store) Unread() error { return s.dir.Unread() }

// ReadsAgain repeats one of those reads, each in its turn, and reports whether it now succeeds.
func (s *Store) ReadsAgain(turn int) bool { return s.dir.ReadsAgain(turn) }

func (s *Store) beginDoubt() {
	s.doubtedThrough = s.steps.Last().Segment()
	s.lastLife += unreadLives
}

// Trust says that a shard has reproduced its sealed commitment without what Open could not read.
func (s *Store) Trust(shard uint32) {
	var set *rows.Set
	if s.viewHistory(shard, func(h *history) { set = h.set }); set != nil {
		set.Trust()
	}
}

// GiveUpUnread says that of every shard, and has Tidy delete the files that were kept.
func (s *Store) GiveUpUnread() {
	s.mu.Lock()
	sets := s.doubtedSets
	s.doubtedThrough, s.doubtedSets = 0, nil
	s.mu.Unlock()
	for _, set := range sets {
		set.Drop()
	}
	s.db.GiveUpUnread()
}

// Clogged reports whether the store should be given no more rows for now, because it
// waits for failed reads to succeed before it folds. That ends within Lasting.
func (s *Store) Clogged() bool { return s.db.Clogged() }

// checkNewest implements rows.Options.Check.
func (s *Store) checkNewest(r *rows.Reader, id rows.SetID, lo, hi []byte) error {
	var head stepRef
	s.viewHistory(shardOf(id), func(h *history) {
		if h.set.ID == id && len(h.steps) > 0 {
			head = h.steps[len(h.steps)-1]
		}
	})
	if head.seq == 0 {
		return nil // Nothing is committed, and a Rebuild reads its pages back after a loss.
	}
	v, err := s.At(shardOf(id), head.seq)
	if err != nil {
		return err
	}
	first, end := 0, v.dir.len()
	for first < end && !page.Below(lo, v.dir.fence(first+1)) {
		first++
	}
	for first < end && !page.Below(v.dir.fence(end-1), hi) {
		end--
	}
	g := s.gatherWith(r, v)
	return g.scrub(first, end, func(int, entries) error { return nil })
}

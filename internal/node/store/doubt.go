package store

import (
	"errors"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// This file is for a start at which the disk failed some reads. That may be a bad sector, or storage
// that is late, so the store opens without those bytes and changes nothing that they could bear on:
// it keeps the files that it found, and folds no shard until Trust. If the reads come to succeed,
// another Open finds everything, with what has been committed meanwhile.

// Lasting is how long a read that the disk fails is taken to be one that will soon succeed.
const Lasting = rows.Lasting

// Such a start cannot know which numbers the unread lives have. It draws its own from those that follow
// firstDrawnLife, by the names of the files: a start that has left a trace of a life has added one.
const firstDrawnLife = 1 << 30

// Unread returns the error of the first read that failed in Open, or nil.
func (s *Store) Unread() error { return s.dir.Unread() }

// ReadsAgain repeats one of those reads, each in its turn, and reports whether it now succeeds.
func (s *Store) ReadsAgain(turn int) bool { return s.dir.ReadsAgain(turn) }

func (s *Store) beginDoubt() {
	s.doubtedThrough = s.steps.Last().Segment()
	s.lastLife = firstDrawnLife + s.dir.NamesHash()/2
}

// mayBeOutranked reports whether unread steps may have ended the life that a segment's steps are of. The caller holds mu.
func (s *Store) mayBeOutranked(segment uint32) bool {
	return segment <= s.doubtedThrough && s.dir.UnreadIn(stepsSuffix)
}

// resume moves a shard's last step past any unread ones, so that no Drop among them ends its life: the shard may count as a copy
// even if nothing is committed. That version must be whole, or the remains of an ended life could come to outrank a good one.
func (s *Store) resume(head *Version) error {
	doubted := func(h *history, i int) bool {
		return shardOf(h.set.ID) == head.shard && i == len(h.steps)-1 && s.mayBeOutranked(h.steps[i].at.Segment())
	}
	due := false
	if s.viewHistory(head.shard, func(h *history) { due = len(h.steps) > 0 && doubted(h, len(h.steps)-1) }); !due {
		return nil
	}
	if _, err := s.verify(head); err != nil {
		return err
	}
	s.steps.Lock()
	defer s.steps.Unlock()
	err := s.moveSteps(doubted)
	if errors.Is(err, ErrDiskFull) {
		return nil // A full node still serves.
	}
	return err
}

// setAsideUnplaced has a split's upper half begin a new life, if it has rows whose steps
// may be unread. Those may be of a later version, in which the half's own would show.
func (s *Store) setAsideUnplaced(shard uint32) {
	s.withHistory(shard, func(h *history) {
		if len(h.steps) == 0 && s.dir.UnreadIn(stepsSuffix) && h.found && s.doubtedThrough > 0 {
			s.doubtedSets = append(s.doubtedSets, h.set)
			delete(s.shards, shard)
		}
	})
}

// Continues reports whether Open found something of a shard that awaits Trust. What is stored of
// any other begins a new life, which ends whatever the unread bytes have of it, once it has come as far.
func (s *Store) Continues(shard uint32) bool {
	var set *rows.Set
	s.viewHistory(shard, func(h *history) { set = h.set })
	return set != nil && set.Doubted()
}

// hidesOnlyRows reports whether Open could not read some rows, but knows all the versions that it has.
func (s *Store) hidesOnlyRows() bool {
	return s.dir.UnreadIn(rows.TableSuffix, rows.LogSuffix) && !s.dir.UnreadIn(stepsSuffix)
}

// CopiesAfterTrust reports whether the Backfill of a version that a shard has skipped waits for Trust.
// Unread rows could show in that version, and nothing but folds can end them for it alone. It never waits for the disk.
func (s *Store) CopiesAfterTrust(shard uint32) bool { return s.hidesOnlyRows() && s.Continues(shard) }

// rowsMayReturn reports whether another start may find rows of a Set that this one could not read. If so it
// asks for the folds that outrank them, which wait for Trust. No fold outranks an annex.
func (s *Store) rowsMayReturn(set *rows.Set) bool {
	s.mu.RLock()
	kept := s.doubtedThrough > 0
	s.mu.RUnlock()
	return s.dir.UnreadIn(rows.TableSuffix, rows.LogSuffix) && !set.Outrank() || kept && s.dir.UnreadIn(rows.AnnexSuffix)
}

func (s *Store) isExposed(shard uint32, seq uint64) (yes bool) {
	s.viewHistory(shard, func(h *history) {
		i, found := h.search(seq)
		yes = found && h.steps[i].link == exposed
	})
	return yes
}

// Vouches reports whether a version that the store has may count as a copy. One that was stored beside unread rows
// may not while those could still show in it, nor unless it has been checked since Open. It never waits for the disk.
func (s *Store) Vouches(shard uint32, seq uint64, checked bool) bool {
	var set *rows.Set
	s.viewHistory(shard, func(h *history) { set = h.set })
	return set != nil && (!s.isExposed(shard, seq) || checked && !s.rowsMayReturn(set))
}

// Trust says that a shard has all its kept versions without what Open could not read.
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
	if s.dir.UnreadIn(stepsSuffix) {
		s.givenUpThrough = max(s.givenUpThrough, s.doubtedThrough)
	}
	s.doubtedThrough, s.doubtedSets = 0, nil
	s.mu.Unlock()
	for _, set := range sets {
		set.Drop()
	}
	s.db.GiveUpUnread()
}

// Clogged reports whether the store should be given no more rows for now, because it
// waits for failed reads to succeed before it folds. That ends within Lasting. With forPast
// it goes on for as long as only a pin or the window needs those reads.
func (s *Store) Clogged(forPast bool) bool { return s.db.Clogged(forPast) }

// AwaitPast says that a pin or the window keeps some shard from Trust. It holds for some seconds.
func (s *Store) AwaitPast() { s.db.AwaitPast() }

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
	return s.checkRange(r, shardOf(id), head.seq, lo, hi)
}

// checkPast implements rows.Options.CheckPast. It reports the oldest version that fails.
func (s *Store) checkPast(r *rows.Reader, id rows.SetID, lo, hi []byte) error {
	var seqs []uint64
	var filling *filling
	s.viewHistory(shardOf(id), func(h *history) {
		for _, st := range h.steps {
			if h.set.ID == id && !st.pruned {
				seqs, filling = append(seqs, st.seq), h.filling
			}
		}
	})
	for _, seq := range seqs {
		if err := s.checkRange(r, shardOf(id), seq, lo, hi); err != nil {
			s.pastFailed(shardOf(id), seq)
			return err
		}
	}
	if filling == nil {
		return nil
	}
	return s.scrubRange(r, filling.to, lo, hi)
}

func (s *Store) checkRange(r *rows.Reader, shard uint32, seq uint64, lo, hi []byte) error {
	v, err := s.At(shard, seq)
	if err != nil {
		return err
	}
	return s.scrubRange(r, v, lo, hi)
}

// scrubRange checks the pages of v that overlap [lo, hi), as r gives them.
func (s *Store) scrubRange(r *rows.Reader, v *Version, lo, hi []byte) error {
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

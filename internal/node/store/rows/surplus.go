package rows

import (
	"bytes"
)

// SurplusBytes returns the size of the rows that now has a use for, and then has not. It reads the
// Set's rows without their values, and leaves out those that cannot be read.
func (s *Set) SurplusBytes(now, then Needs) (sizeBytes int64) {
	s.mu.RLock()
	for _, t := range s.overflows {
		if now.needsOverflow(t) && !then.needsOverflow(t) {
			sizeBytes += t.file.Size()
		}
	}
	s.mu.RUnlock()
	r := s.db.NewReader()
	defer r.Release()
	r.Yield()
	for lo := []byte(nil); ; r.Reset() {
		hi := bytes.Clone(s.PieceEnd(lo, s.partEnd(lo)))
		if r.Want(s, lo, hi, MaxSeq, deletions); r.Run() == nil {
			items, until := r.all(0, false), uint64(0)
			for i := range items {
				if i == 0 || !sameKey(&items[i], &items[i-1]) {
					until = MaxSeq + 1
				}
				row := items[i].Row
				if row.Seq() < until && needed(now.Ranges, row, until) && !needed(then.Ranges, row, until) {
					sizeBytes += int64(row.Size() + row.ValueBytes())
				}
				until = row.Seq()
			}
		}
		if lo = hi; len(hi) == 0 {
			return sizeBytes
		}
	}
}

// partEnd returns the key at which the part that holds a key ends.
func (s *Set) partEnd(key []byte) []byte {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if len(s.parts) == 0 {
		return nil
	}
	return s.end(s.find(PrefixOf(key), key))
}

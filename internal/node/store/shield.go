package store

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A repair skips batches. So when the upper half of a split is repaired before
// its parent has reached the split here, the parent may still write a row into
// the gap: say, for a key that was deleted again before the repair's cut. That
// row would show through. It is therefore written together with a shield, a row
// that repeats what the later version sees now.

// overtaking returns the kept versions of other shards that have keys in
// [lo, hi) and come after seq.
func (s *Store) overtaking(shard uint32, lo, hi []byte, seq uint64) (spans []span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for other, h := range s.shards {
		if other != shard {
			spans = h.appendSpans(spans, lo, hi)
		}
	}
	spans = slices.DeleteFunc(spans, func(p span) bool { return p.firstSeq <= seq })
	if h := s.shards[shard]; h != nil && len(spans) == 0 && len(h.steps) > 0 && h.steps[len(h.steps)-1].seq == seq {
		h.leads = true
	}
	return spans
}

// overtakingHead is overtaking for the rows that lead from a shard's stored state
// to v. Almost always it is known that there is nothing.
func (s *Store) overtakingHead(v *Version) []span {
	lo, hi := v.Range()
	seq, leads := uint64(0), false
	s.withHistory(v.shard, func(h *history) {
		if n := len(h.ranges); n > 0 {
			lo, hi, seq, leads = h.ranges[n-1].lo, h.ranges[n-1].hi, h.steps[len(h.steps)-1].seq, h.leads
		}
	})
	if leads {
		return nil
	}
	return s.overtaking(v.shard, lo, hi, seq)
}

// writeRows writes the record rows of deltas, with shields for the spans later,
// together with whatever more adds.
func (s *Store) writeRows(deltas []*delta, later []span, moreBytes int, more func(*pebble.Batch) error) error {
	if len(later) > 0 {
		s.tidying.Lock()
		defer s.tidying.Unlock()
		shields, err := s.shields(deltas, later)
		if err != nil {
			return err
		}
		deltas = slices.Concat(deltas, shields)
	}
	for _, d := range deltas {
		moreBytes += rowsBytes(d.changes)
	}
	return s.db.Write(moreBytes, func(b *pebble.Batch) error {
		for _, d := range deltas {
			if err := putRows(b, d.seq, d.changes); err != nil {
				return err
			}
		}
		return more(b)
	})
}

func (s *Store) shields(deltas []*delta, later []span) (shields []*delta, err error) {
	err = s.readSalvaging(func() error {
		shields = nil
		return s.db.Read([]byte{recordRow}, []byte{recordRow + 1}, func(it *pebble.Iterator) error {
			for _, p := range later {
				shield := &delta{seq: p.firstSeq}
				for _, d := range deltas {
					if d.seq < p.firstSeq {
						shield.changes = appendSeen(shield.changes, it, within(d.changes, p.lo, p.hi), p.firstSeq)
					}
				}
				if shields = append(shields, shield); it.Error() != nil {
					break
				}
			}
			return nil
		})
	})
	return shields, err
}

// appendSeen appends what the disk says of each changed key as of seq.
func appendSeen(dst []change, it *pebble.Iterator, changes []change, seq uint64) []change {
	for i := 0; i < len(changes) && it.Error() == nil; i++ {
		seen := change{deleted: true}
		if row := seekRow(it, changes[i].Key, seq); row != nil {
			seen = change{value: bytes.Clone(row[sha256.Size:])}
			copy(seen.ValueHash[:], row)
		}
		seen.Key = changes[i].Key
		dst = append(dst, seen)
	}
	return dst
}

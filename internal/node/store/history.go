package store

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

// A history is what memory holds of one shard's steps. Store.mu guards it.
type history struct {
	steps  []step // oldest first
	ranges []era  // the key range of the steps, oldest first
	newest *Version
	kept   []keptStep // the latest steps of a shard that is read
	// editsLeft is how many more slot changes may be stored before the whole
	// page list is stored again.
	editsLeft int
	// sweptBytes is the garbage count up to which rows have been removed.
	sweptBytes int64
	// oldestEpoch is the start of the window at the last Prune.
	oldestEpoch uint64
	holds       []hold
	// rebuilding covers the rows that an unfinished repair relies on.
	rebuilding *span
	// leads says that no other shard is known to be further on with these keys.
	leads bool
}

type step struct {
	seq, epoch   uint64
	liveBytes    int64
	garbageBytes int64
	// adjacent says that the step before it in the history is the one that it
	// was applied to, so that the versions between them are whole too.
	adjacent bool
	whole    bool // its row has the whole page list
}

// An era is a shard's range from one seq until the next era.
type era struct {
	seq    uint64
	lo, hi []byte
}

// A hold keeps a version until the window starts after an epoch.
type hold struct {
	version    *Version
	untilEpoch uint64
}

// A span says that the keys in [lo, hi) must be readable as of every batch from
// firstSeq to lastSeq.
type span struct {
	lo, hi            []byte
	firstSeq, lastSeq uint64
}

func overlap(lo, hi, otherLo, otherHi []byte) bool {
	return page.Below(lo, otherHi) && page.Below(otherLo, hi)
}

// add records a step, which is the shard's newest or replaces that.
func (h *history) add(seq uint64, r *storedStep) {
	if n := len(h.steps); n > 0 && h.steps[n-1].seq == seq {
		h.steps = h.steps[:n-1]
	}
	n := len(h.steps)
	h.steps = append(h.steps, step{
		seq: seq, epoch: r.epoch, whole: r.whole,
		liveBytes: r.bytes + r.records*rowOverheadBytes, garbageBytes: r.garbageBytes,
		adjacent: n > 0 && r.link == applied && r.previousSeq == h.steps[n-1].seq,
	})
	if n := len(h.ranges); n == 0 || !bytes.Equal(h.ranges[n-1].lo, r.lo) || !bytes.Equal(h.ranges[n-1].hi, r.hi) {
		h.ranges = append(h.ranges, era{seq, slices.Clone(r.lo), slices.Clone(r.hi)})
	}
}

// eraOf returns the index of the era that a step lies in.
func (h *history) eraOf(seq uint64) int {
	i := len(h.ranges) - 1
	for i > 0 && h.ranges[i].seq > seq {
		i--
	}
	return i
}

// appendSpans appends what the steps need of the keys in [lo, hi).
func (h *history) appendSpans(spans []span, lo, hi []byte) []span {
	if !slices.ContainsFunc(h.ranges, func(e era) bool { return overlap(lo, hi, e.lo, e.hi) }) {
		return spans
	}
	for i, st := range h.steps {
		e := &h.ranges[h.eraOf(st.seq)]
		if st.adjacent {
			spans[len(spans)-1].lastSeq = st.seq
		}
		if !st.adjacent || e.seq == st.seq {
			spans = append(spans, span{e.lo, e.hi, st.seq, st.seq})
		}
		if i == len(h.steps)-1 {
			spans[len(spans)-1].lastSeq = math.MaxUint64
		}
	}
	return spans
}

// spans returns what all the shards need of the keys in [lo, hi), in no
// particular order. The halves of a split share the rows from before it.
func (s *Store) spans(lo, hi []byte) (spans []span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.shards {
		spans = h.appendSpans(spans, lo, hi)
		if b := h.rebuilding; b != nil && overlap(lo, hi, b.lo, b.hi) {
			spans = append(spans, *b)
		}
	}
	return spans
}

// keeps reports whether the rows of v's range as of baseSeq should be on disk.
func (s *Store) keeps(v *Version, baseSeq uint64) bool {
	lo, hi := v.Range()
	return slices.ContainsFunc(s.spans(lo, hi), func(p span) bool {
		return p.firstSeq <= baseSeq && baseSeq <= p.lastSeq &&
			bytes.Compare(p.lo, lo) <= 0 && bytes.Equal(page.MinBound(p.hi, hi), hi)
	})
}

// withHistory calls f with a shard's history, if it has one, under the lock.
func (s *Store) withHistory(shard uint32, f func(*history)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h := s.shards[shard]; h != nil {
		f(h)
	}
}

// historyOf returns a shard's history, which it may create. The caller holds mu.
func (s *Store) historyOf(shard uint32) *history {
	if s.shards[shard] == nil {
		s.shards[shard] = new(history)
	}
	return s.shards[shard]
}

func (s *Store) head(shard uint32) (head step, ok bool) {
	s.withHistory(shard, func(h *history) {
		if ok = len(h.steps) > 0; ok {
			head = h.steps[len(h.steps)-1]
		}
	})
	return head, ok
}

func (h *history) hasStep(seq uint64) bool {
	_, ok := slices.BinarySearchFunc(h.steps, seq, func(st step, seq uint64) int { return cmp.Compare(st.seq, seq) })
	return ok
}

func (s *Store) hasStep(shard uint32, seq uint64) (ok bool) {
	s.withHistory(shard, func(h *history) { ok = h.hasStep(seq) })
	return ok
}

// seqBefore returns the seq of the last step before an epoch, or else 0.
func (s *Store) seqBefore(shard uint32, epoch uint64) (seq uint64) {
	s.withHistory(shard, func(h *history) {
		for i := 0; i < len(h.steps) && h.steps[i].epoch < epoch; i++ {
			seq = h.steps[i].seq
		}
	})
	return seq
}

// inMemory returns a committed version that needs no reading, or nil.
func (s *Store) inMemory(shard uint32, seq uint64) (v *Version) {
	s.withHistory(shard, func(h *history) {
		if h.newest != nil && h.newest.Seq() == seq {
			v = h.newest
		} else if i := h.holdOf(seq); i >= 0 {
			v = h.holds[i].version
		}
	})
	return v
}

func (h *history) holdOf(seq uint64) int {
	return slices.IndexFunc(h.holds, func(x hold) bool { return x.version.Seq() == seq })
}

func (s *Store) readHistories() error {
	s.shards = map[uint32]*history{}
	return s.db.Read([]byte{stepRow}, []byte{stepRow + 1}, func(it *pebble.Iterator) error {
		for it.First(); it.Valid(); it.Next() {
			// A malformed step is like a lost one: reading through it fails.
			if shard, seq, r, err := parseStep(it.Key(), it.Value()); err == nil {
				s.historyOf(shard).add(seq, &r)
			}
		}
		return nil
	})
}

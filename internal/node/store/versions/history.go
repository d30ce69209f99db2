package versions

import (
	"bytes"
	"cmp"
	"slices"
	"unsafe"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
	"github.com/shardroot/shardroot/internal/node/store/state"
	"github.com/shardroot/shardroot/internal/sys/assert"
)

// A history is what memory holds of one incarnation of a shard, which lasts from its first row here until
// it is dropped. Files name the incarnation, so what is left of an earlier one is never read.
// Disk.mu guards it.
type history struct {
	set    *rows.Set
	edits  []editRef // oldest first
	ranges []era     // the key range of the edits, oldest first
	newest *Version
	kept   []keptEdit // the latest edits of a small shard that is read
	trail  []*trace   // those of a large one
	// retraced says that the trail reaches back as far as it ever will.
	retraced bool
	// incrementsLeft is how many more bytes of increments may be stored before the whole page list is again.
	incrementsLeft int
	// floor is the seq of the edit in force when the window starts.
	floor    uint64
	retained []retainedVersion
	// notesFrom, unless zero, is the epoch from which edits stay for their notes, outside the window too.
	notesFrom uint64
	// replaced are edits that a repair wrote anew, and that stay for notes which it may have failed to read.
	// They are never moved: a start takes the later of two records for the edit.
	replaced []editRef
	// savedSeq is the last batch whose rows a Commit has stored, even if its edit then found no room.
	savedSeq uint64
	// mergeSeq is the last merge whose rows a Commit has begun to store.
	mergeSeq uint64
	// unstored are the later edits that a Commit has failed to store, oldest first.
	unstored []VersionEdit
	// unchecked says that Open found it, and no check or repair has read all its pages since.
	unchecked bool
	// hashed has meanwhile, by slot, a word of the digest of each page that its last repair hashed. It is never changed in place.
	hashed []uint64
	// mayLack says that Open found it, and none has succeeded since. A lost row is then told from a deleted one only by its deletion.
	mayLack bool
	// badValue says that a value has failed its hash since the last repair, or may have been given up.
	badValue bool
	// unmendable is the checksum of the last bad value in which no one flipped bit was found.
	unmendable uint32
	// rebuilding is the target of an unfinished repair.
	rebuilding *Version
	filling    *filling
	// reading is of the past version that was last found whole, and readings counts its changes.
	reading  *reading
	readings uint64
	// pinned are the batches whose edits stay outside the window.
	pinned []uint64
	// toMend has the ranges of KeepClues.
	toMend []wire.KeyRange
}

func setID(incarnation, shard uint32) rows.SetID {
	return rows.SetID(incarnation)<<32 | rows.SetID(shard)
}
func incarnationOf(id rows.SetID) uint32 { return uint32(id >> 32) }
func shardOf(id rows.SetID) uint32       { return uint32(id) }

// An editRef is where a storedEdit lies, and what must be known of it without reading it.
type editRef struct {
	seq, epoch uint64
	at         seglog.Position
	length     uint32
	link       Link
	// adjacent says that the edit before it in the history is the one that it was applied to.
	adjacent bool
	whole    bool // it has the whole page list
	// pruned says that it stays only because a later edit's page list builds on it, or for its note.
	pruned bool
	// bypassed says that a later edit builds on an earlier one. The start that wrote it had lost this one's.
	bypassed bool
}

// startsChain reports whether no page list from this edit on builds on an earlier one.
func (st *editRef) startsChain() bool { return st.whole && !st.bypassed }

const editMemoryBytes = int(unsafe.Sizeof(editRef{})) * 3 / 2

// An era is a shard's range from one seq until the next era.
type era struct {
	seq    uint64
	lo, hi []byte
}

// A retainedVersion is kept until the window starts after an epoch.
type retainedVersion struct {
	version    *Version
	untilEpoch uint64
}

// addEdit records an edit, which is the shard's newest or replaces that. The caller holds mu.
func (s *Disk) addEdit(h *history, st editRef, previousSeq uint64, lo, hi []byte) {
	if n := len(h.edits) - 1; n >= 0 && h.edits[n].seq == st.seq {
		s.replace(h, h.edits[n], st.link)
		h.edits = h.edits[:n]
	}
	n := len(h.edits)
	st.adjacent = n > 0 && st.link == Applied && previousSeq == h.edits[n-1].seq
	h.edits, s.epoch = append(h.edits, st), max(s.epoch, st.epoch)
	s.account(&st, 1)
	if n := len(h.ranges); n == 0 || !bytes.Equal(h.ranges[n-1].lo, lo) || !bytes.Equal(h.ranges[n-1].hi, hi) {
		h.ranges = append(h.ranges, era{st.seq, slices.Clone(lo), slices.Clone(hi)})
	}
}

// account counts an edit in, or with a sign of -1 out. The caller holds mu.
func (s *Disk) account(st *editRef, sign int) {
	s.editCount += sign
	assert.That(s.editCount >= 0, "no more edits are let go than were counted")
	s.budget.Indexes.Count(sign * editMemoryBytes)
	if s.editBytes[st.at.Segment()] += int64(sign) * int64(st.length); s.editBytes[st.at.Segment()] == 0 {
		delete(s.editBytes, st.at.Segment())
	}
}

// release lets go of an edit for good. The caller holds mu.
func (s *Disk) release(st *editRef) {
	s.account(st, -1)
	s.cleanThrough = s.edits.Last().Segment()
}

// replace takes an edit that gives way to one of the same batch. The caller holds mu.
func (s *Disk) replace(h *history, old editRef, by Link) {
	if by == Rebuilt {
		h.replaced = append(h.replaced, old)
	} else {
		s.release(&old) // Its link was read and taken over, and so was its note.
	}
}

// eraOf returns the index of the era that an edit lies in.
func (h *history) eraOf(seq uint64) int {
	i := len(h.ranges) - 1
	for i > 0 && h.ranges[i].seq > seq {
		i--
	}
	return i
}

// needs implements rows.Options.Needs. All edits are durable, so the floor's is too.
func (s *Disk) needs(id rows.SetID) rows.Needs {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if h := s.shards[shardOf(id)]; h != nil && h.set.ID == id {
		return h.needs()
	}
	return new(history).needs()
}

func (h *history) needs() (n rows.Needs) {
	if v := cmp.Or(h.rebuilding, h.newest); v != nil {
		n.FenceAfter = v.Dir().FenceAfter
	}
	if len(h.edits) == 0 {
		n.Ranges = []rows.Need{{Last: rows.MaxSeq}}
		return n
	}
	for _, st := range h.edits {
		if st.seq >= h.floor {
			break
		}
		if e := &h.ranges[h.eraOf(st.seq)]; !st.pruned {
			n.Ranges = append(n.Ranges, rows.Need{Lo: e.lo, Hi: e.hi, First: st.seq, Last: st.seq})
		}
	}
	if f := h.filling; f != nil {
		lo, hi := f.to.Range()
		n.Filling = f.to.Seq()
		n.Ranges = append(n.Ranges, rows.Need{Lo: lo, Hi: hi, First: f.to.Seq(), Last: f.to.Seq()})
	}
	if v := h.rebuilding; v != nil {
		lo, hi := v.Range()
		n.Ranges = append(n.Ranges, rows.Need{Lo: lo, Hi: hi, First: v.Seq(), Last: rows.MaxSeq})
	}
	if newest := h.edits[len(h.edits)-1].seq; newest < h.mergeSeq {
		n.Ranges = append(n.Ranges, rows.Need{First: newest + 1, Last: rows.MaxSeq})
	}
	for i := h.eraOf(h.floor); i < len(h.ranges); i++ {
		e, last := &h.ranges[i], uint64(rows.MaxSeq)
		if i+1 < len(h.ranges) {
			last = h.ranges[i+1].seq
		}
		n.Ranges = append(n.Ranges, rows.Need{Lo: e.lo, Hi: e.hi, First: max(e.seq, h.floor), Last: last})
	}
	n.Deletions = h.mayLack
	n.Floor, n.Pinned, n.Newest = h.floor, h.pinned, h.edits[len(h.edits)-1].seq
	return n
}

// keeps reports whether the rows of a layer should be on disk.
func (s *Disk) keeps(base *state.Layer) (yes bool) {
	s.viewHistory(base.Shard, func(h *history) {
		if h.rebuilding != nil && h.rebuilding.Seq() == base.Seq {
			yes = true
			return
		}
		i, found := h.search(base.Seq)
		yes = base.Seq >= h.floor && i < len(h.edits) && (found || h.edits[i].adjacent)
	})
	return yes || base.Seq == 0
}

// withHistory calls f with a shard's history, if it has one, under the lock.
func (s *Disk) withHistory(shard uint32, f func(*history)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h := s.shards[shard]; h != nil {
		f(h)
	}
}

// viewHistory is withHistory for an f that changes nothing.
func (s *Disk) viewHistory(shard uint32, f func(*history)) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if h := s.shards[shard]; h != nil {
		f(h)
	}
}

// historyOf returns a shard's history, and begins an incarnation if it has none.
func (s *Disk) historyOf(shard uint32) *history {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shards[shard] == nil {
		s.lastIncarnation++
		s.shards[shard] = &history{set: s.db.NewSet(setID(s.lastIncarnation, shard))}
	}
	return s.shards[shard]
}

func (s *Disk) head(shard uint32) (head editRef, ok bool) {
	s.viewHistory(shard, func(h *history) {
		if ok = len(h.edits) > 0; ok {
			head = h.edits[len(h.edits)-1]
		}
	})
	return head, ok
}

func (h *history) search(seq uint64) (int, bool) {
	return slices.BinarySearchFunc(h.edits, seq, func(st editRef, seq uint64) int { return cmp.Compare(st.seq, seq) })
}

func (h *history) hasEdit(seq uint64) bool {
	i, ok := h.search(seq)
	return ok && !h.edits[i].pruned
}

// inMemory returns a committed version that needs no reading, or nil.
func (s *Disk) inMemory(shard uint32, seq uint64) (v *Version) {
	s.viewHistory(shard, func(h *history) {
		if h.newest != nil && h.newest.Seq() == seq {
			v = h.newest
		} else if i := h.retainedAt(seq); i >= 0 {
			v = h.retained[i].version
		}
	})
	return v
}

func (h *history) retainedAt(seq uint64) int {
	return slices.IndexFunc(h.retained, func(x retainedVersion) bool { return x.version.Seq() == seq })
}

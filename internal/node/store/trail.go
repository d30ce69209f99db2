package store

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"unsafe"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
)

// This file finds one page of an old version of a large shard. A full-size shard's steps
// take 6 MB a window, and replaying its page list 200 us, of which one key needs a sixteenth.

const (
	// A partial version has the digests of one run of runSlots slots, which is all that
	// an opening needs of them.
	runSlots = 256
	// A shard is large with more pages than largePages. It then has a trail, and no kept steps.
	largePages = 2 * runSlots
	// A trace has its step's digests themselves up to traceBytes, as they do at low rates,
	// when a page list builds on many steps.
	traceBytes = 2 << 10
	noSlot     = ^uint32(0)
)

// A trace is what memory has of one step. A history's traces follow each other up to its
// newest step, and the first is of a whole page list.
type trace struct {
	seq   uint64
	whole bool
	// The step's slots and digests start tailBytes before the end of its record. runs cut them up.
	tailBytes uint32
	runs      []slotRun
	digests   []byte
	// gone has the pages that the step split or merged. What lies between them has noSlot.
	gone directory
}

type slotRun struct{ end, sum uint32 }

func (t *trace) bytes() int {
	return int(unsafe.Sizeof(*t)) + 8*cap(t.runs) + cap(t.digests) + 4*cap(t.gone.slots) + 4*cap(t.gone.ends) + cap(t.gone.fences)
}

// newTrace returns the trace of a step that leads from before to v, or nil for a small shard.
func newTrace(r *storedStep, before, v *Version) *trace {
	if v.dir.len() <= largePages {
		return nil
	}
	digests := r.pages[4:][:int(le.Uint32(r.pages))*slotDigestBytes]
	t := &trace{seq: r.seq, whole: r.whole, tailBytes: uint32(len(r.pages) - 4)}
	for start := 0; start < len(digests); {
		end := slotDigestBytes * sort.Search(len(digests)/slotDigestBytes, func(i int) bool {
			return int(le.Uint32(digests[i*slotDigestBytes:])/runSlots) > len(t.runs)
		})
		t.runs, start = append(t.runs, slotRun{uint32(end), disk.Sum(digests[start:end])}), end
	}
	if len(digests) <= traceBytes {
		t.digests = slices.Clone(digests)
	}
	if before != nil && before.dir != v.dir {
		t.gone = before.dir.without(v.dir)
	}
	return t
}

// without returns the pages of d that other lacks, and fills the gaps with noSlot.
func (d *directory) without(other *directory) (gone directory) {
	last := -1
	for i, k := 0, 0; i < d.len(); i++ {
		for k < other.len() && !bytes.Equal(other.fence(k), d.fence(i)) && bytes.Compare(other.fence(k), d.fence(i)) < 0 {
			k++
		}
		if n := d.sameRun(i, other, k); n > 0 {
			i, k = i+n-1, k+n
			continue
		}
		if last >= 0 && last+1 < i {
			gone.add(noSlot, d.fence(last+1))
		}
		gone.add(d.slots[i], d.fence(i))
		last = i
	}
	if last >= 0 {
		gone.addFence(d.fence(last + 1))
	}
	return gone
}

// extendTrail is told of each step that the shard stores, before that becomes its newest.
func (h *history) extendTrail(room *meter, p *plan) {
	if n := len(h.trail); n > 0 && (p.trace == nil || p.record.link != Applied || p.record.previousSeq != h.trail[n-1].seq ||
		p.record.seq == h.trail[n-1].seq || !sameRange(h.newest, p.to)) {
		h.cutTrail(room, n)
	}
	if p.trace != nil && (len(h.trail) > 0 || p.record.whole) {
		h.trail = append(h.trail, p.trace)
		room.add(p.trace.bytes())
	}
}

// cutTrail lets go of the first n traces.
func (h *history) cutTrail(room *meter, n int) {
	for _, t := range h.trail[:n] {
		room.add(-t.bytes())
	}
	h.trail = slices.Delete(h.trail, 0, n)
}

// Around is At for a reader of one key. It may return a partial version, which has only the
// page that holds key. It is Bare until a Look for that key has read its digests along with the page.
func (s *Store) Around(shard uint32, seq uint64, key []byte) (*Version, error) {
	if v := s.inMemory(shard, seq); v != nil {
		return v, nil
	}
	var dir *directory
	if s.viewHistory(shard, func(h *history) { dir = h.pageAt(seq, key) }); dir == nil && s.retrace(shard) {
		return s.Around(shard, seq, key)
	} else if dir == nil {
		return s.At(shard, seq)
	}
	return &Version{shard: shard, dir: dir, top: &layer{shard: shard, seq: seq}, partial: true, bare: true}, nil
}

// traceOf returns the place in the trail of a step that is kept.
func (h *history) traceOf(seq uint64) (int, bool) {
	i, ok := slices.BinarySearchFunc(h.trail, seq, func(t *trace, seq uint64) int { return cmp.Compare(t.seq, seq) })
	return i, ok && h.hasStep(seq)
}

// pageAt returns the page that held key after the step seq, or nil.
func (h *history) pageAt(seq uint64, key []byte) *directory {
	at, ok := h.traceOf(seq)
	if !ok || !h.newest.dir.holds(key) {
		return nil
	}
	// The page is as the first later step to do away with it found it, or else it is still there.
	d := h.newest.dir
	for _, t := range h.trail[at+1:] {
		if t.gone.holds(key) && t.gone.slots[t.gone.find(key)] != noSlot {
			d = &t.gone
			break
		}
	}
	i, one := d.find(key), new(directory)
	one.addRun(d, i, i+1)
	one.addFence(d.fence(i + 1))
	return one
}

// holds reports whether any of d's pages covers key.
func (d *directory) holds(key []byte) bool {
	return d.len() > 0 && page.Within(key, d.fence(0), d.fence(d.len()))
}

// A piece is one step's digests for one run of slots.
type piece struct {
	data []byte
	// They are read from here, unless the trace has them.
	at     seglog.Position
	length int
	sum    uint32
	ticket disk.Ticket
}

// askDigests adds to reads what a partial version needs for the digests of the slots near its
// page's. The caller is visiting the folder.
func (s *Store) askDigests(v *Version, reads *disk.ReadGroup) (pieces []piece) {
	s.viewHistory(v.shard, func(h *history) { pieces = h.piecesOf(v.Seq(), int(v.dir.slots[0]/runSlots)) })
	for i := range pieces {
		if p := &pieces[i]; p.data == nil {
			f := s.steps.File(p.at)
			if f == nil {
				return nil
			}
			p.ticket = reads.Add(f, p.at.Offset(), p.length)
		}
	}
	return pieces
}

// giveDigests follows askDigests and the reads.
func (s *Store) giveDigests(v *Version, pieces []piece, reads *disk.ReadGroup) error {
	if !v.takePieces(pieces, reads) {
		// At mends a flipped bit, or else says what is wrong.
		whole, err := s.At(v.shard, v.Seq())
		if err != nil {
			return err
		}
		v.values = whole.values
	}
	v.bare = false
	return nil
}

// piecesOf returns, oldest first, those from which a run's digests after the step seq follow.
func (h *history) piecesOf(seq uint64, run int) []piece {
	last, ok := h.traceOf(seq)
	if !ok {
		return nil
	}
	first := last
	for !h.trail[first].whole {
		first--
	}
	pieces := make([]piece, 0, last+1-first)
	step, _ := h.search(h.trail[first].seq)
	for k, t := range h.trail[first : last+1] {
		if run >= len(t.runs) {
			continue
		}
		start, end := uint32(0), t.runs[run].end
		if run > 0 {
			start = t.runs[run-1].end
		}
		if t.digests != nil && start < end {
			pieces = append(pieces, piece{data: t.digests[start:end]})
		} else if start < end {
			at := h.steps[step+k].at + seglog.Position(h.steps[step+k].length-t.tailBytes+start)
			pieces = append(pieces, piece{at: at, length: int(end - start), sum: t.runs[run].sum})
		}
	}
	return pieces
}

// takePieces gives a partial version its digests, and reports whether it found them all.
func (v *Version) takePieces(pieces []piece, reads *disk.ReadGroup) bool {
	var changes [runSlots]commitment.Change
	for i := range changes {
		changes[i].Slot = v.dir.slots[0]/runSlots*runSlots + uint32(i)
	}
	for _, p := range pieces {
		if p.data == nil {
			if p.data = reads.Bytes(p.ticket); p.data == nil || disk.Sum(p.data) != p.sum {
				return false
			}
		}
		for e := range slices.Chunk(p.data, slotDigestBytes) {
			changes[le.Uint32(e)%runSlots].Value = digestOf(e)
		}
	}
	v.values = commitment.Vector{}.With(changes[:])
	return len(pieces) > 0
}

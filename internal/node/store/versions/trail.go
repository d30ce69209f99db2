package versions

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"unsafe"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/node/store/budget"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file finds one page of an old version of a large shard. A full-size shard's edits
// take 6 MB a window, and replaying its page list 200 us, of which one key needs a sixteenth.

const (
	// A partial version has the digests of one run of runSlots slots, which is all that
	// an opening needs of them.
	runSlots = 256
	// A shard is large with more pages than largePages. It then has a trail, and no kept edits.
	largePages = 2 * runSlots
	// A trace has its edit's digests themselves up to traceBytes, as they do at low rates,
	// when a page list builds on many edits.
	traceBytes = 2 << 10
)

// A trace is what memory has of one edit. A history's traces follow each other up to its
// newest edit, and the first is of a whole page list.
type trace struct {
	seq   uint64
	whole bool
	// The edit's slots and digests start tailBytes before the end of its record. runs cut them up.
	tailBytes uint32
	runs      []slotRun
	digests   []byte
	// gone has the pages that the edit split or merged. What lies between them has state.NoSlot.
	gone state.Directory
}

var le = binary.LittleEndian

type slotRun struct{ end, sum uint32 }

func (t *trace) bytes() int {
	return int(unsafe.Sizeof(*t)) + 8*cap(t.runs) + cap(t.digests) + t.gone.MemoryBytes()
}

// newTrace returns the trace of an edit that leads from before to v, or nil for a small shard.
func newTrace(r *storedEdit, before, v *Version) *trace {
	if v.Dir().Len() <= largePages {
		return nil
	}
	digests := r.pages[4:][:int(le.Uint32(r.pages))*state.SlotDigestBytes]
	t := &trace{seq: r.seq, whole: r.whole, tailBytes: uint32(len(r.pages) - 4)}
	for start := 0; start < len(digests); {
		end := state.SlotDigestBytes * sort.Search(len(digests)/state.SlotDigestBytes, func(i int) bool {
			return int(le.Uint32(digests[i*state.SlotDigestBytes:])/runSlots) > len(t.runs)
		})
		t.runs, start = append(t.runs, slotRun{uint32(end), disk.Sum(digests[start:end])}), end
	}
	if len(digests) <= traceBytes {
		t.digests = slices.Clone(digests)
	}
	if before != nil && before.Dir() != v.Dir() {
		t.gone = before.Dir().Without(v.Dir())
	}
	return t
}

// extendTrail is told of each edit that the shard stores, before that becomes its newest.
func (h *history) extendTrail(room *budget.Meter, p *plan) {
	if n := len(h.trail); n > 0 && (p.trace == nil || p.record.link != Applied || p.record.previousSeq != h.trail[n-1].seq ||
		p.record.seq == h.trail[n-1].seq || !state.SameRange(h.newest, p.to)) {
		h.cutTrail(room, n)
	}
	if p.trace != nil && (len(h.trail) > 0 || p.record.whole) {
		h.trail = append(h.trail, p.trace)
		room.Count(p.trace.bytes())
	}
}

// cutTrail lets go of the first n traces.
func (h *history) cutTrail(room *budget.Meter, n int) {
	for _, t := range h.trail[:n] {
		room.Count(-t.bytes())
	}
	h.trail = slices.Delete(h.trail, 0, n)
}

// Around is At for a reader of one key. It may return a partial version, which has only the
// page that holds key. It is Bare until a Look for that key has read its digests along with the page.
func (s *Disk) Around(shard uint32, seq uint64, key []byte) (*Version, error) {
	if v := s.inMemory(shard, seq); v != nil {
		return v, nil
	}
	var dir *state.Directory
	if s.viewHistory(shard, func(h *history) { dir = h.pageAt(seq, key) }); dir == nil && s.retrace(shard) {
		return s.Around(shard, seq, key)
	} else if dir == nil {
		return s.At(shard, seq)
	}
	return state.NewBare(shard, seq, dir), nil
}

// traceOf returns the place in the trail of an edit that is kept.
func (h *history) traceOf(seq uint64) (int, bool) {
	i, ok := slices.BinarySearchFunc(h.trail, seq, func(t *trace, seq uint64) int { return cmp.Compare(t.seq, seq) })
	return i, ok && h.hasEdit(seq)
}

// pageAt returns the page that held key after the edit seq, or nil.
func (h *history) pageAt(seq uint64, key []byte) *state.Directory {
	at, ok := h.traceOf(seq)
	if !ok || !h.newest.Dir().Covers(key) {
		return nil
	}
	// The page is as the first later edit to do away with it found it, or else it is still there.
	d := h.newest.Dir()
	for _, t := range h.trail[at+1:] {
		if t.gone.Covers(key) && t.gone.Slot(t.gone.Find(key)) != state.NoSlot {
			d = &t.gone
			break
		}
	}
	return d.Only(d.Find(key))
}

// AskDigests adds to reads what a partial version needs for the digests of the slots near its
// page's. The caller is visiting the folder.
func (c Control) AskDigests(v *Version, reads *disk.ReadGroup) (pieces []gather.Piece) {
	s := c.s
	s.viewHistory(v.Shard(), func(h *history) { pieces = h.piecesOf(v.Seq(), int(v.Dir().Slot(0)/runSlots)) })
	for i := range pieces {
		if p := &pieces[i]; p.Data == nil {
			f := s.edits.File(p.At)
			if f == nil {
				return nil
			}
			p.Ticket = reads.Add(f, p.At.Offset(), p.Length)
		}
	}
	return pieces
}

// GiveDigests follows AskDigests and the reads.
func (c Control) GiveDigests(v *Version, pieces []gather.Piece, reads *disk.ReadGroup) error {
	if takePieces(v, pieces, reads) {
		return nil
	}
	// At mends a flipped bit, or else says what is wrong.
	whole, err := c.s.At(v.Shard(), v.Seq())
	if err == nil {
		v.Fill(whole.Values())
	}
	return err
}

// piecesOf returns, oldest first, those from which a run's digests after the edit seq follow.
func (h *history) piecesOf(seq uint64, run int) []gather.Piece {
	last, ok := h.traceOf(seq)
	if !ok {
		return nil
	}
	first := last
	for !h.trail[first].whole {
		first--
	}
	pieces := make([]gather.Piece, 0, last+1-first)
	edit, _ := h.search(h.trail[first].seq)
	for k, t := range h.trail[first : last+1] {
		if run >= len(t.runs) {
			continue
		}
		start, end := uint32(0), t.runs[run].end
		if run > 0 {
			start = t.runs[run-1].end
		}
		if t.digests != nil && start < end {
			pieces = append(pieces, gather.Piece{Data: t.digests[start:end]})
		} else if start < end {
			at := h.edits[edit+k].at + seglog.Position(h.edits[edit+k].length-t.tailBytes+start)
			pieces = append(pieces, gather.Piece{At: at, Length: int(end - start), Sum: t.runs[run].sum})
		}
	}
	return pieces
}

// takePieces gives a partial version its digests, and reports whether it found them all.
func takePieces(v *Version, pieces []gather.Piece, reads *disk.ReadGroup) bool {
	var changes [runSlots]commitment.Change
	for i := range changes {
		changes[i].Slot = v.Dir().Slot(0)/runSlots*runSlots + uint32(i)
	}
	for _, p := range pieces {
		if p.Data == nil {
			if p.Data = reads.Bytes(p.Ticket); p.Data == nil || disk.Sum(p.Data) != p.Sum {
				return false
			}
		}
		for e := range slices.Chunk(p.Data, state.SlotDigestBytes) {
			changes[le.Uint32(e)%runSlots].Value = state.DigestOf(e)
		}
	}
	if len(pieces) > 0 {
		v.Fill(commitment.Vector{}.With(changes[:]))
	}
	return len(pieces) > 0
}

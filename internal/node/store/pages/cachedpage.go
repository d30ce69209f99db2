package pages

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

type entries = rows.Entries

// A cachedPage is the newest page that memory has for a slot. Writes change it in
// place, and it keeps the records that they replace, so that the slot's earlier
// pages can be recalled.
//
// A cachedPage is a guess. It may be of an abandoned batch, or have forgotten too
// much. It is believed only if its digest, or that of what is recalled from it,
// is the one in the version's slot.
type cachedPage struct {
	digest  scheme.Scalar // zero while a batch is changing it
	entries entries
	past    past
	asOf    uint64
	count   int32
	// The keys above the cached page's went to the slot next in the batch cutIn, if any.
	next  uint32
	cutIn uint64
	// pastEnd is the batch that last added to past. No record has left the page after the batch leftBy.
	pastEnd, leftBy uint64
	// used is 1 if the cached page has been asked for since the clock hand passed.
	used    uint32
	present bool
}

// newCachedPage returns a page that only borrows e, for put, offer or keep.
func newCachedPage(digest scheme.Scalar, e entries, seq uint64) cachedPage {
	records, _ := e.Totals()
	return cachedPage{digest: digest, entries: e, count: int32(records), asOf: seq, leftBy: seq, present: true}
}

const (
	// A cached page that is full in the heap grows by one part in growthShare, and by at least growthBytes.
	growthShare = 8
	growthBytes = 320
	// While memory is ample, one in the arena grows by one part in ampleGrowthShare.
	ampleGrowthShare = 7
	// maxPastBytes bounds what a read scans of a page that is often overwritten.
	maxPastBytes = 64 << 10
)

// edit makes the changes of one batch, which leave the entries before the offset at alone, and files
// the page in its slot. The caller holds applying and mu.
func (b *ShardCache) edit(slot uint32, p *cachedPage, at int, changes []rows.Change, batch uint64) {
	addedBytes := 0
	for i := range changes {
		if c := &changes[i]; !c.Replaces {
			addedBytes += rows.EntryBytes + len(c.Key)
		}
	}
	size := len(p.entries) + addedBytes
	b.makeRoom(slot, p, size)
	// The tail moves up by all that is added, so what is written never overtakes what is
	// still to be read. After the last insertion the rest is in its place already.
	tail := p.entries[at+addedBytes : size]
	copy(tail, p.entries[at:])
	p.entries, p.digest, p.asOf = p.entries[:at].AddChanged(tail, changes), scheme.Scalar{}, batch
	b.set(slot, p)
}

// recall appends to dst the cached page's records as they were after a batch. A
// record keeps its leaf if it had the same two neighbours on the cached page then.
func (p *cachedPage) recall(dst entries, after uint64) entries {
	if p.asOf <= after {
		return append(dst, p.entries...)
	}
	gone := make([]entries, 0, 32)
	for e := range p.past.aliveAfter(after) {
		gone = append(gone, e)
	}
	slices.SortFunc(gone, func(a, b entries) int { return bytes.Compare(a.Key(), b.Key()) })
	last, adjacent := -1, false // where dst's last record from the cached page is, and whether e follows it
	interrupt := func() {
		if adjacent {
			dst[last:].DropLeaf()
		}
		adjacent = false
	}
	for e := p.entries; len(e) > 0; e = e.Rest() {
		if e.Row().Seq() > after {
			interrupt()
			continue
		}
		for ; len(gone) > 0 && bytes.Compare(gone[0].Key(), e.Key()) < 0; gone = gone[1:] {
			interrupt()
			dst = dst.Add(gone[0].Row())
		}
		last = len(dst)
		if adjacent {
			dst = append(dst, e[:e.Size()]...)
		} else {
			dst, adjacent = dst.Add(e.Row()), true
		}
	}
	interrupt()
	for _, e := range gone {
		dst = dst.Add(e.Row())
	}
	return dst
}

// A past is the records that have left a cached page, oldest first. Each is an entry,
// the batch that replaced it, and the entry's size (2 bytes), so
// that it is read from its end.
type past []byte

const pastTrailerBytes = 8 + 2

func (p past) pop() (rest past, e entries, died uint64) {
	end := len(p) - pastTrailerBytes
	start := end - int(binary.LittleEndian.Uint16(p[end+8:]))
	return p[:start], entries(p[start:end]), binary.LittleEndian.Uint64(p[end:])
}

// aliveAfter yields the records that were on the cached page after a batch.
func (p past) aliveAfter(batch uint64) iter.Seq[entries] {
	return func(yield func(entries) bool) {
		for len(p) > 0 {
			rest, e, died := p.pop()
			if p = rest; died <= batch || e.Row().Seq() <= batch && !yield(e) {
				return
			}
		}
	}
}

// since returns at most maxBytes from the end of p, and only what left after a batch.
func (p past) since(batch uint64, maxBytes int) past {
	older := p
	for len(older) > 0 {
		rest, _, died := older.pop()
		if died <= batch || len(p)-len(rest) > maxBytes {
			break
		}
		older = rest
	}
	return p[len(older):]
}

// push adds the first of e. When it needs room, it forgets what left by the batch horizon.
func (p past) push(e entries, died, horizon uint64) past {
	size := e.Size()
	if need := size + pastTrailerBytes; len(p)+need > cap(p) {
		kept := p.since(horizon, maxPastBytes*2/3)
		p = append(slices.Grow(past(nil), len(kept)*3/2+need), kept...)
	}
	p = binary.LittleEndian.AppendUint64(append(p, e[:size]...), died)
	return binary.LittleEndian.AppendUint16(p, uint16(size))
}

// within returns a copy of the part of p that has keys in [lo, hi).
func (p past) within(lo, hi []byte) (part past) {
	for len(p) > 0 {
		e := entries(p)
		size := e.Size() + pastTrailerBytes
		if page.Within(e.Key(), lo, hi) {
			part = append(part, p[:size]...)
		}
		p = p[size:]
	}
	return part
}

package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file is the encoding of a version edit's pages. A read of an old epoch replays thousands of
// entries, so they have fixed sizes, and digests are their four words in Montgomery form.
//
//	a whole list: the count of pages (4 bytes), each slot in use (4) and its digest (32); then in
//	              key order each page's slot (4), where each fence ends (4), and the fences
//	an increment: a count (4), each changed slot (4) and its digest, which is zero if it was
//	              freed; and for each page with a new lower fence, its slot (4), the fence's length (2) and the fence
//
// Digests are in the order of their slots. All numbers are little-endian.

// SlotDigestBytes is the size of one slot with its digest.
const SlotDigestBytes = 4 + 32

var (
	le = binary.LittleEndian

	// ErrBadEdit means that the disk has lost a version edit, or changed it.
	ErrBadEdit = fmt.Errorf("%w: a version edit is missing or malformed", ErrDamaged)
)

func appendSlotDigest(dst []byte, slot uint32, digest *scheme.Scalar) []byte {
	dst = le.AppendUint32(dst, slot)
	for _, word := range digest {
		dst = le.AppendUint64(dst, word)
	}
	return dst
}

// DigestOf returns the digest that appendSlotDigest put in e.
func DigestOf(e []byte) scheme.Scalar {
	return scheme.Scalar{le.Uint64(e[4:]), le.Uint64(e[12:]), le.Uint64(e[20:]), le.Uint64(e[28:])}
}

// WholeList encodes all of v's pages.
func WholeList(v *Version) []byte {
	d := v.dir
	dst := le.AppendUint32(make([]byte, 0, 8+WholeBytes(v)), uint32(d.Len()))
	for slot, digest := range v.values.All() {
		dst = appendSlotDigest(dst, slot, &digest)
	}
	for _, slot := range d.slots {
		dst = le.AppendUint32(dst, slot)
	}
	for _, end := range d.ends {
		dst = le.AppendUint32(dst, end)
	}
	return append(dst, d.fences...)
}

// AppendIncrement encodes how v differs from an earlier version with the same range.
func AppendIncrement(dst []byte, before, v *Version) []byte {
	start := len(dst)
	dst = le.AppendUint32(dst, 0)
	for slot, digest := range before.values.Diff(v.values) {
		dst = appendSlotDigest(dst, slot, &digest)
	}
	le.PutUint32(dst[start:], uint32((len(dst)-start)/SlotDigestBytes))
	old, d := before.dir, v.dir
	for i, k := 0, 0; old != d && i < d.Len(); i++ {
		if n := d.sameRun(i, old, k); n > 0 {
			i, k = i+n-1, k+n
			continue
		}
		lo, order := d.Fence(i), 1
		for ; k < old.Len(); k++ {
			if order = bytes.Compare(old.Fence(k), lo); order >= 0 {
				break
			}
		}
		if order != 0 || old.slots[k] != d.slots[i] {
			dst = append(le.AppendUint16(le.AppendUint32(dst, d.slots[i]), uint16(len(lo))), lo...)
		}
		if order == 0 {
			k++
		}
	}
	return dst
}

// A replayer follows a page list through version edits. Only values goes into the result.
type replayer struct {
	slots  int
	values []scheme.Scalar // by slot
	dir    Directory       // of the whole list
	// added has the pages with new fences, oldest first, and latest by slot one more than the place there of its last.
	added  []addedPage
	latest []int32
}

type addedPage struct {
	slot, place uint32
	lo          []byte
}

var replayers spare.List[replayer]

// Replay returns the pages after a chain of count version edits, the first of which has a whole list. list gives the pages of each.
// A shard whose slots are all in use keeps its fences for long, so the result shares likely, unless that is nil or differs.
func Replay(slots, count int, list func(i int) []byte, likely *Directory) (*Directory, commitment.Vector, error) {
	r := replayers.Get()
	defer func() {
		clear(r.added)
		r.values, r.added, r.dir.fences = nil, r.added[:0], nil
		replayers.Put(r)
	}()
	r.slots = slots
	ok := r.start(list(0))
	for i := 1; i < count; i++ {
		ok = ok && r.follow(list(i))
	}
	if !ok {
		return nil, commitment.Vector{}, ErrBadEdit
	}
	dir := likely
	if dir == nil || !dir.Equal(&r.dir) || !r.unchanged() {
		dir = r.directory()
	}
	if dir.Len() == 0 {
		return nil, commitment.Vector{}, ErrBadEdit
	}
	return dir, commitment.VectorOf(r.values), nil
}

// takeDigests reads a count and as many slots and digests, and returns those and what follows.
func (r *replayer) takeDigests(data []byte) (list, rest []byte, ok bool) {
	if len(data) < 4 || uint64(le.Uint32(data))*SlotDigestBytes > uint64(len(data)-4) {
		return nil, nil, false
	}
	end := 4 + int(le.Uint32(data))*SlotDigestBytes
	if r.values == nil {
		// Slots are taken lowest first, so a few more than there are pages will usually do.
		r.values = make([]scheme.Scalar, 0, min(r.slots, end/SlotDigestBytes*3/2+8))
	}
	for e := data[4:end]; len(e) > 0; e = e[SlotDigestBytes:] {
		slot := int(le.Uint32(e))
		if slot >= r.slots || slot < 0 {
			return nil, nil, false
		}
		if slot >= len(r.values) {
			r.values = append(r.values, make([]scheme.Scalar, slot+1-len(r.values))...)
		}
		r.values[slot] = DigestOf(e)
	}
	return data[4:end], data[end:], true
}

func (r *replayer) start(data []byte) bool {
	list, rest, ok := r.takeDigests(data)
	count := len(list) / SlotDigestBytes
	if !ok || len(rest) < 8*count+4 {
		return false
	}
	r.dir = Directory{slices.Grow(r.dir.slots[:0], count)[:count], slices.Grow(r.dir.ends[:0], count+1)[:count+1], rest[8*count+4:]}
	for i := range r.dir.slots {
		if r.dir.slots[i] = le.Uint32(rest[4*i:]); uint64(r.dir.slots[i]) >= uint64(len(r.values)) {
			return false
		}
	}
	for i := range r.dir.ends {
		r.dir.ends[i] = le.Uint32(rest[4*(count+i):])
	}
	return slices.IsSorted(r.dir.ends) && int(r.dir.ends[count]) == len(r.dir.fences)
}

func (r *replayer) follow(data []byte) bool {
	_, rest, ok := r.takeDigests(data)
	for ok && len(rest) > 0 {
		if len(rest) < 6 || len(rest) < 6+int(le.Uint16(rest[4:])) || uint64(le.Uint32(rest)) >= uint64(len(r.values)) {
			return false
		}
		end := 6 + int(le.Uint16(rest[4:]))
		r.added, rest = append(r.added, addedPage{le.Uint32(rest), uint32(len(r.added)), rest[6:end]}), rest[end:]
	}
	return ok
}

func (r *replayer) freed(slot uint32) bool { return r.values[slot].IsZero() }

// unchanged reports whether the version edits have left the fences of the whole list as they were.
func (r *replayer) unchanged() bool {
	return len(r.added) == 0 && !slices.ContainsFunc(r.dir.slots, r.freed)
}

// directory returns the pages that remain of the whole list, with those that version edits have added.
func (r *replayer) directory() *Directory {
	old, fenceBytes := &r.dir, len(r.dir.fences)
	r.latest = append(r.latest[:0], make([]int32, len(r.values))...)
	for _, p := range r.added {
		r.latest[p.slot], fenceBytes = int32(p.place)+1, fenceBytes+len(p.lo)
	}
	added := slices.DeleteFunc(r.added, func(p addedPage) bool { return r.latest[p.slot] != int32(p.place)+1 || r.freed(p.slot) })
	slices.SortFunc(added, func(a, b addedPage) int { return bytes.Compare(a.lo, b.lo) })
	most := old.Len() + len(added)
	d := &Directory{make([]uint32, 0, most), make([]uint32, 0, most+1), make([]byte, 0, fenceBytes)}
	// Pages are copied in runs, from one that is added or gone to the next.
	copied := 0
	keepUntil := func(end int) {
		for i := copied; i < end; i++ {
			if slot := old.slots[i]; r.latest[slot] != 0 || r.freed(slot) {
				d.addRun(old, copied, i)
				copied = i + 1
			}
		}
		d.addRun(old, min(copied, end), end)
		copied = max(copied, end)
	}
	for _, p := range added {
		keepUntil(sort.Search(old.Len(), func(i int) bool { return bytes.Compare(old.Fence(i), p.lo) >= 0 }))
		d.add(p.slot, p.lo)
	}
	keepUntil(old.Len())
	d.addFence(old.Fence(old.Len()))
	return d
}

// CheckList returns why list cannot be the pages of a shard that owns [lo, hi).
func CheckList(slots int, lo, hi []byte, list []wire.PageInfo) error {
	if len(list) == 0 || len(hi) > wire.MaxKeyBytes || !bytes.Equal(list[0].Lo, lo) || !page.Below(list[len(list)-1].Lo, hi) {
		return errors.New("the pages do not cover the shard's range")
	}
	used := make([]bool, slots)
	for i, p := range list {
		if int(p.Slot) >= len(used) || used[p.Slot] || p.Digest.IsZero() {
			return fmt.Errorf("page %d cannot be in slot %d", i, p.Slot)
		}
		if len(p.Lo) > wire.MaxKeyBytes || i > 0 && bytes.Compare(list[i-1].Lo, p.Lo) >= 0 {
			return fmt.Errorf("page %d has an impossible fence", i)
		}
		used[p.Slot] = true
	}
	return nil
}

// WholeBytes returns about the size of WholeList.
func WholeBytes(v *Version) int { return v.dir.Len()*(SlotDigestBytes+8) + len(v.dir.fences) }

// WellFormed reports whether p's keys ascend within its fences, as a digest
// assumes.
func WellFormed(p *page.Page) bool {
	for i, r := range p.Records {
		if len(r.Key) == 0 || len(r.Key) > wire.MaxKeyBytes || !page.Within(r.Key, p.Lo, p.Hi) ||
			i > 0 && bytes.Compare(p.Records[i-1].Key, r.Key) >= 0 {
			return false
		}
	}
	return true
}

// OnlyDigests reports whether an increment is well formed, and neither adds a page nor frees one.
func OnlyDigests(increment []byte) bool {
	if len(increment) < 4 || uint64(len(increment)) != 4+uint64(le.Uint32(increment))*SlotDigestBytes {
		return false
	}
	for e := range slices.Chunk(increment[4:], SlotDigestBytes) {
		if digest := DigestOf(e); digest.IsZero() {
			return false
		}
	}
	return true
}

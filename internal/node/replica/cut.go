package replica

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file works out what a run of batches comes to, if it is sealed as one cut:
// which writes it has, and how each ends.

// An idEntry is how one write ended.
type idEntry struct {
	id      wire.Fingerprint
	outcome wire.Outcome // Refused stands for a failed condition
}

func compareID(e idEntry, id wire.Fingerprint) int {
	if c := cmp.Compare(binary.LittleEndian.Uint64(e.id[:]), binary.LittleEndian.Uint64(id[:])); c != 0 {
		return c
	}
	return cmp.Compare(binary.LittleEndian.Uint64(e.id[8:]), binary.LittleEndian.Uint64(id[8:]))
}

func (e idEntry) result(epoch uint64) wire.Result {
	r := wire.Result{Outcome: e.outcome, Epoch: epoch}
	if e.outcome == wire.Refused {
		r.Reason = wire.ConditionFailed
	}
	return r
}

// entries are sorted by id.
type entries []idEntry

// find returns the entry of a write, or nil.
//
// Ids are hashes, so the gap between two of them tells about how many entries lie between.
// A few such guesses leave at most a handful to search, at two cache misses in place of
// twenty. Ids that were made to cluster cost only the usual binary search.
func (es entries) find(id wire.Fingerprint) *idEntry {
	const guesses, handful = 6, 4
	share := func(gap uint64) int {
		entries, _ := bits.Mul64(gap, uint64(len(es)))
		return int(entries)
	}
	want, lo, hi := binary.LittleEndian.Uint64(id[:]), 0, len(es)
	for at, round := share(want), 0; round < guesses && hi-lo > handful; round++ {
		at = min(max(at, lo), hi-1)
		if got := binary.LittleEndian.Uint64(es[at].id[:]); got < want {
			lo, at = at+1, at+1+share(want-got)
		} else if got > want {
			hi, at = at, at-1-share(got-want)
		} else if es[at].id == id {
			return &es[at]
		}
	}
	if i, found := slices.BinarySearchFunc(es[lo:hi], id, compareID); found {
		return &es[lo+i]
	}
	return nil
}

// sorted returns entries in order. Ids are hashes, so one pass by their first bits puts
// each near its place, and leaves little for the comparisons.
func sorted(es []idEntry) entries {
	shift := 64 - bits.Len(uint(len(es)))
	bucket := func(e *idEntry) uint64 { return binary.LittleEndian.Uint64(e.id[:]) >> shift }
	var room [257]uint32
	ends := append(room[:0], make([]uint32, 1<<(64-shift)+1)...)
	for i := range es {
		ends[bucket(&es[i])+1]++
	}
	for b := 1; b < len(ends); b++ {
		ends[b] += ends[b-1]
	}
	out := make(entries, len(es))
	for i := range es {
		b := bucket(&es[i])
		out[ends[b]] = es[i]
		ends[b]++
	}
	start := uint32(0)
	for _, end := range ends {
		if end-start == 2 {
			if compareID(out[start], out[start+1].id) > 0 {
				out[start], out[start+1] = out[start+1], out[start]
			}
		} else if end-start > 2 {
			slices.SortFunc(out[start:end], func(a, b idEntry) int { return compareID(a, b.id) })
		}
		start = end
	}
	return out
}

// sum returns the hash of the entries, which members attest.
func (es entries) sum() wire.Hash {
	// An entry is an array of bytes and one more, so it has no padding.
	return sha256.Sum256(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(es))), len(es)*int(unsafe.Sizeof(idEntry{}))))
}

// merge returns es with the sorted entries of more, and whether an id came twice.
func (es entries) merge(more entries) (all entries, repeated bool) {
	all = more
	if len(es) > 0 {
		all = make(entries, 0, len(es)+len(more))
		for _, e := range more {
			for len(es) > 0 && compareID(es[0], e.id) < 0 {
				all, es = append(all, es[0]), es[1:]
			}
			all = append(all, e)
		}
		all = append(all, es...)
	}
	for i := 1; i < len(all); i++ {
		repeated = repeated || all[i-1].id == all[i].id
	}
	return all, repeated
}

// A draft is the cut that would be sealed with the batches after base, up to head.
// It grows a batch at a time, as the batches are attested.
type draft struct {
	base, head wire.Position
	entries    entries            // its writes, and the parts that have failed their conditions
	taken      []wire.Fingerprint // the parts that its commit batch takes, sorted
	parts      []wire.Txn         // of head
	failed     []*wire.Txn        // the parts among the entries whose failure a later write would undo
	sum        wire.Hash          // of the entries
	judged     uint64             // the oldest of its batches'
	repeated   bool               // some write is in it twice
	lastTo     lastWrites
}

// draftOf returns the draft of the chain's first n batches, which must be computed.
func (r *Replica) draftOf(n int) *draft {
	d, batches := &r.draft, r.chain[:n]
	done := slices.IndexFunc(batches, func(b *Batch) bool { return b.Position == d.head }) + 1
	if d.base != r.base.Position || done == 0 {
		*d, done = draft{base: r.base.Position, judged: wire.NoEpoch}, 0
	}
	for _, b := range batches[done:] {
		d.add(b)
	}
	if done < n {
		d.sum = d.entries.sum()
	}
	return d
}

var entryRooms spare.List[[]idEntry]

// add takes the next batch. Of the applied writes to a key, only the last is Sealed.
func (d *draft) add(b *Batch) {
	writes := b.Body.Writes()
	wire.PrefetchHashes(writes)
	room := entryRooms.Get()
	defer entryRooms.Put(room)
	*room = slices.Grow((*room)[:0], b.Requests())
	fresh := (*room)[:len(writes)]
	var superseded []wire.Fingerprint
	first := d.lastTo.expect(writes)
	for i := range writes {
		w := &writes[i]
		fresh[i] = idEntry{w.Fingerprint(), wire.Refused}
		if b.Applied[i] {
			if earlier := d.lastTo.swap(w, first+i); earlier != nil {
				superseded = append(superseded, earlier.Fingerprint())
			}
			fresh[i].outcome = wire.Sealed
		}
	}
	if commit := b.Body.Commit(); commit != nil {
		for i := range d.parts {
			if commit.Taken.Has(i) {
				d.taken = append(d.taken, d.parts[i].Fingerprint())
			}
		}
		wire.SortFingerprints(d.taken)
	}
	d.undoFailures(first)
	// A part that was only offered leaves no trace, and may come again (T8).
	d.parts = b.Body.Parts()
	for i := range d.parts {
		if !b.Met[i] {
			fresh = append(fresh, idEntry{d.parts[i].Fingerprint(), wire.Refused})
			if b.Body.Action.(*wire.Requests).Provisional {
				d.failed = append(d.failed, &d.parts[i])
			}
		}
	}
	d.head, d.judged = b.Position, min(d.judged, b.Body.Judged)
	d.entries, d.repeated = d.entries.merge(sorted(fresh))
	for _, id := range superseded {
		d.entries.find(id).outcome = wire.Superseded
	}
}

// undoFailures forgets the failed parts that test a key of a write with that number or a higher one. Conditions are
// tested after all of an epoch's plain writes (T3), and a batch that has missed its seal is followed by more.
func (d *draft) undoFailures(firstWrite int) {
	var undone map[wire.Fingerprint]bool
	overtaken := func(op wire.Op) bool { return op.Condition != wire.Always && d.lastTo.numberOf(op.Key) >= firstWrite }
	for _, part := range d.failed {
		if slices.ContainsFunc(part.Own(), overtaken) {
			if undone == nil {
				undone = map[wire.Fingerprint]bool{}
			}
			undone[part.Fingerprint()] = true
		}
	}
	if undone != nil {
		d.failed = slices.DeleteFunc(d.failed, func(part *wire.Txn) bool { return undone[part.Fingerprint()] })
		d.entries = slices.DeleteFunc(d.entries, func(e idEntry) bool { return undone[e.id] })
	}
}

// lastWrites is a hash table of the last applied write to each key. Unlike a map it
// replaces a write in one probe, has no pointers, and grows without reading the keys again.
type lastWrites struct {
	table   []lastWrite
	batches [][]wire.Write
	count   int // of their writes
}

// A lastWrite is zero, or has a write's number among those of all the batches, counted from one.
type lastWrite struct{ keyHash, number uint32 }

// expect makes room for the next batch, and returns the number of its first write.
func (t *lastWrites) expect(writes []wire.Write) (first int) {
	first, t.batches, t.count = t.count+1, append(t.batches, writes), t.count+len(writes)
	if old, least := t.table, t.count+t.count/2; len(old) <= least {
		t.table = make([]lastWrite, 1<<bits.Len(uint(least)))
		for _, last := range old {
			if last.number > 0 {
				*t.slot(last) = last
			}
		}
	}
	return first
}

func (t *lastWrites) write(number uint32) *wire.Write {
	i, batches := int(number)-1, t.batches
	for i >= len(batches[0]) {
		i, batches = i-len(batches[0]), batches[1:]
	}
	return &batches[0][i]
}

// slot returns the place of a write's key, which is empty if the key is new.
func (t *lastWrites) slot(of lastWrite) *lastWrite {
	for i := of.keyHash; ; i++ {
		s := &t.table[i&uint32(len(t.table)-1)]
		if s.number == 0 || s.keyHash == of.keyHash && bytes.Equal(t.write(s.number).Key, t.write(of.number).Key) {
			return s
		}
	}
}

// numberOf returns the number of the last write to a key, or zero.
func (t *lastWrites) numberOf(key []byte) int {
	hash := (&wire.Write{Key: key}).KeyHash()
	for i := hash; ; i++ {
		if s := t.table[i&uint32(len(t.table)-1)]; s.number == 0 || s.keyHash == hash && bytes.Equal(t.write(s.number).Key, key) {
			return int(s.number)
		}
	}
}

// swap makes w, which has the given number, the last write to its key. It returns the one before, or nil.
func (t *lastWrites) swap(w *wire.Write, number int) (earlier *wire.Write) {
	next := lastWrite{w.KeyHash(), uint32(number)}
	s := t.slot(next)
	if s.number > 0 {
		earlier = t.write(s.number)
	}
	*s = next
	return earlier
}

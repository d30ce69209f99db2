package replica

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/idtable"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file works out what a run of batches comes to, if it is sealed as one cut:
// which writes it has, and how each ends.

var results = [...]wire.Result{
	idtable.Sealed:     {Outcome: wire.Sealed},
	idtable.Superseded: {Outcome: wire.Superseded},
	idtable.Failed:     {Outcome: wire.Refused, Reason: wire.ConditionFailed},
}

func resultOf(e *idtable.Entry, epoch uint64) wire.Result {
	r := results[e.Outcome]
	r.Epoch = epoch
	return r
}

// A draft is the cut that would be sealed with the batches after base, up to head.
// It grows a batch at a time, as the batches are attested.
type draft struct {
	base, head wire.Position
	entries    idtable.Entries    // its writes, and the parts that have failed their conditions
	taken      []wire.Fingerprint // the parts that its commit batch takes
	parts      []wire.Txn         // of head
	failed     []*wire.Txn        // the parts among the entries whose failure a later write would undo
	table      *idtable.Table     // of the entries
	flat       bool               // its batches have FlatIDs
	judged     uint64             // the oldest of its batches'
	repeated   bool               // some write is in it twice
	keptTwice  bool               // two of its writes are applied to one key whose history is kept
	lastTo     lastWrites
}

// draftOf returns the draft of the chain's first n batches, which must be computed.
func (r *Replica) draftOf(n int) *draft {
	d, batches := &r.draft, InEffect(r.chain[:n])
	done := slices.IndexFunc(batches, func(b *Batch) bool { return b.Position == d.head }) + 1
	if d.base != r.base.Position || done == 0 {
		*d, done = draft{base: r.base.Position, judged: wire.NoEpoch}, 0
	}
	for _, b := range batches[done:] {
		d.add(b)
	}
	if done < len(batches) {
		d.table = idtable.NewTable(d.entries)
	}
	return d
}

// sealedIn returns the cut that the draft is, with its table made.
func (d *draft) sealedIn(epoch uint64) *cutIDs {
	cut := &cutIDs{epoch: epoch, attested: d.table, taken: idtable.Taken(d.taken), flat: d.flat}
	cut.hash()
	return cut
}

var entryRooms spare.List[[]idtable.Entry]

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
		fresh[i] = idtable.Entry{ID: w.Fingerprint(), Outcome: idtable.Failed}
		if b.Applied[i] {
			if earlier := d.lastTo.swap(w, first+i); earlier != nil {
				superseded, d.keptTwice = append(superseded, earlier.Fingerprint()), d.keptTwice || b.Body.Date() != 0
			}
			fresh[i].Outcome = idtable.Sealed
		}
	}
	if commit := b.Body.Commit(); commit != nil {
		for i := range d.parts {
			if commit.Taken.Has(i) {
				d.taken = append(d.taken, d.parts[i].Fingerprint())
			}
		}
	}
	d.undoFailures(first)
	// A part that was only offered leaves no trace, and may come again (T8).
	d.parts = b.Body.Parts()
	for i := range d.parts {
		if !b.Met[i] {
			fresh = append(fresh, idtable.Entry{ID: d.parts[i].Fingerprint(), Outcome: idtable.Failed})
			if b.Body.Action.(*wire.Requests).Provisional {
				d.failed = append(d.failed, &d.parts[i])
			}
		}
	}
	d.head, d.judged, d.flat = b.Position, min(d.judged, b.Body.Judged), d.flat || b.Body.HasFlatIDs()
	d.entries, d.repeated = d.entries.Merge(idtable.Sorted(fresh))
	for _, id := range superseded {
		d.entries.Find(id).Outcome = idtable.Superseded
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
		d.entries = slices.DeleteFunc(d.entries, func(e idtable.Entry) bool { return undone[e.ID] })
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

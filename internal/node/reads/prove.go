package reads

import (
	"bytes"
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/node/proving"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/line"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file proves records and absences. It is the fast twin of proving.Keys: it shares its waits and its
// curve work among the keys of many shards, and loads only the cell of each.

// keysPerTurn fill the vector lanes, and take a millisecond or two.
const keysPerTurn, largestClass = 1 << largestClass, 6

// Key appends to dst the proof of key's record, or of its absence, at epoch.
// The Proof that it returns begins with dst. It does not keep key.
func (s *Service) Key(dst []byte, epoch uint64, key []byte) (proving.Found, error) {
	one := []proving.Lookup{{Epoch: epoch, Key: bytes.Clone(key)}} // A request to a sealer may outlast the call.
	dst = s.Keys(dst, one, nil)
	if one[0].Err != nil {
		return proving.Found{}, one[0].Err
	}
	one[0].Proof = dst
	return one[0].Found, nil
}

// Keys answers the lookups that have no error yet, and returns dst with their proofs
// appended. Together they cost less than they do alone.
//
// Unless it is nil, admit is told the size of each proof as it is made, and must not
// block. Its error refuses that lookup and all that follow.
func (s *Service) Keys(dst []byte, lookups []proving.Lookup, admit func(bytes int) error) []byte {
	return s.keys(dst, lookups, admit, anyWait)
}

func (s *Service) keys(dst []byte, lookups []proving.Lookup, admit func(bytes int) error, waits patience) []byte {
	pool := &keyBatches[sizeClass(len(lookups))]
	b, _ := pool.Get().(*keyBatch)
	if b == nil {
		n := 1 << sizeClass(len(lookups))
		b = &keyBatch{wanted: make([]wantedSlot, n), stored: make([]store.Lookup, n), uppers: make([]page.UpperNodes, n)}
	}
	defer pool.Put(b)
	b.waits = waits
	b.service, b.proofs, b.sizes, b.admit, b.refusal = s, dst, b.sizes[:0], admit, nil
	for some := range slices.Chunk(lookups, s.large.keysPerTurn()) {
		b.answer(some)
	}
	// Until now the lookups had only sizes, or they would keep every outgrown buffer alive.
	at := len(dst)
	for i, size := range b.sizes {
		if size > 0 {
			lookups[i].Proof, at = b.proofs[at:at+size:at+size], at+size
		}
	}
	dst, b.service, b.proofs, b.admit = b.proofs, nil, nil, nil
	return dst
}

// A keyBatch is one call of Keys.
type keyBatch struct {
	service *Service
	waits   patience
	proofs  []byte
	sizes   []int // of each lookup's proof, or zero
	admit   func(bytes int) error
	refusal error // of all the lookups that are left

	wanted []wantedSlot
	stored []store.Lookup
	uppers []page.UpperNodes
}

// keyBatches are kept by sizeClass, so that a read of one key does not wait with the memory of many.
var keyBatches [largestClass + 1]sync.Pool

// sizeClass returns the least c for which 1<<c keys are as many as one turn takes of a call's.
func sizeClass(keys int) int { return min(bits.Len(uint(max(keys, 1)-1)), largestClass) }

// ScratchBytes returns what a call of Keys holds for so many keys beside their proofs, even while it waits.
func ScratchBytes(keys int) int64 {
	return int64(unsafe.Sizeof(wantedSlot{})+unsafe.Sizeof(store.Lookup{})+unsafe.Sizeof(page.UpperNodes{})) << sizeClass(keys)
}

// answer does some of the lookups in one turn. Finding a source and wording a
// refusal may mean asking a sealer, so both are done outside it.
func (b *keyBatch) answer(lookups []proving.Lookup) {
	s, wanted := b.service, b.wanted[:len(lookups)]
	defer clear(wanted)
	b.sizes = append(b.sizes, make([]int, len(lookups))...)
	var queue *line.Line
	low := false
	for i := range lookups {
		l, w := &lookups[i], &wanted[i]
		if l.Err == nil && s.isCached(b.waits, l.Epoch, l.Key) {
			if l.Err = b.noteLow(nil, &low); l.Err == nil {
				l.Err = s.lookInCache(b.waits, &w.cached, l.Epoch, l.Key, len(b.sizes) == 1)
			}
			if w.err = l.Err; l.Err == nil && queue == nil {
				queue = s.lines.lineOf(nil)
			}
			continue
		} else if l.Err == nil {
			if w.source, l.Err = s.sourceWithin(b.waits, l.Epoch, l.Key); l.Err == nil {
				l.Err = b.noteLow(w.holding, &low)
			}
		}
		if w.err = l.Err; l.Err == nil {
			w.slot = w.state.Slot(l.Key)
			if w.holding.noteSlot(w.slot, sought); queue == nil {
				queue = s.lines.lineOf(w.holding)
			}
		}
	}
	if queue == nil {
		return
	}
	s.awaitCache(wanted, lookups)
	t := line.Permit{Gate: s.cfg.Gate}
	var takenBytes int64
	if b.refusal == nil && low {
		b.refusal = s.giveWay(&t)
	}
	if b.refusal == nil {
		takenBytes, b.refusal = s.enterWithin(b.waits, &t, queue)
	}
	b.proveAll(&t, lookups)
	t.Leave()
	s.large.give(takenBytes)
	for i := range lookups {
		l, w := &lookups[i], &wanted[i]
		if l.Err != nil {
			continue
		}
		if w.cached.cut != nil {
			l.Err = s.endCachedRead(b.waits, w.cached.cut, l.Key, w.err)
			continue
		} else if w.err != nil {
			l.Found, l.Err = proving.Found{}, s.failedWithin(b.waits, w.source, l.Key, w.err)
		}
		if !isPutOff(l.Err) {
			s.countRead(w.holding)
		}
	}
}

// noteLow sets low if a lookup in h must give way. If other clients' lookups would wait with it, it puts it off instead.
func (b *keyBatch) noteLow(h *holding, low *bool) error {
	if !b.service.mustGiveWay(h) {
		return nil
	} else if b.waits != anyWait {
		return ErrAlone
	} else if b.refusal == nil && !*low && !b.service.awaitCaches(h) {
		b.refusal = errLow
	}
	*low = true
	return nil
}

// proveAll is the part of answer that needs the turn.
func (b *keyBatch) proveAll(t *line.Permit, lookups []proving.Lookup) {
	s, wanted, stored := b.service, b.wanted[:len(lookups)], b.stored[:len(lookups)]
	defer clear(stored)
	if b.refusal == nil {
		s.openSlots(t, wanted, b.waits)
	}
	for i := range lookups {
		if w := &wanted[i]; w.err == nil && w.cached.cut == nil && b.refusal == nil && t.Line() != nil {
			l := &stored[i]
			l.Version, l.Key, l.NoDisk = w.state, lookups[i].Key, b.waits == noWait
			s.addKept(l, w, &b.uppers[i])
		}
	}
	defer s.cfg.Store.Look(stored)()
	for i := range stored {
		if w := &wanted[i]; w.err == nil {
			w.err = stored[i].Err
		}
	}
	// Bare states have got their values with their pages, which saves a wait for the disk.
	if b.refusal == nil && t.Line() != nil {
		s.openSlots(t, wanted, b.waits)
	}
	sizes := b.sizes[len(b.sizes)-len(lookups):]
	for i := range lookups {
		if w := &wanted[i]; w.err == nil {
			before := len(b.proofs)
			w.err = b.prove(t, w, &stored[i], &lookups[i])
			sizes[i] = len(b.proofs) - before
		}
	}
}

// prove appends the proof for a lookup whose slot is open.
func (b *keyBatch) prove(t *line.Permit, w *wantedSlot, stored *store.Lookup, l *proving.Lookup) (err error) {
	if b.refusal == nil && t.Line() == nil {
		b.refusal = line.ErrBusy // It was given up to derive terms, and did not come back.
	}
	if b.refusal != nil {
		return b.refusal
	}
	s := b.service
	if c := &w.cached; c.cut != nil {
		l.Present, l.Value = c.Present, c.Value
		return b.add(c.AppendProof(b.proofs, c.cut, l.Key, &w.whole, w.points[:0]))
	}
	if l.Present, l.Value = bytes.Equal(stored.Cell.Key, l.Key), stored.Value; l.Present && l.Value == nil {
		if b.waits != anyWait {
			return ErrAlone
		}
		if l.Value, err = s.cfg.Store.Value(w.state, stored.Cell.Record); err != nil {
			return err
		}
	}
	opened := s.opened(w, nil, stored.Tree)
	if sizeBytes := len(l.Value) + proving.PageProofBytes; len(b.proofs) == 0 && len(l.Value) > max(cap(b.proofs), proving.PageProofBytes) {
		b.proofs = spare.Take(sizeBytes)
	}
	if err = b.add(proof.AppendCell(b.proofs, &opened, stored.Index, stored.Cell, l.Key, l.Value)); err == nil {
		s.weighPage(w, stored)
	}
	return err
}

// add takes the proofs with one more, unless that is refused.
func (b *keyBatch) add(proofs []byte) error {
	if b.admit != nil {
		if b.refusal = b.admit(len(proofs) - len(b.proofs)); b.refusal != nil {
			return b.refusal
		}
	}
	b.proofs = proofs
	b.service.proofs.Add(1)
	return nil
}

// Shard appends to dst the top opening of a shard at epoch. Two of them show
// that the shard did not change.
func (s *Service) Shard(dst []byte, epoch uint64, shard uint32) ([]byte, error) {
	if cached := s.cachedShard(shard); cached != nil {
		if cut, err := s.cachedCut(anyWait, epoch, cached.Lo); err == nil && cut.Shard == shard {
			return proof.AppendShard(dst, cut.Top.A, cut.Top.B), nil
		}
	}
	src, _, err := s.shardSource(epoch, shard, nil)
	if err != nil {
		return nil, err
	}
	return proof.AppendShard(dst, src.top.A, src.top.B), nil
}

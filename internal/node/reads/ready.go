package reads

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/sys/line"
)

// This file answers a hot shard's reads from tables of what earlier readers have checked.
//
// Such a read takes no lock that all readers share, no turn unless they are paced, and allocates
// nothing. The kernel often stops a thread that holds a lock, and the collector makes a goroutine that
// allocates help it. Either held up hundreds of readers at once (journal/hot-shard.md).

const (
	// maxReadyTables bounds the search for one. Further epochs are read from the caches.
	maxReadyTables = 32
	// readySlotBytes is what a readySlot takes beside its page.
	readySlotBytes = 512
)

// A readyTable has the slots of one hot shard that have been read at one epoch.
type readyTable struct {
	source
	index pageIndex
	slots []atomic.Pointer[readySlot]
	bytes atomic.Int64
	used  atomic.Bool   // since the last call of trim
	idle  time.Duration // as counted by trim
}

// A readySlot is a page with its opening. Both have passed their checks (R15).
type readySlot struct {
	keptPage
	opening proof.Opening
	points  [scheme.MaxLevels]proof.Point // the memory of opening.A
}

// readyTables are all of a node's, and keep their pages when the cache has let go of them.
type readyTables struct {
	mu        sync.Mutex                    // for changing the list
	list      atomic.Pointer[[]*readyTable] // the newest epochs first
	roomBytes atomic.Int64                  // what is left of the limit that trim was given
}

func (r *readyTables) all() []*readyTable {
	if list := r.list.Load(); list != nil {
		return *list
	}
	return nil
}

func (r *readyTables) find(epoch uint64, key []byte) *readyTable {
	for _, t := range r.all() {
		if t.epoch == epoch && t.covers(key) {
			return t
		}
	}
	return nil
}

// page returns the page that is ready for key at epoch, or nil.
func (r *readyTables) page(epoch uint64, key []byte) *keptPage {
	if t := r.find(epoch, key); t != nil {
		if ready := t.slots[t.index.slot(key)].Load(); ready != nil {
			return &ready.keptPage
		}
	}
	return nil
}

// add returns the table of src, which covers key. It replaces one from before the replica's repair.
func (r *readyTables) add(src source, key []byte, slots int) *readyTable {
	r.mu.Lock()
	defer r.mu.Unlock()
	old := r.find(src.epoch, key)
	if old != nil && old.prover == src.prover {
		return old
	}
	t := &readyTable{source: src, index: newPageIndex(src.state), slots: make([]atomic.Pointer[readySlot], slots)}
	r.charge(t, int64(slots*8+src.state.SlotsUsed()*slotBytes))
	list := append(slices.DeleteFunc(slices.Clone(r.all()), func(t *readyTable) bool { return t == old }), t)
	slices.SortFunc(list, func(a, b *readyTable) int { return cmp.Compare(b.epoch, a.epoch) })
	r.list.Store(&list)
	return t
}

func (r *readyTables) charge(t *readyTable, bytes int64) {
	t.bytes.Add(bytes)
	r.roomBytes.Add(-bytes)
}

// trim drops the tables that are no longer wanted. It drops those of the oldest epochs
// too, until there is room for the next epoch's.
func (r *readyTables) trim(limitBytes int64, unwanted func(*readyTable) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var kept []*readyTable
	heldBytes := int64(0)
	for _, t := range r.all() {
		if size := t.bytes.Load(); !unwanted(t) && len(kept) < maxReadyTables*3/4 && (len(kept) == 0 || heldBytes+size <= limitBytes/8*7) {
			kept, heldBytes = append(kept, t), heldBytes+size
		}
	}
	r.list.Store(&kept)
	r.roomBytes.Store(limitBytes - heldBytes)
}

func (r *readyTables) bytes() (sum int64) {
	for _, t := range r.all() {
		sum += t.bytes.Load()
	}
	return sum
}

// trimReady follows each decision of which shards are hot.
func (s *Service) trimReady(elapsed time.Duration, extraBytes int64) {
	v := s.view.Load()
	s.heat.ready.trim(s.cfg.MemoryBytes/16*pagesShare+extraBytes, func(t *readyTable) bool {
		if t.idle += elapsed; t.used.Swap(false) {
			t.idle = 0
		}
		return t.idle > s.cfg.Settings.EpochInterval || !t.holding.isHot() || v.holdingOf(t.shard) != t.holding
	})
}

// keepReady follows a proof of key at epoch. If its shard is hot, and the caches
// have all that the proof needed, it readies the slot for later readers.
func (s *Service) keepReady(epoch uint64, key []byte) {
	ready := &s.heat.ready
	if !s.view.Load().holding(key).isHot() || ready.roomBytes.Load() <= 0 {
		return
	}
	src, err := s.source(epoch, key)
	if err != nil || !src.holding.isHot() {
		return
	}
	slot, t := src.state.Slot(key), ready.find(epoch, key)
	if t == nil && len(ready.all()) >= maxReadyTables || t != nil && t.prover == src.prover && t.slots[slot].Load() != nil {
		return
	}
	o, p := s.cachedOpening(src, slot), s.cachedPage(src, slot)
	if o == nil || p == nil {
		return
	}
	if t == nil || t.prover != src.prover {
		t = ready.add(src, key, s.params.Slots())
	}
	r := &readySlot{keptPage: *p}
	r.opening = proof.Opening{A: append(r.points[:0], o.compressed.A...), B: o.compressed.B}
	if t.slots[slot].CompareAndSwap(nil, r) {
		ready.charge(t, readySlotBytes+p.bytes())
	}
}

// readyKey is Key for a slot that is ready, and a value that memory has.
func (s *Service) readyKey(dst []byte, epoch uint64, key []byte) (_ Found, ok bool) {
	t := s.heat.ready.find(epoch, key)
	if t == nil || s.cfg.Replica(t.shard) != t.prover || s.provable(s.view.Load(), epoch) != nil {
		return Found{}, false
	}
	slot := t.index.slot(key)
	r := t.slots[slot].Load()
	// The state only says where to look. It is the page that was checked.
	if r == nil || !page.Within(key, r.lo, r.hi) {
		return Found{}, false
	}
	e := r.excerpt(key)
	var value []byte
	present := bytes.Equal(e.Cell.Key, key)
	if present {
		if value = s.cfg.Store.CachedValue(e.Cell.ValueHash); value == nil {
			return Found{}, false
		}
	}
	t.holding.countRead()
	if s.lines.hot.Paced() {
		// A read whose turn does not come is answered all the same. A refusal would cost more.
		var turn line.Turn
		_ = turn.Enter(s.lines.hot)
		turn.Leave()
	}
	opened := proof.Opened{Shard: t.shard, Slot: slot, DeedLo: t.lo, DeedHi: t.hi, Tree: e.Tree, Compressed: &r.opening}
	found := Found{Proof: proof.AppendCell(dst, &opened, e.Index, e.Cell, key, value), Present: present, Value: value}
	if !t.used.Load() {
		t.used.Store(true)
	}
	s.proofs.Add(1)
	return found, true
}

package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// A shelf holds the sheets of all shards, in what the rest of the store leaves of a budget.
type shelf struct {
	fullBytes  int64
	limitBytes atomic.Int64 // fullBytes, less what Squeeze has taken
	sheets     meter
	// history is what makes older versions cheap to read: the sheets' pasts, and
	// the steps that histories keep.
	history           meter
	historyLimitBytes int64
	// indexes, of steps and of sheets, and db cannot give way. values is what cached values have taken beyond their own share.
	indexes, values meter
	db              *rows.DB
	misses          atomic.Uint32

	mu      sync.RWMutex
	byShard map[uint32]*binder
	binders []*binder

	evicting sync.Mutex
	hand     int // in binders
}

// A meter counts bytes.
type meter struct{ atomic.Int64 }

func (m *meter) add(bytes int) {
	if bytes != 0 {
		m.Add(int64(bytes))
	}
}

// A binder holds one shard's sheets.
type binder struct {
	shelf *shelf
	// applying is held throughout an Apply. Only its holder changes the bytes of
	// sheets, under mu, so it alone may read them without.
	applying sync.Mutex
	// readAt is one more than the newest seq that a reader has asked for. Most
	// replicas are never read, and keep no history.
	readAt atomic.Uint64
	// horizon is the batch at which the proof window starts.
	horizon atomic.Uint64

	mu     sync.Mutex
	sheets []*sheet // by slot
	count  int      // of sheets
	// missedAt has, by slot, the shelf's count of misses when the page was last read from disk.
	missedAt []uint32
}

const (
	// A shard counts as read for readBatches batches after a read.
	readBatches = 1024
	// recentBatches of a past are kept even without a budget, since the sealed
	// version, which most reads ask for, is that far behind at most.
	recentBatches = 12
	// maxRecalledSheets bounds how many sheets one older page is put together from.
	maxRecalledSheets = 64
	// evictBytes is how far under its budget an eviction takes the shelf, at most.
	evictBytes = 1 << 20
	// A page is missed again soon if the pages missed since would fill one part in missShare of the sheets.
	missShare  = 4
	sheetBytes = int(unsafe.Sizeof(sheet{}))
)

func (s *shelf) init(fullBytes, historyLimitBytes int64, db *rows.DB) {
	s.fullBytes, s.historyLimitBytes, s.db, s.byShard = fullBytes, historyLimitBytes, db, map[uint32]*binder{}
	s.limitBytes.Store(fullBytes)
}

// bytes returns all that counts against the budget.
func (s *shelf) bytes() int64 {
	pendingBytes, indexBytes := s.db.MemoryBytes()
	return s.sheets.Load() + s.history.Load() + s.indexes.Load() + s.values.Load() + pendingBytes + indexBytes
}

// hasRoom reports whether a sheet would fit, and leave room for those that there are to grow.
func (s *shelf) hasRoom(sizeBytes int) bool {
	return s.bytes()+int64(sizeBytes) <= s.limitBytes.Load()/16*15
}

// shortOfHistory reports whether the kept steps must shrink.
func (s *shelf) shortOfHistory() bool { return s.history.Load() > s.historyLimitBytes }

// shortOfPasts reports whether the sheets' pasts must. They give way before any sheet is
// evicted, since the disk has them at the cost of one read.
func (s *shelf) shortOfPasts() bool {
	return s.history.Load() > s.historyLimitBytes/4*3 || s.bytes() > s.limitBytes.Load()/8*7
}

func (s *shelf) binder(shard uint32) *binder {
	s.mu.RLock()
	b := s.byShard[shard]
	s.mu.RUnlock()
	if b != nil {
		return b
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if b = s.byShard[shard]; b == nil {
		b = &binder{shelf: s}
		s.byShard[shard], s.binders = b, append(s.binders, b)
	}
	return b
}

// evict brings the shelf back within its budget, by the clock rule: a sheet that
// was used since the hand passed gets another round. No binder's mu may be held.
func (s *shelf) evict() {
	limitBytes := s.limitBytes.Load()
	if s.bytes() <= limitBytes || s.sheets.Load() == 0 || !s.evicting.TryLock() {
		return
	}
	defer s.evicting.Unlock()
	s.mu.RLock()
	binders := s.binders
	s.mu.RUnlock()
	goal := limitBytes - min(evictBytes, limitBytes/16)
	for turn := 0; turn < 2*len(binders) && s.bytes() > goal && s.sheets.Load() > 0; turn++ {
		s.hand = (s.hand + 1) % len(binders)
		binders[s.hand].remove(func(_ uint32, p *sheet) bool {
			used := p.used
			p.used = false
			return !used && s.bytes() > goal
		})
	}
}

// set replaces a slot's sheet with a copy of p. The caller holds mu, and evicts afterwards.
func (b *binder) set(slot uint32, p *sheet) {
	b.sheets = reach(b.sheets, slot, &b.shelf.indexes)
	old := b.sheets[slot]
	if old == nil {
		old = new(sheet)
		b.sheets[slot], b.count = old, b.count+1
		b.shelf.sheets.add(sheetBytes)
	}
	b.shelf.sheets.add(cap(p.entries) - cap(old.entries))
	b.shelf.history.add(cap(p.past) - cap(old.past))
	if *old = *p; p.present {
		old.used = true
	} else {
		b.sheets[slot], b.count = nil, b.count-1
		b.shelf.sheets.add(-sheetBytes)
	}
}

// reach makes a table long enough to have a slot, and counts what that takes.
func reach[T any](table []T, slot uint32, room *meter) []T {
	if n, before := int(slot)+1, cap(table); n > len(table) {
		table = slices.Grow(table, n-len(table))[:n]
		room.add((cap(table) - before) * int(unsafe.Sizeof(table[0])))
	}
	return table
}

// at returns a slot's sheet, or nil. The caller holds mu.
func (b *binder) at(slot uint32) *sheet {
	if int(slot) >= len(b.sheets) || b.sheets[slot] == nil {
		return nil
	}
	b.sheets[slot].used = true
	return b.sheets[slot]
}

func (b *binder) put(slot uint32, p sheet) {
	b.mu.Lock()
	b.set(slot, &p)
	b.mu.Unlock()
	b.shelf.evict()
}

// offer is put, unless the slot has a sheet that is as new.
func (b *binder) offer(slot uint32, p sheet) {
	b.mu.Lock()
	if old := b.at(slot); old == nil || old.asOf < p.asOf {
		b.set(slot, &p)
	}
	b.mu.Unlock()
	b.shelf.evict()
}

// remove lets go of the sheets for which unwanted returns true.
func (b *binder) remove(unwanted func(slot uint32, p *sheet) bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for slot := 0; slot < len(b.sheets) && b.count > 0; slot++ {
		if p := b.sheets[slot]; p != nil && unwanted(uint32(slot), p) {
			b.set(uint32(slot), &sheet{})
		}
	}
}

// empty lets go of everything.
func (b *binder) empty() {
	b.remove(func(uint32, *sheet) bool { return true })
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.count == 0 {
		b.shelf.indexes.add(-cap(b.sheets)*int(unsafe.Sizeof(new(sheet))) - cap(b.missedAt)*4)
		b.sheets, b.missedAt = nil, nil
	}
}

// view lends f what a slot's page probably held after a batch, if memory has any guess. That is
// the sheet itself if it has not changed since, and otherwise put together in spare.
func (b *binder) view(slot uint32, after uint64, spare *entries, f func(entries)) {
	b.mu.Lock()
	if p := b.at(slot); p != nil && p.asOf <= after && p.cutIn <= after {
		defer b.mu.Unlock()
		rows.Touch(p.entries)
		f(p.entries)
		return
	}
	b.mu.Unlock()
	var ok bool
	if *spare, ok = b.recall((*spare)[:0], slot, after); ok {
		f(*spare)
	}
}

// recall appends to dst what a slot's page probably held after a batch, from the sheets
// that it has become, and reports whether memory had them.
func (b *binder) recall(dst entries, slot uint32, after uint64) (_ entries, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for range maxRecalledSheets {
		p := b.at(slot)
		if p == nil {
			break
		}
		rows.Touch(p.entries)
		if dst, slot = p.recall(dst, after), p.next; p.cutIn <= after {
			return dst, true
		}
	}
	return dst, false
}

// admits is told that a slot's page was read from disk, and reports whether to keep it.
// A full shelf takes only a page that is missed again soon, since under even traffic
// each new sheet would push out one that is as good, and cost an allocation.
func (b *binder) admits(slot uint32, sizeBytes int) bool {
	s := b.shelf
	if s.hasRoom(sizeBytes) {
		return true
	}
	now := s.misses.Add(1)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.missedAt = reach(b.missedAt, slot, &s.indexes)
	last := b.missedAt[slot]
	b.missedAt[slot] = now
	// A sheet that is there already is out of date, and would be tried in vain each time.
	return last != 0 && int64(now-last)*int64(sizeBytes) < s.sheets.Load()/missShare || b.at(slot) != nil
}

func (b *binder) noteRead(seq uint64) {
	if b.readAt.Load() <= seq {
		b.readAt.Store(seq + 1)
	}
}

// isRead reports whether the shard, which has reached seq, has been read lately.
func (b *binder) isRead(seq uint64) bool {
	at := b.readAt.Load()
	return at > 0 && seq < at+readBatches
}

// pastHorizon returns the batch up to which pasts are not worth keeping at seq.
func (b *binder) pastHorizon(seq uint64) uint64 {
	switch {
	case !b.isRead(seq):
		return seq
	case b.shelf.shortOfPasts():
		return max(b.horizon.Load(), seq-min(seq, recentBatches))
	}
	return b.horizon.Load()
}

// age moves the start of the window, and frees the pasts that end before it.
func (b *binder) age(horizon, newestSeq uint64) {
	b.horizon.Store(horizon)
	end := b.pastHorizon(newestSeq)
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, p := range b.sheets {
		if p != nil && p.past != nil && p.pastEnd <= end {
			b.shelf.history.add(-cap(p.past))
			p.past = nil
		}
	}
}

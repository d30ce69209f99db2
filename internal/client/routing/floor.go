package routing

import (
	"hash/maphash"
	"sync/atomic"
)

// A shardFloor is the floor of each key of a shard. The caches of a shard get an
// epoch at different moments, and with one floor for all its keys, an answer from the
// first would make the reads at all the others wait.
type shardFloor struct {
	all atomic.Uint64
	// byKey is nil unless the shard is cached, and newest is the greatest that it has held.
	byKey  atomic.Pointer[keyFloors]
	newest atomic.Uint64
	// byStrip, unless nil, has the floors of reads in place of byKey. A hot shard's reads would soon raise all of those.
	byStrip atomic.Pointer[stripFloors]
}

// stripFloors have one for each strip, since that is read from one cache.
type stripFloors struct {
	fences
	floors []atomic.Uint64
}

func (s *stripFloors) of(key []byte) *atomic.Uint64 { return &s.floors[rankAfter(s.fences, key)] }

// keyFloors are indexed by a hash. Keys that share one only wait more often, so each key has two, and the lesser
// counts. All shards share them, since a node may claim that every shard is cached.
type keyFloors [1 << 15]atomic.Uint64

var keyFloorSeed = maphash.MakeSeed()

func (k *keyFloors) places(key []byte) (a, b *atomic.Uint64) {
	hash := maphash.Bytes(keyFloorSeed, key)
	return &k[hash%uint64(len(k))], &k[hash>>32%uint64(len(k))]
}

func (k *keyFloors) of(key []byte) uint64 {
	a, b := k.places(key)
	return min(a.Load(), b.Load())
}

func (k *keyFloors) raise(key []byte, epoch uint64) {
	a, b := k.places(key)
	Raise(a, epoch)
	Raise(b, epoch)
}

func (f *shardFloor) raise(key []byte, epoch uint64) {
	if byKey := f.byKey.Load(); byKey != nil {
		Raise(&f.newest, epoch)
		byKey.raise(key, epoch)
	} else {
		Raise(&f.all, epoch)
	}
}

func (f *shardFloor) raiseByRead(key []byte, epoch uint64) {
	if byStrip, byKey := f.byStrip.Load(), f.byKey.Load(); byStrip == nil || byKey == nil {
		f.raise(key, epoch)
	} else if Raise(&f.newest, epoch); byKey.of(key) < epoch {
		// A read that a write has taken to that epoch may have had its page fetched ahead of the others.
		Raise(byStrip.of(key), epoch)
	}
}

// cutAt keeps the floors of reads by other strips, each as high as any that it overlaps. It must not overlap raise.
func (f *shardFloor) cutAt(at fences) {
	next := &stripFloors{at, make([]atomic.Uint64, len(at)+1)}
	if old := f.byStrip.Load(); old != nil {
		for i, first := 0, 0; i < len(next.floors); i++ {
			last := len(old.fences)
			if i < len(at) {
				last = rankAfter(old.fences, at[i])
			}
			for k := first; k <= last; k++ {
				Raise(&next.floors[i], old.floors[k].Load())
			}
			first = last
		}
	}
	f.byStrip.Store(next)
}

// inherit gives a part of a shard the floors of the whole. It must not overlap raise.
func (f *shardFloor) inherit(whole *shardFloor) {
	f.all.Store(whole.all.Load())
	f.newest.Store(whole.newest.Load())
	f.byKey.Store(whole.byKey.Load())
	f.byStrip.Store(whole.byStrip.Load())
}

// tellKeysApart keeps a floor for each key in byKey, or with nil one for them all.
// It must not overlap raise.
func (f *shardFloor) tellKeysApart(byKey *keyFloors) {
	if f.byKey.Load() != byKey {
		Raise(&f.all, f.newest.Load())
		f.byKey.Store(byKey)
	}
}

// of returns the floor of key, or with nil the greatest of any key.
func (f *shardFloor) of(key []byte) uint64 {
	if byKey := f.byKey.Load(); byKey != nil && key != nil {
		return max(byKey.of(key), f.ofReads(key))
	}
	return max(f.newest.Load(), f.all.Load())
}

// ofReads returns what is known of key's floor without byKey.
func (f *shardFloor) ofReads(key []byte) uint64 {
	if byStrip := f.byStrip.Load(); byStrip != nil {
		return max(byStrip.of(key).Load(), f.all.Load())
	}
	return f.all.Load()
}

// AheadOfCache reports whether a write has given key a later floor than its cache is known to have reached.
func (h *History) AheadOfCache(key []byte) bool {
	byKey, byStrip := h.floor.byKey.Load(), h.floor.byStrip.Load()
	return byKey != nil && byStrip != nil && byStrip.of(key).Load() > 0 && byKey.of(key) > h.floor.ofReads(key)
}

// FloorOf returns the floor that this client's reads and writes have given key. Without a
// map it cannot tell one key's from another's.
func (r *Router) FloorOf(key []byte) uint64 {
	if t := r.current.Load(); t != nil {
		return t.Find(key).floor.of(key)
	}
	return r.highest.Load()
}

// NoteRead records that this client has read key at epoch, or with whole any of its shard's keys.
func (r *Router) NoteRead(key []byte, epoch uint64, whole bool) {
	r.swap.RLock()
	defer r.swap.RUnlock()
	Raise(&r.highest, epoch)
	if t := r.current.Load(); t != nil && whole {
		Raise(&t.Find(key).floor.all, epoch)
	} else if t != nil {
		t.Find(key).floor.raiseByRead(key, epoch)
	}
}

// Raise makes v at least to.
func Raise(v *atomic.Uint64, to uint64) {
	for old := v.Load(); old < to && !v.CompareAndSwap(old, to); {
		old = v.Load()
	}
}

// HeldFloors keeps a table current while the floors of many keys are raised.
type HeldFloors struct {
	Table  *Table
	router *Router
}

// HoldFloors returns the current table's floors, which the caller must soon release.
func (r *Router) HoldFloors() HeldFloors {
	r.swap.RLock()
	return HeldFloors{r.current.Load(), r}
}

// Raise records that this client has written key, which is on that route of the table, in epoch.
func (f HeldFloors) Raise(on *Route, key []byte, epoch uint64) {
	Raise(&f.router.highest, epoch)
	on.floor.raise(key, epoch)
}

// Release lets the table be replaced again.
func (f HeldFloors) Release() { f.router.swap.RUnlock() }

// HighestFloor returns the greatest floor of any key.
func (r *Router) HighestFloor() uint64 { return r.highest.Load() }

// HighestFloor returns the greatest floor of any of the shard's keys.
func (h *History) HighestFloor() uint64 { return h.floor.of(nil) }

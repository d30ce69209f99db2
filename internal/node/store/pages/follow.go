package pages

import (
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file keeps a shard's cache in step with what is committed, checked, repaired and dropped on disk.

// Sizes returns those of the shard's large pages.
func (b *ShardCache) Sizes() *gather.Sizes { return &b.sizes }

// Len returns how many pages are cached.
func (b *ShardCache) Len() int {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.count
}

// Committing is told of a version that has been stored, and of its new batches, before it becomes the shard's
// newest. It reports whether the shard is read enough for its history to be worth keeping in memory.
func (b *ShardCache) Committing(v *Version, deltas []*state.Delta, served bool) (read bool) {
	writes := 0
	for _, d := range deltas {
		writes += len(d.Changes)
	}
	read = b.noteEdit(v.Seq(), writes, served)
	b.noteChanges(v, deltas)
	return read
}

// Repaged is told that v is now the newest version, and has not come from the last by writes alone. If its
// range has changed too, the pages in the slots that it leaves empty go.
func (b *ShardCache) Repaged(v *Version, otherRange bool) {
	b.sizes.Keep(func(slot uint32) bool { return !new(v.Values().Get(slot)).IsZero() })
	if otherRange {
		b.remove(func(slot uint32, p *cachedPage) bool {
			digest := v.Values().Get(slot)
			return digest.IsZero() && p.asOf <= v.Seq()
		})
	}
}

// KeepWritten offers the values of some committed batches to the cache.
func (b *ShardCache) KeepWritten(deltas []*state.Delta) {
	for _, d := range deltas {
		b.cache.values.PutWritten(d.Changes)
	}
}

// KeepRepaired is given page i of v once a repair has stored it, and caches it if its shard is led or much read here.
// Most copies are never read, and the first touch of their memory would cost a quarter of the copy.
func (b *ShardCache) KeepRepaired(v *Version, i int, e entries) {
	slot := v.Dir().Slot(i)
	if b.sizes.Note(slot, len(e)); b.ranked() == favoured && b.cache.hasRoomAt(favoured, len(e)) {
		b.put(slot, newCachedPage(v.Values().Get(slot), e, v.Seq()))
	}
}

// Dropped is told that the shard has left the store.
func (b *ShardCache) Dropped() {
	b.Empty()
	b.records.Store(0)
	b.pageCount.Store(0)
}

// BeginCheck comes before all the shard's pages are read and passed to KeepChecked.
func (b *ShardCache) BeginCheck() {
	b.Empty()
	b.aheadFrom.Store(-1)
}

// EndCheck is given what that check has counted of v.
func (b *ShardCache) EndCheck(v *Version, records, headBytes int64) {
	b.aheadFrom.Store(0) // It may have become favoured meanwhile.
	b.pageCount.Store(int64(v.SlotsUsed()))
	b.records.Store(records)
	if headBytes > 0 {
		b.entryBytes.Store(headBytes / records)
	}
}

// KeepChecked is given the tree that has shown e to be right, and keeps what spares the next reader its tree. The first touch of the memory for a page
// can cost more than its check, so only a favoured shard caches that, which would otherwise read it again. Later batches may have been applied meanwhile.
func (b *ShardCache) KeepChecked(tree page.Tree, v *Version, i int, e entries) {
	slot := v.Dir().Slot(i)
	digest := v.Values().Get(slot)
	if b.sizes.Note(slot, len(e)); b.ranked() == favoured && b.cache.hasRoomAt(favoured, len(e)) {
		e.TakeLeaves(tree)
		b.offer(slot, newCachedPage(digest, e, v.Seq()))
		return
	}
	var sum uint64
	if len(e) > 0 {
		sum = rows.LeafSum(tree)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if old := b.at(slot); old != nil && old.digest != digest && old.asOf <= v.Seq() {
		b.set(slot, &cachedPage{})
	}
	b.remember(slot, &digest, sum)
}

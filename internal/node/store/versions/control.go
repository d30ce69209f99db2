package versions

import (
	"errors"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// A Control is for the rest of the store. It is the index of package gather, the disk of package
// pages, and has the upkeep that must be interleaved with theirs.
type Control struct{ s *Disk }

// Source returns where pages are read.
func (c Control) Source() *gather.Source { return &c.s.source }

// Locate implements gather.Index.
func (c Control) Locate(base *state.Layer) (set *rows.Set, saved *Version) {
	c.s.mu.RLock()
	defer c.s.mu.RUnlock()
	// No shard starts with records, and rows of a later batch are never wanted for it.
	if h := c.s.shards[base.Shard]; h != nil && base.Seq > 0 {
		if set = h.set; h.newest != nil && h.newest.Top() == base {
			saved = h.newest
		}
	}
	return set, saved
}

// Keeps implements gather.Index.
func (c Control) Keeps(base *state.Layer) bool { return c.s.keeps(base) }

// FoundBadValue implements gather.Index. The shard's next Load or repair checks all its values.
func (c Control) FoundBadValue(shard uint32) {
	c.s.withHistory(shard, func(h *history) {
		h.badValue = true
		h.setReading(&c.s.budget.History, nil)
	})
}

// Newest returns a shard's last committed version if that is at hand, or else nil.
func (c Control) Newest(shard uint32) (v *Version) {
	c.s.viewHistory(shard, func(h *history) { v = h.newest })
	return v
}

// Checked is Newest, but nil while a Load or a repair has yet to read the shard.
func (c Control) Checked(shard uint32) (v *Version) {
	c.s.viewHistory(shard, func(h *history) {
		if h.rebuilding == nil && !h.unchecked {
			v = h.newest
		}
	})
	return v
}

// Set returns a shard's rows, or nil.
func (c Control) Set(shard uint32) (set *rows.Set) {
	c.s.viewHistory(shard, func(h *history) { set = h.set })
	return set
}

// EndBackfill ends the shard's Backfill, if it has one.
func (c Control) EndBackfill(shard uint32) {
	c.s.withHistory(shard, func(h *history) { h.filling = nil })
}

// FindValue is the Disk's.
func (c Control) FindValue(seq uint64, record page.Record) ([]byte, error) {
	return c.s.FindValue(seq, record)
}

// Window returns the latest epoch of any edit, and the one at which the window starts.
func (c Control) Window() (epoch, oldestEpoch uint64) {
	c.s.mu.RLock()
	defer c.s.mu.RUnlock()
	return c.s.epoch, c.s.oldestEpoch
}

// Tidy cleans a segment of the log of edits and compacts some rows, if those are due. It reports whether there may be more to do.
func (c Control) Tidy() (more bool, err error) {
	// Each of these may make the room that the other lacks.
	cleaned, cleanErr := c.s.cleanEdits()
	compacted, err := c.s.db.Tidy()
	return cleaned || compacted, errors.Join(cleanErr, err)
}

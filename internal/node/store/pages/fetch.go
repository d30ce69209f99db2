package pages

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// This file gets an Apply its pages, from memory or from the disk.

// fetch gives each draft its entries, and then passes it to use. Unless it has a cached
// page, they are only lent, so that each such page is worked on in the same few kilobytes.
func (b *application) fetch(drafts []draft, use func(k int, d *draft)) error {
	b.cache.mu.Lock()
	for k := range drafts {
		d := &drafts[k]
		if d.find(b.cache); page.WorthACrown(int(d.count)) {
			d.crown = b.cache.crownOf(d.slot, b.from.Dir().Len())
		}
	}
	b.cache.mu.Unlock()
	var g gather.Gatherer
	for k := range drafts {
		d := &drafts[k]
		if d.present || d.multiproof != nil || b.held.has(d) {
			continue
		}
		if b.memory.recall(b.cache, b.checker, b.from, d.from, entries.DropLeaves) {
			d.cachedPage = newCachedPage(d.digest, b.checker.Spare, b.from.Seq())
			b.cache.keep(d.slot, &d.cachedPage)
		} else {
			if g.Reader == nil {
				g = b.memory.source.Gather(b.from)
				defer g.Release()
				g.Yield()
			}
			g.WantPage(d.from, rows.Heads)
		}
	}
	if g.Reader != nil {
		if err := g.Run(); err != nil {
			return g.Explain(err)
		}
	}
	number := 0
	b.ahead.Reset()
	for k := range drafts {
		b.ahead.Add(drafts[k].entries)
	}
	for k := range drafts {
		// Later pages come from memory while this one is worked on.
		b.ahead.Reach(k + 1)
		if b.ahead.Step(); k+1 < len(drafts) {
			next := &drafts[k+1]
			prefetch.Value(next.crown)
			prefetch.Slice(next.past[len(next.past):min(cap(next.past), len(next.past)+rows.EntryBytes)])
		}
		if d := &drafts[k]; !d.present && d.multiproof == nil && b.held.has(d) {
			b.lend(d)
		} else if !d.present && d.multiproof == nil {
			if err := b.readPage(&g, d, g.Stretches(number)); err != nil {
				return g.Explain(err)
			}
			number++
		}
		use(k, &drafts[k])
		b.ahead.Step()
	}
	return nil
}

// readPage gives a draft its entries from the disk, checked against its slot.
func (b *application) readPage(g *gather.Gatherer, d *draft, items []rows.Item) error {
	s, v, h := b.memory, b.from, b.checker
	s.pageReads.Add(1)
	b.read = g.Page(b.cache.sizes.RoomFor(b.read[:0], b.growthBytes), d.from, items)
	h.Reset()
	d.entries, d.count = b.read, int32(h.AddBare(v.Dir().Fence(d.from), v.Dir().Fence(d.to), b.read))
	h.Forest.Hash()
	if h.GiveLeaves(); !b.cache.knows(d.slot, &d.digest, h.Sums[0]) {
		if err := h.Check(&s.params, v, d.from, d.entries); err != nil {
			return err
		}
	}
	if b.cache.admits(d.slot, len(d.entries)) {
		d.cachedPage = newCachedPage(d.digest, d.entries, v.Seq())
		b.cache.keep(d.slot, &d.cachedPage)
	}
	return nil
}

// find gives d the cached page in its slot, if that has d's digest. The caller holds b.mu.
func (d *draft) find(b *ShardCache) {
	if p := b.at(d.slot); p != nil && p.digest == d.digest {
		d.cachedPage = *p
	}
}

// loadDraft returns a draft of one more page, with entries of its own.
func (b *application) loadDraft(i int) (draft, error) {
	drafts := []draft{newDraft(b.from, i)}
	err := b.fetch(drafts, func(_ int, d *draft) {
		if !d.present {
			d.entries, d.present = slices.Clone(d.entries), true
		}
	})
	return drafts[0], err
}

// restore gives a draft that was hashed and forgotten its entries again.
func (b *application) restore(d *draft) error {
	if d.present {
		return nil
	}
	old, err := b.loadDraft(d.from)
	changes := state.ChangesWithin(b.changes, b.from.Dir().Fence(d.from), b.from.Dir().Fence(d.to))
	d.entries, d.present = entries(nil).AddChanged(slices.Clone(old.entries), changes), true
	return err
}

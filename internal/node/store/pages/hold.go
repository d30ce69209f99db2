package pages

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// This file reads the pages of a job's parts in one wait for the disk. A shard has only a few parts, and would
// otherwise wait once to try them and once more to apply them, while all the other shards wait behind it.

// mostHeldBytes bounds the pages that are read for one job.
const mostHeldBytes = 2 << 20

// Held has some pages of one shard that the cache lacks. They have been checked, and are used while their digests last.
type Held struct {
	// Of is a version from which Parts will soon be tried.
	Of    *Version
	Parts []wire.Txn

	pages map[uint32]cachedPage // by slot
}

// Hold reads the pages of the parts, as far as there is room. What it cannot read is left for Try to find.
func (s *Memory) Hold(all []*Held) {
	type wanted struct {
		*Held
		from  gather.Gatherer
		pages []int
	}
	var list []wanted
	reader, room := s.source.DB.NewReader(), int64(mostHeldBytes)
	defer reader.Release()
	reader.Yield()
	for _, h := range all {
		w := wanted{Held: h, from: s.source.GatherWith(reader, h.Of)}
		for _, i := range s.uncached(h.Of, h.Parts) {
			if room > 0 {
				_, sizeBytes := w.from.WantPage(i, rows.Heads)
				w.pages, room = append(w.pages, i), room-sizeBytes
			}
		}
		if len(w.pages) > 0 {
			list = append(list, w)
		}
	}
	if len(list) == 0 || reader.Run() != nil {
		return
	}
	number := 0
	room = mostHeldBytes // Rows that are in memory were not counted.
	for _, w := range list {
		b := s.newApplication(w.Of, w.Of.Seq())
		w.Held.pages = make(map[uint32]cachedPage, len(w.pages))
		for _, i := range w.pages {
			if d := newDraft(w.Of, i); room > 0 && b.readPage(&w.from, &d, reader.Stretches(number)) == nil {
				w.Held.pages[d.slot] = cachedPage{digest: d.digest, entries: slices.Clone(d.entries), count: d.count}
				room -= int64(len(d.entries))
			}
			number++
		}
		b.end()
	}
}

// uncached returns the pages that parts name and whose slots have nothing cached, ascending. A large page is worth a wait of its own.
func (s *Memory) uncached(v *Version, parts []wire.Txn) (pages []int) {
	cache := s.cache.shard(v.Shard())
	if cache.sizes.LargestBytes() > 0 {
		return nil
	}
	lo, hi := v.Range()
	for i := range parts {
		for _, op := range parts[i].Own() {
			if page.Within(op.Key, lo, hi) {
				pages = append(pages, v.Dir().Find(op.Key))
			}
		}
	}
	slices.Sort(pages)
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return slices.DeleteFunc(slices.Compact(pages), func(i int) bool { return cache.at(v.Dir().Slot(i)) != nil })
}

// has reports whether h, which may be nil, has the page of a draft.
func (h *Held) has(d *draft) bool {
	if h == nil {
		return false
	}
	p, ok := h.pages[d.slot]
	return ok && p.digest == d.digest
}

// lend is readPage for a page that is held.
func (b *application) lend(d *draft) {
	p := b.held.pages[d.slot]
	b.read = append(b.cache.sizes.RoomFor(b.read[:0], b.growthBytes), p.entries...)
	d.entries, d.count = b.read, p.count
}

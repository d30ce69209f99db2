package reads

import (
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store"
)

// This file loads pages, and decides what to keep of them. A slot's first readers each hash its page from the
// store's leaves. Then its upper nodes are kept, so that a reader hashes an eighth. The whole page is kept only if it is read
// very often or costs much. Both are believed only for their own digest, so neither can go stale.

// A hashedPage is a page with its tree. It is immutable.
type hashedPage struct {
	*page.Page
	tree page.Tree
}

// cachedPage returns the page in a slot of src, or nil.
func (s *Service) cachedPage(src source, slot uint32) *keptPage {
	h, epoch := src.holding, s.view.Load().epoch
	if h != nil && h.keepsPagesUntil.Load() <= epoch {
		return nil // So most reads do not take the cache's lock.
	}
	p, ok := s.pages.get(src.state.Values().Get(slot))
	if ok {
		h.noteKeptPage(epoch)
	}
	return p
}

const (
	// A page's upper nodes are kept by this reader of its slot.
	upperNodesReaders = 2
	// A page that is longer than costlyPageBytes, or that the store does not cache, is kept by its fewReaders'th reader.
	costlyPageBytes, fewReaders = 32 << 10, 4
	// Any other saves each reader only a few microseconds. To keep all of a hot shard's for each epoch would cost
	// more in fresh memory and collections, and all at one moment (journal/steady-hot-shard.md).
	manyReaders = 256
)

// noteKeptPage is told that the cache has a page of h, which may be nil, during an epoch.
func (h *holding) noteKeptPage(epoch uint64) {
	if h != nil {
		raise(&h.keepsPagesUntil, epoch+2)
	}
}

// addKept gives a lookup in w's slot what is kept of its page. room is the memory for upper nodes.
func (s *Service) addKept(l *store.Lookup, w *wantedSlot, room *page.UpperNodes) {
	// The state only says where to look. It is the page that was checked.
	if p := s.cachedPage(w.source, w.slot); p != nil && page.Within(l.Key, p.lo, p.hi) {
		l.Excerpt = p.excerpt(l.Key)
		return
	}
	// For a first reader, the store may make it from what the last write has left.
	if s.pageMisses.Add(1); w.readers < upperNodesReaders || w.readers > upperNodesReaders && s.uppers.get(w.name(), room) > 0 {
		l.UpperNodes = room
	}
}

// weighPage follows a lookup in w's slot, and keeps as much of the page as has become worthwhile.
func (s *Service) weighPage(w *wantedSlot, l *store.Lookup) {
	if l.ValueRead {
		w.holding.noteCold(w.slot)
	}
	worth := w.readers >= manyReaders || w.readers >= fewReaders && (l.PageRead || l.PageBytes > costlyPageBytes)
	if worth && l.PageBytes > 0 && s.mayKeepPage() && s.cachedPage(w.source, w.slot) == nil {
		_, _ = s.loadPage(nil, w.source, l.Key, true) // Damage to another cell is for its reader to meet.
	}
	if l.UpperNodes == nil && l.PageBytes > 0 && w.readers >= upperNodesReaders && l.Tree.Cells() >= page.MinUpperNodesCells {
		var upper page.UpperNodes
		upper.Take(l.Tree, w.state.Values().Get(w.slot))
		s.uppers.put(w.name(), &upper)
	}
}

// loadPage returns the page that holds key, checked against its slot's value. With
// keep, it caches the page if that fits. Otherwise the page is in room, unless that is nil.
func (s *Service) loadPage(room *store.PageRoom, src source, key []byte, keep bool) (*hashedPage, error) {
	s.pageMisses.Add(1)
	if keep = keep && s.mayKeepPage(); keep || room == nil {
		room = new(store.PageRoom)
	}
	slot, p, tree, err := s.cfg.Store.PageTree(room, src.state, key)
	if err != nil {
		return nil, err
	}
	loaded := &hashedPage{p, tree}
	if keep {
		kept := newKeptPage(loaded)
		s.pages.put(src.state.Values().Get(slot), kept, kept.bytes())
		src.holding.noteKeptPage(s.view.Load().epoch)
	}
	return loaded, nil
}

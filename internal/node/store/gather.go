package store

import (
	"errors"
	"fmt"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// A hasher is a rows.Hasher, with room for its user to put pages together in.
type hasher struct {
	rows.Hasher
	spare, other entries
	trees        page.Tree
}

var hashers = spare.List[hasher]{New: func() *hasher { return &hasher{Hasher: rows.NewHasher()} }}

func newHasher() *hasher { return hashers.Get() }

func (h *hasher) release() {
	h.Reset()
	h.trees = h.trees[:0]
	hashers.Put(h)
}

// digest returns the digest of one page, and gives it its leaves. The forest then
// has that page alone.
func (h *hasher) digest(params *scheme.Params, shard, slot uint32, lo, hi []byte, e entries) scheme.Scalar {
	h.Reset()
	h.Add(slot, lo, hi, e)
	digest := h.Digests(params, shard)[0]
	h.GiveLeaves()
	return digest
}

// matches reports whether e is page i of v, by calling digest.
func (h *hasher) matches(params *scheme.Params, v *Version, i int, e entries) bool {
	slot := v.dir.slots[i]
	return h.digest(params, v.shard, slot, v.dir.fence(i), v.dir.fence(i+1), e) == v.values.Get(slot)
}

// check is matches for a page from the disk, whose stored leaves are only a shortcut.
func (h *hasher) check(params *scheme.Params, v *Version, i int, e entries) error {
	if h.matches(params, v, i, e) {
		return nil
	}
	if e.DropLeaves(); h.matches(params, v, i, e) {
		return nil
	}
	return errBadPage(v, i)
}

func errBadPage(v *Version, i int) error {
	return fmt.Errorf("%w: the page in slot %d does not match its digest", ErrDamaged, v.dir.slots[i])
}

// A gatherer puts pages of one version together from the disk and the unsaved batches:
// call want for each, then Run, and then page for each. It checks nothing.
type gatherer struct {
	*rows.Reader
	store   *Store
	version *Version
	base    *layer
	set     *rows.Set
	deltas  []*delta
	saved   *Version // that of base, if it is at hand
}

func (s *Store) newGatherer(v *Version) gatherer { return s.gatherWith(s.db.NewReader(), v) }

// gatherWith returns a gatherer that shares a Reader with others.
func (s *Store) gatherWith(r *rows.Reader, v *Version) gatherer {
	g := gatherer{Reader: r, store: s, version: v}
	g.base, g.deltas = v.unsaved()
	s.mu.RLock()
	defer s.mu.RUnlock()
	// No shard starts with records, and rows of a later batch are never wanted for it.
	if h := s.shards[g.base.shard]; h != nil && g.base.seq > 0 {
		if g.set = h.set; h.newest != nil && h.newest.top == g.base {
			g.saved = h.newest
		}
	}
	return g
}

// want asks for page i, and returns its number in the Reader and how much will be read.
func (g *gatherer) want(i int, depth rows.Depth) (number int, sizeBytes int64) {
	return g.Want(g.set, g.version.dir.fence(i), g.version.dir.fence(i+1), g.base.seq, depth)
}

// page appends page i to dst, given the Rows of its number. h.other is overwritten.
func (g *gatherer) page(dst entries, h *hasher, i int, items []rows.Item) entries {
	start, sizes := len(dst), &g.store.cache.shard(g.version.shard).sizes
	dst = rows.AppendEntries(sizes.roomFor(dst), items)
	if slot := g.version.dir.slots[i]; len(g.deltas) > 0 && g.saved != nil && g.saved.values.Get(slot) == g.version.values.Get(slot) {
		return dst // Most pages are as they were saved.
	}
	for _, d := range g.deltas {
		if changes := within(d.changes, g.version.dir.fence(i), g.version.dir.fence(i+1)); len(changes) > 0 {
			h.other = append(sizes.roomFor(h.other[:0]), dst[start:]...)
			dst = dst[:start].AddChanged(h.other, changes)
		}
	}
	return dst
}

// Pages are read up to groupPages at once, or until they make groupBytes.
const (
	groupPages = 64
	groupBytes = 1 << 20
)

// each reads the pages at(0) to at(count-1), a group at a time, and lends yield the rows
// that the disk has of each, until it returns false.
func (g *gatherer) each(count int, at func(k int) int, depth rows.Depth, yield func(k int, items []rows.Item) bool) error {
	return g.eachAs(g.Rows, count, at, depth, yield)
}

// eachAs is each with the rows that found gives: g.Rows or g.Stretches.
func (g *gatherer) eachAs(found func(number int) []rows.Item, count int, at func(k int) int, depth rows.Depth,
	yield func(k int, items []rows.Item) bool,
) error {
	for first := 0; first < count; g.Reset() {
		end := first
		for sizeBytes := int64(0); end < count && end-first < groupPages && sizeBytes < groupBytes; end++ {
			_, more := g.want(at(end), depth)
			sizeBytes += more
		}
		if err := g.Run(); err != nil {
			return err
		}
		for k := first; k < end; k++ {
			if !yield(k, found(k-first)) {
				return nil
			}
		}
		first = end
	}
	return nil
}

// eachPage is each for the pages [from, to). It checks each against its slot, with no
// stored leaf if distrustful, and ends at the first error from yield.
func (g *gatherer) eachPage(h *hasher, from, to int, depth rows.Depth, distrustful bool, yield func(i int, e entries, items []rows.Item) error) error {
	var failure error
	err := g.each(to-from, func(k int) int { return from + k }, depth, func(k int, items []rows.Item) bool {
		if h.spare = g.page(h.spare[:0], h, from+k, items); distrustful {
			h.spare.DropLeaves()
		}
		if failure = h.check(&g.store.params, g.version, from+k, h.spare); failure == nil {
			failure = yield(from+k, h.spare, items)
		}
		return failure == nil
	})
	if errors.Is(failure, errEnough) {
		failure = nil
	}
	return g.explain(errors.Join(err, failure))
}

// errEnough ends an eachPage early.
var errEnough = errors.New("enough")

// explain completes an error from reading the version's rows. Rows that are missing
// because their version was pruned are no damage.
func (g *gatherer) explain(err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, errBadValue) {
		g.store.withHistory(g.base.shard, func(h *history) { h.badValue = true })
	}
	if errors.Is(err, ErrDamaged) && !g.store.keeps(g.base) {
		err = ErrNotKept
	} else if failure := g.Failure(); failure != nil && errors.Is(err, ErrDamaged) {
		err = fmt.Errorf("%w: %w", err, failure)
	}
	return g.version.errorf("%w", err)
}

package store

import (
	"errors"
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// A Rebuild skips batches, and stores only how its version differs from the rows that it sees. Rows that the
// disk does not give may come back, and would then show in that version and all later ones. So a page that
// may have such rows is blind: all its records are stored anew, and a rows.Void ends whatever is older.

// skips reports whether the Rebuild passes over batches, and so has to mind blind pages.
func (r *Rebuild) skips() bool { return r.past == nil && r.to.Seq() > r.headSeq }

// minds reports whether rows that lie unread in so many files make a page blind. A Rebuild that stays at its
// batch is right with none of them and with all, but a record may come back without its deletion.
func (r *Rebuild) minds(files int) bool { return r.skips() || r.past == nil && files > 1 }

// eachSeen is g.each for the rows that the Rebuild may build on.
func (r *Rebuild) eachSeen(g *gatherer, count int, at func(k int) int, depth rows.Depth, yield func(k int, stored []rows.Item) bool) error {
	return g.each(count, at, depth, func(k int, stored []rows.Item) bool {
		if i := uint32(at(k)); r.blind[i] || g.Partial() && r.minds(r.unreadFiles+1) {
			r.blind[i] = true
			stored = slices.DeleteFunc(stored, func(item rows.Item) bool { return item.Row.Seq() < r.to.Seq() })
		}
		return yield(k, stored)
	})
}

// findUnread marks the pages that may have rows in what Open could not read. Where the shard's
// last version is whole without those, none of them is the newest of its key with another record.
// Rows of later batches do not show in that version. Those of the log are taken back, and a table's name tells of its own.
func (r *Rebuild) findUnread(set *rows.Set) error {
	s := r.store
	if !s.dir.UnreadIn(rows.TableSuffix, rows.LogSuffix) {
		return nil
	}
	if !set.Doubted() {
		// GiveUpUnread also trusts rows that have no version to be whole in.
		s.viewHistory(r.to.shard, func(h *history) {
			if h.found && len(h.steps) == 0 && r.skips() {
				r.mark(r.to.Range())
			}
		})
		return nil
	}
	if r.unreadFiles = set.UnreadFiles(); !r.minds(r.unreadFiles) {
		return nil
	}
	if !r.skips() {
		return r.markLacking(r.to)
	}
	head, err := s.At(r.to.shard, r.headSeq)
	if s.dir.UnreadIn(stepsSuffix) || errors.Is(err, ErrDamaged) || errors.Is(err, ErrNotKept) {
		r.mark(r.to.Range()) // Its last version is not known.
		return nil
	} else if err != nil {
		return err
	}
	if s.dir.UnreadIn(rows.LogSuffix) {
		kept := r.headSeq // A Commit that is repeated does not store its rows again.
		s.viewHistory(r.to.shard, func(h *history) { kept = max(kept, h.savedSeq) })
		if err := set.Retract(kept); err != nil {
			return err
		} else if set.Folding() {
			return ErrFolding // The shard has been trusted just now.
		}
	}
	if set.HasUnreadTableAfter(r.headSeq) {
		r.mark(r.to.Range())
		return nil
	}
	return r.markLacking(head)
}

func (r *Rebuild) mark(lo, hi []byte) {
	for i := r.to.dir.find(lo); i < r.to.dir.len() && page.Below(r.to.dir.fence(i), hi); i++ {
		r.blind[uint32(i)] = true
	}
}

// A keyRange has the fences of a page.
type keyRange struct{ lo, hi string }

// markLacking marks the pages in which the shard's last version is not whole, or was not before an earlier attempt.
func (r *Rebuild) markLacking(head *Version) error {
	s, lacking := r.store, map[keyRange]bool{}
	h, g := newHasher(), s.newGatherer(head)
	defer h.release()
	defer g.Release()
	err := g.each(head.dir.len(), func(i int) int { return i }, rows.Heads, func(i int, items []rows.Item) bool {
		if h.spare = g.page(h.spare[:0], h, i, items); h.check(&s.params, head, i, h.spare) != nil {
			lacking[keyRange{string(head.dir.fence(i)), string(head.dir.fence(i + 1))}] = true
		}
		return true
	})
	s.withHistory(head.shard, func(h *history) {
		maps.Copy(lacking, h.lacking)
		h.lacking = lacking
	})
	for keys := range lacking {
		r.mark([]byte(keys.lo), []byte(keys.hi))
	}
	return err
}

// voidBlind ends the older rows of the blind pages, once it has seen that they are whole without them.
func (r *Rebuild) voidBlind() error {
	if len(r.blind) == 0 {
		return nil
	}
	s, v, h, g := r.store, r.to, newHasher(), r.store.newGatherer(r.to)
	defer h.release()
	defer g.Release()
	pages := slices.Sorted(maps.Keys(r.blind))
	var voids []rows.Void
	var failure error
	err := r.eachSeen(&g, len(pages), func(k int) int { return int(pages[k]) }, rows.Heads, func(k int, stored []rows.Item) bool {
		i := int(pages[k])
		if k == 0 || pages[k-1]+1 < pages[k] {
			voids = append(voids, rows.Void{Lo: v.dir.fence(i), Seq: v.Seq()})
		}
		voids[len(voids)-1].Hi = v.dir.fence(i + 1)
		h.spare = rows.AppendEntries(h.spare[:0], stored)
		failure = h.check(&s.params, v, i, h.spare)
		return failure == nil
	})
	if err = g.explain(errors.Join(err, failure)); err != nil {
		return err
	}
	return s.historyOf(v.shard).set.PutVoids(voids)
}

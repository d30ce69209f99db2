package store

import (
	"crypto/sha256"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// A Known reports whether its maker has hashed a cell with this record, and got this leaf.
// It is asked about the records of one page in order.
type Known func(key []byte, valueHash *[sha256.Size]byte, leaf *page.Hash) bool

var recordLists spare.List[[]page.Record]

// LendPage lends f what PageTree would return for page i of v, and reports true, if memory has that
// page. It hashes only the cells that are not known.
//
// That checks as much. The digest shows every leaf to be right, a known leaf then shows its record to
// be, and the fences between cells follow from the keys. The outer fences do not, so their cells are hashed.
func (s *Store) LendPage(v *Version, i int, known Known, f func(*page.Page, page.Tree)) bool {
	b, h, list := s.cache.shard(v.shard), newHasher(), recordLists.Get()
	defer h.release()
	defer recordLists.Put(list)
	records := (*list)[:0]
	distrust := func(e entries) {
		for ; len(e) > 0; e = e.Rest() {
			if len(records) == 0 || len(e.Rest()) == 0 || !known(e.Key(), e.Row().Hash(), e.Leaf()) {
				e.DropLeaf()
			}
			records = append(records, page.Record{Key: e.Key(), ValueHash: *e.Row().Hash()})
		}
	}
	b.noteRead()
	ok := s.recall(b, h, v, i, distrust)
	if *list = records; ok {
		f(&page.Page{Lo: v.dir.fence(i), Hi: v.dir.fence(i + 1), Records: records}, h.Forest.Tree(0))
	}
	return ok
}

package rows

import (
	"encoding/binary"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
)

// A row holds until the next row of its key, so whoever skips batches must delete the records that went
// meanwhile. It cannot name those in bytes that the disk does not give, and the disk may give them later.

// A Void deletes, in the batch Seq, every record in [Lo, Hi) that has no row of that batch. Like
// a row it is pending in the log, until folds have put the deletions in all the tables of its range.
type Void struct {
	Lo, Hi []byte
	Seq    uint64
	at     seglog.Position
}

// voidMark starts a record's Void. It is the length of a key that no Row has.
const voidMark = "\x00\x00"

// Walk implements codec.Walker.
func (v *Void) Walk(c *codec.C) {
	c.Bytes(&v.Lo)
	c.Bytes(&v.Hi)
	codec.Uint(c, &v.Seq)
}

// PutVoids stores voids durably. The rows of all the records that stay must be durable already.
func (s *Set) PutVoids(voids []Void) error {
	log := s.db.log
	log.Lock()
	defer log.Unlock()
	places, bodies := make([]seglog.Position, len(voids)), make([][]byte, len(voids))
	err := log.Append(func() {
		for i := range voids {
			body := append(make([]byte, recordRowsAt), voidMark...)
			binary.LittleEndian.PutUint64(body, uint64(s.ID))
			bodies[i] = codec.Append(body, &voids[i])
			places[i] = log.Put(bodies[i], 0)
		}
	})
	if err != nil {
		s.db.trimDue.Store(true)
		return err
	}
	for i, body := range bodies {
		s.takeRecord(places[i], body)
	}
	return nil
}

// takeVoid makes pending the Void in a record that ends at a Position. The caller holds mu.
func (s *Set) takeVoid(data []byte, at seglog.Position) {
	v := Void{at: at}
	if codec.Decode(slices.Clone(data), &v) == nil && s.hasten(v) {
		s.voids = append(s.voids, v)
	}
	s.logged = max(s.logged, at+1)
}

// hasten marks as due the parts in which v is pending, and reports whether there are any. The caller holds mu.
func (s *Set) hasten(v Void) (pending bool) {
	for i := s.find(PrefixOf(v.Lo), v.Lo); i < len(s.parts) && page.Below(s.parts[i].key, v.Hi); i++ {
		if p := s.parts[i]; p.awaits(v.at) {
			s.db.markDue(p)
			pending = true
		}
	}
	return pending
}

// wantVoids notes the voids that are pending in clip, which lies in p, up to the batch seq.
func (r *Reader) wantVoids(s *Set, p *part, clip interval, seq uint64) {
	for _, v := range s.voids {
		if v.Seq <= seq && p.awaits(v.at) && page.Below(v.Lo, clip.hi.key) && page.Below(clip.lo.key, v.Hi) {
			r.voids = append(r.voids, Void{Lo: maxKey(v.Lo, clip.lo.key), Hi: page.MinBound(v.Hi, clip.hi.key), Seq: v.Seq})
		}
	}
}

// withDeletions returns items, which are single rows, with the deletions that voids stand for.
// Each comes after any row of its own key and seq, which thus takes its place.
func withDeletions(items []Item, voids []Void) []Item {
	var deletions []Item
	for i := range items {
		for _, v := range voids {
			if row := items[i].Row; row.Seq() < v.Seq && page.Within(row.Key(), v.Lo, v.Hi) {
				c := Change{Record: page.Record{Key: row.Key()}, Seq: v.Seq, Deleted: true}
				deletions = append(deletions, itemOf(c.AppendRow(nil), items[i].prefix, -1, 0))
			}
		}
	}
	slices.SortFunc(deletions, func(a, b Item) int { return compareItems(&a, &b) })
	return merge(nil, items, deletions, compareItems)
}

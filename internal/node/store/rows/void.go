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

// These start a record's Void, and the seq of a Retract. They are lengths of keys that no Row has.
const voidMark, retractMark = "\x00\x00", "\xff\xff"

// Walk implements codec.Walker.
func (v *Void) Walk(c *codec.C) {
	c.Bytes(&v.Lo)
	c.Bytes(&v.Hi)
	codec.Uint(c, &v.Seq)
}

// PutVoids stores voids durably. The rows of all the records that stay must be durable already.
func (s *Set) PutVoids(voids []Void) error {
	bodies := make([][]byte, len(voids))
	for i := range voids {
		bodies[i] = codec.Append(s.startRecord(voidMark), &voids[i])
	}
	return s.putRecords(bodies...)
}

func (s *Set) startRecord(mark string) []byte {
	body := append(make([]byte, recordRowsAt), mark...)
	binary.LittleEndian.PutUint64(body, uint64(s.ID))
	return body
}

// putRecords logs records that have no values, and takes them as a start would.
func (s *Set) putRecords(bodies ...[]byte) error {
	log := s.db.log
	log.Lock()
	defer log.Unlock()
	places := make([]seglog.Position, len(bodies))
	err := log.Append(func() {
		for i, body := range bodies {
			places[i] = log.Put(body, 0)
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
	if codec.Decode(slices.Clone(data), &v) == nil {
		s.addVoid(v)
	}
}

func (s *Set) addVoid(v Void) {
	if s.hasten(v) {
		s.voids = append(s.voids, v)
	}
	s.logged = max(s.logged, v.at+1)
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
		if v.Seq > 0 && v.Seq <= seq && p.awaits(v.at) && page.Below(v.Lo, clip.hi.key) && page.Below(clip.lo.key, v.Hi) {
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

package rows

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
)

// Release b9282241 logged two kinds of record that amend earlier rows. Nothing writes them now. Open applies
// them to the pending rows, which needs no room on the disk, and has compactions make the result permanent.

// These start a void, and the seq of a retraction. They are lengths of keys that no Row has.
const voidTag, retractionTag = "\x00\x00", "\xff\xff"

// A void deletes, in the batch seq, every record in [lo, hi) that has no row of that batch.
type void struct {
	lo, hi []byte
	seq    uint64
	set    *Set
	at     seglog.Position
}

// Walk implements codec.Walker.
func (v *void) Walk(c *codec.C) {
	c.Bytes(&v.lo)
	c.Bytes(&v.hi)
	codec.Uint(c, &v.seq)
}

// takeAmendment reports whether a record that Open has found is an amendment. It
// applies a retraction, and adds a void to those that are applied after the replay.
func (s *Set) takeAmendment(at seglog.Position, body []byte, voids *[]void) bool {
	at, body = at+seglog.Position(len(body)), body[recordRowsAt:]
	if data, ok := bytes.CutPrefix(body, []byte(voidTag)); ok {
		if v := (void{set: s, at: at}); codec.Decode(slices.Clone(data), &v) == nil {
			*voids = append(*voids, v)
		}
	} else if data, ok := bytes.CutPrefix(body, []byte(retractionTag)); ok && len(data) == 8 {
		after := binary.LittleEndian.Uint64(data)
		s.retract(after)
		*voids = slices.DeleteFunc(*voids, func(v void) bool { return v.set == s && v.seq > after })
	} else {
		return false
	}
	s.amendedAt, s.logged = at, max(s.logged, at+1)
	for _, p := range s.parts {
		if p.awaits(at) {
			s.db.markDue(p)
		}
	}
	return true
}

// awaitsAmendment reports whether the log must keep the amendments, since some part is not compacted past them.
func (s *Set) awaitsAmendment() bool {
	return s.amendedAt != 0 && slices.ContainsFunc(s.parts, func(p *part) bool { return p.awaits(s.amendedAt) })
}

// retract takes back the pending rows from after a batch.
func (s *Set) retract(after uint64) {
	for _, p := range s.parts {
		for _, t := range p.spills {
			t.lastSeq = min(t.lastSeq, after)
		}
		old := p.memory
		s.db.pendingMemoryBytes.Add(-old.memoryBytes)
		p.memory = memory{}
		for row := range old.all {
			sizeBytes := int64(row.Size() + row.ValueBytes())
			p.count, p.logBytes = p.count-1, p.logBytes-sizeBytes
			s.db.pendingLogBytes.Add(-sizeBytes)
			if row.Seq() <= after {
				s.take(row[:row.Size()], positionOf(row), 0)
			}
		}
	}
}

// apply makes pending the deletions that v stands for, as if its record had them.
func (v *void) apply() error {
	s, r := v.set, v.set.db.NewReader()
	defer r.Release()
	for i := s.find(PrefixOf(v.lo), v.lo); i < len(s.parts) && page.Below(s.parts[i].key, v.hi); i++ {
		if !s.parts[i].awaits(v.at) {
			continue
		}
		r.Reset()
		r.Want(s, maxKey(v.lo, s.parts[i].key), page.MinBound(v.hi, s.end(i)), v.seq, Heads)
		r.askSpills()
		if err := r.reads.RunAtStart(); err != nil {
			return err
		}
		var deletions []byte
		for _, item := range r.Rows(0) {
			if item.Row.Seq() < v.seq {
				deletions = (&Change{Record: page.Record{Key: item.Row.Key()}, Seq: v.seq, Deleted: true}).AppendRow(deletions)
			}
		}
		s.take(deletions, v.at, 0)
	}
	return nil
}

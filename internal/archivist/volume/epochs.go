package volume

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file holds what a volume has of each epoch beside its rows: its root, its shards and their page lists.

func (v *Volume) epochKey(kind byte, epoch uint64) []byte {
	return binary.BigEndian.AppendUint32([]byte{kind}, v.offset(epoch))
}

func stepPrefix(shard uint32) []byte { return binary.BigEndian.AppendUint32([]byte{stepKind}, shard) }

// upTo returns the bounds of the keys that are prefix and then an epoch, as far as one.
func (v *Volume) upTo(prefix []byte, epoch uint64) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: prefix, UpperBound: binary.BigEndian.AppendUint32(slices.Clone(prefix), v.offset(epoch)+1)}
}

// inForce decodes the last value under prefix as of an epoch.
func (v *Volume) inForce(db *pebble.DB, prefix []byte, epoch uint64, into codec.Walker) error {
	return iterate(db, v.upTo(prefix, epoch), func(it *pebble.Iterator) error {
		if !it.Last() {
			return fmt.Errorf("epoch %d lacks a record of the kind %q", epoch, prefix)
		}
		value, err := it.ValueAndErr()
		return cmp.Or(err, codec.Decode(bytes.Clone(value), into))
	})
}

// A layout is an epoch's shards in key order, with only their numbers and ranges.
type layout []wire.SealedShard

func (l *layout) Walk(c *codec.C) {
	codec.Each(c, (*[]wire.SealedShard)(l), func(c *codec.C, s *wire.SealedShard) {
		codec.Uint(c, &s.Shard)
		c.Bytes(&s.Lo)
		c.Bytes(&s.Hi)
	})
}

// A top is a shard's top opening: an A for each level, and then B.
type top struct {
	shard  uint32
	points []curve.Compressed
}

// tops ascend by shard. An A depends only on the first digits of a shard's number, so each
// leaves out the first points that it shares with the one before.
type tops []top

func (all *tops) Walk(c *codec.C) {
	var before []curve.Compressed
	codec.Each(c, (*[]top)(all), func(c *codec.C, t *top) {
		var same uint8
		for int(same) < min(len(t.points), len(before)) && t.points[same] == before[same] {
			same++
		}
		rest := t.points[same:]
		codec.Uint(c, &t.shard)
		codec.Uint(c, &same)
		codec.Hashes(c, &rest)
		if int(same) > len(before) {
			c.Fail("an opening repeats points that were never stored")
		} else if c.Decoding() {
			t.points = slices.Concat(before[:same], rest)
		}
		before = t.points
	})
}

func (all *tops) find(shard uint32) (at int, found bool) {
	return slices.BinarySearchFunc(*all, shard, func(t top, shard uint32) int { return cmp.Compare(t.shard, shard) })
}

func topsOf(shards []wire.SealedShard) tops {
	all := make(tops, len(shards))
	for i := range shards {
		for _, p := range append(slices.Clone(shards[i].TopA), shards[i].TopB) {
			all[i] = top{shards[i].Shard, append(all[i].points, p.Bytes())}
		}
	}
	slices.SortFunc(all, func(a, b top) int { return cmp.Compare(a.shard, b.shard) })
	return all
}

// A step is a shard's new state in an epoch that changed it. Its edits stay encoded until they are wanted.
type step struct {
	seq   uint64
	data  curve.Compressed
	whole bool   // the edits are the whole list
	edits []byte // none at all if the volume lacks the shard's records
}

func (s *step) Walk(c *codec.C) {
	codec.Uint(c, &s.seq)
	c.Fixed(s.data[:])
	c.Bool(&s.whole)
	c.Bytes(&s.edits)
}

// An edit is a page's entry. It has the page's start only if that is new.
type edit struct {
	slot   uint32
	moves  bool
	lo     []byte
	digest [32]byte
}

type edits []edit

func (all *edits) Walk(c *codec.C) {
	codec.Each(c, (*[]edit)(all), func(c *codec.C, e *edit) {
		head := uint64(e.slot) << 1
		if e.moves {
			head++
		}
		if codec.Uint(c, &head); c.Decoding() {
			e.slot, e.moves = uint32(head>>1), head&1 == 1
		}
		if e.moves {
			c.Bytes(&e.lo)
		}
		c.Fixed(e.digest[:])
	})
}

// SignedRoot returns an epoch's, unchecked.
func (v *Volume) SignedRoot(epoch uint64) (signed []byte, err error) {
	err = v.use(func(db *pebble.DB) error {
		signed, err = getBytes(db, v.epochKey(rootKind, epoch))
		return err
	})
	return signed, err
}

// Layout returns the numbers and ranges of the shards that v has of an epoch, in key order.
func (v *Volume) Layout(epoch uint64) (shards []wire.SealedShard, err error) {
	err = v.use(func(db *pebble.DB) error { return v.inForce(db, []byte{layoutKind}, epoch, (*layout)(&shards)) })
	return shards, err
}

// Fill gives some shards of an epoch's Layout their seq, data and top opening, unchecked. After an error, the first few may have them.
func (v *Volume) Fill(epoch uint64, shards []wire.SealedShard) error {
	return v.use(func(db *pebble.DB) error {
		var all tops
		if err := v.inForce(db, []byte{openingsKind}, epoch, &all); err != nil {
			return err
		}
		for i := range shards {
			s, last := &shards[i], new(step)
			if err := v.inForce(db, stepPrefix(s.Shard), epoch, last); err != nil {
				return err
			}
			at, found := all.find(s.Shard)
			if !found || !fill(v.library.cfg.Params.Shape, s, all[at], last) {
				return fmt.Errorf("shard %d has no top opening at epoch %d", s.Shard, epoch)
			}
		}
		return nil
	})
}

func fill(shape scheme.Shape, s *wire.SealedShard, t top, last *step) bool {
	levels := len(shape.Top)
	points := make([]commitment.Point, levels+2)
	if len(t.points) != levels+1 || !curve.Decompress(points, append(t.points, last.data)) {
		return false
	}
	s.Cut.Seq, s.TopA, s.TopB, s.Data = last.seq, points[:levels], points[levels], points[levels+1]
	return true
}

// Lacks reports whether v is without the records of a shard of an epoch's Layout.
func (v *Volume) Lacks(epoch uint64, shard uint32) (bool, error) {
	if !v.Partial().Has(epoch) {
		return false, nil
	}
	var last step
	err := v.use(func(db *pebble.DB) error { return v.inForce(db, stepPrefix(shard), epoch, &last) })
	return len(last.edits) == 0, err
}

// List returns the pages that a shard of an epoch's Layout had, unchecked against its data. v must not lack the shard.
func (v *Volume) List(epoch uint64, shard *wire.SealedShard) (l *List, err error) {
	err = v.iterate(v.upTo(stepPrefix(shard.Shard), epoch), func(it *pebble.Iterator) error {
		l, err = replay(v.library.cfg.Params.Shape, shard, func(yield func([]byte) bool) {
			for ok := it.Last(); ok && yield(it.Value()); {
				ok = it.Prev()
			}
		})
		return err
	})
	return l, err
}

// replay goes back from the last step to a whole list. Each slot has what the first edit that it meets says.
func replay(shape scheme.Shape, shard *wire.SealedShard, steps iter.Seq[[]byte]) (*List, error) {
	type entry struct {
		wire.PageInfo
		hasDigest, hasLo bool
	}
	var bySlot []entry
	var found edits
	count := 0
	for value := range steps {
		var s step
		if found = found[:0]; cmp.Or(codec.Decode(value, &s), codec.Decode(s.edits, &found)) != nil {
			break
		}
		for i := range found {
			e := &found[i]
			if uint64(e.slot) >= uint64(shape.Slots()) {
				return nil, errBadList
			}
			bySlot = append(bySlot, make([]entry, max(0, int(e.slot)+1-len(bySlot)))...)
			p := &bySlot[e.slot]
			if !p.hasDigest {
				if p.Slot, p.hasDigest = e.slot, true; p.Digest.SetBytesCanonical(e.digest[:]) != nil {
					return nil, errBadList
				}
			}
			if !p.hasLo && e.moves {
				p.Lo, p.hasLo = bytes.Clone(e.lo), true
			}
		}
		if !s.whole {
			count += weightOf(len(found))
			continue
		}
		pages := make([]wire.PageInfo, 0, len(bySlot))
		for i := range bySlot {
			if !bySlot[i].Digest.IsZero() {
				pages = append(pages, bySlot[i].PageInfo)
			}
		}
		l, err := NewList(shape, shard, pages)
		if err == nil {
			l.edits = count
		}
		return l, err
	}
	return nil, errors.New("the steps lead back to no whole page list")
}

// The whole list is stored again after editsPerPage times as many edits as it has pages. A step counts for stepEdits more.
const editsPerPage, stepEdits = 4, 2

func weightOf(edits int) int { return edits + stepEdits }

// stepTo returns the step from older, which may be nil, to l, and l as it is once that is stored.
// A nil l stands for records that are lacked.
func stepTo(shard *wire.SealedShard, older, l *List) (*step, *List) {
	s := &step{seq: shard.Cut.Seq, data: shard.Data.Bytes(), whole: older == nil}
	if l == nil {
		return s, nil
	}
	stored := *l
	var all edits
	if !s.whole {
		for _, e := range l.EditsSince(older) {
			all = append(all, edit{e.Slot, older.moves(e), e.Lo, e.Digest.Bytes()})
		}
		stored.edits = older.edits + weightOf(len(all))
		s.whole = stored.edits > editsPerPage*l.SlotsUsed()
	}
	if s.whole {
		all, stored.edits = all[:0], 0
		for i := range l.SlotsUsed() {
			e := l.PageInfo(i)
			all = append(all, edit{e.Slot, true, e.Lo, e.Digest.Bytes()})
		}
	}
	s.edits = codec.Append(nil, &all)
	return s, &stored
}

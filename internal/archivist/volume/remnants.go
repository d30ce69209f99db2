package volume

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file lets damaged volumes stand in for one sound one. Each record is true of the epoch
// that stored it, so the newest that any of them has left is the one that a sound volume would give.

// Remnants gives all that can be read of what is asked for.
func (v *Volume) Remnants(r *wire.RemnantsRequest) *wire.Remnants {
	reply, size, epoch := new(wire.Remnants), 0, min(r.Epoch, v.Epochs().End-1)
	add := func(offset uint32, key, value []byte, deleted bool) bool {
		const overheadBytes = 16
		if size >= wire.PullBytes {
			reply.Next = key
			return false
		}
		size += overheadBytes + len(key) + len(value)
		reply.List = append(reply.List, wire.Remnant{Epoch: v.first + uint64(offset), Written: wire.Written{Key: key, Value: bytes.Clone(value), Deleted: deleted}})
		return true
	}
	addLast := func(kind byte, key []byte) {
		_ = v.iterate(v.upTo(append([]byte{kind}, key...), epoch), func(it *pebble.Iterator) error {
			if it.Last() {
				add(binary.BigEndian.Uint32(it.Key()[1+len(key):]), key, it.Value(), false)
			}
			return nil
		})
	}
	switch r.Kind {
	case wire.LayoutRemnant:
		addLast(layoutKind, nil)
	case wire.TopsRemnant:
		addLast(openingsKind, nil)
	case wire.StepRemnant:
		for shard := range uint32(v.library.cfg.Params.Shards()) {
			if key := StepKeys(shard).Lo; r.Keys.Has(key) && reply.Next == nil {
				addLast(stepKind, key)
			}
		}
	case wire.RowRemnant:
		epoch, ok := v.lastChecked(epoch, r.Keys)
		if !ok {
			break
		}
		for from := appendRowPrefix(nil, r.Keys.Lo); from != nil && reply.Next == nil; {
			reached := from
			err := v.use(func(db *pebble.DB) error {
				return v.scan(db, r.Keys, 0, epoch, func(s *scan) error {
					s.SeekGE(from)
					for ok := s.settle(); ok; ok = s.next() {
						reached = append(bytes.Clone(s.prefix[:len(s.prefix)-1]), 1)
						if value, err := s.row().value(db); err == nil && !add(s.offset(), s.key(), value, s.row().deleted()) {
							break
						}
					}
					return nil
				})
			})
			if from = nil; err != nil {
				from = v.pastDamage(reached)
			}
		}
	}
	return reply
}

// pastDamage returns a key from which the rows behind the first bad block after from can be read, or nil.
// Pebble does not tell where a block ends, so that is found by halving, to within the length of a row's key.
func (v *Volume) pastDamage(from []byte) []byte {
	if v.iterate(&pebble.IterOptions{LowerBound: from, UpperBound: []byte{rowKind + 1}}, func(it *pebble.Iterator) error {
		for it.First(); it.Valid(); it.Next() {
			from = append(bytes.Clone(it.Key()), 0)
		}
		return nil
	}) == nil {
		return nil
	}
	isPast := func(key []byte) bool {
		return bytes.Compare(key, from) > 0 && v.iterate(nil, func(it *pebble.Iterator) error {
			it.SeekGE(key)
			return nil
		}) == nil
	}
	const spareBytes = 64 // by which the block's last key may be longer than the one before it
	key := bytes.Repeat([]byte{0xff}, len(from)+spareBytes)
	if key[0] = rowKind; !isPast(key) {
		return nil
	}
	for i := 1; i < len(key); i++ {
		key[i] = byte(sort.Search(0xff, func(b int) bool {
			key[i] = byte(b)
			return isPast(key)
		}))
	}
	return key
}

// lastChecked returns epoch, unless v lacks a shard of some keys then. It has kept whatever rows it was
// given for that, so the result is then the last epoch before in which it lacks nothing, if there is one.
func (v *Volume) lastChecked(epoch uint64, keys wire.KeyRange) (_ uint64, ok bool) {
	if layout, err := v.Layout(epoch); err == nil && !slices.ContainsFunc(layout, func(s wire.SealedShard) bool {
		if !keys.Overlaps(s.Lo, s.Hi) {
			return false
		}
		lacks, _ := v.Lacks(epoch, s.Shard)
		return lacks
	}) {
		return epoch, true
	}
	complete := v.Complete().Within(wire.Epochs{End: epoch + 1})
	if len(complete) == 0 {
		return 0, false
	}
	return complete[len(complete)-1].End - 1, true
}

// StepKeys returns the keys under which a shard's steps are asked for.
func StepKeys(shard uint32) wire.KeyRange {
	return wire.KeyRange{Lo: stepPrefix(shard)[1:], Hi: stepPrefix(shard + 1)[1:]}
}

var errTooFew = errors.New("too little is left of the epoch")

// ShardsOf is Layout and Fill for the shards that overlap some keys, from remnants with the newest first.
func ShardsOf(shape scheme.Shape, keys wire.KeyRange, layouts, openings, steps []wire.Remnant) ([]wire.SealedShard, error) {
	topOf, stepOf, ranges := map[uint32]top{}, map[string]*step{}, make([]layout, len(layouts))
	for _, r := range slices.Backward(openings) {
		if all := new(tops); codec.Decode(r.Value, all) == nil {
			for _, t := range *all {
				topOf[t.shard] = t
			}
		}
	}
	for _, r := range slices.Backward(steps) {
		if s := new(step); codec.Decode(r.Value, s) == nil {
			stepOf[string(r.Key)] = s
		}
	}
	for i, r := range layouts {
		if codec.Decode(r.Value, &ranges[i]) != nil {
			ranges[i] = nil
		}
	}
	var shards []wire.SealedShard
	for at := keys.Lo; ; {
		shard, ok := firstCovering(ranges, at)
		last := stepOf[string(StepKeys(shard.Shard).Lo)]
		if !ok || last == nil || !fill(shape, &shard, topOf[shard.Shard], last) {
			return nil, errTooFew
		}
		if shards, at = append(shards, shard), shard.Hi; len(at) == 0 || !page.Below(at, keys.Hi) {
			return shards, nil
		}
	}
}

func firstCovering(layouts []layout, key []byte) (wire.SealedShard, bool) {
	for _, l := range layouts {
		i, starts := slices.BinarySearchFunc(l, key, func(s wire.SealedShard, key []byte) int { return bytes.Compare(s.Lo, key) })
		if !starts {
			i--
		}
		if i >= 0 && l[i].Covers(key) {
			return l[i], true
		}
	}
	return wire.SealedShard{}, false
}

// ListOf is List from remnants. stepsAt returns the shard's as of an epoch, with the newest first.
// older, unless nil, is the shard's list of the epoch before.
func ListOf(shape scheme.Shape, shard *wire.SealedShard, epoch uint64, older *List, stepsAt func(epoch uint64) []wire.Remnant) (*List, error) {
	hasEdits := func(r wire.Remnant) bool {
		var s step
		return codec.Decode(r.Value, &s) == nil && len(s.edits) > 0
	}
	return replay(shape, shard, func(yield func([]byte) bool) {
		for at := epoch; at == epoch || older == nil; {
			all := stepsAt(at)
			i := slices.IndexFunc(all, hasEdits)
			if i < 0 || !yield(all[i].Value) || all[i].Epoch == 0 {
				return
			}
			at = all[i].Epoch - 1
		}
		whole, _ := stepTo(shard, nil, older)
		yield(codec.Append(nil, whole))
	})
}

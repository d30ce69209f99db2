package versions

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"errors"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// This file undoes a flipped bit in a value, for a replica that no peer repairs. A value has no
// checksum but its hash, so each bit is tried in turn.

// mendableBytes bounds that search, which hashes four times the square of the length.
const mendableBytes = 128 << 10

// mendValues checks the values of a committed version, and stores again those that one flipped bit
// has spoiled. It stops at the first that it cannot mend.
func (s *Disk) mendValues(v *Version) error {
	h, g, history := gather.NewHasher(), s.source.Gather(v), s.historyOf(v.Shard())
	defer h.Release()
	defer g.Release()
	return g.EachPage(h, 0, v.Dir().Len(), rows.Values, false, func(_ int, _ entries, items []rows.Item) error {
		var failure error
		err := g.EachValue(items, func(i int, value []byte) bool {
			if row := items[i].Row; !gather.HasHash(value, row.Hash()) {
				failure = s.mendValue(history, row, bytes.Clone(value))
			}
			return failure == nil
		})
		return errors.Join(err, failure)
	})
}

func (s *Disk) mendValue(h *history, row rows.Row, value []byte) error {
	sum, tried := disk.Sum(value), false
	s.viewHistory(shardOf(h.set.ID), func(h *history) { tried = h.unmendable == sum })
	if tried || value == nil || len(value) > mendableBytes || !unflip(value, row.Hash()) {
		s.withHistory(shardOf(h.set.ID), func(h *history) { h.unmendable = sum })
		return gather.ErrBadValue
	}
	return s.putRows(h, []rows.Change{{Record: page.Record{Key: row.Key(), ValueHash: *row.Hash()}, Value: value, Seq: row.Seq()}})
}

// unflip flips the one bit of value that gives it a hash, and reports whether there is one.
func unflip(value []byte, want *[sha256.Size]byte) bool {
	before, trial := sha256.New(), sha256.New()
	var state, got []byte
	for at := range value {
		// The hash of the bytes before this one is not computed again. Neither call can fail.
		state, _ = before.(encoding.BinaryAppender).AppendBinary(state[:0])
		for bit := range 8 {
			_ = trial.(encoding.BinaryUnmarshaler).UnmarshalBinary(state)
			value[at] ^= 1 << bit
			trial.Write(value[at:])
			if got = trial.Sum(got[:0]); bytes.Equal(got, want[:]) {
				return true
			}
			value[at] ^= 1 << bit
		}
		before.Write(value[at : at+1])
	}
	return false
}

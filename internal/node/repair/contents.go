package repair

import (
	"bytes"
	"crypto/sha256"

	"github.com/consensys/gnark-crypto/ecc/bn254/fp"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// This file hands a small shard to the one that absorbs it.

// Contents returns all of a version, unchecked.
func Contents(s *store.Store, v *store.Version) (*wire.Contents, error) {
	if v.Bytes() > wire.MaxMergeBytes {
		return nil, invalid("the shard is too large to be absorbed")
	}
	all := new(wire.Contents)
	var records []wire.WholeRecord
	return all, s.Dump(v, 0, v.SlotsUsed(), func(key, value []byte) {
		records = append(records, wire.WholeRecord{Key: bytes.Clone(key), Value: bytes.Clone(value)})
	}, func() bool {
		p := v.PageInfo(len(all.Pages))
		all.Pages, records = append(all.Pages, wire.WholePage{Slot: p.Slot, Lo: p.Lo, Records: records}), nil
		return true
	})
}

// DataOf returns the commitment that a well-formed merge's pages have in the shard that they come from, or
// zero if one has no slot there. It needs no slice of the opening key, since the base points are hashed.
func DataOf(params scheme.Params, m *wire.Merge) scheme.Point {
	fields := make([][2]fp.Element, len(m.Pages))
	sum := curve.Sum{Points: make([]scheme.Point, len(m.Pages))}
	for i, p := range m.Pages {
		if int64(p.Slot) >= int64(params.Slots()) {
			return scheme.Point{}
		}
		hashed := page.Page{Lo: p.Lo, Hi: m.End(i), Records: make([]page.Record, len(p.Records))}
		for k, r := range p.Records {
			hashed.Records[k] = page.Record{Key: r.Key, ValueHash: sha256.Sum256(r.Value)}
		}
		fields[i], sum.Scalars = params.SlotField(m.From, p.Slot), append(sum.Scalars, page.Digest(params, m.From, p.Slot, &hashed))
	}
	curve.MapToG1(sum.Points, fields)
	var out [1]scheme.Point
	curve.Sums(out[:], []curve.Sum{sum})
	return out[0]
}

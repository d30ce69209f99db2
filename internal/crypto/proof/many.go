package proof

import (
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
)

// MaxManyKeys is the most keys that one proof may be about.
const MaxManyKeys = 1024

// AppendMany appends to dst one proof about all of keys. Each has a run, as
// ParseKey returns it, and all the runs are under one root.
//
// A_i depends only on a position's first i digits, so it is sent with the first
// key under those digits and never again. Nothing is added up: the verifier gets
// every opening whole, and chooses the weights itself (condition 5).
func AppendMany(dst []byte, shape scheme.Shape, keys [][]byte, runs []Run) []byte {
	return codec.Append(dst, walkMany(shape, keys, runs))
}

// ParseMany parses a proof about keys, and returns for each what ParseKey would.
func ParseMany(data []byte, shape scheme.Shape, keys [][]byte) ([]Run, error) {
	runs := make([]Run, min(len(keys), MaxManyKeys))
	if err := decode(data, walkMany(shape, keys, runs)); err != nil {
		return nil, err
	}
	return runs, nil
}

func walkMany(shape scheme.Shape, keys [][]byte, runs []Run) codec.Func {
	return func(c *codec.C) {
		c.Version(formatMany)
		if len(keys) == 0 || len(keys) > MaxManyKeys {
			c.Fail("a proof is about too few or too many keys")
			return
		}
		seen := firstRuns{}
		for i, key := range keys {
			r := &runs[i]
			if r.walkPosition(c, shape); c.Decoding() {
				r.Cells, r.Opening.A = make([]Cell, 1), make([]Point, shape.Levels())
			}
			r.walkUnseen(c, c, shape, seen, key)
			c.Bool(&r.Cells[0].HasValue)
			r.walkCell(c, key)
		}
	}
}

// A digitPrefix names the first digits of a position by the number that they spell.
type digitPrefix struct {
	digits int
	number uint64
}

// firstRuns holds, for each prefix met so far in a proof, the run that sent its part.
type firstRuns map[digitPrefix]*Run

// walkUnseen walks the parts of r's deed with c, and of its opening with points, that no earlier run has sent.
func (r *Run) walkUnseen(c, points *codec.C, shape scheme.Shape, seen firstRuns, key []byte) {
	radices := shape.Radices()
	position, below := uint64(r.Shard)*uint64(shape.Slots())+uint64(r.Slot), uint64(shape.Shards())*uint64(shape.Slots())
	for i, radix := range radices {
		below /= uint64(radix)
		prefix, lastTop, last := digitPrefix{i + 1, position / below}, i+1 == len(shape.Top), i+1 == len(radices)
		first := seen[prefix]
		switch {
		case first == nil:
			seen[prefix] = r
			if points.Fixed(r.Opening.A[i][:]); lastTop {
				walkNear(c, &r.DeedLo, key)
				walkNear(c, &r.DeedHi, key)
			} else if last {
				points.Fixed(r.Opening.B[:])
			}
		case c.Decoding():
			if r.Opening.A[i] = first.Opening.A[i]; lastTop {
				r.DeedLo, r.DeedHi = first.DeedLo, first.DeedHi
			} else if last {
				r.Opening.B = first.Opening.B
			}
		}
	}
}

// Join returns one proof about keys, made of a record or absence proof for each.
// They must come from one node, whose openings agree wherever they can.
func Join(shape scheme.Shape, keys, proofs [][]byte) ([]byte, error) {
	runs := make([]Run, len(keys))
	size := 0
	for i, key := range keys {
		r, err := ParseKey(proofs[i], shape, key)
		if err != nil {
			return nil, err
		}
		runs[i], size = *r, size+len(proofs[i])+1
	}
	return AppendMany(make([]byte, 0, size), shape, keys, runs), nil
}

package proof

import (
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
)

// A Packed is a proof about many keys in the form that a slow link carries best. No verifier
// takes it: the reader first makes the ordinary proof from it, as docs/http-api.md says.
//
// Like bytes stand together, so that a general compressor finds what the fields and the values have
// to spare. A hash is left out if it has been sent, or follows from the other cells of its page.
type Packed struct {
	Fields []byte // positions, fences and counts
	Values []byte
	Random []byte // points and hashes, which nothing compresses
}

// Walk implements codec.Walker.
func (p *Packed) Walk(c *codec.C) {
	c.Version(formatPacked)
	c.Bytes(&p.Fields)
	c.Bytes(&p.Values)
	c.Bytes(&p.Random)
}

// Pack packs the proof that AppendMany makes of the same arguments. Runs that contradict each
// other give one that does not verify, or else the first run's word counts.
func Pack(shape scheme.Shape, keys [][]byte, runs []Run) *Packed {
	var p Packed
	seen, known := firstRuns{}, make(map[subtree]bool, 16*len(runs))
	p.Fields = codec.Append(nil, codec.Func(func(fields *codec.C) {
		p.Random = codec.Append(nil, codec.Func(func(random *codec.C) {
			for i, key := range keys {
				r, cell := &runs[i], &runs[i].Cells[0]
				r.walkPosition(fields, shape)
				r.walkUnseen(fields, random, shape, seen, key)
				fields.Bool(&cell.HasValue)
				walkNear(fields, &cell.Lo, key)
				walkNear(fields, &cell.Hi, key)
				codec.Uint(fields, &r.PageCells)
				if codec.Uint(fields, &r.First); !cell.HasValue {
					walkNear(fields, &cell.Key, key)
					random.Fixed(cell.ValueHash[:])
				}
				r.markAncestors(known)
			}
			for i := range runs {
				runs[i].walkUnknown(random, known)
			}
		}))
	}))
	p.Values = codec.Append(nil, codec.Func(func(values *codec.C) {
		for i := range runs {
			if cell := &runs[i].Cells[0]; cell.HasValue {
				values.Bytes(&cell.Value)
			}
		}
	}))
	return &p
}

// A subtree is the cells [from, to) of a page.
type subtree struct{ shard, slot, cells, from, to uint32 }

func (r *Run) subtree(from, to int) subtree {
	return subtree{r.Shard, r.Slot, r.PageCells, uint32(from), uint32(to)}
}

// markAncestors notes the subtrees that hold r's one cell, whose hashes the reader can compute.
func (r *Run) markAncestors(known map[subtree]bool) {
	for from, to := 0, int(r.PageCells); to-from > 1; known[r.subtree(from, to)] = true {
		if mid := page.Middle(from, to); int(r.First) < mid {
			to = mid
		} else {
			from = mid
		}
	}
}

// walkUnknown walks the hashes of r's path that the reader has no other way to know.
func (r *Run) walkUnknown(c *codec.C, known map[subtree]bool) {
	path := r.Path
	r.outside(0, int(r.PageCells), func(from, to int) {
		if at := r.subtree(from, to); !known[at] {
			known[at] = true
			c.Fixed(path[0][:])
		}
		path = path[1:]
	})
}

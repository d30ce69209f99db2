package commitment

import (
	"hash/crc32"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/curve"
)

// This file keeps an old state of a large shard in half the memory. A packed version is a
// coarse one that still has the terms of its families, compressed. A reader takes the square
// roots of one group's, which costs a fortieth of making them from the values.

// A packedGroup holds the terms of the families that share a parent, in the layout that split reads.
type packedGroup struct {
	points []curve.Compressed
	// A compressed point with a flipped bit may be another point, so the curve is no checksum here.
	sum uint32
}

const packedGroupBytes = 32

func (g *packedGroup) checksum() (sum uint32) {
	for i := range g.points {
		sum = crc32.Update(sum, crc32.IEEETable, g.points[i][:])
	}
	return sum
}

// packed returns v as a packed version, or nil if it cannot be made coarse. It returns a
// merely coarse one if a term is unchecked or damaged, since compressing would hide that.
func (v *version) packed(c *Checker) *version {
	if v.isCoarse(c) {
		return nil
	}
	coarse, families := v.coarsened(c), v.level(c, c.familyDepth())
	if coarse == nil || !coarse.checked.Load() || !onCurve(families.u...) || !onCurve(families.p...) {
		return coarse
	}
	radix := c.lower[c.familyDepth()-1].radix
	points := make([]curve.Compressed, 0, 2*len(families.u))
	coarse.groups = make([]packedGroup, ceilDiv(len(families.u), radix))
	for i := range coarse.groups {
		g, t, start := &coarse.groups[i], families.siblings(i*radix, radix), len(points)
		for _, half := range [...][]Point{t.u, t.p} {
			for k := range half {
				points = append(points, half[k].Bytes())
			}
		}
		g.points = slices.Clip(points[start:])
		g.sum = g.checksum()
	}
	return coarse
}

// unpack returns the terms of g, or none if they are damaged.
func (g *packedGroup) unpack() terms {
	points := make([]Point, len(g.points))
	if g.checksum() != g.sum || !curve.Decompress(points, g.points) {
		return terms{}
	}
	return split(points)
}

// upperBytes returns the memory that v's terms above the slots take.
func (v *version) upperBytes() int {
	bytes := len(v.upper) * pointBytes
	if v.replaced != nil {
		bytes += len(v.replaced.numbers) * replacedFamilyBytes
	}
	for i := range v.groups {
		bytes += packedGroupBytes + len(v.groups[i].points)*len(curve.Compressed{})
	}
	return bytes
}

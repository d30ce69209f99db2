//go:build !purego

package curve

import (
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bn254/fp"

	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// A projective is eight points (x/z, y/z). Their formulas are complete, which a
// chain needs: when a row has few points, its registers are often equal.
type projective [3]vector

// A pass of a few rows repeats them in the idle lanes, which then take other products of each formula.
var passKinds = [...]struct {
	rows   int
	double func(z *projective)
	add    func(z, x *projective)
}{{lanes / 4, doubleByQuarters, addByQuarters}, {lanes / 2, doubleByHalves, addByHalves}, {lanes, doubleProjective, addProjective}}

func (k *vectorKernel) applyStencil(out []Jacobian, s *Stencil, rows []Row) {
	registers := &k.scratch.registers
	// Rows in one pass pay for the longest reach among them, and for the most differences.
	k.rowOrder = k.rowOrder[:0]
	for i := range rows {
		k.rowOrder = append(k.rowOrder, uint64(MaxReach-rows[i].reach())<<32|uint64(i))
	}
	slices.Sort(k.rowOrder)
	for places := range slices.Chunk(k.rowOrder, lanes) {
		var group [lanes]Row
		for i, place := range places {
			group[i] = rows[uint32(place)]
		}
		kind := &passKinds[min((len(places)-1)/2, len(passKinds)-1)]
		reach := group[0].reach()
		c := s.chain(reach)
		prefetch.Slice(c.steps) // Between two reads, other work has emptied the processor's cache.
		k.loadRows(group[:kind.rows], reach, kind.add)
		for _, step := range c.steps {
			switch to, from := &registers[step.to], &registers[step.from]; step.op {
			case opCopy:
				*to = *from
			case opNegate:
				negateProjective(to)
			case opDouble:
				kind.double(to)
			case opAdd:
				kind.add(to, from)
			}
		}
		var xyz [3][lanes]fp.Element
		storeProjective(&xyz, &registers[c.result])
		for i, place := range places {
			p := &out[uint32(place)]
			p.Z = xyz[2][i]
			p.X.Mul(&xyz[0][i], &p.Z)
			p.Y.Square(&p.Z).Mul(&p.Y, &xyz[1][i])
		}
	}
}

// loadRows puts the differences of some rows in the registers, repeated to fill the lanes.
func (k *vectorKernel) loadRows(rows []Row, reach int, add func(z, x *projective)) {
	var starts [lanes]int
	k.rowPoints = append(k.rowPoints[:0], Point{})
	for i, row := range rows {
		starts[i] = len(k.rowPoints)
		k.rowPoints = append(k.rowPoints, row.Points...)
	}
	registers := &k.scratch.registers
	for d := 1; d <= reach; d++ {
		var first, second [lanes]ref
		for i, row := range rows {
			if at := row.Centre - d; at >= 0 && at < len(row.Points) {
				first[i] = refTo(starts[i]+at) | negated
			}
			if at := row.Centre + d; at < len(row.Points) {
				first[i], second[i] = refTo(starts[i]+at), first[i]
			}
		}
		for i := len(rows); i < lanes; i++ {
			first[i], second[i] = first[i-len(rows)], second[i-len(rows)]
		}
		loadProjective(&registers[d-1], &k.rowPoints[0], &first)
		if second != [lanes]ref{} {
			loadProjective(&registers[d], &k.rowPoints[0], &second)
			add(&registers[d-1], &registers[d])
		}
	}
}

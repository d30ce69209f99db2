package main

import (
	"fmt"
	"math/big"
)

// The library's words, read with R for their factor, are x/16 and y/16. Shifted by these bits they are
// (x/4, y/8), a point of an isomorphic curve. Chords and tangents are the same there, so
// no multiplication is needed on the way in or out.
const gatherXBits, gatherYBits = 2, 1

const placeBytes = 4

// locate leaves a place's block in AX, and its low half in R10.
func locate(blocks, place address) string {
	return fmt.Sprintf("MOVWLZX %s, AX; MOVQ %s(AX*8), AX; MOVWLZX %s, R10", place.plus(2), blocks, place)
}

func fetchPlaces(p *program) {
	for i := range 2 * lanes {
		text := locate(param(0), param(1).plus(i*placeBytes)) + "; PREFETCHT0 (AX)(R10*8)"
		p.code = append(p.code, &instruction{text: text, unit: memory, latency: 1})
	}
}

// gathered returns the points of eight places. present is zero in the lanes with the identity.
func (p *program) gathered(blocks, places address) (x, y *element, present *value) {
	points := make([]*value, lanes)
	for i := range points {
		text := locate(blocks, places.plus(i*placeBytes)) + "; ANDL $-8, R10; VMOVDQU64 (AX)(R10*8), {r}"
		points[i] = p.emit(instruction{text: text, unit: memory, latency: 18})
	}
	words := p.transpose(points)
	units := p.emit(instruction{text: fmt.Sprintf("VPMOVZXDQ %s, {r}", places), unit: memory, latency: 8})
	y, negate := p.unpack(words[4:], gatherYBits), p.anyBits(units, p.constant(1))
	offset := p.integer(multipleOfModulus(int(y.bound)), y.bound)
	signed := eachLimb(func(i int) *value {
		return p.emit(instruction{
			text: "VPSUBQ {r}, {2}, {1}, {r}", args: []*value{y.limb[i], negate, offset.limb[i]}, latency: 2, inPlace: true,
		})
	})
	return p.rotated(p.unpack(words[:4], 0), units), newElement(signed, y.bound, 2), p.union(words[:4])
}

func gatherRow(p *program) {
	x, y, _ := p.gathered(param(1), param(2))
	p.storeRow(param(0), x, y)
}

func beginGathered(p *program) {
	x1, y1, first := p.gathered(param(3), param(4))
	x2, y2, second := p.gathered(param(3), param(4).plus(lanes*placeBytes))
	p.beginSum(x1, y1, x2, y2, first, second)
}

// rotated returns x times 2^gatherXBits and each lane's power of β. Each limb has a constant of its own,
// already reduced, so the sum of their products needs one step of a reduction and not five.
func (p *program) rotated(x *element, units *value) *element {
	var t product
	for i, limb := range x.limb {
		var tables [limbs][lanes]uint64
		for code := range 6 {
			k := new(big.Int).Exp(cubeRoot, big.NewInt(int64(code/2)), nil)
			for j, word := range limbsOf(k.Lsh(k, uint(gatherXBits+(i+1)*limbBits)).Mod(k, modulus)) {
				tables[j][code] = word
			}
		}
		for j := range tables {
			p.accumulate(&t, j, limb, p.lookUp(units, tables[j]))
		}
	}
	p.montgomeryStep(&t, 0)
	// The top limb is small, and the step adds less than the modulus.
	return p.nearlyReduced(newElement([limbs]*value(t.column[1:]), limbs+0.1, 2*limbs+3))
}

func storeGathered(p *program) {
	x, y := p.loadRow(param(1))
	p.storePoints(param(0), p.pack(p.halved(x, gatherXBits)), p.pack(p.halved(y, gatherYBits)))
}

// halved returns x/2^bits, for one or two bits. The modulus is -1 modulo 4.
func (p *program) halved(x *element, bits int) *element {
	low := p.constant(1<<bits - 1)
	whole := p.digits(p.plus(x, newElement(p.timesModulus(p.and(x.limb[0], low)), float64(int(1)<<bits-1), 1)))
	limb := eachLimb(func(i int) *value {
		if i == limbs-1 {
			return p.shift("VPSRLQ", whole[i], bits)
		}
		return p.and(p.shiftPair(p.shift("VPSLLQ", whole[i], 64-limbBits), whole[i+1], 64-limbBits+bits), p.constant(limbMask))
	})
	return newElement(limb, 1+(x.bound-1)/float64(int(1)<<bits), 1)
}

var residueParams = []string{"z *residueRows", "weights *weightRow", "c *carries"}

// residues follows plainKernel.recode.
func residues(bits int) func(*program) {
	const halfBits = 127
	return func(p *program) {
		var a, b *value
		for position := range (halfBits+2)/bits + 1 {
			a, b = p.withPiece(a, b, position*bits)
			x, y := p.and(a, p.constant(1<<bits-1)), p.and(b, p.constant(1<<bits-1))
			p.store("VPMOVQW {0}", param(0).plus(position*lanes*2), p.or(x, p.shift("VPSLLQ", y, bits)))
			next := func(rest *value, table address) *value {
				word := p.emit(instruction{
					text: "VPERMI2D {2}, {1}, {r}", args: []*value{y, p.load(table), p.load(table.plus(vectorBytes))},
					unit: shifter, latency: 5, inPlace: true,
				})
				return p.add(p.shift("VPSRAQ", rest, bits), p.and(p.shuffle("VPSRLVQ", word, x), p.constant(1)))
			}
			a, b = next(a, param(2)), next(b, param(2).plus(2*vectorBytes))
			p.nextStage()
		}
	}
}

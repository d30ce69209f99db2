package main

import (
	"fmt"
	"math/big"
)

// rowKernels work on rows: eight affine points that stay in the multiplier's form from
// one addition to the next. Their types are declared in ../rows_amd64.go.
var rowKernels = []kernel{
	{"loadRow", []string{"z *row", "points *[lanes]Point"}, "sets z to the points.", loadRow},
	{"timesUnit", []string{"z *row", "x *row", "u *row"}, "sets z to x times the unit whose factors are in u.", timesUnit},
	{"storeMultiples", []string{"z *multiples", "x *row"}, "stores the coordinates of x times each unit.", storeMultiples},
	{"recodeRow", []string{"z *codeRows", "weights *weightRow", "t *digitTables"}, "writes eight weights in base 8.", recode(3, maxHeight)},
	{"recodeCombRow", []string{"z *codeRows", "weights *weightRow", "t *digitTables"}, "writes eight weights in base 4.", recode(2, combDigitCount)},
	{"selectRow", []string{"z *row", "t *selection", "codes *[lanes]code"}, "sets each lane to the point that its code names.", selectRow},
	{
		"beginRows", []string{"c *rowChord", "product *vector", "z *row", "x *row", "y *row"},
		"begins to set z, which may be x, to x + y. It leaves x in the lanes\n// whose points may be equal or opposite.", beginRows,
	},
	{
		"finishRows", []string{"c *[2]rowChord", "inverse *vector", "z0 *row", "z1 *row"},
		"completes two rows. Given the inverse of the product after c, it leaves that of the\n// product before c.", finishRows,
	},
	{
		"gatherRow", []string{"z *row", "blocks **Point", "places *[lanes]place"},
		"sets z to the points that places name, moved to an isomorphic curve.", gatherRow,
	},
	{
		"beginGathered", []string{"c *rowChord", "product *vector", "z *row", "blocks **Point", "places *[2 * lanes]place"},
		"is beginRows for two rows that it gathers.", beginGathered,
	},
	{"fetchPlaces", []string{"blocks **Point", "places *[2 * lanes]place"}, "brings points into the processor's cache.", fetchPlaces},
	{"storeGathered", []string{"points *[lanes]Point", "x *row"}, "moves the points of x back from gatherRow's curve.", storeGathered},
	{"residuesOf8", residueParams, "writes eight weights in base 8.", residues(3)},
	{"residuesOf16", residueParams, "writes eight weights in base 16.", residues(4)},
	{"residuesOf32", residueParams, "writes eight weights in base 32.", residues(5)},
	{"addRow", []string{"acc *accumulator", "x *row"}, "is addLanes for the points of a row.", addRow},
}

const (
	// The bounds of a row's coordinates. That of y allows for its negation.
	rowXBound, rowYBound = 1.1, 2
	rowRunBound          = rowXBound + 2
	rowRunsBound         = 5.4 // of a product of runs, and its inverse

	// These follow ../rows_amd64.go.
	maxHeight, codeBytes = 44, 4
	combDigitCount       = 54
	pieceBits            = 60
	rowChordBytes        = 2*elementBytes + vectorBytes
	packedBytes          = 32
)

// cubeRoot is β, which multiplies x when ω multiplies a point.
var cubeRoot, _ = new(big.Int).SetString("2203960485148121921418603742825762020974279258880205651966", 10)

func (p *program) beta() *element { return p.residue(new(big.Int).Lsh(cubeRoot, 260)) }

func (p *program) loadRow(a address) (x, y *element) {
	return p.loadElement(a, rowXBound), p.loadElement(a.plus(elementBytes), rowYBound)
}

func (p *program) storeRow(a address, x, y *element) {
	p.storeElement(a, x, rowXBound)
	p.storeElement(a.plus(elementBytes), y, rowYBound)
}

// presence is zero in the lanes that hold the identity, whose x has no bit set.
func (p *program) presence(x *element) *value {
	return p.or3(p.or3(x.limb[0], x.limb[1], x.limb[2]), x.limb[3], x.limb[4])
}

func loadRow(p *program) {
	rows := make([]*value, lanes)
	for i := range rows {
		rows[i] = p.load(param(1).plus(i * vectorBytes))
	}
	words, scale := p.transpose(rows), p.residue(powerOfTwo(260+libraryShift))
	p.storeRow(param(0), p.times(p.unpack(words[:4], 0), scale), p.times(p.unpack(words[4:], 0), scale))
}

func timesUnit(p *program) {
	x, y := p.loadRow(param(1))
	negate := p.load(param(2).plus(elementBytes))
	p.storeRow(param(0), p.times(x, p.loadElement(param(2), 1)), p.choose(p.anyBits(negate, negate), p.negated(y), y))
}

func storeMultiples(p *program) {
	x, y := p.loadRow(param(1))
	once := p.times(x, p.beta())
	twice := p.nearlyReduced(p.negated(p.plus(x, once))) // 1 + β + β² = 0.
	for i, e := range []*element{x, once, twice, y, p.negated(y)} {
		w := p.words(p.digits(e))
		at := param(0).plus(i * lanes * packedBytes)
		// Each store has two lanes: see packedAt.
		for parity, unpack := range []string{"VPUNPCKLQDQ", "VPUNPCKHQDQ"} {
			low, high := p.shuffle(unpack, w[0], w[1]), p.shuffle(unpack, w[2], w[3])
			for half, pick := range []string{"VSHUFI64X2 $0x44,", "VSHUFI64X2 $0xee,"} {
				both := p.shuffle(pick, low, high)
				p.storeVector(at.plus((2*parity+half)*vectorBytes), p.shuffle("VSHUFI64X2 $0xd8,", both, both))
			}
		}
	}
}

// packedAt returns where storeMultiples puts a lane among the eight of one coordinate.
func packedAt(lane int) int { return (lane%2*4 + lane/2) * packedBytes }

func recode(bits, count int) func(*program) {
	return func(p *program) { recodeRow(p, bits, count) }
}

func recodeRow(p *program, bits, count int) {
	mask := p.constant(1<<bits - 1)
	var a, b *value
	for position := range count {
		a, b = p.withPiece(a, b, position*bits)
		// The other bytes of a lane look up the residue 0, which has 0 in every table.
		residue := p.or(p.and(a, mask), p.shift("VPSLLQ", p.and(b, mask), bits))
		look := func(table int) *value { return p.shuffle("VPERMB", residue, p.load(param(2).plus(table*vectorBytes))) }
		a, b = p.add(p.shift("VPSRAQ", a, bits), look(0)), p.add(p.shift("VPSRAQ", b, bits), look(1))
		// An offset is a number of packedLanes, which have 2^8 bytes.
		p.store("VPMOVQD {0}", param(0).plus(position*lanes*codeBytes), p.or(p.shift("VPSLLQ", look(2), 8), p.shift("VPSLLQ", look(3), 16+8)))
	}
}

// withPiece adds to the rest of some weights their piece that starts at the given bit, if one does.
func (p *program) withPiece(a, b *value, bit int) (_, _ *value) {
	switch at := param(1).plus(bit / pieceBits * 2 * vectorBytes); {
	case bit == 0:
		return p.load(at), p.load(at.plus(vectorBytes))
	case bit%pieceBits == 0:
		return p.add(a, p.load(at)), p.add(b, p.load(at.plus(vectorBytes)))
	}
	return a, b
}

func selectRow(p *program) {
	for coordinate, bound := range []float64{rowXBound, rowYBound} {
		fetch := func(lane int) (text, from string) {
			return fmt.Sprintf("MOVWLZX %s, AX", param(2).plus(lane*codeBytes+2*coordinate)), param(1).plus(packedAt(lane)).String() + "(AX*1)"
		}
		var two [4]*value
		for i := range two {
			lane := i%2 + i/2*4
			first, low := fetch(lane)
			second, high := fetch(lane + 2)
			text := fmt.Sprintf("%s; VMOVDQU64 %s, {yr}; %s; VINSERTI64X4 $1, %s, {r}, {r}", first, low, second, high)
			two[i] = p.emit(instruction{text: text, unit: memory, latency: 9})
		}
		words := make([]*value, 4)
		for parity, unpack := range []string{"VPUNPCKLQDQ", "VPUNPCKHQDQ"} {
			low, high := p.shuffle(unpack, two[0], two[1]), p.shuffle(unpack, two[2], two[3])
			words[parity], words[parity+2] = p.shuffle("VSHUFI64X2 $0x88,", low, high), p.shuffle("VSHUFI64X2 $0xdd,", low, high)
		}
		p.storeElement(param(0).plus(coordinate*elementBytes), p.unpack(words, 0), bound)
	}
}

// The fields of a rowChord.
var rowRunAt, rowRiseAt, rowOrdinaryAt = param(0), param(0).plus(elementBytes), param(0).plus(2 * elementBytes)

// beginRows is beginChords for rows. A lane with the identity on either side is finished here.
// If z is x, only such lanes change, and what is then read from them is not used.
func beginRows(p *program) {
	x1, y1 := p.loadRow(param(3))
	x2, y2 := p.loadRow(param(4))
	p.beginSum(x1, y1, x2, y2, p.presence(x1), p.presence(x2))
}

func (p *program) beginSum(x1, y1, x2, y2 *element, first, second *value) {
	hasFirst := p.anyBits(first, first)
	both := p.anyBitsAmong(hasFirst, second, second)
	p.storeRow(param(2), p.choose(hasFirst, x1, x2), p.choose(hasFirst, y1, y2))

	// The lowest limb tells whether the run may be a small multiple of the modulus.
	run, inverse := p.minus(x2, x1), new(big.Int).ModInverse(modulus, powerOfTwo(limbBits)).Uint64()
	quotient := p.multiplyAdd("L", nil, run.limb[0], p.constant(inverse))
	ordinary := p.anyBitsAmong(both, quotient, p.constant(limbMask&^3))
	p.store("KMOVB {0}", rowOrdinaryAt, ordinary)
	p.store("KMOVB {0}", rowOrdinaryAt.plus(1), both)

	product, run := p.loadElement(param(1), rowRunsBound), p.choose(ordinary, run, p.one())
	product, rise := p.timesBoth(product, run, p.minus(y2, y1))
	p.storeElement(param(1), product, rowRunsBound)
	p.storeElement(rowRunAt, run, rowRunBound)
	p.storeFactor(rowRiseAt, rise, rowRunsBound)
}

// finishRows takes two additions, since one is a chain of three products that leaves the multipliers idle.
func finishRows(p *program) {
	inverse := p.loadElement(param(1), rowRunsBound)
	for half := 1; half >= 0; half-- {
		chord, z := half*rowChordBytes, param(2+half)
		x1, y1 := p.loadRow(z)
		run := p.loadElement(rowRunAt.plus(chord), rowRunBound)
		var slope *element
		inverse, slope = p.timesBoth(inverse, run, p.loadElement(rowRiseAt.plus(chord), rowRunsBound))
		x3 := p.normal(p.nearlyReduced(p.minus(p.squared(slope), p.plus(p.plus(x1, x1), run))))
		y3 := p.normal(p.nearlyReduced(p.minus(p.times(slope, p.minus(x1, x3)), y1)))
		ordinary := p.emitMask(instruction{text: fmt.Sprintf("KMOVB %s, {r}", rowOrdinaryAt.plus(chord)), unit: memory, latency: 6})
		for i := range limbs {
			p.store("VMOVDQU64 {0}, {1}", z.plus(i*vectorBytes), x3.limb[i], ordinary)
			p.store("VMOVDQU64 {0}, {1}", z.plus(elementBytes+i*vectorBytes), y3.limb[i], ordinary)
		}
	}
	p.storeElement(param(1), inverse, rowRunsBound)
}

func addRow(p *program) {
	p.addToAccumulator(func() (x, y *element, present *value) {
		x, y = p.loadRow(param(1))
		return x, y, p.presence(x)
	})
}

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
		"begins to set z, which may be x, to x + y. Equal or opposite points make\n// their lane of product zero.", beginRows,
	},
	{
		"finishRows", []string{"c *[2]rowChord", "inverse *vector", "z0 *row", "z1 *row"},
		"completes two rows. Given the inverse of the product after c, it leaves that of the\n// product before c.", finishRows,
	},
	{
		"transposeLimbs", []string{"base *[lanes]uint64", "offsets *[lanes]uintptr"},
		"transposes the eight limbs that lie so many bytes after base.", transposeLimbs,
	},
	{"addRow", []string{"acc *accumulator", "x *row"}, "is addLanes for the points of a row.", addRow},
}

const (
	// The bounds of a row's coordinates. That of y allows for its negation.
	rowXBound, rowYBound = 1.1, 2
	rowRunBound          = rowXBound + 2

	// These follow ../rows_amd64.go.
	maxHeight, codeBytes = 44, 4
	combDigitCount       = 54
	pieceBits            = 60
	rowChordBytes        = 2*elementBytes + vectorBytes
	packedBytes          = 32
)

// beta multiplies x when ω multiplies a point.
func (p *program) beta() *element {
	beta, _ := new(big.Int).SetString("2203960485148121921418603742825762020974279258880205651966", 10)
	return p.residue(beta.Lsh(beta, 260))
}

func (p *program) loadRow(a address) (x, y *element) {
	return p.loadElement(a, rowXBound), p.loadElement(a.plus(elementBytes), rowYBound)
}

func (p *program) storeRow(a address, x, y *element) {
	p.storeElement(a, x, rowXBound)
	p.storeElement(a.plus(elementBytes), y, rowYBound)
}

// presence is zero in the lanes that hold the identity, whose x has no bit set.
func (p *program) presence(x *element) *value { return p.or(p.union(x.limb[:4]), x.limb[4]) }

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
	pieceDigits, mask := pieceBits/bits, p.constant(1<<bits-1)
	var a, b *value
	for position := range count {
		if at := param(1).plus(position / pieceDigits * 2 * vectorBytes); position == 0 {
			a, b = p.load(at), p.load(at.plus(vectorBytes))
		} else if position%pieceDigits == 0 {
			a, b = p.add(a, p.load(at)), p.add(b, p.load(at.plus(vectorBytes)))
		}
		// The other bytes of a lane look up the residue 0, which has 0 in every table.
		residue := p.or(p.and(a, mask), p.shift("VPSLLQ", p.and(b, mask), bits))
		look := func(table int) *value { return p.shuffle("VPERMB", residue, p.load(param(2).plus(table*vectorBytes))) }
		a, b = p.add(p.shift("VPSRAQ", a, bits), look(0)), p.add(p.shift("VPSRAQ", b, bits), look(1))
		// An offset is a number of packedLanes, which have 2^8 bytes.
		p.store("VPMOVQD {0}", param(0).plus(position*lanes*codeBytes), p.or(p.shift("VPSLLQ", look(2), 8), p.shift("VPSLLQ", look(3), 16+8)))
	}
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
var rowRunAt, rowRiseAt, rowBothAt = param(0), param(0).plus(elementBytes), param(0).plus(2 * elementBytes)

// beginRows is beginChords for rows. A lane with the identity on either side is finished here.
// If z is x, only such lanes change, and what is then read from them is not used.
func beginRows(p *program) {
	x1, y1 := p.loadRow(param(3))
	x2, y2 := p.loadRow(param(4))
	first := p.presence(x1)
	least := p.binary("VPMINUQ", true, first, p.presence(x2))
	both, hasFirst := p.anyBits(least, least), p.anyBits(first, first)
	p.storeRow(param(2), p.choose(hasFirst, x1, x2), p.choose(hasFirst, y1, y2))
	p.store("KMOVB {0}", rowBothAt, both)

	product, run := p.loadElement(param(1), productBound), p.choose(both, p.minus(x2, x1), p.one())
	p.storeFactor(param(1), p.times(product, run), productBound)
	p.storeElement(rowRunAt, run, rowRunBound)
	p.storeFactor(rowRiseAt, p.times(product, p.minus(y2, y1)), productBound)
}

// finishRows takes two additions, since one is a chain of three products that leaves the multipliers idle.
func finishRows(p *program) {
	inverse := p.loadElement(param(1), productBound)
	for half := 1; half >= 0; half-- {
		chord, z := half*rowChordBytes, param(2+half)
		x1, y1 := p.loadRow(z)
		run := p.loadElement(rowRunAt.plus(chord), rowRunBound)
		slope := p.times(inverse, p.loadElement(rowRiseAt.plus(chord), productBound))
		inverse = p.times(inverse, run)
		x3 := p.normal(p.nearlyReduced(p.minus(p.squared(slope), p.plus(p.plus(x1, x1), run))))
		y3 := p.normal(p.nearlyReduced(p.minus(p.times(slope, p.minus(x1, x3)), y1)))
		both := p.emitMask(instruction{text: fmt.Sprintf("KMOVB %s, {r}", rowBothAt.plus(chord)), unit: memory, latency: 6})
		for i := range limbs {
			p.store("VMOVDQU64 {0}, {1}", z.plus(i*vectorBytes), x3.limb[i], both)
			p.store("VMOVDQU64 {0}, {1}", z.plus(elementBytes+i*vectorBytes), y3.limb[i], both)
		}
	}
	p.storeFactor(param(1), inverse, productBound)
}

// Every store of transposeLimbs depends on every load, so it may work in place.
func transposeLimbs(p *program) {
	limb := make([]*value, lanes)
	for i := range limb {
		text := fmt.Sprintf("MOVQ %s, AX; VMOVDQU64 %s(AX*1), {r}", param(1).plus(8*i), param(0))
		limb[i] = p.emit(instruction{text: text, unit: memory, latency: 8})
	}
	for i, v := range p.transpose(limb) {
		p.code = append(p.code, &instruction{text: fmt.Sprintf("MOVQ %s, AX; VMOVDQU64 {0}, %s(AX*1)", param(1).plus(8*i), param(0)), args: []*value{v}, unit: memory, latency: 1})
	}
}

func addRow(p *program) {
	p.addToAccumulator(func() (x, y *element, present *value) {
		x, y = p.loadRow(param(1))
		return x, y, p.presence(x)
	})
}

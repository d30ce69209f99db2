package curve

// A sum of many terms needs no tables. At each position its points are sorted into a bucket
// for each orbit of digits, and only the buckets' totals are multiplied by their digits.
// That is Pippenger's method with a third of the buckets, and it costs little beyond one
// addition for each digit from about 50 terms on. A kernel with lanes has a sorter do it instead.
var orbitRecodings = [...]recoding{newOrbitRecoding(octal), newOrbitRecoding(hexadecimal)}

func newOrbitRecoding(s *digitSet) recoding {
	// A bucket's first point comes free. Its total is then rotated, and added once for
	// each shifted unit. Horner's rule is left with a position for every bit.
	perPosition := len(s.orbits)/3 + s.bits
	for _, form := range s.sparse {
		perPosition += len(form) - 1
	}
	return recoding{
		digitBits: s.bits, termPoints: 1, orbits: s, recode: recodeWindows,
		additions: func(terms, weightBits int) int { return (terms + perPosition) * s.positions(weightBits) },
		tabulate: func(b *evaluation) {
			s.choose(b, func(r *residue) digit { return digitOf(int(r.orbit), r.in(b.rowPoints)) })
			b.rotateLast(b.rowPoints)
		},
	}
}

// weighOrbits multiplies the settled buckets by their digits, which leaves each job a point
// for each power of two, and hands those to b.next.
func (b *evaluation) weighOrbits(out []Point) {
	s, buckets, first := b.recoding.orbits, len(b.held), b.size()
	for _, r := range b.held {
		b.pool = append(b.pool, b.at(r)...)
	}
	b.rotateLast(buckets)
	for i := range b.jobs {
		j := &b.jobs[i]
		b.digits = b.digits[:0]
		for position := range j.height {
			for orbit, form := range s.sparse {
				bucket := j.first + position*len(s.orbits) + orbit
				if r := b.held[bucket]; r != 0 {
					for _, u := range form {
						b.digits = append(b.digits, digitOf(position*s.bits+u.shift, (refTo(bucket)+u.in(buckets))^r&negated))
					}
				}
			}
		}
		j.height = j.height*s.bits + 1
		j.first = b.open(j.height)
		b.drop(b.digits, j.first, refTo(first))
	}
	b.settle()
	for _, j := range b.jobs {
		next := b.next
		for shift, r := range b.held[j.first:][:j.height] {
			if r != 0 {
				w := shiftedWeight(1, shift)
				w.sign = r & negated
				next.pool, next.weights = append(next.pool, b.at(r)...), append(next.weights, w)
			}
		}
		next.starts = append(next.starts, make([]Point, b.columns)...)
		next.endJob(out, j.index, j.height)
	}
}

package commitment

// CachedPoints returns every point that p holds in memory, other than the identity.
func (p *Prover) CachedPoints() (points []*Point) {
	seen := map[*Point]bool{}
	add := func(list []Point) {
		for i := range list {
			if q := &list[i]; !q.IsInfinity() && !seen[q] {
				seen[q], points = true, append(points, q)
			}
		}
	}
	for _, e := range *p.versions.Load() {
		v := e.version
		add(v.upper)
		if v.full == nil {
			continue
		}
		add(v.full.report)
		for _, leaf := range v.full.leaves {
			add(leaf)
		}
		for i := range v.full.shares {
			if s := v.full.shares[i].Load(); s != nil {
				points = append(points, &s.a, &s.minusB)
			}
		}
		for i := range v.full.openings {
			if o := v.full.openings[i].Load(); o != nil {
				add(o.A)
				points = append(points, &o.B)
			}
		}
	}
	for i := range p.slice.chunks {
		for part := range Parts {
			if chunk := p.slice.chunks[i][part].Load(); chunk != nil {
				add(*chunk)
			}
		}
	}
	return points
}

// SlotTerm returns where the newest version keeps a slot's U and P.
func (p *Prover) SlotTerm(slot int) (_, _ *Point) {
	all, c := *p.versions.Load(), p.slice.checker
	return all[len(all)-1].version.term(c, len(c.lower), slot)
}

// Held returns the seqs of p's full and thin versions.
func (p *Prover) Held() (full, thin []uint64) {
	for _, e := range *p.versions.Load() {
		v := e.version
		if v.full != nil {
			full = append(full, v.seq)
		} else {
			thin = append(thin, v.seq)
		}
	}
	return full, thin
}

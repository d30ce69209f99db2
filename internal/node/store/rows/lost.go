package rows

import "iter"

// LostKeys yields, since the last Reset, the ranges in which a key's newest row may have been left out.
func (r *Reader) LostKeys() iter.Seq2[[]byte, []byte] {
	return func(yield func(lo, hi []byte) bool) {
		for _, l := range r.losses {
			if l.extent == ofSpill && !yield(nil, nil) || l.extent == wholeBlock && !yield(l.table.fence(l.index), l.table.fence(l.index+1)) {
				return
			}
		}
	}
}

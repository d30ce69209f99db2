package arena

import "math/bits"

// A bitset is a set of small numbers.
type bitset []uint64

// fill makes it those below n.
func (s *bitset) fill(n int) {
	for *s = (*s)[:0]; n > 0; n -= 64 {
		*s = append(*s, 1<<min(n, 64)-1)
	}
}

// add reports whether i is new.
func (s *bitset) add(i int) bool {
	for len(*s) <= i/64 {
		*s = append(*s, 0)
	}
	before := (*s)[i/64]
	(*s)[i/64] |= 1 << (i % 64)
	return before != (*s)[i/64]
}

func (s *bitset) remove(i int) {
	if i/64 < len(*s) {
		(*s)[i/64] &^= 1 << (i % 64)
	}
}

// first returns the least, or -1.
func (s *bitset) first() int {
	for i, word := range *s {
		if word != 0 {
			return i*64 + bits.TrailingZeros64(word)
		}
	}
	return -1
}

func (s *bitset) countBelow(n int) (count int) {
	for i := 0; i < len(*s) && i*64 < n; i++ {
		count += bits.OnesCount64((*s)[i] & (1<<min(n-i*64, 64) - 1))
	}
	return count
}

package routing

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func place(s *spread, key []byte, n int) int {
	defer s.count(key)
	return s.home(key, n)
}

func TestSpreadIsEven(t *testing.T) {
	const holders, reads = 3, 60_000
	for name, number := range map[string]func(i int) int{
		"even":      func(int) int { return rand.N(1 << 20) },
		"one key":   func(int) int { return 7 },
		"skewed":    func(int) int { return rand.N(1 << rand.N(20)) },
		"ascending": func(i int) int { return i },
		"moved":     func(i int) int { return min(i/5000, 1)<<20 + rand.N(1000) },
	} {
		var s spread
		counts := make([]int, holders)
		for i := range reads {
			if holder := place(&s, fmt.Appendf(nil, "%08x", number(i)), holders); i >= reads/2 {
				counts[holder]++
			}
		}
		if slices.Max(counts) > reads/2*45/100 {
			t.Errorf("%s: the holders got %v", name, counts)
		}
	}
}

func TestSpreadKeepsAKeyWithOneHolder(t *testing.T) {
	var s spread
	for i := range 30_000 {
		number := rand.N(900)
		got := place(&s, fmt.Appendf(nil, "%03d", number), 3)
		if middle := number%300 >= 100 && number%300 < 200; i > 2*sampleKeys && middle && got != number/300 {
			t.Fatalf("read %d: key %d went to holder %d, want %d", i, number, got, number/300)
		}
	}
}

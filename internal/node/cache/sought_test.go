package cache

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestOnlyThePagesAmongManyReadsAreSought(t *testing.T) {
	const pages = 3000
	random := rand.New(rand.NewPCG(1, 2))
	for name, c := range map[string]struct {
		pick        func() int
		least, most int
	}{
		"all":         {func() int { return random.IntN(pages) }, 2900, pages},
		"a third":     {func() int { return 1000 + random.IntN(1000) }, 950, 1050},
		"two tenths":  {func() int { return 2000*random.IntN(2) + random.IntN(300) }, 560, 640},
		"ten of them": {func() int { return 300 * random.IntN(10) }, 0, 0},
	} {
		var read []int
		for range 200 {
			read = append(read, c.pick())
		}
		slices.Sort(read)
		sought := 0
		for _, s := range stretchesOf(slices.Compact(read), pages) {
			sought += s.last + 1 - s.first
		}
		if sought < c.least || sought > c.most {
			t.Errorf("after 200 reads of %s, %d pages are sought; want %d to %d", name, sought, c.least, c.most)
		}
	}
}

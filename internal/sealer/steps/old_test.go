package steps

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

type storedRoots []wire.StoredRoot

func (r storedRoots) Read(first, end uint64) []wire.StoredRoot { return r[first:end] }

// rootsWith returns 3,000 roots that are two seconds apart, and so much further from the given epochs on.
func rootsWith(steps map[int]time.Duration) storedRoots {
	roots, date := make(storedRoots, 3000), time.Unix(18e8, 0)
	roots[0].HasHeader = true
	for epoch := 1; epoch < len(roots); epoch++ {
		date = date.Add(2*time.Second + steps[epoch])
		roots[epoch].HasHeader, roots[epoch].UnixMilli = true, date.UnixMilli()
	}
	return roots
}

func TestOldStepsAreTheFallsAndThenAlsoTheGaps(t *testing.T) {
	lost := rootsWith(map[int]time.Duration{1024: -time.Hour})
	lost[1024] = wire.StoredRoot{}
	for name, c := range map[string]struct {
		roots storedRoots
		want  []uint64
	}{
		"only outages":              {rootsWith(map[int]time.Duration{10: time.Hour, 2000: time.Minute}), nil},
		"a jump that was undone":    {rootsWith(map[int]time.Duration{10: time.Hour, 20: time.Second, 1024: -time.Hour}), []uint64{10, 1024}},
		"a fall in the last epoch":  {rootsWith(map[int]time.Duration{2998: -time.Hour, 2999: -time.Hour}), []uint64{2998}},
		"a fall that a loss covers": {lost, []uint64{1025}},
	} {
		steps, whole := List(c.roots, 2998, 2*time.Second)
		var got []uint64
		for _, step := range steps {
			got = append(got, step.Epoch)
		}
		if !whole || !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestARootThatCannotBeReadIsNotTakenForLost(t *testing.T) {
	roots := rootsWith(nil)
	roots[7] = wire.StoredRoot{Unread: true}
	if _, whole := List(roots, 2998, 2*time.Second); whole {
		t.Error("the list is called whole")
	}
}

package intake

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestOnlyACrowdIsCheckedTogetherAndThatNeedsNoTick(t *testing.T) {
	const requests, writesEach = crowdArrivals + lobbyRequests, 7
	alone := slices.Repeat([]int{1}, requests)
	for name, c := range map[string]struct {
		publishers int
		gap        time.Duration
		want       []int
	}{
		"a burst of many publishers": {requests, time.Millisecond, append(alone[:crowdArrivals:crowdArrivals], lobbyRequests)},
		"a trickle of many":          {requests, 10 * time.Millisecond, alone},
		"a burst of one":             {1, time.Millisecond, alone},
	} {
		var l lobby
		var got []int
		for i := range requests {
			writes := make([]wire.Write, writesEach)
			writes[0].Proof.Group = &wire.Group{Signer: &wire.Signer{Key: [32]byte{1, byte(i % c.publishers)}}}
			if company := l.enter(requestOf(writes, nil), time.Duration(i)*c.gap); company != nil {
				got = append(got, len(company))
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s was checked in groups of %v, want %v", name, got, c.want)
		}
	}
}

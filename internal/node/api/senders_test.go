package api

import (
	"strconv"
	"testing"

	"github.com/shardroot/shardroot/internal/node/credit"
)

func TestACrowdNeedsFrequentReviewsOnlyBesideAHeavySender(t *testing.T) {
	ss := &senders{pool: credit.NewPool(func() int64 { return 1_000_000 }), requesters: map[requesterID]*requester{}}
	take := func(name string, bytes int64) {
		r := &requester{Account: ss.pool.Open(name)}
		if ss.requesters[requesterID{publisher: name}] = r; !r.TryTake(bytes) {
			t.Fatalf("%s got no credit", name)
		}
	}
	for i := range 1000 {
		take(strconv.Itoa(i), 600)
	}
	if ss.pool.Review(); ss.pressed(ss.mostHeld()) {
		t.Error("light senders count as near their limit")
	}
	if take("heavy", 100_000); !ss.pressed(ss.mostHeld()) {
		t.Error("a heavy sender does not")
	}
}

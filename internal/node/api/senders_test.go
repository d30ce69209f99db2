package api

import (
	"strconv"
	"testing"
	"time"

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

func TestAStreamInACrowdHearsAtOnceOnlyOfLargeChanges(t *testing.T) {
	const gap = 500 * time.Millisecond
	for _, c := range []struct {
		level int64
		after time.Duration
		told  bool
	}{{6000, reviewInterval, false}, {6000, gap, true}, {5000 + heavyBytes, reviewInterval, true}, {5001, gap, false}} {
		account := credit.NewPool(func() int64 { return c.level }).Open("")
		account.TryTake(c.level)
		st := &stream{account: account, teller: time.NewTimer(time.Hour), toldLevel: 5000}
		if st.review(st.toldAt.Add(c.after), gap, 0); st.telling != c.told {
			t.Errorf("%+v: got %v", c, st.telling)
		}
	}
}

package api

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/node/pace"
)

func TestAStreamInACrowdHearsAtOnceOnlyOfLargeChanges(t *testing.T) {
	const gap = 500 * time.Millisecond
	for _, c := range []struct {
		level int64
		after time.Duration
		told  bool
	}{{6000, pace.ReviewInterval, false}, {6000, gap, true}, {5000 + heavyBytes, pace.ReviewInterval, true}, {5001, gap, false}} {
		account := pace.NewCredit(func() int64 { return c.level }).Open("")
		account.TryTake(c.level)
		st := &stream{account: account, teller: time.NewTimer(time.Hour), toldLevel: 5000}
		if st.review(st.toldAt.Add(c.after), gap, 0); st.telling != c.told {
			t.Errorf("%+v: got %v", c, st.telling)
		}
	}
}

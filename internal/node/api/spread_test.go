package api

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/node/pace"
)

type writerWithLeeway struct {
	silentWriter
	leeway time.Duration
}

func (w *writerWithLeeway) Leeway() time.Duration { return w.leeway }

func TestOnlyACrowdsAnswersAreSpreadAndWithinTheLeeway(t *testing.T) {
	for _, test := range []struct {
		streams        int
		leeway, latest time.Duration
	}{
		{fewStreams, time.Second, 0},
		{2000, time.Second, mostSpread},
		{2000, 100 * time.Millisecond, 100*time.Millisecond + leastSpread},
		{2000, 0, leastSpread},
	} {
		ss := &senders{credit: pace.NewCredit(func() int64 { return 1 << 30 }), streams: map[*stream]struct{}{}, reviewing: true}
		s := &Server{cfg: Config{Writer: &writerWithLeeway{leeway: test.leeway}}, senders: ss}
		for i := range test.streams {
			ss.addStream(&stream{server: s}, fmt.Sprint(i))
		}
		var delays []time.Duration
		for st := range ss.streams {
			delays = append(delays, st.leisure())
		}
		slices.Sort(delays)
		median, latest := delays[len(delays)/2], delays[len(delays)-1]
		if latest > test.latest || median < test.latest*4/10 || median > test.latest*6/10 {
			t.Errorf("%+v: the median answer waits %v and the last %v, want an even spread", test, median, latest)
		}
	}
}

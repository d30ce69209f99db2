package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestARootWaitsOnlyWhileReadsGetTheEpochBefore(t *testing.T) {
	const ms, epoch = time.Millisecond, 20
	for name, c := range map[string]struct {
		answered   uint64        // the epoch that reads get
		from, till time.Duration // after the root has come
		patience   time.Duration
		want       time.Duration
	}{
		"no reads":                 {0, 0, -ms, time.Hour, 0},
		"reads that have ended":    {epoch - 1, -time.Second, -arrivalGap, time.Hour, 0},
		"all nodes have it":        {epoch, -10 * ms, time.Second, time.Hour, 0},
		"some get it later":        {epoch - 1, -10 * ms, 200 * ms, time.Hour, 200*ms + arrivalGap},
		"one never does":           {epoch - 1, -10 * ms, time.Minute, time.Hour, settleTime},
		"the caller has less time": {epoch - 1, -10 * ms, time.Minute, 100 * ms, 100 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var a arrivals
				comes := time.Now().Add(2 * time.Second)
				for at := c.from; at <= c.till; at += 10 * ms {
					defer time.AfterFunc(time.Until(comes.Add(at)), func() { a.note(c.answered) }).Stop()
				}
				time.Sleep(time.Until(comes))
				ctx, cancel := context.WithTimeout(t.Context(), c.patience)
				defer cancel()
				if a.await(ctx, epoch); time.Since(comes) != c.want {
					t.Errorf("it waited for %v, want %v", time.Since(comes), c.want)
				}
			})
		})
	}
}

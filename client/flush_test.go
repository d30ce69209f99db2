package client

import (
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestWritesForThousandsOfNodesLeaveAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lanes, writesPerStep = 3000, 100
		w := &writer{client: &Client{}, lanes: map[string]*lane{}, alarm: time.NewTimer(0), running: true, flushAt: now()}
		for i := range lanes {
			w.lanes[fmt.Sprint(i)] = &lane{stream: &stream{conn: io.Discard, credit: 1 << 20}, restedAt: now()}
		}
		sent, left := 0, 0
		for step := range 100 {
			for ; step < 50 && sent < (step+1)*writesPerStep; sent++ {
				w.lane(fmt.Sprint(sent%lanes)).add(&pending{Write: wire.Write{Key: []byte("k")}}, now())
			}
			departures, _ := w.board()
			if len(departures) > 2*writesPerStep {
				t.Fatalf("step %d: %d messages left at once", step, len(departures))
			}
			for _, d := range departures {
				if left += len(d.writes); now()-d.writes[0].queuedAt > maxLinger {
					t.Fatalf("step %d: a write waited %v", step, now()-d.writes[0].queuedAt)
				}
			}
			time.Sleep(wideStep)
		}
		if left != sent {
			t.Errorf("%d writes of %d left", left, sent)
		}
	})
}

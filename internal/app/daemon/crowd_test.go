package daemon

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

func TestPacerKeepsItsRateAndRefusesTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond, requests = 8 << 20, 3 * maxPacerQueue
		p, began := newPacer(bytesPerSecond), time.Now()
		reply := &wire.SliceReply{Data: make([]byte, 1<<20)}
		var sentBytes, refusedAtOnce atomic.Int64
		var all sync.WaitGroup
		for range requests {
			all.Go(func() {
				switch _, err := p.answer(t.Context(), func() (wire.Message, error) { return reply, nil }); {
				case err == nil:
					sentBytes.Add(int64(len(reply.Data)))
				case !errors.Is(err, errBusy) || time.Since(began) > maxPacerWait:
					t.Errorf("got %v after %v, want %v within %v", err, time.Since(began), errBusy, maxPacerWait)
				case time.Since(began) == 0:
					refusedAtOnce.Add(1)
				}
			})
		}
		all.Wait()
		if got := float64(sentBytes.Load()) / time.Since(began).Seconds() / bytesPerSecond; got < 0.95 || got > 1.05 {
			t.Errorf("it sent at %.2f times its rate", got)
		}
		if got, want := refusedAtOnce.Load(), int64(requests-maxPacerQueue); got != want {
			t.Errorf("%d were refused at once, want %d", got, want)
		}
	})
}

func TestSealersMessageOvertakesACrowdWhichKeepsItsOrder(t *testing.T) {
	const crowd = 10 * crowdTurn
	l, heard, overtookAt := newLoop(memory.Fixed(maxInboxBytes), memory.Fixed(maxInboxBytes)), 0, -1
	for i := range crowd {
		l.deliverLast(t.Context(), func() {
			if heard != i {
				t.Fatalf("message %d came after %d others", i, heard)
			}
			if heard++; i == 0 {
				l.deliver(t.Context(), func() { overtookAt = heard }, 0)
			}
		}, 0)
	}
	for len(l.wake) > 0 {
		<-l.wake
		for _, f := range l.take(nil) {
			f()
		}
	}
	if heard != crowd || overtookAt != crowdTurn {
		t.Errorf("heard %d of the crowd and the sealer after %d, want %d and %d", heard, overtookAt, crowd, crowdTurn)
	}
}

func TestOnlyLargeChangesToTheMapWaitForTheirTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer(16 << 10)
		for routes, wantPaced := range map[int]bool{10: false, 8192: true} {
			began := time.Now()
			_, err := p.answerAtOnce(t.Context(), func() (wire.Message, error) { return &wire.Map{Routes: make([]wire.Route, routes)}, nil })
			if paced := time.Since(began) > 0; err != nil || paced != wantPaced {
				t.Errorf("%d routes took %v, with %v", routes, time.Since(began), err)
			}
		}
	})
}

func TestNodesWithLateRootsDoNotFloodTheSealersWithHandshakes(t *testing.T) {
	perSecond := 0.0
	for i := range 30_000 {
		perSecond += 1 / (watchInterval + standingDelay(wire.Node(1+i))).Seconds()
	}
	if perSecond > 500 {
		t.Errorf("30,000 nodes ask each sealer about their standing %.0f times a second", perSecond)
	}
}

package client

import (
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestWritesForThousandsOfNodesLeaveAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(-remote.Now()) // The bubble's clock starts long before the process did.
		const lanes, writesPerStep = 3000, 100
		w := &writer{client: &Client{}, lanes: map[string]*lane{}, alarm: time.NewTimer(0), running: true, flushAt: remote.Now()}
		for i := range lanes {
			w.lanes[fmt.Sprint(i)] = &lane{stream: &stream{conn: io.Discard, credit: 1 << 20}}
		}
		sent, left := 0, 0
		for step := range 100 {
			for ; step < 50 && sent < (step+1)*writesPerStep; sent++ {
				w.lane(fmt.Sprint(sent%lanes)).add(&pending{Write: wire.Write{Key: []byte("k")}}, remote.Now())
			}
			departures, _ := w.board(true)
			if len(departures) > 2*writesPerStep {
				t.Fatalf("step %d: %d messages left at once", step, len(departures))
			}
			for _, d := range departures {
				if left += len(d.writes); remote.Now()-d.writes[0].queuedAt > maxLinger {
					t.Fatalf("step %d: a write waited %v", step, remote.Now()-d.writes[0].queuedAt)
				}
			}
			time.Sleep(wideStep)
		}
		if left != sent {
			t.Errorf("%d writes of %d left", left, sent)
		}
	})
}

func TestWritesWaitForARestingNodeAndComeInTimeForItsRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rest, roundTrip = 1600 * time.Millisecond, 80 * time.Millisecond
		for range 100 {
			l, began := &lane{stream: &stream{roundTrip: roundTrip}}, remote.Now()
			l.noteRest(rest, began)
			ripeAfter := func() time.Duration {
				for l.fresh = nil; !l.waiting() || l.ripeAt(remote.Now()) > remote.Now(); time.Sleep(wideStep) {
					if !l.waiting() {
						l.add(new(pending), remote.Now())
					}
				}
				return remote.Now() - began
			}
			if got := ripeAfter(); got < rest/2 || got > rest-roundTrip {
				t.Fatalf("the first write left after %v of a rest of %v", got, rest)
			}
			// A node that tells of no further rest is not waited for.
			time.Sleep(began + rest - remote.Now())
			if got := ripeAfter(); got < rest+maxLinger || got > 2*rest {
				t.Fatalf("a write that missed the round left after %v", got)
			}
		}
	})
}

func TestABusyClientSendsRestingNodesFewMessagesAndMissesNoRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(-remote.Now())
		const rest = 1600 * time.Millisecond
		l := &lane{stream: &stream{conn: io.Discard, credit: 1 << 20}}
		w := &writer{client: &Client{}, lanes: map[string]*lane{"": l}, alarm: time.NewTimer(0), running: true, hadCompany: true}
		l.noteRest(rest, remote.Now())
		messages := 0
		for ; remote.Now() < rest; time.Sleep(wideStep) {
			l.add(&pending{Write: wire.Write{Key: []byte("k")}}, remote.Now())
			departures, _ := w.board(true)
			messages += len(departures)
		}
		if messages > 6 || l.waiting() && l.head().queuedAt < rest-maxLinger {
			t.Errorf("%d messages left, and %d writes missed the round", messages, len(l.fresh))
		}
	})
}

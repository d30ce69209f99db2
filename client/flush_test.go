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
			w.lane(fmt.Sprint(i)).stream = &stream{conn: io.Discard, credit: 1 << 20}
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

// restingNode sends a write every so often, for ten rounds of a node that tells of its rest so long before each.
// It returns how many messages left, and how long before a round the oldest write came that missed it.
func restingNode(lanes int, every, toldBefore time.Duration) (messages int, missedBy time.Duration) {
	const gap, roundTrip = time.Second, 20 * time.Millisecond
	time.Sleep(gap - remote.Now()%gap - min(0, remote.Now()).Truncate(gap))
	w := &writer{client: &Client{}, lanes: map[string]*lane{}, alarm: time.NewTimer(0), running: true}
	for i := range lanes {
		w.lane(fmt.Sprint(i)).stream = &stream{conn: io.Discard, credit: 1 << 30, roundTrip: roundTrip, roundGap: gap}
	}
	l := w.lane("0")
	l.margin, l.meanGap = restMargin*3/2, every
	for began := remote.Now(); remote.Now() < began+10*gap; time.Sleep(time.Millisecond) {
		at := remote.Now()
		if untilRound := gap - at%gap; untilRound == toldBefore && toldBefore < gap/10 {
			l.noteRest(untilRound+gap, at)
		} else if untilRound == toldBefore {
			l.noteRest(untilRound, at)
		} else if untilRound == roundTrip && l.waiting() && at >= began+2*gap {
			missedBy = max(missedBy, at+roundTrip-l.head().queuedAt)
		}
		if at%every == 0 {
			l.add(&pending{Write: wire.Write{Key: []byte("k")}}, at)
		}
		if departures, _ := w.board(true); at >= began+2*gap {
			messages += len(departures)
		}
	}
	return messages, missedBy
}

func TestARestingNodeGetsFewMessagesAndNoWriteMissesItsRound(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		lanes        int
		every        time.Duration
		mostMessages int // for each round
		mostMissedBy time.Duration
	}{
		"one of a few nodes":        {3, 5 * ms, 5, 2 * minLinger},
		"one of a few, little used": {3, 100 * ms, 1, 200 * ms},
		"one of a few, seldom used": {3, 700 * ms, 2, 0},
		"one of many":               {wideLanes + 1, 5 * ms, 2, maxLinger + 20*ms},
		"one of many, seldom used":  {wideLanes + 1, 100 * ms, 3, maxLinger + 20*ms},
	} {
		for _, toldBefore := range []time.Duration{900 * ms, 200 * ms, 80 * ms} {
			synctest.Test(t, func(t *testing.T) {
				if messages, missedBy := restingNode(c.lanes, c.every, toldBefore); messages > 8*c.mostMessages+1 || missedBy > c.mostMissedBy {
					t.Errorf("%s, told %v before: %d messages left in 8 rounds, and a write missed one that was %v away", name, toldBefore, messages, missedBy)
				}
			})
		}
	}
}

func TestAThinLanesFirstWriteTriesForARoundHoweverNear(t *testing.T) {
	const ms = time.Millisecond
	l := &lane{stream: &stream{roundGap: time.Second}, margin: 2 * restMargin, meanGap: 200 * ms}
	l.noteRest(time.Second, 0)
	if l.add(&pending{}, 990*ms); l.ripeAt(false) > 990*ms {
		t.Errorf("the first write for the round at 1 s waits until %v", l.ripeAt(false))
	}
	if l.stream.usedAt = 900 * ms; l.ripeAt(false) < time.Second || l.ripeAt(false) > 2*time.Second-l.margin {
		t.Errorf("after a message for that round, it waits until %v, and not for the next", l.ripeAt(false))
	}
}

func TestANodeThatNoLongerTellsOfRestsIsNotWaitedFor(t *testing.T) {
	l := &lane{stream: &stream{roundGap: time.Second}}
	l.noteRest(time.Second, 0)
	if _, known := l.deadlineFor(2*time.Second, false); known {
		t.Error("a write waits for the second round after the one that was told of")
	}
	l.noteRest(0, 0)
	if _, known := l.deadlineFor(0, false); known {
		t.Error("a write waits for a node that does not rest")
	}
}

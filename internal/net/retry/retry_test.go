package retry

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"
)

const tick = time.Millisecond

// flood offers calls at a rate for ten seconds, and takes every retry that it can. One in so many is answered, or none.
func flood(callsPerSecond, answeredOneIn int) (retries int) {
	var b Budget
	random := rand.New(rand.NewPCG(1, 2))
	for i := range int(10 * time.Second / tick) {
		at := time.Duration(i) * tick
		b.Offer((i+1)*callsPerSecond/1000-i*callsPerSecond/1000, at)
		for b.Take(Vital, at) {
			if retries++; answeredOneIn > 0 && random.IntN(answeredOneIn) == 0 {
				b.Answered(1, at)
			} else {
				b.Failed()
			}
		}
	}
	return retries
}

func TestRetriesFollowTheCallsOrElseTheClock(t *testing.T) {
	for _, test := range []struct{ rate, answeredOneIn, least, most int }{
		{0, 0, 110, 120}, {20, 0, 110, 125}, {1000, 0, 2900, 3050}, {100_000, 0, 299_000, 300_050}, {1000, 2, 3000, 4000},
	} {
		if got := flood(test.rate, test.answeredOneIn); got < test.least || got > test.most {
			t.Errorf("%+v: got %d retries", test, got)
		}
	}
}

func TestGoodTimesSaveUpLittleForAFault(t *testing.T) {
	var b Budget
	at := time.Duration(0)
	for ; at < time.Minute; at += tick {
		b.Offer(10, at)
		b.Answered(1, at/2)
	}
	if got := b.TakeUpTo(1e9, Vital, at); got > 3300 {
		t.Errorf("got %d retries, which is more than a second has earned", got)
	}
	if b.Offer(1e6, at); b.TakeUpTo(1e9, Vital, at+time.Hour) != loneStock {
		t.Error("calls of an hour ago still count")
	}
}

func TestRepeatsLeaveRoomForFailovers(t *testing.T) {
	var b Budget
	b.Offer(1000, time.Hour)
	for _, kind := range []Kind{Repeat, Failover, Vital} {
		if b.TakeUpTo(1e9, kind, time.Hour) == 0 {
			t.Errorf("the kinds before %d have left it nothing", kind)
		}
	}
}

func TestABacklogGetsThroughInAFewRoundTrips(t *testing.T) {
	var b Budget
	b.TakeUpTo(1e9, Vital, 0)
	trips := 0
	for backlog, at := 100_000, time.Second; backlog > 0; trips++ {
		sent := b.TakeUpTo(backlog, Repeat, at)
		backlog, at = backlog-sent, at+100*time.Millisecond
		b.Answered(sent, at)
	}
	if trips > 15 {
		t.Errorf("it took %d round trips", trips)
	}
}

func TestABreakerLetsAProbeThroughNowAndThen(t *testing.T) {
	var b Breaker
	cause, probes := errors.New("down"), 0
	b.Fail(cause, tick)
	for at := tick; at < 10*time.Second; at += tick {
		if b.Wait(at) > MaxGap {
			t.Fatalf("at %v the next probe is %v away", at, b.Wait(at))
		} else if b.Wait(at) == 0 {
			probes++
			b.Sent(at)
			b.Fail(cause, at)
		}
	}
	if b.Succeed(); probes > 65 || b.Wait(10*time.Second) != 0 {
		t.Errorf("there were %d probes, and after an answer the wait is %v", probes, b.Wait(10*time.Second))
	}
}

func TestARestOutlastsOtherRepliesButNotItsLimit(t *testing.T) {
	var b Breaker
	b.Rest(errors.New("busy"), time.Hour, 0)
	if b.Succeed(); b.Wait(0) != MaxRest || b.Wait(MaxRest) != 0 {
		t.Errorf("the wait is %v, and then %v", b.Wait(0), b.Wait(MaxRest))
	}
}

package cores

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/node/pace"
)

func TestTheDelayIsTheRoundAndTheLongestWaitOfTwoGapsInThree(t *testing.T) {
	const ms = time.Millisecond
	r := newRig(t, JobWrites)
	d := r.queue.delay
	for i, gap := range []struct {
		round, wait, usual time.Duration
		behind             bool
	}{
		{300 * ms, 50 * ms, 0, false},
		{300 * ms, 50 * ms, 350 * ms, false},
		{300 * ms, 1100 * ms, 350 * ms, false},
		{0, 300 * ms, 350 * ms, false},
		{900 * ms, 400 * ms, 1300 * ms, true},
	} {
		d.Round(gap.round)
		d.Wait(gap.wait)
		d.Wait(gap.wait / 2)
		r.Time += time.Second
		d.Sealed()
		if r.queue.Review(false); d.Usual() != gap.usual || d.Behind() != gap.behind {
			t.Errorf("gap %d: got %v and behind %v; want %+v", i, d.Usual(), d.Behind(), gap)
		}
	}
	for range 2 * behindGaps {
		r.Time += time.Second
		r.queue.Review(false)
	}
	if d.Usual() != 0 || d.Behind() {
		t.Errorf("an idle node that hears of no seal keeps a delay of %v", d.Usual())
	}
}

func TestAJobThatDoesNotEndCountsInTheDelay(t *testing.T) {
	r := newRig(t, JobWrites, ForSeal)
	r.queue.Start(pace.Closing)
	r.Time += 3 * time.Second
	if r.queue.Review(false); !r.queue.delay.Behind() {
		t.Error("the node is not behind")
	}
}

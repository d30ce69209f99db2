package schedule

import (
	"testing"
	"time"
)

func TestADateCountsTheSealsThatComeBeforeTheAttestation(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		rhythm
		since, wait time.Duration
		seals       uint64
	}{
		"in good time":                     {rhythm{offbeats: true}, 300 * ms, 200 * ms, 0},
		"just before an offbeat":           {rhythm{offbeats: true}, 900 * ms, 50 * ms, 1},
		"before one that will be left out": {rhythm{}, 900 * ms, 50 * ms, 0},
		"before one that has a cut":        {rhythm{closedAt: 1}, 900 * ms, 50 * ms, 1},
		"just before a beat":               {rhythm{offbeats: true, afterOffbeat: true}, 900 * ms, 50 * ms, 1},
		"with a long wait":                 {rhythm{offbeats: true}, 300 * ms, 2000 * ms, 2},
		"while a notice is on its way":     {rhythm{offbeats: true, noticeTime: 400 * ms}, 1200 * ms, 100 * ms, 1},
		"after an offbeat has not come":    {rhythm{offbeats: true, noticeTime: 20 * ms}, 1300 * ms, 100 * ms, 0},
		"while the sealers have been away": {rhythm{offbeats: true, noticeTime: 20 * ms}, 9300 * ms, 100 * ms, 0},
	} {
		r := newRig(t)
		r.schedule.rhythm, r.Time = c.rhythm, r.schedule.sealedAt+c.since
		if got := r.schedule.epochAfter(c.wait) - r.Session.Epoch() - 1; got != c.seals {
			t.Errorf("%s: got %d seals, want %d", name, got, c.seals)
		}
	}
}

func TestOneSlowBatchMovesADateByOneEpoch(t *testing.T) {
	r := newRig(t)
	r.schedule.rhythm.offbeats, r.Time = true, r.schedule.sealedAt+100*time.Millisecond
	quick, slow := 10*time.Millisecond, 3*time.Second
	for took, want := range map[[2]time.Duration]uint64{{quick, quick}: 1, {slow, quick}: 2, {quick, slow}: 2, {slow, slow}: 5} {
		if got := r.schedule.Date(took) - r.Session.Epoch(); got != want {
			t.Errorf("after batches that took %v, the date is %d epochs ahead, want %d", took, got, want)
		}
	}
}

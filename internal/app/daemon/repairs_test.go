package daemon

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestRepairsTakeTurnsAndPatientOnesYield(t *testing.T) {
	const requests, work = 8, time.Millisecond
	for name, test := range map[string]struct {
		request wire.RepairRequest
		busy    bool
		pause   time.Duration
		want    time.Duration // in the bubble's time
	}{
		"urgent":                    {wire.RepairRequest{}, true, 0, 2 * work},
		"patient":                   {wire.RepairRequest{Patient: true}, false, 0, 4 * work},
		"patient and busy":          {wire.RepairRequest{Patient: true}, true, 0, 4 * (repairYield + work)},
		"urgent, on a late node":    {wire.RepairRequest{}, true, time.Second, 2 * work},
		"patient, on a late node":   {wire.RepairRequest{Patient: true}, true, time.Second, 4 * (time.Second + work)},
		"patient, in a long queue":  {wire.RepairRequest{Patient: true}, false, maxRepairWait, maxRepairWait + 4*work},
		"patient, from a late node": {wire.RepairRequest{Patient: true, Pause: time.Second}, false, 0, 4 * (time.Second + work)},
		"passed on":                 {wire.RepairRequest{From: 1}, true, 0, work},
	} {
		synctest.Test(t, func(t *testing.T) {
			turns, start := newRepairTurns(8, func() bool { return test.busy }, func(wanted time.Duration) time.Duration { return max(wanted, test.pause) }), time.Now()
			var all sync.WaitGroup
			for range requests {
				all.Go(func() {
					defer turns.take(&test.request)()
					time.Sleep(work)
				})
			}
			if all.Wait(); time.Since(start) != test.want {
				t.Errorf("%s: they took %v, want %v", name, time.Since(start), test.want)
			}
		})
	}
}

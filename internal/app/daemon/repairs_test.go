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
		want    time.Duration // in the bubble's time
	}{
		"urgent":           {wire.RepairRequest{}, true, 2 * work},
		"patient":          {wire.RepairRequest{Patient: true}, false, 4 * work},
		"patient and busy": {wire.RepairRequest{Patient: true}, true, 4 * (repairYield + work)},
		"passed on":        {wire.RepairRequest{From: 1}, true, work},
	} {
		synctest.Test(t, func(t *testing.T) {
			turns, start := newRepairTurns(8, func() bool { return test.busy }), time.Now()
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

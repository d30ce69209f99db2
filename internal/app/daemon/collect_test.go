package daemon

import "testing"

func TestAHeapGrowsUntilCollectionsAreRare(t *testing.T) {
	for allocated, want := range map[uint64]int{0: gcPercent, 200: gcPercent, 450: 150, 5000: maxGCPercent} {
		if got := (heap{allocated: allocated, live: 1000}).percent(heap{}, 0); got != want {
			t.Errorf("%d bytes of garbage an epoch beside 1,000: got %d%%, want %d%%", allocated, got, want)
		}
	}
}

func TestInertBytesEarnNoRoomForGarbage(t *testing.T) {
	for _, test := range []struct {
		allocated, inert uint64
		want             int
	}{{0, 500, 50}, {0, 2000, 25}, {200, 500, 75}} {
		if got := (heap{allocated: test.allocated, live: 1000}).percent(heap{}, test.inert); got != test.want {
			t.Errorf("%+v: got %d%%", test, got)
		}
	}
}

func TestANodeAtRestGivesMemoryBackOnceUntilItHasGrownAgain(t *testing.T) {
	var r repose
	last, given := heap{live: 8 << 20, held: 20 << 20}, 0
	epochs := func(count int, garbage, held uint64) (rests bool) {
		for range count {
			now, gives := heap{allocated: last.allocated + garbage, live: last.live, held: held}, false
			if rests, gives = r.review(now, last); gives {
				given, r.heldBytes = given+1, held
			}
			last = now
		}
		return rests
	}
	for i, step := range []struct {
		epochs        int
		garbage, held uint64
		rests         bool
		given         int
	}{{9, 1 << 20, 20 << 20, false, 0}, {9, 1 << 10, 9 << 20, true, 1}, {1, 1 << 20, 10 << 20, true, 1}, {9, 1 << 10, 12 << 20, true, 2}, {2, 1 << 20, 20 << 20, false, 2}} {
		if rests := epochs(step.epochs, step.garbage, step.held); rests != step.rests || given != step.given {
			t.Errorf("step %d: at rest: %v, with memory given back %d times", i, rests, given)
		}
	}
}

package bench

import (
	"testing"
	"time"
)

func TestLateRequestsIncludeFailedOnes(t *testing.T) {
	var h histogram
	for range 197 {
		h.add(readLimit - time.Millisecond)
	}
	h.add(readLimit + time.Microsecond)
	h.add(time.Second)
	h.fail()
	if s := h.snapshot(); s.latePercent(readLimit) != 1.5 {
		t.Errorf("got %v%% late, want 1.5%%", s.latePercent(readLimit))
	}
}

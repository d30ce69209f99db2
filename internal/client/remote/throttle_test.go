package remote

import (
	"net/http"
	"testing"
	"time"
)

func TestOneNodeCannotThrottleAFront(t *testing.T) {
	limit := &ProxyReply{Status: http.StatusTooManyRequests, RetryAfter: 30 * time.Second}
	th := &throttle{lifetime: t.Context(), timeout: time.Minute}
	for range 100 { // One lying node may get two of the ways.
		th.note(0, limit)
		th.note(1, limit)
		th.note(2, nil)
	}
	if th.gap != 0 || th.nextAt > Now() {
		t.Fatalf("one node has set a gap of %v, and a pause until %v", th.gap, th.nextAt)
	}
	for way := range uint64(3 * UsualAttempts) {
		th.note(way%UsualAttempts, limit)
	}
	if wait := th.nextAt - Now(); th.gap != firstGap || wait < limit.RetryAfter/2 || time.Duration(th.excusedUntil.Load()) != th.nextAt {
		t.Fatalf("the front has set a gap of %v and a pause of %v", th.gap, wait)
	}
	for range 100 {
		th.note(0, nil)
	}
	if th.gap != 0 {
		t.Errorf("a gap of %v has outlasted the limit", th.gap)
	}
}

func TestRetryAfterIsSecondsOrADate(t *testing.T) {
	for value, want := range map[string]time.Duration{
		"3": 3 * time.Second, "": 0, "-1": 0, "soon": 0, "4000000000": maxRetryAfter,
		"Mon, 02 Jan 2006 15:04:05 GMT": 0, time.Now().Add(time.Hour).UTC().Format(http.TimeFormat): maxRetryAfter,
	} {
		if got := retryAfter(value); got != want {
			t.Errorf("%q: got %v, want %v", value, got, want)
		}
	}
}

package client

import (
	"testing"
	"time"
)

func TestAnUnsentWriteIsNotBlamedForAnothersFault(t *testing.T) {
	for failure, want := range map[Reason]Reason{Unreachable: Unreachable, Forbidden: Overloaded, IDTooOld: Overloaded} {
		l := lane{failure: verdict{outcome: Refused, reason: failure}}
		l.add(new(pending), 0)
		if got := l.expire(time.Hour, &Options{})[0].last.reason; got != want {
			t.Errorf("after %s: got %s, want %s", failure, got, want)
		}
	}
}

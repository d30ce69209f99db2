package cli

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/client"
)

func TestAPersonWhoWaitsIsShownEachReasonOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var printed strings.Builder
		l := &waitLog{app: &app{stderr: &printed}, sparing: true}
		for range 3 {
			l.note(client.NoQuorum, "")
			l.note(client.Overloaded, "")
		}
		time.Sleep(2 * waitLogDelay)
		l.note(client.Unreachable, "")
		l.end()
		time.Sleep(2 * waitLogDelay)
		if got := printed.String(); strings.Count(got, "\n") != 1 || !strings.Contains(got, "no_quorum") {
			t.Errorf("got %q, want one line about the quorum", got)
		}
	})
}

package chaos

import (
	"testing"

	"github.com/shardroot/shardroot/internal/testing/e2e"
)

// An archive with a gap or damage at the end is a violation, as is one that does not prove an epoch which it lists.
func TestArchivesKeepEveryEpochThroughTheirFaults(t *testing.T) {
	out := e2e.Run(t, "", "chaos", "--duration", "30s", "--seed", "1", "--rate", "50", "--archives", "2", "--window", "8", "--json",
		"--faults", "kill-archive,isolate-archive,crash-loop-archive,wipe-archive,restore-archive,corrupt-archive")
	if run := verdict(t, out); out.Code != soundCode(run.ServiceUnjudged()) || run.Violations != 0 || run.Faults == 0 || run.Sealed == 0 {
		t.Fatalf("got %+v, want faults, sealed writes and no violation", out)
	}
}

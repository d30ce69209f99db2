package chaos

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/testing/e2e"
	"github.com/shardroot/shardroot/internal/testing/history"
)

func TestMain(m *testing.M) { e2e.Main(m) }

// verdict returns the last object that a command printed.
func verdict(t *testing.T, out e2e.Output) (result struct {
	history.Report
	Faults int
}) {
	t.Helper()
	lines := strings.Split(strings.TrimSpace(out.Stdout), "\n")
	if err := json.Unmarshal([]byte(lines[len(lines)-1]), &result); err != nil {
		t.Fatalf("%v in %+v", err, out)
	}
	return result
}

// soundCode returns the exit code of a run without violations. Other tests may make the machine stall.
func soundCode(unjudged bool) int {
	if unjudged {
		return 6
	}
	return 0
}

func TestShortRunHasNoViolation(t *testing.T) {
	dir := t.TempDir()
	out := e2e.Run(t, "", "chaos", "--duration", "30s", "--seed", "1", "--rate", "50", "--dir", dir, "--json")
	run := verdict(t, out)
	if out.Code != soundCode(run.ServiceUnjudged()) || run.Violations != 0 || run.Faults == 0 || run.Sealed == 0 {
		t.Fatalf("got %+v, want faults, sealed writes and no violation", out)
	}

	path := filepath.Join(dir, HistoryFile)
	if out = e2e.Run(t, "", "check", "--json", path); out.Code != soundCode(run.ServiceUnjudged()) || verdict(t, out).Sealed != run.Sealed {
		t.Errorf("check: got %+v, want the same verdict", out)
	}
	data, err := os.ReadFile(path)
	e2e.Check(t, err)
	e2e.Check(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(data), `"outcome":"sealed"`, `"outcome":"superseded"`)), 0o600))
	if out = e2e.Run(t, "", "check", "--json", path); out.Code != 1 || verdict(t, out).Violations == 0 {
		t.Errorf("check of a doctored history: got %+v, want violations and exit code 1", out)
	}
	if out = e2e.Run(t, "", "chaos", "--dir", dir); out.Code != 2 {
		t.Errorf("a folder that holds a cluster: got %+v, want exit code 2", out)
	}
}

func TestTwoRecordersShareOneCheck(t *testing.T) {
	c := e2e.Start(t)
	paths := []string{filepath.Join(t.TempDir(), "a"), filepath.Join(t.TempDir(), "b")}
	for _, path := range paths {
		if out := c.Run(t, "", "record", path, "--duration", "1s", "--rate", "50"); out.Code != 0 {
			t.Fatalf("record: %+v", out)
		}
	}
	if out := c.Run(t, "", "record", paths[0]); out.Code != 1 {
		t.Errorf("record over a history: got %+v, want exit code 1", out)
	}
	if out := e2e.Run(t, "", "check", "--json", paths[0], paths[1]); out.Code != 0 || verdict(t, out).Sealed == 0 {
		t.Errorf("check: got %+v, want a pass", out)
	}
}

package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/app/devcluster"
)

// TestTwoMachinesOfThreeGoOnWithoutTheThird follows "The override" of docs/faults.md.
func TestTwoMachinesOfThreeGoOnWithoutTheThird(t *testing.T) {
	t.Parallel()
	const portsEach = 5
	dir, machines := filepath.Join(t.TempDir(), "registry"), "host,domain,port\n"
	first := devcluster.FreePorts(4 * portsEach)
	for i := range 3 {
		machines += fmt.Sprintf("127.0.0.1,rack-%d,%d\n", i, first+i*portsEach)
	}
	list := filepath.Join(t.TempDir(), "machines.csv")
	Check(t, os.WriteFile(list, []byte(machines), 0o644))
	if out := Run(t, "", "init", "--dir", dir, "--machines", list, "--shards=4", "--slots=16", "--epoch-interval="+EpochInterval.String()); out.Code != 0 {
		t.Fatalf("init: %+v", out)
	}
	folders, err := filepath.Glob(filepath.Join(dir, "machines", "*"))
	Check(t, err)
	var stops []func()
	for _, folder := range folders {
		stops = append(stops, Spawn(t, "serve", folder))
	}
	for _, folder := range folders {
		if out := Run(t, "", "ready", folder, "--timeout", Patience.String()); out.Code != 0 {
			t.Fatalf("ready: %+v", out)
		}
	}
	config := filepath.Join(dir, "client.json")
	c := Open(t, config)
	records := seal(t, c, 0, 50)
	for _, stop := range stops {
		stop()
	}

	// The machine with sealer-3 never returns.
	var survivors []string
	for _, folder := range folders {
		if _, err := os.Stat(filepath.Join(folder, "sealer-3")); err != nil {
			survivors = append(survivors, folder)
		}
	}
	for lost, complaint := range map[string]string{
		"":                  "empty",
		"node-3,3":          "not a name",
		"sealer-4":          "not one of this registry's sealers",
		"sealer-1,sealer-2": "called lost",
	} {
		wantFailure(t, 2, complaint, "serve", survivors[0], "--lost", lost)
	}
	for _, folder := range survivors {
		Spawn(t, "serve", folder, "--lost", "node-3,sealer-3")
	}
	for _, folder := range survivors {
		if out := Run(t, "", "ready", folder, "--timeout", Patience.String()); out.Code != 0 {
			t.Fatalf("ready: %+v", out)
		}
	}
	for _, w := range append(records, seal(t, c, 50, 100)...) {
		Check(t, prove(t, c, w))
	}
	successor := t.TempDir()
	invited := Run(t, "", "--config", config, "invite", "127.0.0.1", "--port", fmt.Sprint(first+3*portsEach), "--domain", "rack-3", "--replace", "sealer-3")
	if invited.Code != 0 {
		t.Fatalf("invite: %+v", invited)
	}
	Eventually(t, func() error {
		if out := Run(t, "", "join", "--no-serve", successor, strings.TrimSpace(invited.Stdout)); out.Code != 0 {
			return errors.New(out.Stderr)
		}
		return nil
	})
	Spawn(t, "serve", successor)
	if out := Run(t, "", "ready", successor, "--timeout", Patience.String()); out.Code != 0 {
		t.Fatalf("ready: %+v", out)
	}
}

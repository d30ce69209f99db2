package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
)

func TestReadyWaitsForPinsAndForTheWindowsLastCopy(t *testing.T) {
	t.Parallel()
	const portsEach = 5
	dir, machines := filepath.Join(t.TempDir(), "registry"), "host,domain,port\n"
	first := devcluster.FreePorts(3 * portsEach)
	for i := range 3 {
		machines += fmt.Sprintf("127.0.0.1,rack-%d,%d\n", i, first+i*portsEach)
	}
	list := filepath.Join(t.TempDir(), "machines.csv")
	Check(t, os.WriteFile(list, []byte(machines), 0o644))
	run := func(args ...string) {
		t.Helper()
		if out := Run(t, "", args...); out.Code != 0 {
			t.Fatalf("%v: %+v", args, out)
		}
	}
	// No epoch leaves the window during the test.
	run("init", "--dir", dir, "--machines", list, "--shards=1", "--slots=16", "--window=5000", "--epoch-interval="+EpochInterval.String())
	folders, err := filepath.Glob(filepath.Join(dir, "machines", "*"))
	Check(t, err)
	var stops []func()
	for _, folder := range folders {
		stops = append(stops, Spawn(t, "serve", folder))
	}
	for _, folder := range folders {
		run("ready", folder, "--timeout", Patience.String())
	}
	config := filepath.Join(dir, "client.json")
	c := Open(t, config)
	records := seal(t, c, 0, 20)
	pinned := newestEpoch(t, c)
	run("--config", config, "pin", fmt.Sprint(pinned))
	seal(t, c, 20, 30)
	unpinned := newestEpoch(t, c)
	seal(t, c, 30, 40)

	says := func(want string, args ...string) {
		t.Helper()
		Eventually(t, func() error {
			if out := Run(t, "", args...); !strings.Contains(out.Stdout+out.Stderr, want) {
				return fmt.Errorf("%v: got %+v, want %q", args, out, want)
			}
			return nil
		})
	}
	for i, folder := range folders[:2] {
		stops[i]()
		says(fmt.Sprintf("epoch %d lacks a copy of 1 shard", pinned), "--config", config, "status")
		data, err := filepath.Glob(filepath.Join(folder, "node-*", "data"))
		Check(t, err)
		Check(t, os.RemoveAll(data[0]))
		Check(t, os.Mkdir(data[0], 0o700))
		Spawn(t, "serve", folder)
		run("ready", folder, "--timeout", Patience.String())
	}
	stops[2]()
	for _, w := range records {
		Eventually(t, func() error { return prove(t, c, w, client.AtEpoch(pinned)) })
		Eventually(t, func() error { return prove(t, c, w, client.AtEpoch(unpinned)) })
	}
}

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
)

// copyDisks stops every process, and returns a function that puts a stopped one's data back as it is now.
func (c *Cluster) copyDisks(t *testing.T) (putBack func(...*devcluster.Process)) {
	dir := t.TempDir()
	for _, p := range c.Processes() {
		p.Kill()
	}
	for _, p := range c.Processes() {
		Check(t, os.CopyFS(filepath.Join(dir, p.Name), os.DirFS(p.DataDir)))
	}
	return func(processes ...*devcluster.Process) {
		for _, p := range processes {
			p.Kill()
			Check(t, os.RemoveAll(p.DataDir))
			Check(t, os.CopyFS(p.DataDir, os.DirFS(filepath.Join(dir, p.Name))))
		}
	}
}

func startEach(t *testing.T, processes ...*devcluster.Process) {
	for _, p := range processes {
		Check(t, p.Start())
	}
}

func (c *Cluster) awaitKeepers(t *testing.T, want float64) {
	t.Helper()
	Eventually(t, func() error {
		if got := metric(t, c.Sealers[0], "shardroot_keepers"); got != want {
			return fmt.Errorf("there are %v keepers, want %v", got, want)
		}
		return nil
	})
}

// The pin is the last entry, so no root can tell the sealers that they have lost it.
func TestSealersOnOldDisksWaitForTheLogAndLoseNoPin(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Spec.WindowEpochs = 5, 10_000 })
	records := seal(t, c.Client, 0, 20)
	old := c.copyDisks(t)
	c.Restart(t, c.Processes()...)
	records = append(records, seal(t, c.Client, 20, 40)...)
	pin := strconv.FormatUint(newestEpoch(t, c.Client), 10)
	succeeds(t, "--config", c.ConfigPath(), "pin", pin)
	newer := c.copyDisks(t)

	// Every sealer goes back, and so does a keeper. Another keeper never returns.
	old(slices.Concat(c.Sealers, c.Nodes[:1])...)
	startEach(t, slices.Concat(c.Sealers, c.Nodes[:4])...)
	awaitWaiting(t, c.ConfigPath(), "a sealer whose disk has the log up to entry")

	// What was committed is on most disks, so one of any two has it.
	newer(c.Sealers[1:]...)
	startEach(t, c.Sealers[1:]...)
	for _, p := range c.Sealers {
		awaitReady(t, p.URL)
	}
	c.Run(t, "", "pin", "--json").want(t, 0, `"epoch":`+pin+",")
	c.Restart(t, c.Nodes[4])
	for _, w := range append(records, seal(t, c.Client, 40, 60)...) {
		Check(t, prove(t, c.Client, w))
	}
}

func TestKeepersThatStaySilentAreLeftOutOfTheNextFounding(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes = 5 })
	seal(t, c.Client, 0, 10)
	c.Nodes[3].Pause()
	c.Nodes[4].Kill()
	c.awaitKeepers(t, 4) // The three that answer are a founding quorum of those.
	rest := slices.Concat(c.Sealers, c.Nodes[:3])
	for _, p := range rest {
		p.Kill()
	}
	startEach(t, rest...)
	for _, p := range c.Sealers {
		awaitReady(t, p.URL)
	}
	c.Nodes[3].Resume()
	c.Restart(t, c.Nodes[4])
	seal(t, c.Client, 10, 20)
	c.awaitKeepers(t, 5)
}

// A first start that cannot finish leaves nothing behind that keeps the next from it.
func TestAFirstStartOutlastsEmptiedLogsAndAnEarlyStop(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	logs, err := filepath.Glob(filepath.Join(filepath.Dir(s.folders[0]), "*", "sealer-*", registry.DataDir, "log"))
	if Check(t, err); len(logs) != len(s.folders) {
		t.Fatalf("the first logs are %q", logs)
	}
	first := readFile(t, logs[0])
	serveUntil := func(waitsFor string, folders ...string) {
		for _, folder := range folders {
			defer Spawn(t, "serve", folder)()
		}
		awaitWaiting(t, s.config, waitsFor)
	}
	for _, log := range logs {
		Check(t, os.Truncate(log, 0))
	}
	serveUntil("a sealer whose disk has the log", s.folders...)
	for _, log := range logs {
		Check(t, os.WriteFile(log, first, 0o600))
	}
	serveUntil("1 more of the keepers", s.folders[:2]...)
	for _, folder := range s.folders {
		Spawn(t, "serve", folder)
	}
	awaitMachines(t, s.folders...)
	s.client = Open(t, s.config)
	s.works(t)
}

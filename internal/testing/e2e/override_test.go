package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
)

const portsEach = 5

// A site is three machines with a node and a sealer each.
type site struct {
	folders   []string
	config    string
	client    *client.Client
	records   []client.Write
	sparePort int // the first of portsEach
}

// newSite returns a site that has never run.
func newSite(t *testing.T) *site { return siteOf(t, Binary(t)) }

// siteOf is newSite for any release.
func siteOf(t *testing.T, program string, flags ...string) *site {
	dir, machines := filepath.Join(t.TempDir(), "registry"), "host,domain,port\n"
	first := devcluster.FreePorts(4 * portsEach)
	for i := range 3 {
		machines += fmt.Sprintf("127.0.0.1,rack-%d,%d\n", i, first+i*portsEach)
	}
	list := filepath.Join(t.TempDir(), "machines.csv")
	Check(t, os.WriteFile(list, []byte(machines), 0o644))
	args := []string{"init", "--dir", dir, "--machines", list, "--shards=4", "--slots=16", "--epoch-interval=" + EpochInterval.String()}
	runTool(t, exec.Command(program, append(args, flags...)...))
	folders, err := filepath.Glob(filepath.Join(dir, "machines", "*"))
	Check(t, err)
	return &site{folders: folders, config: filepath.Join(dir, "client.json"), sparePort: first + 3*portsEach}
}

// stoppedSite returns a site that has sealed some records and stopped.
func stoppedSite(t *testing.T) *site {
	s := newSite(t)
	var stops []func()
	for _, folder := range s.folders {
		stops = append(stops, Spawn(t, "serve", folder))
	}
	awaitMachines(t, s.folders...)
	s.client = Open(t, s.config)
	s.records = seal(t, s.client, 0, 50)
	for _, stop := range stops {
		stop()
	}
	return s
}

func awaitMachines(t *testing.T, folders ...string) {
	t.Helper()
	for _, folder := range folders {
		Run(t, "", "ready", folder, "--timeout", Patience.String()).want(t, 0, "")
	}
}

// works requires that new records are sealed, and that all can be proven.
func (s *site) works(t *testing.T) {
	t.Helper()
	s.records = append(s.records, seal(t, s.client, len(s.records), len(s.records)+50)...)
	for _, w := range s.records {
		Check(t, prove(t, s.client, w))
	}
}

// dropFlags goes back to the plain service, one machine at a time.
func dropFlags(t *testing.T, folders []string, stops []func()) {
	t.Helper()
	for i, folder := range folders {
		stops[i]()
		Spawn(t, "serve", folder)
		awaitMachines(t, folder)
	}
}

// succeeds repeats a command until the registry allows it.
func succeeds(t *testing.T, args ...string) {
	t.Helper()
	Eventually(t, func() error {
		if out := Run(t, "", args...); out.Code != 0 {
			return errors.New(out.Stderr)
		}
		return nil
	})
}

// TestTwoMachinesOfThreeGoOnWithoutTheThird follows "The override" of docs/faults.md.
func TestTwoMachinesOfThreeGoOnWithoutTheThird(t *testing.T) {
	t.Parallel()
	s := stoppedSite(t)

	// The machine with sealer-3 never returns.
	var survivors []string
	for _, folder := range s.folders {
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
	var stops []func()
	for _, folder := range survivors {
		stops = append(stops, Spawn(t, "serve", folder, "--lost", "node-3,sealer-3"))
	}
	for _, folder := range survivors {
		Eventually(t, func() error {
			if out := Run(t, "", "ready", folder, "--timeout=1s").want(t, 1, ""); !strings.Contains(out.Stderr, "sealer-3 is down") {
				return errors.New(out.Stderr)
			}
			return nil
		})
	}
	s.works(t)

	successor := t.TempDir()
	for _, place := range [][]string{{"--port", fmt.Sprint(s.sparePort + 3), "--replace", "sealer-3"}, {"--port", fmt.Sprint(s.sparePort)}} {
		invited := Run(t, "", append([]string{"--config", s.config, "invite", "127.0.0.1", "--domain", "rack-3"}, place...)...).want(t, 0, "")
		succeeds(t, "join", "--no-serve", successor, strings.TrimSpace(invited.Stdout))
	}
	Spawn(t, "serve", successor)
	succeeds(t, "--config", s.config, "remove", "--force", "node-3")
	awaitMachines(t, successor)

	dropFlags(t, survivors, stops)
	s.works(t)
}

func TestTwoSealersOfThreeReturnFromEmptyDisks(t *testing.T) {
	t.Parallel()
	s := stoppedSite(t)
	for _, folder := range s.folders[:2] {
		data, err := filepath.Glob(filepath.Join(folder, "sealer-*", registry.DataDir))
		Check(t, err)
		Check(t, os.RemoveAll(data[0]))
	}
	for _, folder := range s.folders {
		Spawn(t, "serve", folder)
	}
	awaitMachines(t, s.folders...)
	s.works(t)
}

func TestJoinGivesUpWhatOnlyALostSealerHas(t *testing.T) {
	t.Parallel()
	c := Start(t)
	records := seal(t, c.Client, 0, 50)
	lost, others := c.Sealers[2], c.Sealers[:2]
	for _, p := range c.Sealers {
		p.Kill()
	}
	for _, p := range others {
		// No node has the slice of a spare shard.
		slices, err := filepath.Glob(filepath.Join(p.Folder.Path(registry.KeyDir), "slices", "*"))
		Check(t, err)
		Check(t, os.Remove(filepath.Join(filepath.Dir(slices[0]), fmt.Sprint(len(slices)-1))))
		Check(t, p.Start())
	}
	records = append(records, seal(t, c.Client, 50, 100)...)
	dir, invitation := t.TempDir(), c.invite(t, "--replace", lost.Name)
	Eventually(t, func() error {
		out := Run(t, "", "join", "--no-serve", dir, invitation).want(t, exitRefused, "")
		if !strings.Contains(out.Stderr, "give join --lost") {
			return errors.New(out.Stderr)
		}
		return nil
	})
	Run(t, "", "join", "--no-serve", "--lost", dir, invitation).want(t, 0, "joined as "+lost.Name)
	Spawn(t, "serve", dir)
	awaitMachines(t, dir)
	for _, p := range others {
		awaitReady(t, p.URL)
	}
	for _, w := range append(records, seal(t, c.Client, 100, 150)...) {
		Check(t, prove(t, c.Client, w))
	}
}

func TestTwoSealersRestartInTurnBesideAKilledMachine(t *testing.T) {
	t.Parallel()
	// A founding needs all of three keepers.
	restartBesideADeadMachine(t, 3, (*devcluster.Process).Kill, "--lost=node-3")
}

func TestWithAFourthNodeRestartsBesideAKilledMachineNeedNoOperator(t *testing.T) {
	t.Parallel()
	restartBesideADeadMachine(t, 4, (*devcluster.Process).Kill)
}

func TestRestartsBesideASilentMachineNeedNoOperator(t *testing.T) {
	t.Parallel()
	restartBesideADeadMachine(t, 4, (*devcluster.Process).Pause)
}

// restartBesideADeadMachine ends sealer-3 and node-3, and restarts the other sealers in turn with the flags.
func restartBesideADeadMachine(t *testing.T, nodes int, end func(*devcluster.Process), flags ...string) {
	c := Start(t, func(o *devcluster.Options) { o.Nodes = nodes })
	records := seal(t, c.Client, 0, 50)
	others := c.Sealers[:2]
	end(c.Sealers[2])
	end(c.Nodes[2])
	records = append(records, seal(t, c.Client, 50, 100)...)
	for _, p := range others {
		p.Kill()
		p.Command = append(p.Command, flags...)
		Check(t, p.Start())
		awaitReady(t, p.URL)
	}
	for _, w := range append(records, seal(t, c.Client, 100, 150)...) {
		Check(t, prove(t, c.Client, w))
	}
	c.Sealers[2].Kill()
	c.Nodes[2].Kill()
	c.Restart(t, c.Sealers[2], c.Nodes[2])
}

package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// awaitReady waits until the process at a URL is in service.
func awaitReady(t *testing.T, url string) {
	t.Helper()
	Eventually(t, func() error { _, err := daemon.Probe(t.Context(), url+httpwire.PathReady); return err })
}

// replace gives a sealer's seat to a new process, and waits until that is ready.
func (c *Cluster) replace(t *testing.T, old *devcluster.Process, flags ...string) (dir string, stop func()) {
	t.Helper()
	dir, invitation := t.TempDir(), c.invite(t, "--replace", old.Name)
	// The sealers may still count one that has just started as down.
	Eventually(t, func() error {
		if out := Run(t, "", append([]string{"join", "--no-serve", dir, invitation}, flags...)...); out.Code != 0 {
			return errors.New(out.Stderr)
		}
		return nil
	})
	folders, err := registry.ReadMachine(dir)
	Check(t, err)
	stop = Spawn(t, "serve", dir)
	awaitReady(t, folders[0].Self.URL)
	return dir, stop
}

func awaitRetired(t *testing.T, p *devcluster.Process) {
	t.Helper()
	Eventually(t, func() error {
		if p.Running() || !strings.Contains(p.LogTail(), "replaced") {
			return fmt.Errorf("%s has not stopped and said why", p.Name)
		}
		return nil
	})
}

// TestEverySealerIsReplacedWhileRootsContinue ends with no address, key or disk
// of the sealers that the clients and nodes were first given.
func TestEverySealerIsReplacedWhileRootsContinue(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Spec.WindowEpochs = 10_000 })
	founding, receipts := shell{config: c.ConfigPath()}, t.TempDir()
	firstEpoch := parseUint(t, founding.last(t, 0, "put", "k", "old", "--save", filepath.Join(receipts, "old")).text("epoch"))
	awaitEpoch(t, c.Client, firstEpoch)
	sleeper := Open(t, c.ConfigPath())
	newestEpoch(t, sleeper)
	flow := startFlow(t, c.Client)
	c.Run(t, "", "invite", "127.0.0.1", "--port", "1", "--replace", "sealer-4").want(t, exitRefused, "no sealer called")

	c.Sealers[0].Kill()
	invitation := c.invite(t, "--replace", "sealer-2")
	Eventually(t, func() error {
		if out := c.Run(t, "", "status"); !strings.Contains(out.Stdout, "down: sealer-1") {
			return errors.New(out.Stdout + out.Stderr)
		}
		return nil
	})
	Run(t, "", "join", t.TempDir(), invitation).want(t, exitRefused, "needs 2 other sealers up")

	var dirs []string
	var stops []func()
	for _, p := range c.Sealers {
		dir, stop := c.replace(t, p)
		dirs, stops = append(dirs, dir), append(stops, stop)
		if p == c.Sealers[0] {
			Check(t, p.Start()) // The dead machine comes back, too late.
		}
		awaitRetired(t, p)
		flow.awaitProgress(t)
	}
	flow.check(t, c.Client)
	var longest time.Duration
	for epoch, last := firstEpoch, newestEpoch(t, c.Client); epoch < last; epoch++ {
		this, err := c.Client.Root(t.Context(), client.AtEpoch(epoch))
		Check(t, err)
		next, err := c.Client.Root(t.Context(), client.AtEpoch(epoch+1))
		Check(t, err)
		longest = max(longest, next.Time.Sub(this.Time))
	}
	t.Logf("the longest gap between roots was %v, with epochs of %v", longest, EpochInterval)

	// Everything restarts, so each process must have recorded who the sealers are now.
	for _, p := range c.Nodes {
		p.Kill()
	}
	for i, stop := range stops {
		stop()
		Spawn(t, "serve", dirs[i])
	}
	Check(t, os.RemoveAll(c.Nodes[0].DataDir))
	for _, p := range c.Nodes {
		Check(t, p.Start())
	}
	for _, p := range c.Nodes {
		awaitReady(t, p.URL)
	}
	founding.text(t, 0, "put", "k", "new", "--save", filepath.Join(receipts, "new"))
	founding.text(t, 0, "get", "k", "--epoch", fmt.Sprint(firstEpoch)).want(t, 0, "old")
	founding.text(t, 0, "root", "--epoch", "0")
	founding.text(t, 0, "audit", "--full")
	founding.text(t, 0, "status").want(t, 0, "sealers  3 of 3 up")
	root, err := sleeper.Root(t.Context(), client.MinEpoch(newestEpoch(t, c.Client)))
	Check(t, err)
	if len(root.Successions) != len(c.Sealers) {
		t.Errorf("the newest root follows %d successions, want %d", len(root.Successions), len(c.Sealers))
	}
	newest := founding.changeConfig(t, func(config *client.Config) {
		key, err := verify.ParseRegistryKey(config.RegistryKey)
		Check(t, err)
		key, err = key.Follow(root.Successions)
		Check(t, err)
		*config = client.Config{RegistryKey: key.Bytes()}
	})
	for _, s := range []shell{founding, newest} {
		for _, value := range []string{"old", "new"} {
			s.text(t, 0, "verify", filepath.Join(receipts, value)).want(t, 0, value)
		}
	}
}

// TestASealerThatMissedAReseatingReturns needs the newcomer's answer before it may
// read the log that names the newcomer.
func TestASealerThatMissedAReseatingReturns(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers = 3, 5 })
	absent := c.Sealers[4]
	absent.Kill()
	Run(t, "", "join", "--no-serve", t.TempDir(), c.invite(t, "--replace", c.Sealers[0].Name)).want(t, exitRefused, "")
	c.replace(t, c.Sealers[0], "--without", absent.Name)
	c.Sealers[1].Kill()
	Check(t, absent.Start())
	awaitReady(t, absent.URL)
	c.Sealers[2].Kill()
	seal(t, c.Client, 0, 50)
}

// TestABareMajorityStartsWithoutALostSealer loses one sealer of three for good while all are down.
func TestABareMajorityStartsWithoutALostSealer(t *testing.T) {
	t.Parallel()
	c := Start(t)
	records := seal(t, c.Client, 0, 100)
	survivors := c.Sealers[1:]
	for _, p := range c.Sealers {
		p.Kill()
	}
	for _, p := range survivors {
		Check(t, p.Start())
	}
	awaitEpoch(t, c.Client, newestEpoch(t, c.Client)+2)
	records = append(records, seal(t, c.Client, 100, 200)...)

	c.replace(t, c.Sealers[0])
	for _, p := range survivors {
		p.Kill()
		Check(t, p.Start())
		awaitReady(t, p.URL)
	}
	for _, w := range append(records, seal(t, c.Client, 200, 300)...) {
		Check(t, prove(t, c.Client, w))
	}
}

func TestAnUnfinishedJoinIsFinishedAfterAFullStop(t *testing.T) {
	t.Parallel()
	c := Start(t)
	records := seal(t, c.Client, 0, 50)
	old, others := c.Sealers[2], c.Sealers[:2]
	dir, invitation := t.TempDir(), c.invite(t, "--replace", old.Name)
	obstacle := filepath.Join(dir, old.Name)
	Check(t, os.Mkdir(obstacle, 0o700))
	Eventually(t, func() error {
		if out := Run(t, "", "join", "--no-serve", dir, invitation); !strings.Contains(out.Stderr, "has joined, but") {
			return errors.New(out.Stderr)
		}
		return nil
	})
	awaitRetired(t, old)
	for _, p := range others {
		p.Kill()
	}
	for _, p := range others {
		Check(t, p.Start())
	}
	Check(t, os.Remove(obstacle))
	Run(t, "", "join", "--no-serve", dir, invitation).want(t, 0, "joined as "+old.Name)
	Spawn(t, "serve", dir)
	awaitMachines(t, dir)
	for _, w := range append(records, seal(t, c.Client, 50, 100)...) {
		Check(t, prove(t, c.Client, w))
	}
}

func TestReadySaysThatASealerWasReplaced(t *testing.T) {
	t.Parallel()
	c := Start(t)
	old := c.Sealers[2]
	old.Kill()
	c.replace(t, old)
	Check(t, old.Start())
	awaitRetired(t, old)
	Check(t, old.Start()) // As its supervisor does, unless it has stopped for good already.
	awaitRetired(t, old)
	if out := Run(t, "", "ready", "--timeout", "1s", filepath.Dir(old.Folder.Dir)); out.Code == 0 || !strings.Contains(out.Stderr, "was removed or replaced; delete its folder") {
		t.Errorf("got %+v", out)
	}
}

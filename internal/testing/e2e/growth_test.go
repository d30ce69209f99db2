package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
)

// The clients, and the config of the shell, keep the key and the addresses that the registry began with.
func TestThreeSealersBecomeFiveWhileWritesGoOn(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Spec.WindowEpochs = 10_000 })
	founding, receipts := shell{config: c.ConfigPath()}, t.TempDir()
	firstEpoch := founding.last(t, 0, "put", "k", "old", "--save", filepath.Join(receipts, "old")).text("epoch")
	flow := startFlow(t, c.Client)
	c.Run(t, "", "invite", "127.0.0.1", "--sealer", "--replace", "sealer-1").want(t, exitUsage, "only one of them")
	c.Nodes[0].Kill() // It misses both changes.

	var dirs []string
	var stops []func()
	invitations := []string{c.invite(t, "--sealer", "--domain", "four"), c.invite(t, "--sealer", "--domain", "five")}
	for i, invitation := range invitations {
		dir := t.TempDir()
		Eventually(t, func() error {
			if out := Run(t, "", "join", "--no-serve", dir, invitation); !strings.Contains(out.Stdout, fmt.Sprint("joined as sealer-", 4+i)) {
				return errors.New(out.Stdout + out.Stderr)
			}
			return nil
		})
		if i == 0 {
			Run(t, "", "join", "--no-serve", t.TempDir(), invitations[1]).want(t, exitRefused, "needs all the others ready: sealer-4 is down")
		}
		folders, err := registry.ReadMachine(dir)
		Check(t, err)
		dirs, stops = append(dirs, dir), append(stops, Spawn(t, "serve", dir))
		awaitReady(t, folders[0].Self.URL)
		flow.awaitProgress(t)
	}

	// Two of the first three may now be lost.
	c.Sealers[0].Kill()
	c.Sealers[1].Kill()
	Check(t, c.Nodes[0].Start())
	awaitReady(t, c.Nodes[0].URL)
	flow.awaitProgress(t)
	flow.check(t, c.Client)

	// Everything restarts, so each process must have recorded the new seats. One sealer has lost its disk.
	for _, p := range c.Processes() {
		p.Kill()
	}
	for i, stop := range stops {
		stop()
		Spawn(t, "serve", dirs[i])
	}
	Check(t, os.RemoveAll(c.Sealers[0].DataDir))
	for _, p := range c.Processes() {
		Check(t, p.Start())
	}
	for _, p := range c.Processes() {
		awaitReady(t, p.URL)
	}
	founding.text(t, 0, "put", "k", "new", "--save", filepath.Join(receipts, "new"))
	founding.text(t, 0, "get", "k", "--epoch", firstEpoch).want(t, 0, "old")
	founding.text(t, 0, "audit", "--full")
	Eventually(t, func() error {
		if out := c.Run(t, "", "status"); !strings.Contains(out.Stdout, "sealers  5 of 5 up") {
			return errors.New(out.Stdout + out.Stderr)
		}
		return nil
	})
	for _, value := range []string{"old", "new"} {
		founding.text(t, 0, "verify", filepath.Join(receipts, value)).want(t, 0, value)
	}
}

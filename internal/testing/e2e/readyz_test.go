package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/app/devcluster"
)

func TestNodesStayInALoadBalancerWithoutSealers(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes = 3 })
	// A readdress that is repeated finds nothing at the old host, and all at the new.
	c.Run(t, "", "readdress", "old.example", "127.0.0.1").want(t, 0, "nothing was changed")
	c.Run(t, "", "readdress", "old.example", "new.example").want(t, exitRefused, "no process is at")

	for _, p := range c.Sealers {
		p.Kill()
	}
	time.Sleep(3 * time.Second) // A node's epoch is then overdue.
	for _, p := range c.Nodes {
		Eventually(t, func() error { return p.Ready(t.Context()) })
	}
	if out := Run(t, "", "ready", "--timeout", "1s", c.MachineDir()); out.Code != 1 || !strings.Contains(out.Stderr, "not ready") {
		t.Errorf("ready exits with %d: %s", out.Code, out.Stderr)
	}
}

func TestAMachineWithoutItsSealerFailsItsProbeWhileRootsGoOn(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes = 3 })
	await := func(want string) {
		t.Helper()
		Eventually(t, func() error {
			out, err := bash(t, "curl -sS -w ' %{http_code}' -H 'Shardroot-Whole-Machine: 1' "+c.Nodes[0].URL+"/readyz", "curl").Output()
			if err == nil && !strings.Contains(string(out), want) {
				err = fmt.Errorf("got %q, want %q", out, want)
			}
			return err
		})
	}
	await(" 200")
	c.Sealers[0].Kill()
	await("sealer-1 is down")
	Check(t, c.Nodes[0].Ready(t.Context()))
	c.Sealers[1].Kill()
	await(" 200")
}

package e2e

import (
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

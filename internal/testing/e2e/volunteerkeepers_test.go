package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
)

func TestRootsOutliveOneMachineOfThreeAfterAVolunteerHasLeft(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes = 3 })
	invitation := strings.TrimSpace(c.Run(t, "", "invite", "--machines", "5", "--domain", "volunteers").want(t, 0, "").Stdout)
	dir := t.TempDir()
	Run(t, "", "join", "--no-serve", dir, invitation, "--port", fmt.Sprint(devcluster.FreePorts(3))).want(t, 0, "joined as node-4")
	// The node must be known for a volunteer when its invitation is gone.
	c.Run(t, "", "invite", "--withdraw", invitation).want(t, 0, "admits nobody")
	leave := Spawn(t, "serve", dir, "--memory", "256MiB")
	c.awaitStatus(t, func(s *client.Status) bool {
		return slices.ContainsFunc(s.Nodes[3:], func(p client.Process) bool { return p.Primaries > 0 })
	})

	leave()
	c.Nodes[2].Kill()
	c.Sealers[2].Kill()
	last := newestEpoch(t, c.Client)
	Eventually(t, func() error {
		if now := newestEpoch(t, c.Client); now < last+5 {
			return fmt.Errorf("roots have stopped at epoch %d", now)
		}
		return nil
	})
}

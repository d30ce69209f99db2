package e2e

import (
	"os"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
)

// TestEachSealerReturnsFromAnOldAndAnEmptyDisk ends with no disk that was there
// from the start, so the first root can only have been passed from hand to hand.
func TestEachSealerReturnsFromAnOldAndAnEmptyDisk(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Spec.WindowEpochs = 10_000 })
	flow := startFlow(t, c.Client)
	for _, p := range c.Sealers {
		old := t.TempDir()
		p.Kill()
		Check(t, os.CopyFS(old, os.DirFS(p.DataDir)))
		c.Restart(t, p)
		for _, disk := range []string{old, t.TempDir()} {
			flow.awaitProgress(t)
			p.Kill()
			Check(t, os.RemoveAll(p.DataDir))
			Check(t, os.CopyFS(p.DataDir, os.DirFS(disk)))
			c.Restart(t, p)
		}
	}
	flow.awaitProgress(t)
	flow.check(t, c.Client)
	_, err := c.Client.Root(t.Context(), client.AtEpoch(0))
	Check(t, err)
}

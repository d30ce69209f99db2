package e2e

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
)

// restoreFrom empties every node's disk, gives the first one the export and any older data, and starts them again.
func restoreFrom(t *testing.T, c *Cluster, export, olderData string) {
	t.Helper()
	for _, p := range c.Nodes {
		p.Kill()
	}
	for _, p := range c.Nodes {
		Check(t, os.RemoveAll(p.DataDir))
	}
	if olderData != "" {
		Check(t, os.Rename(olderData, c.Nodes[0].DataDir))
	}
	Check(t, os.Symlink(export, c.Nodes[0].Folder.Path(registry.RestoreDir)))
	c.Restart(t, c.Nodes...)
}

func TestAPartBringsBackTheShardsThatHaveSplitOffSince(t *testing.T) {
	t.Parallel()
	const shards = 6
	c := Start(t, func(o *devcluster.Options) {
		o.Nodes, o.Sealers, o.Spec.WindowEpochs = 3, 1, 1000
		o.Spec.Shards, o.Spec.Slots, o.Spec.PageRecords, o.Spec.Scaling.MaxShards = 1, 16, 4, shards
	})
	// Nothing is written after this, so the shard that it overfills splits while it is idle.
	var writes []client.Write
	for i := range 500 {
		writes = append(writes, record(i))
	}
	results, err := c.Client.Write(t.Context(), writes...)
	Check(t, err)
	var epoch uint64
	for _, r := range results {
		epoch = max(epoch, r.Epoch)
	}
	export, want := t.TempDir(), contents(t, c.Client, client.AtEpoch(epoch))
	exported, _ := runBackup(t, c, 0, "export", export, fmt.Sprint("--epoch=", epoch))
	Eventually(t, func() error {
		layout, err := Open(t, c.ConfigPath()).Layout(t.Context())
		if err == nil && len(layout.Shards) < min(exported.Shards+2, shards) {
			err = fmt.Errorf("there are %d shards, and the export has %d", len(layout.Shards), exported.Shards)
		}
		return err
	})
	restoreFrom(t, c, export, "")
	if got := contents(t, c.Client); !maps.Equal(got, want) || len(want) != len(writes) {
		t.Errorf("got %d records, want the %d that were exported", len(got), len(want))
	}
}

func TestAPartBringsAnOlderCopyUpToDate(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers, o.Spec.Shards = 3, 1, 1 })
	seal(t, c.Client, 0, 50)
	export, older := t.TempDir(), filepath.Join(t.TempDir(), "data")
	c.Restart(t)
	c.Nodes[0].Kill()
	Check(t, os.CopyFS(older, os.DirFS(c.Nodes[0].DataDir)))
	c.Restart(t, c.Nodes[0])
	seal(t, c.Client, 50, 100)
	want := contents(t, c.Client)
	runBackup(t, c, 0, "export", export)
	restoreFrom(t, c, export, older)
	if got := contents(t, c.Client); !maps.Equal(got, want) {
		t.Errorf("got %d records, want the %d that were exported", len(got), len(want))
	}
}

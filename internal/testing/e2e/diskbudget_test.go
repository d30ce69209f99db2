package e2e

import (
	"crypto/rand"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
)

// Three quarters of the records would be more than the newcomer's budget.
func TestANodeKeepsToItsDiskAndStopsNoWrite(t *testing.T) {
	t.Parallel()
	const budgetBytes, valueBytes, rounds, records = 256 << 20, 48 << 10, 16, 512
	c := Start(t, func(o *devcluster.Options) {
		o.Nodes, o.Spec.WindowEpochs, o.Spec.Scaling.ReplaceAfter = 3, 6, 10*time.Second
	})
	dir := t.TempDir()
	Run(t, "", "join", dir, c.invite(t), "--disk", "1MiB").want(t, exitUsage, "at least 256 MiB")
	Spawn(t, "join", dir, c.invite(t), "--disk", "256MiB", "--memory", "256MiB")
	c.awaitStatus(t, func(s *client.Status) bool { return len(s.Nodes) == 4 && s.Nodes[3].Primaries > 0 })
	walk := func() (bytes int64) {
		_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, _ error) error { // Files come and go.
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
			return nil
		})
		return bytes
	}
	var mostBytes int64
	for round := range rounds {
		writes := make([]client.Write, records)
		for i := range writes {
			writes[i] = record(round*records + i)
			writes[i].Value = make([]byte, valueBytes)
			rand.Read(writes[i].Value)
		}
		sealAll(t, c.Client, writes)
		// A walk may count both a file and the one that has since taken its room.
		mostBytes = max(mostBytes, min(walk(), walk(), walk()))
	}
	if t.Logf("the newcomer took up to %d MiB", mostBytes>>20); mostBytes > budgetBytes {
		t.Error("that is over its budget")
	}
	c.awaitStatus(t, func(s *client.Status) bool {
		return s.Records == rounds*records && s.ShardsUnderReplicated == 0 && s.Nodes[3].Records*valueBytes < budgetBytes/2
	})
}

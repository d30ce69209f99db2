package e2e

import (
	"errors"
	"maps"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

func eightEpochs(o *devcluster.Options) { o.Spec.WindowEpochs = 8 }

// outlastWindow returns a function whose calls all wait until the epoch after that of the first has left the window.
func outlastWindow(t *testing.T, c *Cluster) func() {
	return sync.OnceFunc(func() {
		root, err := c.Client.Root(t.Context())
		if err != nil {
			t.Error(err)
			return
		}
		for deadline := time.Now().Add(Patience); time.Now().Before(deadline); time.Sleep(EpochInterval) {
			if _, err = c.Client.Get(t.Context(), []byte("any"), client.AtEpoch(root.Epoch+1)); errors.Is(err, client.ErrOutsideWindow) {
				return
			}
		}
		t.Errorf("epoch %d is still there: %v", root.Epoch+1, err)
	})
}

func TestRestoreOutlastsTheWindow(t *testing.T) {
	t.Parallel()
	old, dir := Start(t, func(o *devcluster.Options) { o.Spec.Shards, o.Spec.Scaling.MaxShards = 1, 1 }), t.TempDir()
	seal(t, old.Client, 0, 500)
	runBackup(t, old, 0, "export", dir)
	want := contents(t, old.Client)
	old.Close()

	c := Start(t, eightEpochs)
	seal(t, c.Client, 0, 400)
	pause := outlastWindow(t, c)
	slow, _ := behindProxies(t, c, func(_ string, r *http.Request, reply []byte) []byte {
		if r.URL.Path == httpwire.PathRange {
			pause()
		}
		return reply
	})
	slow.last(t, 0, "restore", dir, "--from", filepath.Join(dir, "reader.json")).want(t, "records", 500, "written", 100)
	if got := contents(t, c.Client); !maps.Equal(got, want) {
		t.Errorf("got %d records, want the %d that were exported", len(got), len(want))
	}
}

func TestFullAuditOutlastsTheWindow(t *testing.T) {
	t.Parallel()
	c := Start(t, eightEpochs)
	seal(t, c.Client, 0, 500)
	pause := outlastWindow(t, c)
	slow, _ := behindProxies(t, c, func(node string, r *http.Request, reply []byte) []byte {
		if r.URL.Path != httpwire.PathPages {
			return reply
		}
		pause()
		if status, reply := forward(r, node+r.URL.RequestURI()); status == http.StatusOK {
			return reply
		}
		return nil
	})
	slow.last(t, 0, "audit", "--full", "--operator", filepath.Join(c.Dir, registry.OperatorFile)).want(t, "records", 500)
	c.Run(t, "", "pin").want(t, 0, "no epoch is pinned")
}

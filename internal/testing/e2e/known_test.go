package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// These tests show the open bugs of recoveries, copies and watches.

func TestKnownARevocationOutlastsTheLossOfTheNewestObjects(t *testing.T) {
	t.Parallel()
	d := startDrill(t, quickBeats, "--no-merges")
	d.operate("issue", "publisher", "thief", "--all-keys", "--out", d.kept("thief")).want(t, 0, "")
	d.appoint("k1")
	d.keepOffline()
	d.awaitBackedUp(d.open(nil).put(t, "a", ""))
	d.kill()
	older := d.objects("")
	d.serveAll()
	d.awaitBackedUp(d.open(nil).put(t, "a", ""))
	d.operate("revoke", "publisher", "thief").want(t, 0, "")
	d.kill()

	// The bucket is put back from a copy.
	store := d.bucket.Store(d, "registry")
	for name := range d.objects("") {
		Check(t, store.Delete(t.Context(), name))
	}
	d.putObjects(older)
	d.restore("second", "k1")
	d.serveAll()
	refused := regexp.MustCompile(`(?i)revoked`)
	var shown error
	Eventually(t, func() error {
		out := d.run("put", "stolen", "1", "--config", d.kept("thief/"+registry.ClientFile))
		if out.Code == 0 {
			shown = errors.New("the revoked publisher's write was sealed")
		} else if !refused.MatchString(out.Stderr) {
			return fmt.Errorf("got %+v", out)
		}
		return nil
	})
	known.Bug(t, "older-bucket-undoes-revocations", shown)
}

func TestKnownAnOldClusterThatNothingTellsAcknowledgesNoWrite(t *testing.T) {
	t.Parallel()
	d := startDrill(t, quickBeats)
	d.appoint("k1")
	d.keepOffline()
	old := d.current
	d.awaitBackedUp(d.open(nil).put(t, "a", ""))
	d.kill()
	base := d.restore("second", "k1").Base
	d.serveWithoutArchive(old)
	var shown error
	if epoch := d.open(nil).put(t, "a", "lost"); epoch > base {
		shown = fmt.Errorf("a write was sealed in epoch %d, though all after %d had been declared lost", epoch, base)
	}
	known.Bug(t, "untold-old-cluster-acknowledges", shown)
}

// Every command succeeds in each case.
func TestKnownACopyIsExactOrStops(t *testing.T) {
	t.Parallel()
	start := func(t *testing.T) copier {
		t.Parallel()
		return copier{T: t, from: Start(t, longWindow), to: Start(t, shortWindow).ConfigPath(), dir: t.TempDir()}
	}
	t.Run("the state is put back with its bookmark", func(t *testing.T) {
		c := start(t)
		c.put("a", "1")
		c.want("", "--initial --state state", byInto)
		snapshot := c
		snapshot.dir = filepath.Join(t.TempDir(), "home")
		Check(t, exec.CommandContext(t.Context(), "cp", "-a", c.dir, snapshot.dir).Run())
		c.put("malware", "1")
		c.want("", "--state state", byInto)
		c.put("malware", "")
		snapshot.want("", "--state state --catch-up", byInto)
		known.Bug(t, "copy-trusts-an-old-bookmark", c.differs())
	})
	t.Run("a file is missed, and the bookmark is gone", func(t *testing.T) {
		c := start(t)
		for _, file := range []string{"first", "missed", "third"} {
			c.printFile("", file)
		}
		c.wantImport("", "first")
		Check(t, os.RemoveAll(filepath.Join(c.dir, ".shardroot")))
		c.wantImport("", "third")
		known.Bug(t, "file-without-a-bookmark-only-warns", c.differs())
	})
	t.Run("a state that was put back prints a file up to an earlier epoch", func(t *testing.T) {
		c := start(t)
		c.printFile("", "first")
		backup := readFile(t, filepath.Join(c.dir, "state"))
		until := putText(t, c.from, watched+"first", "2")
		c.put("first", "3")
		c.printFile("", "second")
		Check(t, os.WriteFile(filepath.Join(c.dir, "state"), backup, 0o600))
		Check(t, c.command(t.Context(), fmt.Sprint("--json --state state --until ", until), ">again").Run())
		for _, file := range []string{"first", "second", "again"} {
			c.wantImport("", file)
		}
		var shown error
		to := &Cluster{Client: Open(t, c.to)}
		if got := watchedAt(t, to.Client, putText(t, to, "other", "")); got[watched+"first"] == "2" && got[watched+"second"] == "1" {
			shown = fmt.Errorf("the copy has %v, which the source had at no epoch", got)
		}
		known.Bug(t, "earlier-file-mixes-a-copy", shown)
	})
}

// On a slow machine the watch may fall behind, and have no epoch to wait for. So it gets many.
func TestKnownAnIdleWatchAsksOnceAnEpoch(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Spec.EpochInterval = 2 * time.Second })
	config := must(client.LoadConfig(c.ConfigPath()))
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(config.Seeds[0])))
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	var requests atomic.Int64
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == httpwire.PathWatch {
			requests.Add(1)
		}
		proxy.ServeHTTP(w, r)
	}))
	defer front.Close()
	config.Front = front.URL
	reader := must(client.New(config, client.Options{}))
	defer reader.Close()
	var w *client.Watcher
	Eventually(t, func() (err error) {
		w, err = reader.Watch(t.Context(), client.WatchOptions{Keys: [][]byte{[]byte("a"), []byte("z")}})
		return err
	})
	var shown error
	for dear, steps := 0, 0; steps < 60 && shown == nil; steps++ {
		requests.Store(0)
		if _, err := w.Next(t.Context()); err == nil && requests.Load() > 2 {
			if dear++; dear == 3 {
				shown = fmt.Errorf("three of %d steps took over two requests, and the last took %d", steps+1, requests.Load())
			}
		}
	}
	known.Bug(t, "idle-watch-repeats-its-request", shown)
}

package e2e

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

func TestAWatchResumesAndAnExportIsMadeWithoutSealers(t *testing.T) {
	t.Parallel()
	c := Start(t, shortWindow, func(o *devcluster.Options) { o.Spec.Shards, o.Spec.Slots, o.Spec.PageRecords = 2, 16, 4 })
	sh, state := shell{config: c.ConfigPath()}, filepath.Join(t.TempDir(), "state")
	pin := pinnedWrite(t, c, watched+"first", "1")
	left := epochOf(t, sh.last(t, 0, "put", "other", "1"))
	mirror := watchedAt(t, c.Client, left)
	sh.text(t, 0, "watch", "--prefix", watched, "--state", state, fmt.Sprint("--since=", left), fmt.Sprint("--until=", left))
	awaitForgotten(t, c, churn(t, c.Client, rand.New(rand.NewPCG(1, 2)), 400)+1)
	awaitLayout(t, c, atLeastShards(3))
	last := epochOf(t, sh.last(t, 0, "put", watched+"last", "1"))
	Eventually(t, func() error {
		for _, node := range c.Nodes {
			if err := nodeHasEpoch(t, node, last); err != nil {
				return err
			}
		}
		return nil
	})
	c.Sealers[0].Kill()

	// A node that has just missed an epoch lacks the newest tile.
	if !slices.ContainsFunc(c.Nodes, func(p *devcluster.Process) bool { return statusOf(t, p.URL+"/tile/entries/000.p/2") == http.StatusOK }) {
		t.Error("no node serves a tile")
	}
	if _, err := Open(t, sh.config).Root(t.Context(), client.AtEpoch(left+1)); err != nil {
		t.Fatalf("a root from before the window: %v", err)
	}
	replay(t, mirror, sh.lines(t, 0, "watch", "--prefix", watched, "--state", state, fmt.Sprint("--until=", last)), func(object, uint64) {})
	if want := watchedAt(t, c.Client, last); !maps.Equal(mirror, want) {
		t.Errorf("the changes add up to %v, want %v", mirror, want)
	}

	// The map has more shards than the pinned epoch. A reader without an operator's credential tries for no pin.
	reader := sh.changeConfig(t, func(*client.Config) {})
	for _, epoch := range []uint64{pin, last} {
		dir, records := t.TempDir(), len(contents(t, c.Client, client.AtEpoch(epoch)))
		reader.text(t, 0, "export", dir, fmt.Sprint("--epoch=", epoch))
		reader.last(t, 0, "verify-export", dir).want(t, "ok", true, "epoch", epoch, "records", records)
	}
}

// Without a sealer, that is what nodes say that were given a shard after the older epoch.
func TestAWatchGoesOnWhenNoComparisonIsAvailable(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers, o.Spec.WindowEpochs = 3, 1, 1000 })
	result, err := c.Client.Put(t.Context(), []byte("pkg/a"), []byte("1"))
	Check(t, err)
	sh := frontThatRefuses(t, c, func(r *http.Request) httpwire.Code {
		if r.URL.Path == httpwire.PathChanges || r.URL.Path == httpwire.PathDiff {
			return httpwire.Unavailable
		}
		return ""
	})
	w, err := Open(t, sh.config).Watch(t.Context(), client.WatchOptions{Prefix: []byte("pkg/")}, client.AtEpoch(result.Epoch-1))
	Check(t, err)
	update, err := w.Next(t.Context())
	if Check(t, err); update.Signed.Epoch != result.Epoch || len(update.Changes) != 1 || string(update.Changes[0].Value) != "1" {
		t.Errorf("got %+v, want the put at epoch %d", update, result.Epoch)
	}
}

// Nodes say that while their readers wait for sealers that they have yet to find silent.
func TestAnExportIsMadeWhenNodesAreTooBusyToListTheShards(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers, o.Spec.WindowEpochs = 3, 1, 1000 })
	result, err := c.Client.Put(t.Context(), []byte("pkg/a"), []byte("1"))
	Check(t, err)
	sh, dir := frontThatRefuses(t, c, func(r *http.Request) httpwire.Code {
		if r.URL.Path == httpwire.PathCommitments {
			return httpwire.Overloaded
		}
		return ""
	}), t.TempDir()
	sh.text(t, 0, "export", dir, fmt.Sprint("--epoch=", result.Epoch))
	sh.last(t, 0, "verify-export", dir).want(t, "ok", true, "records", 1)
}

// Some minutes after the last root, every question for the latest fails as stale.
func TestAWatchEndsAtAnUntilThatIsGoneThoughNoRootIsTheLatest(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers, o.Spec.WindowEpochs = 3, 1, 1000 })
	until := epochOf(t, shell{config: c.ConfigPath()}.last(t, 0, "put", "pkg/a", "1"))
	var stale atomic.Bool
	sh := frontThatRefuses(t, c, func(r *http.Request) httpwire.Code {
		if epoch := r.URL.Query().Get("epoch"); r.URL.Path != httpwire.PathRoot && epoch == fmt.Sprint(until) {
			stale.Store(true)
			return httpwire.OutsideWindow
		} else if r.URL.Path == httpwire.PathRoot && epoch == "" && stale.Load() {
			return httpwire.Stale
		}
		return ""
	})
	sh.text(t, exitRefused, "watch", "--prefix=pkg/", fmt.Sprint("--since=", until-1), fmt.Sprint("--until=", until)).want(t, exitRefused, "cannot be proven any more")
}

package e2e

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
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

func TestNodesRestartAndServeWithoutSealers(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers, o.Spec.WindowEpochs = 4, 1, 1000 })
	behind, emptied := c.Nodes[0], c.Nodes[1]
	want := map[string]string{}
	putAll := func(value string) (epoch uint64) {
		var group errgroup.Group
		for first := 0; first < 256; first += 16 {
			key := []byte{byte(first), 'k'}
			want[string(key)] = value
			group.Go(func() error { _, err := c.Client.Put(t.Context(), key, []byte(value)); return err })
		}
		Check(t, group.Wait())
		// Two more epochs, so that the nodes have stored the openings of this one.
		root, err := c.Client.Root(t.Context())
		Check(t, err)
		Eventually(t, func() error { return nodeHasEpoch(t, c.Nodes[3], root.Epoch+2) })
		return root.Epoch
	}
	past := putAll("old")
	wantThen := maps.Clone(want)
	follower := Open(t, c.ConfigPath())
	contents(t, follower)
	behind.Kill()
	putAll("new")
	holders := map[string][]*devcluster.Process{}
	for key := range want {
		_, holders[key] = c.Holders(t, []byte(key))
	}
	Eventually(t, func() error { _, err := os.Stat(filepath.Join(c.Nodes[3].DataDir, "past", "map")); return err })
	for _, p := range slices.Concat(c.Sealers, c.Nodes[1:]) {
		p.Kill()
	}
	for _, name := range []string{"pages", "wal", "past", "root.0", "root.1"} {
		Check(t, os.RemoveAll(filepath.Join(emptied.DataDir, name)))
	}
	for _, p := range c.Nodes {
		Check(t, p.Start())
	}

	for key, nodes := range holders {
		for _, p := range nodes {
			Eventually(t, func() error {
				body, err := daemon.Probe(t.Context(), fmt.Sprintf("%s%s?key_hex=%x&local=1", p.URL, httpwire.PathKey, key))
				if err == nil && !bytes.Contains(body, []byte(`"new"`)) {
					t.Fatalf("%s serves %s", p.Name, body)
				}
				return err
			})
		}
	}
	Eventually(t, func() error { _, err := daemon.Probe(t.Context(), emptied.URL+httpwire.PathMap); return err })
	fresh := Open(t, shell{config: c.ConfigPath()}.changeConfig(t, func(config *client.Config) { config.Seeds = []string{emptied.URL} }).config)
	for name, reader := range map[string]*client.Client{"fresh": fresh, "earlier": follower} {
		if got := contents(t, reader); !maps.Equal(got, want) {
			t.Errorf("the %s client reads %v, want %v", name, got, want)
		}
	}
	if got := contents(t, fresh, client.AtEpoch(past)); !maps.Equal(got, wantThen) {
		t.Errorf("epoch %d has %v, want %v", past, got, wantThen)
	}
	c.Restart(t, c.Sealers...)
	putAll("later")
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
	c := Start(t, shortWindow)
	until := pinnedWrite(t, c, "pkg/a", "1")
	_, err := c.Operator(t).Amend(t.Context(), wire.Amendment{Unpin: []uint64{until}})
	Check(t, err)
	awaitForgotten(t, c, until)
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

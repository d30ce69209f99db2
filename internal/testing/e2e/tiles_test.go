package e2e

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/note"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
)

// Torchwood's client knows only C2SP, and checks each entry against the checkpoint.
func TestAMonitorOfTransparencyLogsFollowsTheRootLog(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Spec.EpochInterval = 100 * time.Millisecond })
	seal(t, c.Client, 0, 10)
	var sealers []note.Verifier
	for _, key := range strings.Fields(c.Run(t, "", "witness", "keys", "--sealers").Stdout)[1:] {
		v, err := note.NewVerifier(key)
		Check(t, err)
		sealers = append(sealers, v)
	}
	signed, err := daemon.Probe(t.Context(), c.Nodes[0].URL+"/checkpoint")
	Check(t, err)
	opened, err := note.Open(signed, note.VerifierList(sealers...))
	Check(t, err)
	checkpoint, err := torchwood.ParseCheckpoint(opened.Text)
	if Check(t, err); len(opened.Sigs) <= len(sealers)/2 {
		t.Errorf("%d of %d sealers signed the checkpoint, want a majority", len(opened.Sigs), len(sealers))
	}
	tiles, err := torchwood.NewTileFetcher(c.Nodes[0].URL)
	Check(t, err)
	monitor, err := torchwood.NewClient(tiles)
	Check(t, err)
	seen := int64(0)
	for epoch, entry := range monitor.AllEntries(t.Context(), checkpoint.Tree, 0) {
		root, err := c.Client.Root(t.Context(), client.AtEpoch(uint64(epoch)))
		if Check(t, err); !bytes.Equal(entry, root.Leaf()) {
			t.Errorf("entry %d is %x, want %x", epoch, entry, root.Leaf())
		}
		seen++
	}
	if Check(t, monitor.Err()); seen < 2 || seen != checkpoint.N {
		t.Errorf("got %d entries of %d", seen, checkpoint.N)
	}
	for _, path := range []string{"0/999", "entries/x999/x999/x999/x999/x999/999", "63/000.p/1", "0/000.p/0", "nonsense"} {
		if body, err := daemon.Probe(t.Context(), fmt.Sprint(c.Nodes[0].URL, "/tile/", path)); err == nil || !bytes.Contains(body, []byte("not_found")) {
			t.Errorf("the tile %s: got %.100q, want not_found", path, body)
		}
	}
}

func TestAToolThatTakesOneKeyFollowsTheRootLogThroughARelay(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes = 4 })
	key, err := note.NewVerifier(strings.Fields(c.Run(t, "", "witness", "keys").Stdout)[1])
	Check(t, err)
	_, url := startRelay(t, c.ConfigPath())
	tiles, err := torchwood.NewTileFetcher(url)
	Check(t, err)
	c.Nodes[0].Kill()
	for _, sealer := range c.Sealers {
		sealer.Pause()
		since := newestEpoch(t, c.Client)
		var checkpoint torchwood.Checkpoint
		Eventually(t, func() error {
			signed, err := daemon.Probe(t.Context(), url+"/checkpoint")
			if err != nil {
				return err
			}
			opened, err := note.Open(signed, note.VerifierList(key))
			Check(t, err)
			checkpoint, err = torchwood.ParseCheckpoint(opened.Text)
			if Check(t, err); uint64(checkpoint.N) < since+4 {
				return fmt.Errorf("the log has only %d entries", checkpoint.N)
			}
			return nil
		})
		sealer.Resume()
		monitor, err := torchwood.NewClient(tiles)
		Check(t, err)
		seen := int64(0)
		for range monitor.AllEntries(t.Context(), checkpoint.Tree, 0) {
			seen++
		}
		if Check(t, monitor.Err()); seen != checkpoint.N {
			t.Errorf("got %d entries of %d", seen, checkpoint.N)
		}
	}
	if body, _ := daemon.Probe(t.Context(), url+"/tile/0/999"); !bytes.Contains(body, []byte("not_found")) {
		t.Errorf("a tile past the end: got %q", body)
	}
}

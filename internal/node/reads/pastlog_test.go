package reads_test

import (
	"bytes"
	"fmt"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

func tileAt(level int, number int64, width int) tlog.Tile {
	return tlog.Tile{H: wire.TileHeight, L: level, N: number, W: width}
}

// servesTile reports whether n gives a tile. A wrong one fails the test.
func servesTile(t *testing.T, c *readstest.Cluster, n *readstest.Node, tile tlog.Tile) bool {
	t.Helper()
	data, err := n.Reads.Tile(tile)
	if err == nil && !bytes.Equal(data, c.Tile(tile)) {
		t.Fatalf("%s is wrong", tile.Path())
	}
	return err == nil
}

// servesRoot reports whether n gives an epoch's signed root. A wrong one fails the test.
func servesRoot(t *testing.T, c *readstest.Cluster, n *readstest.Node, epoch uint64) bool {
	t.Helper()
	root, err := n.Reads.Root(epoch)
	if err != nil {
		return false
	}
	signed, err := c.Key.CheckSignedRoot(root.Signed)
	if err != nil || signed.Epoch != epoch || signed.Root != c.Root(epoch) || len(signed.Cosignatures) > 0 ||
		!bytes.Equal(signed.Leaf(), root.Leaf()) || signed.Checkpoint.Size != root.LogSize {
		t.Fatalf("the root of epoch %d: got %+v, %v", epoch, signed, err)
	}
	return true
}

func TestOldRootsAndTilesWithoutSealers(t *testing.T) {
	const kept, pin = 600, 7
	c := readstest.New(t, readstest.Options{Nodes: 1, Starts: []string{""}, Window: 2, LogEpochs: kept})
	n := c.Nodes[0]
	c.Pin(pin)
	sealLog(c, n, nil, 700)
	n.Deaf = true
	sealLog(c, n, nil, 340) // It misses a whole tile, and parts of two.
	n.Deaf = false
	sealLog(c, n, nil, 100)
	c.SealersDown.Store(true)
	keepPast(n, 1)
	restart(c, n)
	const newest = 1141
	lacking := func() (names []string) {
		for epoch := uint64(newest - kept); epoch <= newest; epoch += 5 {
			if !servesRoot(t, c, n, epoch) {
				names = append(names, fmt.Sprint("root ", epoch))
			}
		}
		for _, tile := range []tlog.Tile{
			tileAt(-1, 0, 256), tileAt(-1, 2, 256), tileAt(-1, 3, 256), tileAt(-1, 4, 5), tileAt(-1, 4, newest+1-1024),
			tileAt(0, 0, 3), tileAt(0, 3, 256), tileAt(0, 4, newest+1-1024), tileAt(1, 0, 4),
		} {
			if !servesTile(t, c, n, tile) {
				names = append(names, tile.Path())
			}
		}
		return names
	}
	if got := lacking(); got != nil {
		t.Fatalf("it lacks %v", got)
	}
	files := pastFiles(n, "headers")
	if got, want := fmt.Sprint(files), "[headers.0 headers.2 headers.3 headers.4]"; got != want {
		t.Errorf("the disk has %s, want %s", got, want)
	}
	if servesRoot(t, c, n, 300) || servesRoot(t, c, n, newest+1) || servesTile(t, c, n, tileAt(-1, 1, 256)) {
		t.Error("it serves what it does not keep")
	}
	keepPast(n, 1)
	for _, name := range files {
		changePast(t, n, name, func(file []byte) []byte {
			for i := 0; i < len(file); i += 40 {
				file[i+39] ^= 1
			}
			return file
		})
		if lacking() == nil {
			t.Errorf("all was served with %s damaged", name)
		}
		c.SealersDown.Store(false)
		keepPast(n, 1)
		c.SealersDown.Store(true)
		if got := lacking(); got != nil {
			t.Fatalf("after damage to %s it lacks %v", name, got)
		}
	}
}

// Behind a front, a monitor gets its checkpoint from one node and the tiles from another.
func TestANodeThatLagsNeverCallsATileMissing(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1, Starts: []string{""}})
	n := c.Nodes[0]
	n.Deaf = true
	sealLog(c, n, nil, 19)
	width := int(c.Seal()) + 1
	for _, level := range []int{-1, 0} {
		if !servesTile(t, c, n, tileAt(level, 0, 2)) || !servesTile(t, c, n, tileAt(level, 0, width)) || servesTile(t, c, n, tileAt(level, 0, width+1)) {
			t.Errorf("at level %d, want every tile of the log and no longer one", level)
		}
	}
	_, err := n.Reads.Tile(tileAt(0, 0, width+2))
	wantRefusal(t, err, httpwire.NotFound)
	c.SealersDown.Store(true)
	_, err = n.Reads.Tile(tileAt(0, 0, width))
	wantRefusal(t, err, httpwire.Unavailable)
}

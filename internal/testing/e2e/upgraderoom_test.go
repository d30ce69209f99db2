package e2e

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/upgrade"
	"github.com/shardroot/shardroot/internal/testing/known"
	"github.com/shardroot/shardroot/verify"
)

// splitOften returns a stopped node of the first release. Its one shard had 16 MB when it was pinned, and has since become 16 or more.
func splitOften(t *testing.T) *registry.Process {
	old, dir := Release(t, FirstRelease), t.TempDir()
	dev, stdout := background(t, old, "dev", "--dir", dir, "--port=0", "--shards=1", "--max-shards=64", "--slots=16", "--page-records=8",
		"--nodes=3", "--memory=128MiB", "--window=10000", "--epoch-interval="+EpochInterval.String())
	if line, err := stdout.ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("dev printed %q, %v", line, err)
	}
	run := func(stdin string, args ...string) (out struct {
		Epoch   json.Number
		Shards  int
		Under   int `json:"shards_under_replicated"`
		Without int `json:"shards_without_primary"`
	},
	) {
		Eventually(t, func() error {
			got := RunProgram(t, old, stdin, append(args, "--json", "--config", filepath.Join(dir, "client.json"))...)
			if got.Code != 0 {
				return fmt.Errorf("%q: %+v", args, got)
			}
			return json.Unmarshal([]byte(got.Stdout), &out)
		})
		return out
	}
	// Each round has keys all over the range.
	const records = 32
	load := func(round, valueBytes int) {
		var lines strings.Builder
		for i, value := 0, make([]byte, valueBytes); i < records; i++ {
			rand.Read(value)
			fmt.Fprintf(&lines, `{"key":"%02d/%04d","value_hex":"%x"}`+"\n", i, round, value)
		}
		run(lines.String(), "import", "-")
	}
	load(0, 500_000)
	run("", "pin", run("", "root").Epoch.String())
	for round := 1; run("", "status").Shards < 16; round++ {
		load(round, 1)
	}
	Eventually(t, func() error {
		if s := run("", "status"); s.Under+s.Without > 0 {
			return fmt.Errorf("%d shards are not whole", s.Under+s.Without)
		}
		return nil
	})
	nodes, err := filepath.Glob(filepath.Join(dir, "registry/machines/*/node-1"))
	Check(t, err)
	// The store has the splits once the WAL's segments of now are gone, which takes about a minute.
	segments, err := filepath.Glob(filepath.Join(nodes[0], "data/wal/*"))
	if len(segments) == 0 {
		t.Fatalf("the node has no WAL (%v)", err)
	}
	for _, segment := range segments {
		for _, err := os.Stat(segment); err == nil; _, err = os.Stat(segment) {
			run("", "put", "00/0001", rand.Text())
		}
	}
	Check(t, dev.Process.Signal(os.Interrupt))
	Check(t, dev.Wait())
	p, err := registry.ReadProcess(nodes[0])
	Check(t, err)
	return p
}

// A tightDisk says that it has so much free.
type tightDisk struct {
	vfs.FS
	freeBytes int64
}

func (d tightDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(d.freeBytes)}, nil
}

func bytesUnder(t *testing.T, dir string) (sum int64) {
	Check(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() && !strings.HasSuffix(path, ".trash") {
			sum += info.Size()
		}
		return err
	}))
	return sum
}

// The promise is a fifth of the store, and 1 GiB. What the splits add is in proportion to the records, so this store stands for one a thousand times as large.
func TestKnownAnUpgradeAfterSplitsNeedsLittleRoom(t *testing.T) {
	t.Parallel()
	p := splitOften(t)
	key, err := verify.ParseRegistryKey(p.Settings.RegistryKey)
	Check(t, err)
	data, log := p.Path(registry.DataDir), slog.New(slog.DiscardHandler)
	check := func(freeBytes int64) error {
		return upgrade.Check(t.Context(), tightDisk{vfs.Default, freeBytes}, data, key.Params(), log)
	}
	oldBytes, before := bytesUnder(t, filepath.Join(data, "store")), Files(t, data)
	shown := check(oldBytes/5 + 1<<20)
	if shown != nil && !errors.Is(shown, store.ErrDiskFull) {
		t.Fatal(shown)
	}
	// That is room for the records of most such stores, and one ran out with it.
	if err := check(32 << 20); !errors.Is(err, store.ErrDiskFull) {
		t.Errorf("got %v, want a conversion that may not fit to be refused", err)
	}
	if !maps.Equal(Files(t, data), before) {
		t.Error("a refusal has changed the folder")
	}
	options := store.Options{Params: key.Params(), PageRecords: p.Settings.PageRecords, MemoryBytes: 32 << 20, Log: log}
	Check(t, upgrade.Run(t.Context(), vfs.Default, data, filepath.Join(data, node.StoreDir), options))
	t.Logf("%d bytes became %d", oldBytes, bytesUnder(t, filepath.Join(data, node.StoreDir)))
	known.Bug(t, "upgrade-after-splits-needs-more-room", shown)
}

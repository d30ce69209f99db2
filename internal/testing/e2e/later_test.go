package e2e

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/node/store"
)

// laterVersion is past every format's.
const laterVersion = 127

func replacing(old, later string) func([]byte) []byte {
	return func(data []byte) []byte { return bytes.Replace(data, []byte(old), []byte(later), 1) }
}

// laterFrame gives the first frame of data a later version, under a good checksum.
func laterFrame(data []byte) []byte {
	payload, rest, _ := frame.Cut(data)
	return append(frame.Append(nil, codec.Func(func(c *codec.C) { c.Fixed(slices.Concat([]byte{laterVersion}, payload[1:])) })), rest...)
}

// laterRecord gives the first record of a WAL segment a later kind, in its place and under a good checksum.
func laterRecord(data []byte) []byte {
	const start, stampBytes = 8 + frame.Overhead, 8
	payload, rest, _ := frame.Cut(data[start:])
	payload[stampBytes] = laterVersion
	return append(frame.Append(data[:start:start], codec.Func(func(c *codec.C) { c.Fixed(payload) })), rest...)
}

func laterManifest(data []byte) []byte {
	body := slices.Concat([]byte{laterVersion}, data[1:len(data)-sha256.Size])
	sum := sha256.Sum256(body)
	return append(body, sum[:]...)
}

func TestFilesOfALaterReleaseStopTheProgramAndStay(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes = 3 })
	seal(t, c.Client, 0, 20)
	export := filepath.Join(t.TempDir(), "export")
	if out := c.Run(t, "", "export", export); out.Code != 0 {
		t.Fatalf("export: %+v", out)
	}
	node, sealer := c.Nodes[0], c.Sealers[0]
	node.Kill()
	sealer.Kill()
	commands := map[string][]string{
		node.Folder.Dir: {"node", "--dir"}, sealer.Folder.Dir: {"sealer", "--dir"}, export: {"--config", c.ConfigPath(), "export"},
	}
	for _, file := range []struct {
		folder, pattern string
		kept            string // the part of the folder that must not change; empty for all of it
		later           func([]byte) []byte
	}{
		{node.Folder.Dir, "process.json", "", replacing(fmt.Sprint(`"version": `, release.Newest), fmt.Sprint(`"version": `, laterVersion))},
		{node.Folder.Dir, "data/key/manifest", "", laterManifest},
		{node.Folder.Dir, "data/wal/*.wal", "data/wal", laterRecord},
		{node.Folder.Dir, "data/pages/*", "data/pages", laterFrame},
		{sealer.Folder.Dir, "key/manifest", "", laterManifest},
		{sealer.Folder.Dir, "data/raft/log", "data/raft/log", laterFrame},
		{sealer.Folder.Dir, "data/roots/headers", "data/roots", laterFrame},
		{sealer.Folder.Dir, "data/tables/*[0-9]", "data/raft/log", laterFrame},
		{export, "manifest", "", replacing("export 1\n", "export 2\n")},
		{export, "shard-00001", "", replacing("part 1\n", "part 2\n")},
	} {
		t.Run(filepath.Base(file.folder)+"/"+file.pattern, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "copy")
			Check(t, os.CopyFS(dir, os.DirFS(file.folder)))
			paths, err := filepath.Glob(filepath.Join(dir, file.pattern))
			if len(paths) == 0 {
				t.Fatalf("there is no such file (%v)", err)
			}
			for _, path := range paths {
				data, err := os.ReadFile(path)
				Check(t, err)
				Check(t, os.WriteFile(path, file.later(data), 0o600))
			}
			before := Files(t, filepath.Join(dir, file.kept))
			if out := Run(t, "", append(commands[file.folder], dir)...); out.Code == 0 || !strings.Contains(out.Stderr, "format version") {
				t.Errorf("got %+v, want a failure that names the format version", out)
			}
			if !maps.Equal(Files(t, filepath.Join(dir, file.kept)), before) {
				t.Error("the files were changed")
			}
		})
	}
}

func TestDevKeepsTheConfigOfALaterRelease(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes = 3 })
	c.Close()
	config, err := os.ReadFile(c.ConfigPath())
	Check(t, err)
	later := replacing(`"version": 1`, fmt.Sprint(`"version": `, laterVersion))(config)
	Check(t, os.WriteFile(c.ConfigPath(), later, 0o600))
	wantFailure(t, 1, "format version", "dev", "--dir", c.Dir)
	if config, err := os.ReadFile(c.ConfigPath()); !bytes.Equal(config, later) {
		t.Errorf("the config was changed to %s (%v)", config, err)
	}
}

// A later release may store a shard's position in a new way, in a store that is otherwise the same.
func TestAPositionOfALaterReleaseStopsTheNode(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes = 3 })
	folder := c.Nodes[0].Folder
	c.Nodes[0].Kill()
	s, err := store.Open(vfs.Default, filepath.Join(folder.Path(registry.DataDir), node.StoreDir), store.Options{
		Params: c.Client.Verifier().Key().Params(), PageRecords: folder.Settings.PageRecords,
	})
	Check(t, err)
	v, _, err := s.Load(0)
	Check(t, err)
	v, _, err = s.Apply(v, v.Seq()+1, nil)
	Check(t, err)
	Check(t, errors.Join(s.Commit([]store.VersionEdit{{To: v, Meta: []byte{laterVersion}}}), s.Close()))
	// The second start shows that the first did not repair the shard.
	for range 2 {
		wantFailure(t, 1, "format version", "node", "--dir", folder.Dir)
	}
}

package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/archivist/objects"
)

// volumesOf returns the names of an archive's volumes, oldest first.
func volumesOf(dataDir string) (names []string) {
	entries, _ := os.ReadDir(filepath.Join(dataDir, "volumes")) // It may be new.
	for _, entry := range entries {
		if _, _, ok := objects.ParseRunName(entry.Name()); ok {
			names = append(names, entry.Name())
		}
	}
	return names
}

// makeUnreadable replaces each file of a volume, its objects too, by a link to itself. That stops even root.
func makeUnreadable(t *testing.T, dataDir, volume string) (undo func()) {
	files := map[string][]byte{}
	Check(t, filepath.WalkDir(dataDir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && slices.Contains(strings.Split(path, string(filepath.Separator)), volume) {
			files[path] = readFile(t, path)
		}
		return err
	}))
	for path := range files {
		Check(t, errors.Join(os.Remove(path), os.Symlink(path, path)))
	}
	return func() {
		for path, data := range files {
			if _, err := os.Lstat(path); err == nil {
				back := filepath.Join(dataDir, "back")
				Check(t, errors.Join(os.WriteFile(back, data, 0o600), os.Rename(back, path)))
			}
		}
	}
}

func TestAnArchiveThatReturnsWithLessLosesNoHeldEpoch(t *testing.T) {
	t.Parallel()
	const holdEpochs, unreadableEpochs = 200, 25
	for _, fault := range []string{"an old disk", "an unreadable volume"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			c := Start(t, withArchives(1))
			archive, old := c.Archives[0], filepath.Join(t.TempDir(), "old")
			pass := func(epochs uint64) {
				until := newestEpoch(t, c.Client) + epochs
				awaitArchives(t, c, func(now uint64, _ []client.Archive) bool { return now > until })
			}
			c.Run(t, "", "retain", "10s", "--hold", "40s").want(t, 0, "")
			Eventually(t, func() error {
				if names := volumesOf(archive.DataDir); len(names) < 2 {
					return fmt.Errorf("its volumes are %q", names)
				}
				return nil
			})
			c.Run(t, "", "retain", "forever").want(t, 0, "")
			archive.Kill()
			Check(t, os.CopyFS(old, os.DirFS(archive.DataDir)))
			c.Restart(t, archive)
			seal(t, c.Client, 0, 4000) // A first copy then takes several epochs.
			pass(holdEpochs + archiveTestWindow)
			awaitStored(t, c)

			archive.Kill()
			held := map[uint64][]byte{}
			for i := range 15 {
				value := fmt.Append(nil, i)
				held[sealOne(t, c, client.Write{Key: []byte("busy"), Value: value})] = value
			}
			pass(2 * archiveTestWindow)
			if fault == "an old disk" {
				Check(t, errors.Join(os.RemoveAll(archive.DataDir), os.Rename(old, archive.DataDir), archive.Start()))
			} else {
				undo := makeUnreadable(t, archive.DataDir, slices.Max(volumesOf(archive.DataDir)))
				Check(t, archive.Start())
				pass(unreadableEpochs)
				undo()
			}
			awaitStored(t, c)
			pass(4 * archiveTestWindow)
			for epoch, value := range held {
				if answer, err := c.Client.Get(t.Context(), []byte("busy"), client.AtEpoch(epoch)); err != nil || !bytes.Equal(answer.Value, value) {
					t.Errorf("epoch %d: got %+v, %v, want %q", epoch, answer, err, value)
				}
			}
		})
	}
}

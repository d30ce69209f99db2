package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/app/devcluster"
)

// Whatever put a folder in place may have synced none of it, and a power cut would then empty its files.
func TestAProcessSyncsTheFolderThatItStartsFrom(t *testing.T) {
	t.Parallel()
	if out, err := exec.Command("strace", "-D", "-o", os.DevNull, "true").CombinedOutput(); err != nil {
		Lacks(t, "strace", fmt.Sprint(string(out), err))
	}
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers = 3, 1 })
	seal(t, c.Client, 0, 10)
	for _, p := range []*devcluster.Process{c.Nodes[0], c.Sealers[0]} {
		p.Kill()
		dir, err := filepath.EvalSymlinks(p.Folder.Dir)
		Check(t, err)
		paths := []string{filepath.Dir(dir), filepath.Dir(filepath.Dir(dir))}
		Check(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			if path != filepath.Join(dir, "lock") {
				paths = append(paths, path)
			}
			return err
		}))
		trace := filepath.Join(t.TempDir(), "trace")
		p.Command = append([]string{"strace", "-D", "-f", "-y", "-o", trace, "-e", "trace=fsync,listen"}, p.Command...)
		Check(t, p.Start())
		var early string
		Eventually(t, func() error {
			calls, err := os.ReadFile(trace)
			var listens bool
			if early, _, listens = strings.Cut(string(calls), " listen("); !listens {
				return errors.Join(err, errors.New(p.Name+" does not listen"))
			}
			return nil
		})
		if paths = slices.DeleteFunc(paths, func(path string) bool { return strings.Contains(early, "<"+path+">") }); len(paths) > 0 {
			t.Errorf("%s listens, and has not synced %q", p.Name, paths)
		}
		p.Kill()
	}
}

package e2e

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/app/devcluster"
)

// The copies listen on another address, and dial the same keepers and the originals.
func TestCopiesOfAllSealersRunBesideTheOriginals(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Spec.WindowEpochs = 10_000 })
	flow := startFlow(t, c.Client)
	flow.awaitProgress(t)
	dir := t.TempDir()
	for _, p := range c.Sealers {
		p.Pause()
	}
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	var copies []*exec.Cmd
	for _, p := range c.Sealers {
		Check(t, os.CopyFS(filepath.Join(dir, p.Name), os.DirFS(p.Folder.Dir)))
	}
	for _, p := range c.Sealers {
		p.Resume()
		args := append(slices.Clone(p.Command[1:]), "--dir", filepath.Join(dir, p.Name), "--bind", "127.0.0.2")
		copies = append(copies, exec.CommandContext(ctx, p.Command[0], args...))
		Check(t, copies[len(copies)-1].Start())
	}
	for i, copied := range copies { // Until they exit, they and the originals take the seats from each other.
		if err := copied.Wait(); copied.ProcessState.ExitCode() != 4 {
			t.Errorf("the copy of %s ended with %v, want the exit code 4", c.Sealers[i].Name, err)
		}
	}
	flow.awaitProgress(t)
	for _, p := range c.Sealers {
		p.Kill()
	}

	// Either set of disks may have the end of the log. The sealers say if it is not theirs.
	startEach(t, c.Sealers...)
	var status Output
	Eventually(t, func() error {
		if status = c.Run(t, "", "status"); status.Code != 0 && !strings.Contains(status.Stderr, "a sealer whose disk has") {
			return errors.New(status.Stderr)
		}
		return nil
	})
	if status.Code != 0 {
		for _, p := range c.Sealers {
			p.Kill()
			Check(t, os.RemoveAll(p.DataDir))
			Check(t, os.Rename(filepath.Join(dir, p.Name, filepath.Base(p.DataDir)), p.DataDir))
		}
		startEach(t, c.Sealers...)
	}
	flow.awaitProgress(t)
	flow.check(t, c.Client)
}

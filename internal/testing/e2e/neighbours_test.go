package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
)

func TestASealerNeedsNoNeighboursFolder(t *testing.T) {
	t.Parallel()
	c := Start(t)
	for _, p := range c.Sealers {
		if info, err := os.Lstat(p.Folder.Path(registry.KeyDir)); err != nil || !info.IsDir() {
			t.Errorf("%s has no key folder of its own (%v)", p.Name, err)
		}
	}
	// Earlier releases made it a link into the first sealer's folder, which may since have been deleted.
	p := c.Sealers[1]
	p.Kill()
	key := p.Folder.Path(registry.KeyDir)
	Check(t, errors.Join(os.RemoveAll(key), os.Symlink(filepath.Join("..", "sealer-9", registry.KeyDir), key)))
	c.Restart(t, p)
}

// With any other code than a refusal's, serve would start it again, and it would throw out the copy in turn.
func TestANodeThatACopyReplacesEndsForGood(t *testing.T) {
	t.Parallel()
	c := Start(t)
	node, copied := c.Nodes[0], filepath.Join(t.TempDir(), "copy")
	node.Kill()
	Check(t, os.CopyFS(copied, os.DirFS(node.Folder.Dir)))
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	first := exec.CommandContext(ctx, node.Command[0], node.Command[1:]...)
	Check(t, first.Start())
	Eventually(t, func() error {
		reply, err := http.Get(node.URL + "/readyz")
		if err == nil && reply.Body.Close() == nil && reply.StatusCode != http.StatusOK {
			err = errors.New(reply.Status)
		}
		return err
	})
	Spawn(t, "node", "--dir", copied, "--bind", "127.0.0.2")
	if err := first.Wait(); first.ProcessState.ExitCode() != 4 {
		t.Errorf("the earlier process ended with %v, want the exit code 4", err)
	}
}

func TestARetiredSealerThatFindsNoOtherHearsItFromTheNodes(t *testing.T) {
	t.Parallel()
	c := Start(t)
	retired := c.Sealers[0]
	_, stopFirst := c.replace(t, c.Sealers[1])
	awaitRetired(t, c.Sealers[1])
	awaitTenure(t, retired, 1)
	retired.Kill()
	_, stopSecond := c.replace(t, retired)
	for _, node := range c.Nodes {
		awaitTenure(t, node, 0)
	}
	stopFirst()
	stopSecond()
	c.Sealers[2].Kill()

	// A copy has a machine to itself, and asks the nodes.
	alone := filepath.Join(t.TempDir(), retired.Name)
	Check(t, exec.Command("cp", "-aL", retired.Folder.Dir, alone).Run())
	if out := Run(t, "", "sealer", "--dir", alone); out.Code != 4 || !strings.Contains(out.Stderr, "removed or replaced") {
		t.Errorf("alone, it exits with %d: %s", out.Code, out.Stderr)
	}
	// The original has only their folders.
	for _, node := range c.Nodes {
		node.Kill()
	}
	Check(t, retired.Start())
	awaitRetired(t, retired)
}

// awaitTenure waits until p's folder records that a seat has changed.
func awaitTenure(t *testing.T, p *devcluster.Process, seat int) {
	t.Helper()
	Eventually(t, func() error {
		folder, err := registry.ReadProcess(p.Folder.Dir)
		if err == nil && folder.Settings.Sealers[seat].Tenure == 0 {
			err = fmt.Errorf("%s has not heard of it", p.Name)
		}
		return err
	})
}

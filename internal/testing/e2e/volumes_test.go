package e2e

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// runOn runs p, which must have ended, with its data folder leading to another.
func runOn(t *testing.T, p *devcluster.Process, data, want string) {
	t.Helper()
	Check(t, errors.Join(os.Rename(p.DataDir, p.DataDir+".own"), os.Symlink(data, p.DataDir)))
	wantFailure(t, 1, want, p.Command[1:]...)
	Check(t, errors.Join(os.Remove(p.DataDir), os.Rename(p.DataDir+".own", p.DataDir)))
}

func TestADataFolderServesOnlyItsOwner(t *testing.T) {
	t.Parallel()
	c := Start(t)
	seal(t, c.Client, 0, 20)
	for _, pair := range [][2]*devcluster.Process{{c.Nodes[0], c.Nodes[1]}, {c.Sealers[0], c.Sealers[1]}, {c.Nodes[0], c.Sealers[0]}} {
		p, owner := pair[0], pair[1]
		p.Kill()
		owner.Kill()
		before := Files(t, owner.DataDir)
		runOn(t, p, owner.DataDir, "holds the data of "+owner.Name)
		if !maps.Equal(Files(t, owner.DataDir), before) {
			t.Errorf("%s changed the files of %s", p.Name, owner.Name)
		}
		c.Restart(t, p, owner)
	}
	if out := c.Run(t, "", "audit", "--full"); out.Code != 0 {
		t.Errorf("audit: %+v", out)
	}
}

// Earlier releases left no label in a data folder.
func TestASealerLeavesAnotherRegistrysUnlabelledFolderAsItIs(t *testing.T) {
	t.Parallel()
	c, other := Start(t), Start(t)
	p, owner := c.Sealers[0], other.Sealers[0]
	p.Kill()
	owner.Kill()
	labels, err := filepath.Glob(filepath.Join(owner.DataDir, registry.OwnerPrefix+"*"))
	Check(t, err)
	Check(t, os.Remove(labels[0]))
	// Opening the archive would make the one anew, and delete the other.
	Check(t, os.Remove(filepath.Join(owner.DataDir, "roots", "whole")))
	Check(t, os.WriteFile(filepath.Join(owner.DataDir, "tables", "1"+durable.TempSuffix), nil, 0o600))
	before := Files(t, owner.DataDir)
	runOn(t, p, owner.DataDir, "the log of another registry")
	if !maps.Equal(Files(t, owner.DataDir), before) {
		t.Error("the files of the other registry were changed")
	}
	c.Restart(t, p)
	other.Restart(t, owner)
}

// No sealer is up meanwhile, so neither node can have made the other's folder its own.
func TestUnlabelledVolumesThatWereSwappedCanBePutBack(t *testing.T) {
	t.Parallel()
	c := Start(t)
	records := seal(t, c.Client, 0, 20)
	for _, p := range c.Processes() {
		p.Kill()
	}
	a, b := c.Nodes[0].DataDir, c.Nodes[1].DataDir
	swap := func() { Check(t, errors.Join(os.Rename(a, a+".own"), os.Rename(b, a), os.Rename(a+".own", b))) }
	labels := func(dir string) []string {
		found, _ := filepath.Glob(filepath.Join(dir, registry.OwnerPrefix+"*"))
		return found
	}
	swap()
	for _, p := range c.Nodes[:2] {
		Check(t, errors.Join(os.Remove(labels(p.DataDir)[0]), os.Remove(p.Log), p.Start()))
		Eventually(t, func() error {
			if log, _ := os.ReadFile(p.Log); !strings.Contains(string(log), "msg=started") {
				return errors.New("it has not started")
			}
			return nil
		})
		p.Kill()
	}
	swap()
	c.Restart(t, c.Processes()...)
	for _, w := range records {
		Check(t, prove(t, c.Client, w))
	}
	Eventually(t, func() error {
		if len(labels(a)) != 1 || len(labels(b)) != 1 {
			return errors.New("a folder has no label")
		}
		return nil
	})
}

func TestTwoNodesDoNotShareAnEmptyVolume(t *testing.T) {
	t.Parallel()
	c := Start(t)
	records := seal(t, c.Client, 0, 20)
	pair, volume := c.Nodes[:2], t.TempDir()
	for _, p := range pair {
		p.Kill()
		Check(t, errors.Join(os.Rename(p.DataDir, p.DataDir+".own"), os.Symlink(volume, p.DataDir)))
	}
	for _, p := range pair {
		Check(t, p.Start())
	}
	var owner, refused *devcluster.Process
	Eventually(t, func() error {
		if owner, refused = pair[0], pair[1]; refused.Running() {
			owner, refused = refused, owner
		}
		if refused.Running() {
			return errors.New("two nodes run on one volume")
		}
		return nil
	})
	if log := refused.LogTail(); !strings.Contains(log, "is in use") && !strings.Contains(log, "holds the data of "+owner.Name) {
		t.Errorf("%s ended for another reason:\n%s", refused.Name, log)
	}
	Check(t, errors.Join(os.Remove(refused.DataDir), os.Rename(refused.DataDir+".own", refused.DataDir)))
	c.Restart(t, refused)
	for _, w := range append(records, seal(t, c.Client, 20, 40)...) {
		Check(t, prove(t, c.Client, w))
	}
}

func TestAProcessEndsWhenItsDataFolderIsReplaced(t *testing.T) {
	t.Parallel()
	c := Start(t)
	for _, p := range []*devcluster.Process{c.Nodes[0], c.Sealers[0]} {
		// A volume that is mounted late has an older copy, in which the process could go on.
		late := filepath.Join(t.TempDir(), "late")
		p.Kill()
		Check(t, os.CopyFS(late, os.DirFS(p.DataDir)))
		c.Restart(t, p)
		Check(t, errors.Join(os.Rename(p.DataDir, p.DataDir+".hidden"), os.Symlink(late, p.DataDir)))
		Eventually(t, func() error {
			if p.Running() {
				return errors.New(p.Name + " goes on in a folder that no restart would find")
			}
			return nil
		})
		if log := p.LogTail(); !strings.Contains(log, "mounted over") {
			t.Errorf("%s ended for another reason:\n%s", p.Name, log)
		}
		c.Restart(t, p)
	}
}

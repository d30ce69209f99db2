package registry

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func processIn(dir string, id wire.Peer, key byte) *Process {
	return &Process{Dir: dir, Self: wire.PeerInfo{ID: id, Key: wire.Hash{key}}}
}

func TestALabelledDataFolderIsRefusedToOthers(t *testing.T) {
	dir := t.TempDir()
	lock := func(id wire.Peer, key byte, label bool) error {
		c, err := processIn(dir, id, key).LockData()
		if err != nil {
			return err
		}
		defer c.Close()
		if label {
			return c.Label()
		}
		return nil
	}
	// The first gives up before its label, as on the store of another registry.
	for i, err := range []error{lock(2, 2, false), lock(1, 1, true), lock(1, 1, true)} {
		if err != nil {
			t.Fatalf("lock %d: %v", i, err)
		}
	}
	for name, err := range map[string]error{"another node": lock(2, 2, true), "the same number with another key": lock(1, 2, true)} {
		if err == nil || !strings.Contains(err.Error(), "holds the data of node-1-01") {
			t.Errorf("%s: got %v, want a refusal that names the owner", name, err)
		}
	}
}

// The kernel's locks keep out other processes only, so the test runs itself as the second.
func TestAnEmptyDataFolderIsLockedByOneProcess(t *testing.T) {
	const variable = "SHARDROOT_TEST_CLAIM"
	if dir := os.Getenv(variable); dir != "" {
		if _, err := processIn(dir, 2, 2).LockData(); err == nil || !strings.Contains(err.Error(), "in use") {
			t.Errorf("got %v, want the folder to be in use", err)
		}
		return
	}
	dir := t.TempDir()
	c, err := processIn(dir, 1, 1).LockData()
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	second := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	second.Env = append(os.Environ(), variable+"="+dir)
	if out, err := second.CombinedOutput(); err != nil {
		t.Errorf("the second process: %v\n%s", err, out)
	}
}

func TestAnUnlabelledFolderIsRefusedToAnotherRole(t *testing.T) {
	for name, ids := range map[string][2]wire.Peer{"wal": {wire.Node(1), wire.Sealer(1)}, "roots": {wire.Sealer(1), wire.Node(1)}} {
		owner := processIn(t.TempDir(), ids[0], 1)
		if err := os.MkdirAll(filepath.Join(owner.Path(DataDir), name), 0o700); err != nil {
			t.Fatal(err)
		}
		if _, err := processIn(owner.Dir, ids[1], 1).LockData(); err == nil {
			t.Errorf("%v took the folder of %v", ids[1], ids[0])
		}
		if lock, err := owner.LockData(); err != nil || !lock.Unclaimed || lock.Close() != nil {
			t.Errorf("%v got %+v and %v, want its unclaimed folder", ids[0], lock, err)
		}
	}
}

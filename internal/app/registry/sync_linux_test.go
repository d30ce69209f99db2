package registry

import (
	"os"
	"testing"
)

// Like squashfs, procfs has no fsync.
func TestAFolderMayBeWithinAFileSystemThatCannotSync(t *testing.T) {
	if err := (&Process{Dir: "/proc/self/node-1"}).SyncIdentity(); err != nil {
		t.Error(err)
	}
}

// A link to itself cannot be opened, even by root.
func TestOnlyAKeyThatNoPeerHasMustBeSynced(t *testing.T) {
	for name, needed := range map[string]bool{SignerFile: true, DeputyFile: false} {
		p := &Process{Dir: t.TempDir()}
		if err := os.Symlink(name, p.Path(name)); err != nil {
			t.Fatal(err)
		}
		if identity, stored := p.SyncIdentity(), p.SyncStored(); (identity != nil) != needed || (stored != nil) == needed {
			t.Errorf("%s: got %v for the identity, and %v for the rest", name, identity, stored)
		}
	}
}

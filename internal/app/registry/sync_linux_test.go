package registry

import "testing"

// Like squashfs, procfs has no fsync.
func TestAFolderMayBeWithinAFileSystemThatCannotSync(t *testing.T) {
	if err := (&Process{Dir: "/proc/self/node-1"}).SyncIdentity(); err != nil {
		t.Error(err)
	}
}

package registry

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/lockfile"
)

// OwnerPrefix starts the name of the empty file that says whose a data folder is, such as
// owner-node-3-9f86d081884c7d65. A name cannot be half written, and needs no room to be read.
const OwnerPrefix = "owner-"

// A DataLock is a process's hold on its data folder, which may be a volume of its own.
type DataLock struct {
	*lockfile.Held
	// Unclaimed says that the folder has data of this process's role, and no label.
	Unclaimed bool
	// HasData says that a process has started on the folder before.
	HasData    bool
	dir, label string
	role       string
}

// roleOf has a name that every release without labels made in the folders of one role alone.
var roleOf = map[string]string{"wal": "node", "roots": "sealer"}

// LockData locks the process's data folder, which it creates if need be. It refuses a folder
// that is in use or is another process's, and changes nothing in such a one.
func (p *Process) LockData() (*DataLock, error) {
	// The key tells apart the processes of two registries, and the sealers of one seat.
	l := &DataLock{dir: p.Path(DataDir), label: fmt.Sprintf("%s%v-%x", OwnerPrefix, p.Self.ID, p.Self.Key[:8])}
	l.role, _, _ = strings.Cut(p.Self.ID.String(), "-")
	err := durable.MakeDir(vfs.Default, l.dir)
	if err == nil {
		err = l.checkOwner()
	}
	if err == nil {
		l.Held, err = lockfile.Lock(l.dir)
	}
	if err != nil {
		return nil, err
	}
	// Another may have labelled it and ended meanwhile.
	if err := l.checkOwner(); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func (l *DataLock) checkOwner() error {
	entries, err := os.ReadDir(l.dir)
	if err != nil {
		return err
	}
	labelled, role := false, ""
	for _, entry := range entries {
		if labelled = labelled || entry.Name() == l.label; role != l.role {
			role = cmp.Or(roleOf[entry.Name()], role)
		}
		if owner, isLabel := strings.CutPrefix(entry.Name(), OwnerPrefix); isLabel && entry.Name() != l.label {
			return fmt.Errorf("%s holds the data of %s, and this is %s: mount this process's own volume there, or an empty one",
				l.dir, owner, strings.TrimPrefix(l.label, OwnerPrefix))
		}
	}
	l.HasData = labelled || role != ""
	if l.Unclaimed = !labelled && role != ""; l.Unclaimed && role != l.role {
		return fmt.Errorf("%s holds the data of a %s: mount this process's own volume there, or an empty one", l.dir, role)
	}
	return nil
}

// Label marks the folder as this process's for good. Earlier releases left no label, so it
// comes after the checks that the data is of this registry, and before any is deleted.
func (l *DataLock) Label() error {
	f, err := os.OpenFile(filepath.Join(l.dir, l.label), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close(), durable.SyncDir(vfs.Default, l.dir))
}

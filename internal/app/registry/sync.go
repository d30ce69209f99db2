package registry

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file makes folders durable. Those of a process are put in place by programs such as tar
// and cp, which sync nothing. Closing a file ends its lock, so a folder is synced before it is locked.

// SyncIdentity makes durable the files that say who the process is, which no peer can give back.
func (p *Process) SyncIdentity() (err error) {
	dir, err := filepath.Abs(p.Dir)
	if err != nil {
		return err
	}
	machine := filepath.Dir(dir)
	for _, name := range []string{processFile, IdentityFile, SignerFile, FirstStartFile, startedFile, "."} {
		err = errors.Join(err, ifOurs(syncPath(p.Path(name))))
	}
	return errors.Join(err, ifOurs(syncPath(machine)), ifOurs(syncPath(filepath.Dir(machine))))
}

// SyncStored makes durable all that it can of what peers have too: the process's data, opening key and deputy.
func (p *Process) SyncStored() error {
	if p.Self.ID.IsArchive() {
		return nil // Its start must not grow with its retention, and Pebble syncs what it goes on from.
	}
	// With the slash, a link to a volume is followed.
	return errors.Join(syncEach(p.Path(DataDir)+"/", ifOurs), syncEach(p.Path(KeyDir)+"/", ifOurs), ifOurs(syncPath(p.Path(DeputyFile))))
}

// ifOurs drops the error of a path that is missing, or is not ours to sync.
func ifOurs(err error) error {
	if errors.Is(err, fs.ErrNotExist) || durable.IsNotOursToSync(err) {
		return nil
	}
	return err
}

func syncTree(dir string) error { return syncEach(dir+"/", func(err error) error { return err }) }

// syncEach syncs all the files and folders in dir, and returns the first error that passes the filter.
func syncEach(dir string, filter func(error) error) error {
	// Syncs that run together share the file system's commits.
	const syncsAtOnce = 64
	var syncs errgroup.Group
	syncs.SetLimit(syncsAtOnce)
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		syncs.Go(func() error {
			if err == nil && (entry.IsDir() || entry.Type().IsRegular()) {
				err = syncPath(path)
			}
			return filter(err)
		})
		return nil
	})
	return errors.Join(err, syncs.Wait())
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Package lockfile lets one process at a time use a folder, and lets others
// learn which. The kernel drops the lock when its holder ends.
package lockfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/shardroot/shardroot/internal/sys/userfile"
)

// Name is that of the file which is locked.
const Name = "lock"

// A Held is a lock that this process has, until it is closed.
type Held struct{ file *os.File }

// Lock takes a folder's lock.
func Lock(dir string) (*Held, error) { return lock(dir, filepath.Join(dir, Name), false) }

// LockUsers is Lock for a folder that a person keeps, which may be on a share that has no locks.
func LockUsers(dir string) (*Held, error) { return lock(dir, filepath.Join(dir, Name), true) }

// LockFile is LockUsers for a file that is replaced as it is used. The lock lies beside it.
func LockFile(path string) (*Held, error) { return lock(path, path+"."+Name, true) }

func lock(what, path string, users bool) (*Held, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err = unix.FcntlFlock(f.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); users {
		err = userfile.Locks.Bear(what, err)
	}
	if err != nil {
		f.Close()
		if pid := holder(path); pid != 0 {
			return nil, fmt.Errorf("%s is in use by process %d", what, pid)
		}
		// A holder in another container has no id here.
		if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EACCES) {
			return nil, fmt.Errorf("%s is in use by another process, perhaps in another container", what)
		}
		return nil, fmt.Errorf("lock %s: %w", what, err)
	}
	return &Held{f}, nil
}

// Close lets go of the lock.
func (h *Held) Close() error { return h.file.Close() }

// Lost reports whether the folder's path has come to lead to another lock, or to none.
// A disk that fails to say is no evidence of that.
func (h *Held) Lost() bool {
	named, err := os.Stat(h.file.Name())
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	held, err := h.file.Stat()
	return err == nil && !os.SameFile(held, named)
}

// Holder returns the id of the process that has a folder's lock, or 0. The
// holder itself must not ask, since closing the file would drop its lock.
func Holder(dir string) int { return holder(filepath.Join(dir, Name)) }

func holder(path string) int {
	f, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer f.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if unix.FcntlFlock(f.Fd(), unix.F_GETLK, &lock) != nil || lock.Type == unix.F_UNLCK {
		return 0
	}
	return max(int(lock.Pid), 0)
}

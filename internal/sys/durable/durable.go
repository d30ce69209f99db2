// Package durable reads and writes whole files and folders so that a crash
// leaves each old or new, and says what the disk's errors mean.
//
// A vfs.File may overwrite the bytes that it is given to write, and so may
// every function here.
package durable

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/sys/userfile"
)

// IsFull reports whether a write failed for lack of room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// RefusesWrites reports whether a write failed for the state of its disk: full, past a quota, out of inodes, read-only or broken.
func RefusesWrites(err error) bool {
	return IsFull(err) || errors.Is(err, syscall.EROFS) || IsUnreadable(err)
}

// IsUnreadable reports whether the device or the file system failed a read. Drivers have dozens of errors for that,
// so every error of the system counts, unless it is about the process or the name that it gave.
// A bad sector fails for ever, and storage that is out of reach does so for a while. The error
// does not say which, so the bytes may be intact, and must not be taken for damaged or absent.
func IsUnreadable(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return ok && !IsShortage(errno) && !IsFull(errno) && !isMisuse(errno)
}

// isMisuse reports whether a call was refused for who made it or what it named, which no wait or repair changes.
func isMisuse(errno syscall.Errno) bool {
	switch errno {
	case syscall.ENOENT, syscall.ENOTDIR, syscall.EISDIR, syscall.ELOOP, syscall.ENAMETOOLONG, syscall.EACCES, syscall.EPERM, syscall.EROFS:
		return true
	}
	return false
}

// IsShortage reports whether a call failed because the machine was out of descriptors or
// memory. That says nothing of any file, so the call is to be made again later.
func IsShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM) || errors.Is(err, syscall.EAGAIN)
}

// IsNotOursToSync reports whether a sync failed because its path is somebody else's, such as
// lost+found, or is on a file system that has nothing to sync, such as a read-only system image.
// That excuses only the sync of what was found in place, never that of the caller's own write.
func IsNotOursToSync(err error) bool {
	return errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS)
}

// ReadFile returns the contents of a file. With an error, it returns what came
// before that.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	f, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(f)
	return data, errors.Join(err, f.Close())
}

// TempSuffix ends the name of a file that is not finished.
const TempSuffix = ".tmp"

// WriteFile durably replaces a file.
func WriteFile(fs vfs.FS, path string, data []byte) error {
	f, err := Rewrite(fs, path, data)
	if err != nil {
		return err
	}
	return f.Close()
}

// Rewrite is WriteFile that leaves the file open for appending.
func Rewrite(fs vfs.FS, path string, data []byte) (vfs.File, error) {
	f, err := replace(fs, path, data)
	if err != nil {
		return nil, err
	}
	if err := SyncDir(fs, fs.PathDir(path)); err != nil {
		return nil, errors.Join(fmt.Errorf("write %s: %w", path, err), f.Close())
	}
	return f, nil
}

// Replace is WriteFile without the sync of the folder. Until a SyncDir, a crash
// may bring the old file back, or none, but never a part of the new one.
func Replace(fs vfs.FS, path string, data []byte) error {
	f, err := replace(fs, path, data)
	if err != nil {
		return err
	}
	return f.Close()
}

func replace(fs vfs.FS, path string, data []byte) (vfs.File, error) {
	f, err := fs.Create(path+TempSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err = Append(f, data); err == nil {
		err = fs.Rename(path+TempSuffix, path)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("write %s: %w", path, err), f.Close())
	}
	return f, nil
}

// Append adds data to f durably.
func Append(f vfs.File, data []byte) error {
	if _, err := f.Write(data); err != nil {
		return err
	}
	return markSync(f.Sync())
}

// A syncError is what an fsync has returned.
type syncError struct{ error }

func (e syncError) Unwrap() error { return e.error }

func markSync(err error) error {
	if err == nil {
		return nil
	}
	return syncError{err}
}

// IsFailedSync reports whether a write by this package failed in an fsync, and not for lack of room.
func IsFailedSync(err error) bool { return errors.As(err, new(syncError)) && !IsFull(err) }

// Displaced reports whether an open file, which its only writer has brought to a size, has been deleted, cut short or
// replaced. Writes to it would go on succeeding, and no start would find them. A disk that fails to say is no evidence of that.
func Displaced(fs vfs.FS, path string, f vfs.File, sizeBytes int64) bool {
	named, err := fs.Stat(path)
	return errors.Is(err, os.ErrNotExist) || err == nil && (named.Size() != sizeBytes || isAnother(named, f))
}

// CheckDir returns an error if the path of an open folder is known to lead elsewhere now. Syncs
// of the open one would go on succeeding, and make no name durable that a start finds.
func CheckDir(fs vfs.FS, path string, dir vfs.File) error {
	if named, err := fs.Stat(path); errors.Is(err, os.ErrNotExist) || err == nil && isAnother(named, dir) {
		return fmt.Errorf("%s was removed, replaced or mounted over while in use", path)
	}
	return nil
}

// isAnother reports whether a name is known to lead to another file or folder than the open one.
func isAnother(named vfs.FileInfo, f vfs.File) bool {
	a, ok := named.Sys().(*syscall.Stat_t)
	if !ok {
		return false
	}
	held, err := f.Stat()
	if err != nil {
		return false
	}
	b, ok := held.Sys().(*syscall.Stat_t)
	return ok && (a.Dev != b.Dev || a.Ino != b.Ino)
}

// MakeDir creates a directory and its parents durably. One that exists is synced
// too, since the process that made it may have died before it did that.
func MakeDir(fs vfs.FS, dir string) error {
	parent := fs.PathDir(dir)
	if _, err := fs.Stat(dir); err == nil {
		if err := SyncDir(fs, parent); !IsNotOursToSync(err) {
			return err
		}
		return nil // Somebody else made it, in a folder that is not ours.
	}
	if parent != dir {
		if err := MakeDir(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(fs, parent)
}

// SyncDir makes the names in a directory durable.
func SyncDir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	if err = d.Sync(); userfile.IsLacking(err) {
		err = fmt.Errorf("the file system of %s cannot sync a folder, so it cannot keep data through a power cut; use a local disk: %w", dir, err)
	}
	return errors.Join(markSync(err), d.Close())
}

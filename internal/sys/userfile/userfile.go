// Package userfile reads and saves the files that people name and keep: receipts,
// configs, keys and states. It needs nothing of a server, so the client can use it.
package userfile

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// maxLinks is how many symbolic links Linux follows.
const maxLinks = 40

// Write is os.WriteFile, except that a reader, a failure or a crash finds the file whole,
// old or new, and that the new one is durable once it returns nil. The file keeps its
// owner, its mode and the symbolic links to it. What has no name of its own to replace
// is simply written to: a device, a pipe, an open file that was unlinked, or a mounted one.
func Write(path string, data []byte, perm fs.FileMode) error {
	// A rename needs no right to the file, but one that was made read-only is meant to stay.
	if old, err := os.Stat(path); err == nil && old.Mode().IsRegular() {
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_ = f.Close() // Nothing was written.
	}
	return Replace(path, data, perm)
}

// Replace is Write that also replaces a read-only file, for those that a process must keep up to date.
func Replace(path string, data []byte, perm fs.FileMode) error {
	old, err := os.Stat(path)
	if err == nil && !old.Mode().IsRegular() {
		return os.WriteFile(path, data, perm)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	target := Target(path)
	if _, err := os.Lstat(target); old != nil && errors.Is(err, fs.ErrNotExist) {
		return overwrite(path, data)
	}
	if err := replace(target, old, data, perm); errors.Is(err, syscall.EBUSY) {
		return overwrite(path, data)
	} else if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

func overwrite(path string, data []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Sync(), f.Close())
}

// Target returns the path of the file that path leads to, which need not exist. Paths
// are not cleaned here, since ".." after a link to a folder means that folder's parent.
func Target(path string) string {
	for range maxLinks {
		target, err := os.Readlink(path)
		if err != nil {
			break
		}
		if dir, _ := filepath.Split(path); !filepath.IsAbs(target) {
			target = dir + target
		}
		path = target
	}
	return path
}

// replace puts a new file at path, where old is, or nothing if that is nil.
func replace(path string, old fs.FileInfo, data []byte, perm fs.FileMode) error {
	if old != nil {
		perm = 0o600 // until it has the old one's owner
	}
	// The name is this call's own, so that two writers cannot mix their bytes.
	dir, name := filepath.Split(path)
	f, err := os.OpenFile(dir+tempPrefix(name)+rand.Text()+".tmp", os.O_WRONLY|os.O_CREATE|os.O_EXCL, perm)
	if err != nil {
		return err
	}
	if old != nil {
		err = inherit(f, old)
	}
	if err == nil {
		_, err = f.Write(data)
	}
	if err = errors.Join(err, f.Sync(), f.Close()); err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	return syncDir(dir + ".")
}

// tempPrefix starts the names of a file's unfinished replacements. Its own name may be too long to add to.
func tempPrefix(name string) string {
	return fmt.Sprintf(".shardroot-%.8x-", sha256.Sum256([]byte(name)))
}

// Tidy deletes what calls of Write left beside path when they were killed. None may be under way.
func Tidy(path string) error {
	dir, name := filepath.Split(Target(path))
	entries, err := os.ReadDir(dir + ".")
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), tempPrefix(name)) {
			err = errors.Join(err, os.Remove(dir+entry.Name()))
		}
	}
	return err
}

//go:build unix

package userfile

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// inherit gives f the owner and mode of the file that it will replace, so that a
// command run as root does not lock a process out of its own file.
func inherit(f *os.File, old fs.FileInfo) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	is, was := info.Sys().(*syscall.Stat_t), old.Sys().(*syscall.Stat_t)
	mode := old.Mode()
	if is.Gid != was.Gid && f.Chown(-1, int(was.Gid)) != nil {
		mode &^= 0o070 // These rights were another group's.
	}
	if is.Uid != was.Uid {
		// Only root can give a file away. Anyone else who may replace it becomes its owner.
		if err := f.Chown(int(was.Uid), -1); !errors.Is(err, fs.ErrPermission) && Modes.Bear(f.Name(), err) != nil {
			return err
		}
	}
	if info.Mode() == mode {
		return nil
	}
	// The file is this process's own, so only a file system without modes denies it this.
	if err = f.Chmod(mode); errors.Is(err, fs.ErrPermission) {
		err = errors.ErrUnsupported
	}
	return Modes.Bear(f.Name(), err)
}

func syncDir(dir string) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(FolderSync.Bear(dir, d.Sync()), d.Close())
}

package durable

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/sys/userfile"
)

// UserFiles is the file system for what a person keeps, such as an export. It bears with a share that cannot sync a folder.
var UserFiles vfs.FS = userFS{vfs.Default}

type userFS struct{ vfs.FS }

func (fs userFS) OpenDir(dir string) (vfs.File, error) {
	d, err := fs.FS.OpenDir(dir)
	if err != nil {
		return nil, err
	}
	return userDir{d, dir}, nil
}

type userDir struct {
	vfs.File
	path string
}

func (d userDir) Sync() error { return userfile.FolderSync.Bear(d.path, d.File.Sync()) }

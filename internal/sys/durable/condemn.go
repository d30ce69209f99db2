package durable

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Condemn gives a file that is to be deleted a temporary name, if it can, and returns its path. The caller syncs the
// folder before it deletes that. Some file systems discard a file's blocks before its deletion is durable, and a
// power cut would otherwise bring it back under its own name, and seemingly damaged.
func Condemn(fs vfs.FS, path string) string {
	if strings.HasSuffix(path, TempSuffix) || fs.Rename(path, path+TempSuffix) != nil {
		return path
	}
	return path + TempSuffix
}

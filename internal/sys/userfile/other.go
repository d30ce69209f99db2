//go:build !unix

package userfile

import (
	"io/fs"
	"os"
)

// Here a file takes its rights from its folder, and a folder cannot be synced.

func inherit(*os.File, fs.FileInfo) error { return nil }

func syncDir(string) error { return nil }

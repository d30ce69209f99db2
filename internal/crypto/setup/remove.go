package setup

import (
	"errors"
	"io/fs"
)

// Remove deletes the slice of a shard that is no longer held here, if there is one.
func (f *Folder) Remove(shard uint32) error {
	if err := f.fs.Remove(slicePath(f.fs, f.dir, shard)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

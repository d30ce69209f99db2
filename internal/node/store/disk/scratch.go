package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Scratch returns a Dir for files that no start will read, which are ended with Finish. It shares d's buffers and
// counts, but not its failures. Its folder is made with its first file, and Close deletes it.
func (d *Dir) Scratch(fs vfs.FS, path string, maxOpen int) *Dir {
	return &Dir{fs: fs, path: path, scratch: true, device: d.device, options: Options{MaxOpen: maxOpen}}
}

// Finish makes a file of a Scratch readable, but not durable, and closes it.
func (w *Writer) Finish() error {
	w.drain()
	return errors.Join(w.err, w.Close())
}

// Extend returns a Writer that appends to a finished file of a Scratch.
func (f *File) Extend() (*Writer, error) {
	handle, err := f.dir.fs.OpenReadWrite(f.path(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, f.dir.writeFailed(err)
	}
	return &Writer{File: f, handle: appender{handle, f}, direct: goDirect(handle)}, nil
}

// An appender writes at the end of its file.
type appender struct {
	vfs.File
	of *File
}

func (a appender) Write(p []byte) (int, error) { return a.WriteAt(p, a.of.Size()) }

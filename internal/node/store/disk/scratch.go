package disk

import (
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/sys/durable"
)

// Scratch returns a Dir for files that no start needs. Most are ended with Finish. It shares d's buffers and
// counts, but not its failures. Its folder is made with its first file, and Close deletes it.
func (d *Dir) Scratch(fs vfs.FS, path string, maxOpen int) *Dir {
	return &Dir{fs: fs, path: path, scratch: true, parent: d, device: d.device, options: Options{MaxOpen: maxOpen}}
}

// CreateKept is Create for a file of a Scratch that a start may read. It lies in the parent's folder, and is ended with Publish.
func (d *Dir) CreateKept(name string) (*Writer, error) {
	if failure := d.parent.failure.Load(); failure != nil {
		return nil, *failure
	}
	return d.create(&File{dir: d, name: name, kept: true})
}

func (d *Dir) keptNames(suffix string) []string {
	names, _ := d.fs.List(d.parent.path) // A start does without them.
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !isNumbered(strings.TrimSuffix(name, durable.TempSuffix), suffix) })
}

// FindKept returns by name such files of earlier processes, finished or not.
func (d *Dir) FindKept(suffix string) (files []*File) {
	for _, name := range d.keptNames(suffix) {
		f := &File{dir: d, name: name, kept: true}
		if info, err := d.fs.Stat(f.path()); err == nil {
			f.grew(info.Size())
			files = append(files, f)
		}
	}
	return files
}

// ForgetKept deletes them all, in use or not. It is for a process that is about to end.
func (d *Dir) ForgetKept(suffix string) {
	for _, name := range d.keptNames(suffix) {
		_ = d.fs.Remove(d.fs.PathJoin(d.parent.path, name)) // The next process then tries again.
	}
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

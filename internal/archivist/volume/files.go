package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file notices that a file of a volume which is being written has been deleted, replaced or cut short.
// Pebble has it open and goes on, but no start would find the epochs.

// ownFiles are those that Pebble has and has not deleted, by path.
type ownFiles struct {
	mu sync.Mutex
	// all has nil for one that is not open for writing, unless it was cut short.
	all map[string]*patientFile
}

func isNeeded(name string) bool {
	return strings.HasSuffix(name, logSuffix) || strings.HasSuffix(name, tableSuffix) || strings.HasPrefix(name, manifestPrefix) || strings.HasPrefix(name, markerPrefix)
}

func (v *Volume) ownFile(path string, f *patientFile) {
	v.files.mu.Lock()
	defer v.files.mu.Unlock()
	if v.files.all == nil {
		v.files.all = map[string]*patientFile{}
	}
	if isNeeded(v.library.cfg.FS.PathBase(path)) {
		v.files.all[path] = f
	}
}

func (v *Volume) disownFile(path string) {
	v.files.mu.Lock()
	defer v.files.mu.Unlock()
	delete(v.files.all, path)
}

// ownFolder comes before Pebble opens v for writing.
func (v *Volume) ownFolder() error {
	names, err := v.library.cfg.FS.List(v.dir)
	v.files.all = nil
	for _, name := range names {
		v.ownFile(v.path(name), nil)
	}
	return err
}

func (d disk) Remove(path string) error {
	d.volume.disownFile(path)
	return d.FS.Remove(path)
}

// wasCut reports whether f has lost some of what was written to it.
func (f *patientFile) wasCut() bool {
	writtenBytes := f.writtenBytes.Load()
	if f.cut.Load() {
		return true // It may be closed.
	} else if info, err := f.Stat(); err == nil && info.Size() < writtenBytes {
		f.cut.Store(true)
	}
	return f.cut.Load()
}

func (f *patientFile) Close() error {
	own := &f.volume.files
	own.mu.Lock()
	if own.all[f.path] != nil && !f.wasCut() {
		own.all[f.path] = nil
	}
	own.mu.Unlock()
	return f.File.Close()
}

// displaced returns the paths of the files that a start would not find.
func (v *Volume) displaced() (paths []string) {
	files := v.library.cfg.FS
	v.files.mu.Lock()
	defer v.files.mu.Unlock()
	names, err := files.List(v.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil // A disk that fails to say is no evidence.
	}
	slices.Sort(names)
	for _, path := range slices.Sorted(maps.Keys(v.files.all)) {
		_, found := slices.BinarySearch(names, files.PathBase(path))
		if f := v.files.all[path]; v.path(files.PathBase(path)) != path {
			delete(v.files.all, path) // It is a Reread's.
		} else if !found || f != nil && (f.wasCut() || durable.CheckDir(files, path, f.File) != nil) {
			paths = append(paths, path)
		}
	}
	return paths
}

// checkFiles follows a sync. Memory still has all that a log had, so a flush takes that one's place.
func (w *Writer) checkFiles() error {
	paths := w.displaced()
	if len(paths) == 0 {
		return nil
	}
	if slices.ContainsFunc(paths, func(path string) bool { return !strings.HasSuffix(path, logSuffix) }) || !w.flush() {
		return w.Condemn(fmt.Errorf("%v was deleted, replaced or cut short while in use", paths))
	}
	for _, path := range paths {
		w.disownFile(path)
	}
	w.library.cfg.Log.Warn("a volume's logs were deleted, replaced or cut short while in use, and their epochs have been stored again", "logs", paths)
	return nil
}

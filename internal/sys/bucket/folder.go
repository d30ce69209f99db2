package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/sys/durable"
)

// A Folder is a Store with one file for each object.
type Folder struct {
	files vfs.FS
	dir   string
	// writing has the temporary files of the puts that are under way. Tidy deletes any other.
	writing sync.Map
	// made has the folders that this process has made durable.
	made sync.Map
}

// NewFolder returns the store in a folder, which the first Put makes.
func NewFolder(files vfs.FS, dir string) *Folder { return &Folder{files: files, dir: dir} }

func (f *Folder) String() string { return f.dir }

func (f *Folder) path(name string) string {
	return f.files.PathJoin(append([]string{f.dir}, strings.Split(name, "/")...)...)
}

// Put implements Store.
func (f *Folder) Put(_ context.Context, name string, body io.ReadSeeker) error {
	return f.put(name, body, f.files.Rename)
}

// Create implements Creator.
func (f *Folder) Create(_ context.Context, name string, body io.ReadSeeker) error {
	return f.put(name, body, func(temp, path string) error {
		if err := f.files.Link(temp, path); errors.Is(err, fs.ErrExist) {
			return ErrExists
		} else if err != nil {
			return err
		}
		return f.files.Remove(temp)
	})
}

func (f *Folder) put(name string, body io.Reader, giveName func(temp, path string) error) error {
	path := f.path(name)
	dir, temp := f.files.PathDir(path), fmt.Sprintf("%s.%x%s", path, rand.Uint32(), durable.TempSuffix)
	f.writing.Store(temp, true)
	defer f.writing.Delete(temp)
	file, err := f.create(dir, temp)
	if err != nil {
		return err
	}
	// A vfs.File may overwrite what it is given, so it must not be lent the body's own bytes.
	if _, err = io.Copy(file, struct{ io.Reader }{body}); err == nil {
		err = durable.Append(file, nil)
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = giveName(temp, path)
	}
	if err != nil {
		_ = f.files.Remove(temp) // Otherwise Tidy does.
		return fmt.Errorf("write %s: %w", path, err)
	}
	return durable.SyncDir(f.files, dir)
}

func (f *Folder) create(dir, path string) (vfs.File, error) {
	if _, made := f.made.Load(dir); made {
		if file, err := f.files.Create(path, vfs.WriteCategoryUnspecified); !errors.Is(err, fs.ErrNotExist) {
			return file, err
		}
	}
	if err := durable.MakeDir(f.files, dir); err != nil {
		return nil, err
	}
	f.made.Store(dir, true)
	return f.files.Create(path, vfs.WriteCategoryUnspecified)
}

// Open implements Store.
func (f *Folder) Open(_ context.Context, name string) (io.ReadCloser, error) {
	return f.files.Open(f.path(name))
}

// List implements Store.
func (f *Folder) List(ctx context.Context, folder string) ([]Entry, error) {
	return f.listAfter(ctx, folder, "")
}

func (f *Folder) listAfter(_ context.Context, folder, after string) (entries []Entry, _ error) {
	names, err := f.files.List(f.path(folder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range names {
		if name <= after || strings.HasSuffix(name, durable.TempSuffix) {
			continue
		}
		if info, err := f.files.Stat(f.path(folder + "/" + name)); err == nil {
			entries = append(entries, Entry{name, info.IsDir(), info.Size(), info.ModTime()})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return entries, nil
}

// Tidy deletes what the puts of earlier processes have left unfinished in a folder. No other process may write there.
func (f *Folder) Tidy(folder string) {
	names, _ := f.files.List(f.path(folder))
	for _, name := range names {
		path := f.path(folder + "/" + name)
		if _, underWay := f.writing.Load(path); !underWay && strings.HasSuffix(name, durable.TempSuffix) {
			_ = f.files.Remove(path) // It only takes room.
		}
	}
}

// Delete implements Store. A power cut may undo it.
func (f *Folder) Delete(_ context.Context, name string) error {
	f.made.Delete(f.path(name))
	if err := f.files.Remove(f.path(name)); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTEMPTY) {
		return err
	}
	return nil
}

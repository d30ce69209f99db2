package disk

import (
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Salvage is a view of a file system that gives zeros for what the disk fails to read, so that
// a failed read is damage like any other. A Dir can be opened on it, and then changes no file.
type Salvage struct {
	vfs.FS
	mu sync.Mutex
	// holes are reads for which it gave zeros, since the last TakeHoles.
	holes []Hole
	taken bool
}

// A Hole is a place in a file that a Salvage could not read.
type Hole struct {
	Path   string
	At     int64
	Length int
}

// ReadsAgain reports whether the disk now gives that place.
func (g Hole) ReadsAgain(fs vfs.FS) bool {
	if _, err := fs.Stat(g.Path); err != nil {
		return false
	}
	f, err := fs.Open(g.Path)
	if err != nil {
		return false
	}
	defer f.Close()
	n, _ := f.ReadAt(make([]byte, g.Length), g.At)
	return n == g.Length
}

// TakeHoles returns the holes so far. Later ones are not remembered.
func (s *Salvage) TakeHoles() []Hole {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken = true
	return slices.Clip(s.holes)
}

// forgives reports whether err is a failed read, and if so notes its place.
func (s *Salvage) forgives(err error, place Hole) bool {
	if !IsFailedRead(err) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.taken {
		s.holes = append(s.holes, place)
	}
	return true
}

// ReadFile returns a whole file, or nothing if no byte of it can be read.
func (s *Salvage) ReadFile(path string) ([]byte, error) {
	info, err := s.Stat(path)
	if err != nil {
		return nil, err
	}
	f, data := &salvagedFile{from: s, path: path}, make([]byte, info.Size())
	_, err = f.ReadAt(data, 0)
	if !slices.ContainsFunc(data, func(b byte) bool { return b != 0 }) {
		data = nil
	}
	return data, errors.Join(err, f.Close())
}

// Stat takes a file that the disk will not describe for an empty one.
func (s *Salvage) Stat(path string) (vfs.FileInfo, error) {
	info, err := s.FS.Stat(path)
	if !errors.Is(err, os.ErrNotExist) && s.forgives(err, Hole{Path: path}) {
		return emptyInfo{}, nil
	}
	return info, err
}

type emptyInfo struct{ vfs.FileInfo }

func (emptyInfo) Size() int64 { return 0 }

// Open leaves it to each read to open the file, since a failure to do so may pass too.
func (s *Salvage) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	return &salvagedFile{from: s, path: path}, nil
}

// OpenDir is Open.
func (s *Salvage) OpenDir(path string) (vfs.File, error) { return s.Open(path) }

// OpenReadWrite is Open.
func (s *Salvage) OpenReadWrite(path string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return s.Open(path)
}

// Remove does nothing.
func (*Salvage) Remove(string) error { return nil }

// Rename fails.
func (*Salvage) Rename(string, string) error { return os.ErrPermission }

// Create fails.
func (*Salvage) Create(string, vfs.DiskWriteCategory) (vfs.File, error) { return nil, os.ErrPermission }

// MkdirAll fails.
func (*Salvage) MkdirAll(string, os.FileMode) error { return os.ErrNotExist }

// A salvagedFile has the methods that a Dir calls on files that it has not created.
type salvagedFile struct {
	vfs.File // nil until a read has opened it
	from     *Salvage
	path     string
	mu       sync.Mutex
}

func (*salvagedFile) Fd() uintptr                            { return vfs.InvalidFd }
func (*salvagedFile) WriteAt(p []byte, _ int64) (int, error) { return len(p), nil }
func (*salvagedFile) Sync() error                            { return nil }
func (*salvagedFile) SyncData() error                        { return nil }

func (f *salvagedFile) Close() error {
	if f.File == nil {
		return nil
	}
	return f.File.Close()
}

func (f *salvagedFile) open() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.File != nil {
		return nil
	}
	file, err := f.from.FS.Open(f.path)
	if err == nil {
		goDirect(file) // The file cache would fail up to megabytes around a bad sector.
		f.File = file
	}
	return err
}

// fill reads all of p, which lies within the file.
func (f *salvagedFile) fill(p []byte, at int64) error {
	if err := f.open(); err != nil {
		return err
	}
	before := int(at % blockBytes)
	blocks := alignedTo(roundUp(before+len(p), blockBytes), blockBytes)
	n, err := f.File.ReadAt(blocks, at-int64(before))
	if n >= before+len(p) {
		copy(p, blocks[before:])
		return nil
	} else if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// ReadAt narrows a failed read down to blocks. A disk may take seconds to fail each, so
// along a bad stretch it tries fewer and fewer, and passes over at most an eighth more.
func (f *salvagedFile) ReadAt(p []byte, at int64) (int, error) {
	err := f.fill(p, at)
	if !IsFailedRead(err) {
		return len(p), err
	}
	for done, badBytes := 0, 0; done < len(p); {
		place := at + int64(done)
		end := min(len(p), done+blockBytes-int(place%blockBytes))
		if err := f.fill(p[done:end], place); err == nil {
			badBytes = 0
		} else if f.from.forgives(err, Hole{f.path, place, end - done}) {
			end = min(len(p), end+badBytes/8/blockBytes*blockBytes)
			clear(p[done:end])
			badBytes += end - done
		} else {
			return done, err
		}
		done = end
	}
	return len(p), nil
}

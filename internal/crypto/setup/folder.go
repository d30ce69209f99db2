package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

const (
	slicesName = "slices"
	// PieceBytes is the most that Piece returns.
	PieceBytes = 1 << 20
	// fetchAttempts is how often a slice is fetched before the caller is told.
	fetchAttempts = 3
)

// ErrNotHeld means that this folder has no good copy of a slice. Ask another peer.
var ErrNotHeld = errors.New("this slice of the opening key is not held here")

// ErrUnavailable means that a Slice got a part neither from the disk nor from a peer. Try again later.
var ErrUnavailable = errors.New("it cannot be read or fetched now")

// ErrAbridged means that a node's manifest was found where a whole key's is needed.
var ErrAbridged = errors.New("this is a node's part of an opening key, without the deed keys")

// A Fetch returns some bytes of a slice from an offset on, as a peer's Piece does.
type Fetch func(shard uint32, offset uint64) ([]byte, error)

// A Folder holds some or all of a key's slices. It is safe for concurrent use.
type Folder struct {
	fs       vfs.FS
	dir      string
	manifest *Manifest
	layout   layout
	checker  *commitment.Checker
	fetch    Fetch
	fetching singleflight.Group // by shard number
}

// NewFolder returns the folder of m's key at dir, which need not exist yet. It
// replaces missing and damaged slices through fetch, unless that is nil.
func NewFolder(fs vfs.FS, dir string, m *Manifest, fetch Fetch) *Folder {
	return &Folder{
		fs: fs, dir: dir, manifest: m, layout: layoutOf(m.Params.Shape), fetch: fetch,
		checker: commitment.NewChecker(m.Params, m.VerifyingKey),
	}
}

// Manifest returns the key's manifest, which must not be changed.
func (f *Folder) Manifest() *Manifest { return f.manifest }

// Checker returns the checker of the key.
func (f *Folder) Checker() *commitment.Checker { return f.checker }

func slicePath(fs vfs.FS, dir string, shard uint32) string {
	return fs.PathJoin(dir, slicesName, strconv.FormatUint(uint64(shard), 10))
}

// Slice returns a shard's slice, and waits to fetch it if it is missing. The
// Slice reads the file as slots come into use, and fetches it again if it finds
// damage. Each call returns a new Slice, whose memory goes when it does.
func (f *Folder) Slice(shard uint32) (*commitment.Slice, error) {
	if _, err := f.section(shard, 0); err != nil {
		return nil, fmt.Errorf("opening key of shard %d: %w: %w", shard, ErrUnavailable, err)
	}
	return commitment.NewSlice(f.checker, shard, func(chunk int, part commitment.Part) ([]Point, error) {
		data, err := f.section(shard, chunk*commitment.Parts+int(part))
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		points := make([]Point, len(data)/pointBytes)
		return points, decodePoints(points, data)
	}), nil
}

// section returns a section's checked bytes, from the disk or else from a peer.
func (f *Folder) section(shard uint32, section int) ([]byte, error) {
	if int64(shard) >= int64(len(f.manifest.SliceHashes)) {
		return nil, ErrNotHeld
	}
	data, err := f.readSection(shard, section)
	if err == nil || f.fetch == nil {
		return data, err
	}
	if err := f.Ensure(shard); err != nil {
		return nil, err
	}
	return f.readSection(shard, section)
}

// Ensure checks all of a slice's file, and durably fetches it unless it is intact. If the
// fetch fails, the error is also ErrNotHeld unless the file may be there and intact.
func (f *Folder) Ensure(shard uint32) error {
	_, err, _ := f.fetching.Do(slicePath(f.fs, "", shard), func() (any, error) { return nil, f.replace(shard) })
	return err
}

// Uncache has a slice's file next read from the disk, where the system allows that.
func (f *Folder) Uncache(shard uint32) {
	if file, err := f.fs.Open(slicePath(f.fs, f.dir, shard)); err == nil {
		durable.Uncache(file)
		_ = file.Close() // Nothing was written.
	}
}

// replace fetches a slice's file, unless an earlier call just has.
func (f *Folder) replace(shard uint32) error {
	_, own := f.readSlice(shard)
	if own == nil || f.fetch == nil {
		return own
	}
	file, err := f.download(shard)
	for attempt := 1; errors.Is(err, errDamaged) && attempt < fetchAttempts; attempt++ {
		file, err = f.download(shard)
	}
	if err != nil {
		return fmt.Errorf("%w; fetch: %w", own, err)
	}
	// This may become the last copy, and nobody can make another.
	if err := durable.MakeDir(f.fs, f.fs.PathJoin(f.dir, slicesName)); err != nil {
		return err
	}
	return durable.WriteFile(f.fs, slicePath(f.fs, f.dir, shard), file)
}

func (f *Folder) readSection(shard uint32, section int) (_ []byte, err error) {
	file, err := f.fs.Open(slicePath(f.fs, f.dir, shard))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	offset, size := f.layout.extent(section)
	header, data := make([]byte, f.layout.headerBytes()), make([]byte, size)
	if n, err := file.ReadAt(header, 0); n < len(header) {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	if n, err := file.ReadAt(data, int64(offset)); n < len(data) {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	if err := checkHeader(header, f.manifest.SliceHashes[shard]); err != nil {
		return nil, err
	}
	return data, checkSection(header, section, data)
}

func (f *Folder) download(shard uint32) ([]byte, error) {
	file := make([]byte, 0, f.layout.fileBytes())
	for len(file) < cap(file) {
		piece, err := f.fetch(shard, uint64(len(file)))
		if err != nil {
			return nil, err
		}
		if len(piece) == 0 || len(piece) > cap(file)-len(file) {
			return nil, errDamaged
		}
		file = append(file, piece...)
	}
	return file, f.layout.check(file, f.manifest.SliceHashes[shard])
}

// readSlice returns the checked file of a slice, and never fetches. A failed read
// is not ErrNotHeld, since it says nothing of the file.
func (f *Folder) readSlice(shard uint32) ([]byte, error) {
	if int64(shard) >= int64(len(f.manifest.SliceHashes)) {
		return nil, ErrNotHeld
	}
	file, err := durable.ReadFile(f.fs, slicePath(f.fs, f.dir, shard))
	if err == nil {
		err = f.layout.check(file, f.manifest.SliceHashes[shard])
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotHeld, err)
	}
	return file, nil
}

// File returns all of a slice's file, checked. It fetches one that is not held here, and does not keep it.
func (f *Folder) File(shard uint32) ([]byte, error) {
	file, err := f.readSlice(shard)
	if err != nil && f.fetch != nil && int64(shard) < int64(len(f.manifest.SliceHashes)) {
		return f.download(shard)
	}
	return file, err
}

// Link gives the folder at dir, on the same file system, a hard link to a shard's slice.
// A slice's file is replaced and never changed, so the two folders stay independent.
func (f *Folder) Link(shard uint32, dir string) error {
	if err := f.fs.MkdirAll(f.fs.PathJoin(dir, slicesName), 0o755); err != nil {
		return err
	}
	return vfs.LinkOrCopy(f.fs, slicePath(f.fs, f.dir, shard), slicePath(f.fs, dir, shard))
}

// Piece answers a peer's Fetch. It gives out nothing of a damaged slice, so that
// the peer turns to another.
func (f *Folder) Piece(shard uint32, offset uint64) ([]byte, error) {
	file, err := f.readSlice(shard)
	if err != nil {
		return nil, err
	}
	if offset >= uint64(len(file)) {
		return nil, fmt.Errorf("offset %d is past the end of a slice", offset)
	}
	piece := file[offset:]
	return piece[:min(len(piece), PieceBytes)], nil
}

// ShardKeys returns all of one shard number's keys, and never fetches.
func (f *Folder) ShardKeys(shard uint32) (*ShardKeys, error) {
	if f.manifest.IsAbridged() {
		return nil, ErrAbridged
	}
	file, err := f.readSlice(shard)
	if err != nil {
		return nil, err
	}
	width := 1 + len(f.manifest.Params.Top)
	k := &ShardKeys{
		Deed:  f.manifest.DeedKeys[int(shard)*width:][:width:width],
		Bases: make([]Point, f.layout.slots),
		Keys:  make([]Point, f.layout.slots*f.layout.keysPerSlot),
	}
	for section := range f.layout.sections() {
		offset, _ := f.layout.extent(section)
		if err := decodePoints(f.layout.points(k, section), file[offset:]); err != nil {
			return nil, err
		}
	}
	return k, nil
}

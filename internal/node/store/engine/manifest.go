package engine

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// Pebble takes damage to its manifest for a write torn by a crash: it goes back
// to the state before the damage, and deletes every table made since. So a
// witness file says how much of the manifest was synced, and its checksum:
//
//	1 MANIFEST-000012 5120 deadbeef
//
// The witness itself is not synced. An old, torn or unreadable one only checks less.
const (
	witnessName   = "SYNCED"
	witnessFormat = "1 %s %d %08x\n"
)

func isManifest(base string) bool { return strings.HasPrefix(base, "MANIFEST-") }

// A manifestFile renews the witness whenever it is synced.
type manifestFile struct {
	vfs.File
	fs   vfs.FS
	name string
	size int
	sum  uint32
}

func (f *manifestFile) Write(p []byte) (int, error) {
	f.size, f.sum = f.size+len(p), crc32.Update(f.sum, castagnoli, p)
	return f.File.Write(p)
}

func (f *manifestFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	if w, err := f.fs.Create(f.fs.PathJoin(f.fs.PathDir(f.name), witnessName), vfs.WriteCategoryUnspecified); err == nil {
		_, _ = fmt.Fprintf(w, witnessFormat, f.fs.PathBase(f.name), f.size, f.sum)
		_ = w.Close()
	}
	return nil
}

// checkFormat refuses a folder that Pebble has marked with a later format. Pebble
// would fail to open it, and a salvage would find nothing to keep.
func checkFormat(disk vfs.FS, dir string) error {
	names, err := disk.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range names {
		var number, format uint64
		if _, err := fmt.Sscanf(name, "marker.format-version.%d.%d", &number, &format); err == nil && format > uint64(pebbleFormat) {
			return fmt.Errorf("%s: run the release that wrote it: %w %d, want %d", dir, codec.ErrVersion, format, pebbleFormat)
		}
	}
	return nil
}

// checkManifest returns ErrDamaged if opening dir could discard synced tables.
func checkManifest(disk vfs.FS, dir string) error {
	names, err := disk.List(dir)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !slices.ContainsFunc(names, isTable) {
		return nil
	} else if err != nil {
		return err
	}
	found, err := pebble.Peek(dir, disk)
	if err != nil && !isDamage(err) {
		return err
	} else if err != nil || !found.Exists || found.FormatMajorVersion != pebbleFormat {
		return fmt.Errorf("%w: %s has tables, but its markers are lost", ErrDamaged, dir)
	}
	var name string
	var size int
	var sum uint32
	witness, _ := durable.ReadFile(disk, disk.PathJoin(dir, witnessName))
	_, err = fmt.Sscanf(string(witness), witnessFormat, &name, &size, &sum)
	if err != nil || string(witness) != fmt.Sprintf(witnessFormat, name, size, sum) || name != disk.PathBase(found.ManifestFilename) {
		return nil
	}
	manifest, err := durable.ReadFile(disk, found.ManifestFilename)
	if err != nil && !isDamage(err) {
		return err
	}
	if size < 0 || len(manifest) < size || crc32.Checksum(manifest[:size], castagnoli) != sum {
		return fmt.Errorf("%w: %s is not as it was synced", ErrDamaged, found.ManifestFilename)
	}
	return nil
}

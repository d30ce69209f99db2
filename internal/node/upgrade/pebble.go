package upgrade

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

const (
	// pebbleFormat is that of every store of v0.1.0.
	pebbleFormat = pebble.FormatValueSeparation
	// Each block is read once, so the cache is small.
	cacheBytes = 8 << 20
	openTables = 100
)

// An oldStore is a store of v0.1.0: a Pebble database with three kinds of row.
//
//	'f'                                    -> the format version, and the registry's id
//	'r', escaped key, 00 01, ^seq (8)      -> the value's hash and the value, or nothing if deleted
//	's', shard (4), seq (8)                -> an oldEdit
//
// Numbers are big-endian, and escaping turns each 00 into 00 ff. Record rows do not
// name their shard, so the halves of a split share those from before it.
type oldStore struct {
	db  *pebble.DB
	log *slog.Logger
}

const (
	formatRow = 'f'
	recordRow = 'r'
	stepRow   = 's'
	// oldVersion starts the format row, each step and each step's position.
	oldVersion = 1
)

// findDatabase returns the folder that has the tables of the store in dir, or "" if there are none.
func findDatabase(disk vfs.FS, dir string) (string, error) {
	// A salvage that was cut short at its last step leaves only "new".
	for _, name := range []string{"live", "new"} {
		path := disk.PathJoin(dir, name)
		files, err := disk.List(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return "", err
		}
		for _, file := range files {
			var number, format uint64
			if _, err := fmt.Sscanf(file, "marker.format-version.%d.%d", &number, &format); err == nil && format > uint64(pebbleFormat) {
				return "", fmt.Errorf("%s: run the release that wrote it: %w %d, want %d", path, codec.ErrVersion, format, pebbleFormat)
			}
		}
		if slices.ContainsFunc(files, func(file string) bool { return strings.HasSuffix(file, ".sst") }) {
			return path, nil
		}
		break
	}
	return "", nil
}

// emptyTrash deletes the tables that v0.1.0 had replaced, and had yet to delete. It took
// its time over that, so they may be half of the store.
func emptyTrash(disk vfs.FS, dir string) error {
	files, err := disk.List(dir)
	for _, file := range files {
		if strings.HasSuffix(file, ".sst.trash") {
			err = errors.Join(err, disk.Remove(disk.PathJoin(dir, file)))
		}
	}
	return err
}

// checkManifest compares Pebble's manifest with the checksum that v0.1.0 noted whenever it
// synced that. Pebble would take damage to it for a torn write, and delete the later tables.
func checkManifest(disk vfs.FS, dir string) error {
	found, err := pebble.Peek(dir, disk)
	if err != nil {
		return err
	} else if !found.Exists || found.FormatMajorVersion != pebbleFormat {
		return errors.New("its markers are lost")
	}
	const noteFormat = "1 %s %d %08x\n"
	var name string
	var size, sum uint32
	note, err := durable.ReadFile(disk, disk.PathJoin(dir, "SYNCED"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// The note was never synced itself, so it may be missing, torn or old.
	_, err = fmt.Sscanf(string(note), noteFormat, &name, &size, &sum)
	if err != nil || string(note) != fmt.Sprintf(noteFormat, name, size, sum) || name != disk.PathBase(found.ManifestFilename) {
		return nil
	}
	manifest, err := durable.ReadFile(disk, found.ManifestFilename)
	if err == nil && (len(manifest) < int(size) || crc32.Checksum(manifest[:size], crc32.MakeTable(crc32.Castagnoli)) != sum) {
		err = fmt.Errorf("%s is not as it was synced", name)
	}
	return err
}

func openOld(disk vfs.FS, dir string, readOnly bool, log *slog.Logger) (*oldStore, error) {
	if err := checkManifest(disk, dir); err != nil {
		return nil, err
	}
	db, err := pebble.Open(dir, &pebble.Options{
		FS: namingFS{disk}, ReadOnly: readOnly, ErrorIfNotExists: true, FormatMajorVersion: pebbleFormat,
		CacheSize: cacheBytes, MaxOpenFiles: openTables, Logger: quiet{pebble.DefaultLogger},
		// Nothing is written but the manifest, so the old store only ever shrinks.
		DisableWAL: true, DisableAutomaticCompactions: true, DisableTableStats: true,
		// Without a listener, a bad checksum ends the process.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	return &oldStore{db, log}, err
}

// A namingFS makes each new file's name durable at once. Pebble syncs the folder only after it
// has made both a manifest and the marker that names it, so a crash could keep the marker alone.
type namingFS struct{ vfs.FS }

func (n namingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := n.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	if err := durable.SyncDir(n.FS, n.PathDir(name)); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// quiet passes on only what Pebble thinks fatal.
type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any)  {}
func (quiet) Errorf(string, ...any) {}

// checkLabel refuses the store of another registry, or of another format.
func (o *oldStore) checkLabel(registry [32]byte) error {
	return o.scan([]byte{formatRow}, []byte{formatRow + 1}, func(_, label []byte) error {
		var id [32]byte
		if err := codec.Decode(label, codec.Func(func(c *codec.C) { c.Version(oldVersion); c.Fixed(id[:]) })); err != nil {
			return err
		} else if id != registry {
			return fmt.Errorf("%w, %x", errForeign, id)
		}
		return nil
	})
}

// scan calls f with each row in [start, end). It skips nothing: a read that fails may
// work later, and the other replicas are being converted too, so none is known to have the rest.
func (o *oldStore) scan(start, end []byte, f func(key, value []byte) error) error {
	it, err := o.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	defer func() { _ = it.Close() }() // It only repeats the last error.
	for it.First(); it.Valid(); it.Next() {
		value, err := it.ValueAndErr()
		if err == nil {
			err = f(it.Key(), value)
		}
		if err != nil {
			return err
		}
	}
	return it.Error()
}

// free deletes the rows in [start, end) without writing a table. Each file goes with its
// last row. A failure costs only room, since the whole store is deleted in the end.
func (o *oldStore) free(start, end []byte) {
	if string(start) >= string(end) {
		return
	}
	if err := o.db.Excise(context.Background(), pebble.KeyRange{Start: start, End: end}); err != nil {
		o.log.Warn("a converted part of the old store stays until the end", "error", err)
	}
}

package keeper

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// FileName is that of a keeper's file in its folder.
//
// The file has four blocks with a frame in each. Writes go in turn to the even blocks and to the odd ones, in
// place. So a write needs no room, a crash tears only a register that nobody was shown, and a bad block loses nothing.
const FileName = "keeper"

const (
	fileVersion = 1 // in format 4
	blockBytes  = 4096
	blocks      = 4
	fileBytes   = blocks * blockBytes
)

// errSync is the one error of a running keeper that ends the process (R13).
var errSync = errors.New("sync the keeper's file")

// A record is the content of a block.
type record struct {
	writes uint64 // in this file, before this one
	wire.Register
}

func (r *record) Walk(c *codec.C) {
	release.InUse().WalkVersion(c, fileVersion)
	codec.Uint(c, &r.writes)
	r.Register.Walk(c)
}

type file struct {
	fs     vfs.FS
	dir    string
	handle vfs.File // nil while the file must be made anew
	writes uint64   // as in its newest record
}

func (f *file) path() string { return f.fs.PathJoin(f.dir, FileName) }

func (f *file) ready() bool { return f.handle != nil }

// open returns the newest register that the file has. A keeper that has lost it is one that has gone back,
// which the quorums allow for. A failed read is no such loss, since it may meet every keeper at once.
func (f *file) open() (wire.Register, error) {
	newest, whole, err := f.read()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return wire.Register{}, fmt.Errorf("%s: %w", f.path(), err)
	}
	if f.writes = newest.writes; whole {
		// The process that wrote it may have been killed before its sync, or by the failure of that,
		// after which the bytes are readable and no later sync writes them.
		if f.handle, err = f.fs.OpenReadWrite(f.path(), vfs.WriteCategoryUnspecified); err == nil {
			err = f.overwrite(newest)
		}
	} else {
		err = f.create(newest.Register)
	}
	if errors.Is(err, errSync) {
		return wire.Register{}, err
	} else if err != nil {
		_ = f.close() // The first request makes the file anew.
	}
	return newest.Register, nil
}

// read returns the newest intact record, and whether the file can go on being used.
func (f *file) read() (newest record, whole bool, err error) {
	handle, err := f.fs.Open(f.path())
	if err != nil {
		return newest, false, err
	}
	defer handle.Close()
	var failed [blocks]error
	total, found := 0, false
	for block := range blocks {
		data := make([]byte, blockBytes)
		n, err := handle.ReadAt(data, int64(block)*blockBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			if failed[block] = err; failed[block^2] != nil {
				return record{}, false, err
			}
			continue
		}
		var r record
		total += n
		if _, err := frame.Next(data[:n], &r); errors.Is(err, codec.ErrVersion) {
			return record{}, false, err
		} else if err == nil && (!found || r.writes > newest.writes) {
			newest, found = r, true
		}
	}
	return newest, found && total == fileBytes, nil
}

// write blocks until r is on the disk.
func (f *file) write(r wire.Register) error {
	if f.handle == nil || durable.Displaced(f.fs, f.path(), f.handle, fileBytes) {
		return f.create(r)
	}
	err := f.overwrite(record{f.writes + 1, r})
	if err == nil {
		f.writes++
	} else if durable.IsUnreadable(err) {
		err = errors.Join(err, f.close()) // A new file avoids a bad block.
	}
	return err
}

func (f *file) overwrite(r record) error {
	for block := int64(r.writes % 2); block < blocks; block += 2 {
		if _, err := f.handle.WriteAt(frame.Append(nil, &r), block*blockBytes); err != nil {
			return err
		}
	}
	err := f.handle.SyncData()
	if err != nil && !durable.IsFull(err) {
		err = fmt.Errorf("%w: %w", errSync, err)
	}
	return err
}

func (f *file) create(r wire.Register) error {
	_ = f.close() // Nothing that was written through it counts any more.
	data := make([]byte, fileBytes)
	for block := 0; block < blocks; block += 2 {
		copy(data[block*blockBytes:], frame.Append(nil, &record{0, r}))
	}
	err := durable.MakeDir(f.fs, f.dir)
	if err == nil {
		err = durable.WriteFile(f.fs, f.path(), data)
	}
	if err != nil && !durable.IsFull(err) && !durable.IsShortage(err) {
		return fmt.Errorf("%w: %w", errSync, err) // A device that fails a new file may have failed its sync.
	} else if err != nil {
		return err
	}
	handle, err := f.fs.OpenReadWrite(f.path(), vfs.WriteCategoryUnspecified)
	if err == nil {
		f.handle, f.writes = handle, 0
	}
	return err
}

func (f *file) close() (err error) {
	if f.handle != nil {
		err, f.handle = f.handle.Close(), nil
	}
	return err
}

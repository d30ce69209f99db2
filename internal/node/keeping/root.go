package keeping

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

const (
	// The second version added the statement.
	rootVersion = 2
	// rootPadding follows a root that does not fit its file, so that later ones need no room.
	rootPadding = 16 << 10
)

// errSync is the one error of a write that ends the process (R13).
var errSync = errors.New("sync the newest root")

// mayBeUnsynced takes the error of writing a new file. A device that fails one may have failed its sync.
func mayBeUnsynced(err error) bool {
	return err != nil && !durable.IsFull(err) && !durable.IsShortage(err)
}

// A Root is a signed root and its epoch, or zero.
type Root struct {
	Epoch  uint64
	Signed []byte
	// statement is the newest whose annex the node had when the root was written.
	statement []byte
}

// Walk implements codec.Walker.
func (r *Root) Walk(c *codec.C) {
	version := uint8(rootVersion)
	c.Versions(&version, rootVersion)
	codec.Uint(c, &r.Epoch)
	if c.Bytes(&r.Signed); version == rootVersion {
		c.Bytes(&r.statement)
	}
}

// rootFiles are two files that take the newest root in turn, in place. A crash tears at most one.
type rootFiles struct {
	fs     vfs.FS
	dir    string
	epochs [2]uint64
	sizes  [2]int // zero for a file that must be made anew
}

func (f *rootFiles) path(slot int) string { return f.fs.PathJoin(f.dir, fmt.Sprint("root.", slot)) }

func (f *rootFiles) epoch() uint64 { return max(f.epochs[0], f.epochs[1]) }

// open returns the newest root in the files.
func (f *rootFiles) open(log *slog.Logger) (newest Root, err error) {
	for slot := range f.epochs {
		root, err := f.readSlot(slot)
		if errors.Is(err, fs.ErrNotExist) {
			err = f.writeSlot(slot, Root{})
		}
		if !errors.Is(err, errSync) && (durable.IsUnreadable(err) || durable.IsFull(err)) {
			log.Warn("the node starts without one copy of its newest root", "error", err.Error())
		} else if err != nil {
			return newest, fmt.Errorf("%s: %w", f.path(slot), err)
		}
		if f.epochs[slot] = root.Epoch; root.Epoch > newest.Epoch {
			newest = root
		}
	}
	return newest, nil
}

func (f *rootFiles) readSlot(slot int) (root Root, err error) {
	data, err := durable.ReadFile(f.fs, f.path(slot))
	if err != nil {
		return root, err
	}
	f.sizes[slot] = len(data)
	if _, err = frame.Next(data, &root); errors.Is(err, frame.ErrBroken) {
		return Root{}, nil
	}
	return root, err
}

// write blocks until root has replaced the older of the two.
func (f *rootFiles) write(root Root) error {
	if f.epochs[1] < f.epochs[0] {
		return f.writeSlot(1, root)
	}
	return f.writeSlot(0, root)
}

func (f *rootFiles) writeSlot(slot int, root Root) (err error) {
	data, fresh := frame.Append(nil, &root), f.sizes[slot] == 0
	if len(data) > f.sizes[slot] {
		data = append(data, make([]byte, rootPadding)...)
	}
	size := max(len(data), f.sizes[slot])
	if f.epochs[slot] = 0; fresh {
		if err = durable.MakeDir(f.fs, f.dir); err == nil {
			err = durable.WriteFile(f.fs, f.path(slot), data)
		}
		if mayBeUnsynced(err) {
			err = fmt.Errorf("%w: %w", errSync, err)
		}
	} else {
		err = f.overwrite(slot, data)
	}
	if err == nil {
		f.epochs[slot], f.sizes[slot] = root.Epoch, size
	} else if durable.IsUnreadable(err) {
		f.sizes[slot] = 0
	}
	return err
}

func (f *rootFiles) overwrite(slot int, data []byte) error {
	file, err := f.fs.OpenReadWrite(f.path(slot), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		if err = file.SyncData(); err != nil && !durable.IsFull(err) {
			err = fmt.Errorf("%w: %w", errSync, err)
		}
	}
	return errors.Join(err, file.Close())
}

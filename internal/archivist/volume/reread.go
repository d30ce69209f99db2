package volume

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// rereadDir has links to the files of a volume that is being written, while those are read.
	rereadDir = "reread"
	// rereadBytes are read between two looks at the context.
	rereadBytes = 16 << 20
)

// Reread returns nil if the next start would find all of v. Unlike a scrub it goes by no
// cache, and by no file that is only still open. What it finds makes v Damaged.
func (v *Volume) Reread(ctx context.Context) error {
	v.mu.Lock()
	written := v.written.Load()
	if !written {
		_ = v.close() // It was only read.
	}
	if v.mu.Unlock(); !written {
		return v.readAll(ctx)
	}
	files := v.library.cfg.FS
	twin := &Volume{library: v.library, dir: v.path(rereadDir), first: v.first}
	twin.summary.Store(v.summary.Load())
	defer func() { _, _ = twin.close(), files.RemoveAll(twin.dir) }() // The next Reread removes what is left.
	if err := v.linkInto(twin.dir); err != nil {
		return err
	}
	err := twin.readAll(ctx)
	if errors.Is(err, ErrDamaged) {
		return v.Condemn(errors.New(err.Error())) // A scrub of the open database would acquit it.
	}
	return err
}

// linkInto makes a folder with the files that v has on the disk.
func (v *Volume) linkInto(dir string) (err error) {
	files := v.library.cfg.FS
	if _, err = files.Stat(v.dir); err == nil {
		err = errors.Join(v.library.Room(), files.RemoveAll(dir))
	}
	if err == nil {
		unusable := v.use(func(db *pebble.DB) error {
			err = checkpoint(db, dir)
			return nil // That may fail for want of room, or because the Writer has just ended.
		})
		err = errors.Join(err, unusable)
	}
	if errors.Is(err, fs.ErrNotExist) || pebble.IsCorruptionError(err) {
		return v.Condemn(err)
	}
	return err
}

// checkpoint flushes first, so that a damaged log costs nothing that is still in memory.
func checkpoint(db *pebble.DB, dir string) error {
	flushed, err := db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return db.Checkpoint(dir)
	case <-time.After(flushTimeout):
		return errors.New("a flush does not finish")
	}
}

func (v *Volume) readAll(ctx context.Context) error {
	want := v.Epochs()
	err := v.use(func(db *pebble.DB) error {
		var found summary
		if err := get(db, []byte{progressKind}, &found); err != nil || found.End >= want.End {
			return err
		}
		return fmt.Errorf("its files end before epoch %d", found.End)
	})
	for next := []byte(nil); err == nil; err = ctx.Err() {
		if next, err = v.Scrub(next, rereadBytes); err != nil || next == nil {
			return err
		}
	}
	return err
}

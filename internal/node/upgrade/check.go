package upgrade

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/node/store"
)

// Beside its result, a conversion needs one part in spareShare of the old store, and spareBytes.
const (
	spareShare = 5
	spareBytes = 1 << 30
)

var errForeign = errors.New("it belongs to another registry")

// Check reads all of the data folder's old store, if it has one, and returns an error if Run
// must not touch it. It changes nothing but bits that have flipped, so the release that
// wrote the store can still be started after an error.
func Check(ctx context.Context, disk vfs.FS, dataDir string, params scheme.Params, log *slog.Logger) error {
	from := disk.PathJoin(dataDir, oldDir)
	dir, err := findDatabase(disk, from)
	if dir == "" {
		return err
	}
	log.Info("checking the store of v0.1.0")
	todo, err := inspect(ctx, disk, from, dir, params, log)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case errors.Is(err, errForeign), errors.Is(err, codec.ErrVersion):
		return fmt.Errorf("%s: %w", dir, err)
	case err != nil:
		return fmt.Errorf("the store of v0.1.0 in %s cannot be read, and is left as it is: %w. If that lasts, move %s elsewhere so that "+
			"the node fetches its shards from the others, or if they lack them too, let v0.1.0 salvage it", dir, err, from)
	}
	return checkRoom(disk, dataDir, dir, todo, log)
}

func inspect(ctx context.Context, disk vfs.FS, from, dir string, params scheme.Params, log *slog.Logger) (todo []*oldShard, err error) {
	old, err := openOld(disk, dir, true, log)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, old.db.Close()) }()
	if err := old.checkTables(ctx, disk, dir); err != nil {
		return nil, err
	}
	if err := old.checkLabel(params.ID); err != nil {
		return nil, err
	}
	done, err := readDone(disk, disk.PathJoin(from, doneFile))
	if err != nil {
		return nil, err
	}
	return old.survey(params, done)
}

// checkRoom refuses a conversion that is not likely to fit. The halves of a split shared their
// rows in the old store, and each has its own in the new one, so that may be far larger.
func checkRoom(disk vfs.FS, dataDir, dir string, todo []*oldShard, log *slog.Logger) error {
	usage, err := disk.GetDiskUsage(dataDir)
	if err != nil {
		return nil //nolint:nilerr // Such a disk has room until a write finds otherwise.
	}
	files, err := disk.List(dir)
	if err != nil {
		return err
	}
	var oldBytes, newBytes int64
	for _, name := range files {
		info, err := disk.Stat(disk.PathJoin(dir, name))
		if err != nil {
			return err
		}
		oldBytes += info.Size()
	}
	for _, s := range todo {
		newBytes += s.mostBytes
	}
	freeBytes, growthBytes := int64(usage.AvailBytes), newBytes-oldBytes
	wantBytes := max(0, growthBytes) + oldBytes/spareShare + spareBytes
	// The copies that splits bring also need room for their logs and compactions. To run out of it once begun leaves no way back.
	leastBytes := min(growthBytes+min(growthBytes, newBytes/2), wantBytes)
	// A conversion that was cut short may have filled the disk with shards that it will make again.
	_, err = disk.Stat(disk.PathJoin(dataDir, oldDir, doneFile))
	if begun := err == nil; freeBytes < leastBytes && !begun {
		return fmt.Errorf("converting the store of v0.1.0 needs %d MiB free, since its shards have split within the proof window or since a pin, "+
			"and %s has %d MiB: %w. Nothing was changed: make room, or run v0.1.0 again, unpin, and let the window pass", wantBytes>>20, dataDir, freeBytes>>20, store.ErrDiskFull)
	}
	if freeBytes < wantBytes {
		log.Warn("converting the store of v0.1.0 may run out of room", "free_mib", freeBytes>>20, "wanted_mib", wantBytes>>20)
	}
	return nil
}

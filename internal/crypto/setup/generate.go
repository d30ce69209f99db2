package setup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// Progress is told, by one goroutine at a time, how many shard numbers are done.
// It may be nil.
type Progress func(done, total int)

// Generate writes a new key folder from fresh secrets, which it then forgets.
// The key is as trustworthy as this one machine.
func Generate(ctx context.Context, fs vfs.FS, dir string, params scheme.Params, progress Progress) (*Manifest, error) {
	if err := params.Validate(); err != nil {
		return nil, err
	}
	secrets, err := NewSecrets(params.Shape)
	if err != nil {
		return nil, err
	}
	defer secrets.Erase()
	return Write(ctx, fs, dir, params, secrets.VerifyingKey(), progress, func(shard uint32) (*ShardKeys, error) {
		return secrets.ShardKeys(params, shard), nil
	})
}

// MakeDir makes the directories of a key folder, and refuses one that holds a key.
func MakeDir(fs vfs.FS, dir string) error {
	if _, err := fs.Stat(fs.PathJoin(dir, manifestName)); err == nil {
		return fmt.Errorf("%s already holds a key", dir)
	}
	return fs.MkdirAll(fs.PathJoin(dir, slicesName), 0o755)
}

// Write writes a key folder, calling keys concurrently for each shard number. It
// writes the manifest last.
func Write(ctx context.Context, fs vfs.FS, dir string, params scheme.Params, vk scheme.VerifyingKey,
	progress Progress, keys func(shard uint32) (*ShardKeys, error),
) (*Manifest, error) {
	if err := vk.Validate(params.Shape); err != nil {
		return nil, err
	}
	if err := MakeDir(fs, dir); err != nil {
		return nil, err
	}
	shards, width, layout := params.Shards(), 1+len(params.Top), layoutOf(params.Shape)
	if err := checkRoom(fs, dir, shards, layout); err != nil {
		return nil, err
	}
	m := &Manifest{Params: params, VerifyingKey: vk, DeedKeys: make([]Point, shards*width), SliceHashes: make([][sha256.Size]byte, shards)}
	err := EachShard(ctx, shards, progress, func(shard uint32) error {
		k, err := keys(shard)
		if err != nil {
			return err
		}
		copy(m.DeedKeys[int(shard)*width:][:width], k.Deed)
		var file []byte
		file, m.SliceHashes[shard] = layout.encode(k)
		return durable.Replace(fs, slicePath(fs, dir, shard), file)
	})
	if err != nil {
		return nil, err
	}
	if err := durable.SyncDir(fs, fs.PathJoin(dir, slicesName)); err != nil {
		return nil, err
	}
	// A crash before here leaves no manifest, and the next attempt starts afresh.
	return m, WriteManifest(fs, dir, m)
}

// checkRoom refuses at once a key that would fill the disk after many minutes of work.
// The slices of an attempt that was stopped are replaced, so they need no more room.
func checkRoom(fs vfs.FS, dir string, shards int, l layout) error {
	usage, err := fs.GetDiskUsage(dir)
	if errors.Is(err, vfs.ErrUnsupported) {
		return nil
	} else if err != nil {
		return err
	}
	made, err := fs.List(fs.PathJoin(dir, slicesName))
	if needBytes := uint64(max(0, shards-len(made))) * uint64(l.fileBytes()); err == nil && needBytes > usage.AvailBytes {
		return fmt.Errorf("the opening key needs %d MB in %s, and %d MB are free", needBytes/1e6, dir, usage.AvailBytes/1e6)
	}
	return err
}

// EachShard calls f for each shard number on all cores, until the first error.
func EachShard(ctx context.Context, shards int, progress Progress, f func(shard uint32) error) error {
	// A few more workers than cores keep those busy while some wait for the disk.
	const spareWorkers = 2
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0) + spareWorkers)
	var mu sync.Mutex
	done := 0
	for shard := 0; shard < shards && running.Err() == nil; shard++ {
		group.Go(func() error {
			if err := f(uint32(shard)); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			mu.Lock()
			defer mu.Unlock()
			if done++; progress != nil {
				progress(done, shards)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

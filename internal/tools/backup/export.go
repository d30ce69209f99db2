package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/lockfile"
	"github.com/shardroot/shardroot/verify"
)

// Lock makes dir if it is missing, and locks it until the result is closed. It leaves
// a folder alone that is not empty and holds no export.
func Lock(dir string) (io.Closer, error) {
	entries, err := durable.Entries(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	foreign := false
	for _, entry := range entries {
		switch entry.Name() {
		case manifestFile:
			return lockfile.LockUsers(dir)
		case lockfile.Name, ReaderFile, ReaderFile + durable.TempSuffix, manifestFile + durable.TempSuffix:
		default:
			foreign = true
		}
	}
	if foreign {
		return nil, fmt.Errorf("%s is not empty, and holds no export to go on with", dir)
	}
	if err := durable.MakeDir(durable.UserFiles, dir); err != nil {
		return nil, err
	}
	return lockfile.LockUsers(dir)
}

// Begin starts an export of the epoch that when names, in a locked folder that holds
// none. The reader's config that it keeps there gets only config's public fields.
func Begin(ctx context.Context, c *client.Client, config client.Config, dir string, when ...client.ReadOption) (*Export, error) {
	m, err := fetchManifest(ctx, c, when)
	if err != nil {
		return nil, err
	}
	reader, err := client.Config{
		RegistryKey: config.RegistryKey, Seeds: config.Seeds, Front: config.Front, Witnesses: config.Witnesses,
		History: config.History,
	}.Bytes()
	if err == nil {
		err = durable.WriteFile(durable.UserFiles, filepath.Join(dir, ReaderFile), reader)
	}
	if err == nil {
		err = durable.WriteFile(durable.UserFiles, filepath.Join(dir, manifestFile), codec.Append(nil, &m))
	}
	if err != nil {
		return nil, err
	}
	return Open(c.Verifier(), dir)
}

// Resume returns nil only if c would have begun e: its root has the witnesses that
// are required, and is the one that c's log has for that epoch.
func (e *Export) Resume(ctx context.Context, c *client.Client, required client.Witnesses) error {
	if err := required.Check(c.Verifier().Key(), e.Signed); err != nil {
		return fmt.Errorf("%s was begun without these witnesses, so export to a new folder: %w", e.Dir, err)
	}
	signed, err := c.Root(ctx, client.AtEpoch(e.Signed.Epoch))
	if err == nil && !bytes.Equal(signed.Leaf(), e.Signed.Leaf()) {
		err = fmt.Errorf("%w: %s has another root for epoch %d than the registry's log", client.ErrBadProof, e.Dir, signed.Epoch)
	}
	return err
}

// Idle returns for how long neither the manifest nor a part, whole or not, has been written.
// A file server dates files by its own clock, so the present is the date of a new file.
func (e *Export) Idle() (time.Duration, error) {
	last, err := e.lastWritten()
	if err != nil {
		return 0, err
	}
	probe, err := os.Create(filepath.Join(e.Dir, "clock"+durable.TempSuffix))
	if err != nil {
		return 0, err
	}
	now, err := probe.Stat()
	if err = errors.Join(err, probe.Close(), os.Remove(probe.Name())); err != nil {
		return 0, err
	}
	return now.ModTime().Sub(last), nil
}

func (e *Export) lastWritten() (last time.Time, err error) {
	entries, err := os.ReadDir(e.Dir)
	for _, entry := range entries {
		if entry.Name() != manifestFile && !strings.HasPrefix(entry.Name(), partPrefix) {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return last, err
		}
		if info.ModTime().After(last) {
			last = info.ModTime()
		}
	}
	return last, err
}

// Fetch writes each part of a share that is missing or damaged. The epoch must
// stay provable meanwhile. A part gets its name only once it is proven, whole
// and durable, so Fetch may be interrupted and repeated.
func (e *Export) Fetch(ctx context.Context, c *client.Client, share Share, progress Progress) (Report, error) {
	var fetched atomic.Int64
	report, err := eachPart(ctx, share.Of(e.Shards), progress, func(ctx context.Context, shard verify.Shard) (Part, error) {
		// A later release's part is not damaged, so it is not replaced.
		if found, err := e.checkPart(shard); err == nil || errors.Is(err, codec.ErrVersion) {
			return found, err
		}
		fetched.Add(1)
		found, err := e.fetchPart(ctx, c, shard)
		if errors.Is(err, context.DeadlineExceeded) { // A long job is worth a second timeout.
			return e.fetchPart(ctx, c, shard)
		}
		return found, err
	})
	report.Fetches = int(fetched.Load())
	return report, errors.Join(err, durable.SyncDir(durable.UserFiles, e.Dir))
}

func (e *Export) fetchPart(ctx context.Context, c *client.Client, shard verify.Shard) (Part, error) {
	path := partPath(e.Dir, shard.Number)
	file, err := os.Create(path + durable.TempSuffix)
	if err != nil {
		return Part{}, err
	}
	found, err := e.writePart(ctx, c, shard, file)
	if err = errors.Join(err, file.Close()); err != nil {
		return Part{}, errors.Join(err, os.Remove(file.Name()))
	}
	return found, os.Rename(file.Name(), path)
}

func (e *Export) writePart(ctx context.Context, c *client.Client, shard verify.Shard, file *os.File) (Part, error) {
	header := codec.Append(nil, &partHeader{e.Signed.Bytes(), shard})
	if err := writeItem(file, header); err != nil {
		return Part{}, err
	}
	found := Part{Shard: shard, Signed: e.Signed, Bytes: lengthBytes + int64(len(header))}
	for segment, err := range c.Range(ctx, verify.Question{Start: shard.Lo, End: shard.Hi}, client.AtRoot(e.Signed.Epoch, e.Signed.Root), client.WithVersions()) {
		if err == nil {
			err = writeItem(file, segment.Proof)
		}
		if err != nil {
			return Part{}, err
		}
		found.Records += len(segment.Records)
		found.Bytes += lengthBytes + int64(len(segment.Proof))
	}
	return found, file.Sync()
}

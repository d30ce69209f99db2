package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/tools/audit"
	"github.com/shardroot/shardroot/verify"
)

// Begin starts an export of the epoch that when names, in a folder that is empty
// or missing. The reader's config that it keeps there gets only config's public fields.
func Begin(ctx context.Context, c *client.Client, config client.Config, dir string, when ...client.ReadOption) (*Export, error) {
	entries, err := durable.Entries(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if name := entry.Name(); name != ReaderFile && name != ReaderFile+durable.TempSuffix && name != manifestFile+durable.TempSuffix {
			return nil, fmt.Errorf("%s is not empty, and holds no export to go on with", dir)
		}
	}
	var m manifest
	err = c.Commitments(ctx, func(at client.Basis, claimed []client.Commitment) error {
		m = manifest{at.Signed.Bytes(), audit.Shards(claimed)}
		return audit.CheckCommitments(c.Verifier().Key().Params(), at.Root, claimed)
	}, when...)
	if err != nil {
		return nil, err
	}
	if err := durable.MakeDir(vfs.Default, dir); err != nil {
		return nil, err
	}
	reader, err := client.Config{RegistryKey: config.RegistryKey, Seeds: config.Seeds}.Bytes()
	if err == nil {
		err = durable.WriteFile(vfs.Default, filepath.Join(dir, ReaderFile), reader)
	}
	if err == nil {
		err = durable.WriteFile(vfs.Default, filepath.Join(dir, manifestFile), codec.Append(nil, &m))
	}
	if err != nil {
		return nil, err
	}
	return Open(c.Verifier(), dir)
}

// Fetch writes each part of a share that is missing or damaged. The epoch must
// stay provable meanwhile. A part gets its name only once it is proven, whole
// and durable, so Fetch may be interrupted and repeated.
func (e *Export) Fetch(ctx context.Context, c *client.Client, share Share, progress Progress) (Report, error) {
	report, err := eachPart(ctx, share.Of(e.Shards), progress, func(ctx context.Context, shard verify.Shard) (Part, error) {
		// A later release's part is not damaged, so it is not replaced.
		if found, err := e.checkPart(shard); err == nil || errors.Is(err, codec.ErrVersion) {
			return found, err
		}
		return e.fetchPart(ctx, c, shard)
	})
	return report, errors.Join(err, durable.SyncDir(vfs.Default, e.Dir))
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
	for segment, err := range c.Range(ctx, verify.Question{Start: shard.Lo, End: shard.Hi}, client.AtRoot(e.Signed.Epoch, e.Signed.Root)) {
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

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
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/lockfile"
	"github.com/shardroot/shardroot/verify"
)

// Lock makes dir if it is missing, and locks it until the result is closed. It leaves
// a folder alone that is not empty and holds no export. A bucket has no locks: there, Begin settles on one manifest, and jobs that share it put the same parts.
func Lock(ctx context.Context, dir string) (io.Closer, error) {
	if bucket.IsURL(dir) {
		return io.NopCloser(nil), checkPrefix(ctx, dir)
	}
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

func checkPrefix(ctx context.Context, url string) error {
	where, err := placeOf(url)
	if err != nil {
		return err
	}
	entries, err := where.List(ctx, "")
	if slices.ContainsFunc(entries, func(e bucket.Entry) bool { return e.Name != ReaderFile && e.Name != manifestFile+bucket.BallotsSuffix }) &&
		!slices.ContainsFunc(entries, func(e bucket.Entry) bool { return e.Name == manifestFile }) {
		return fmt.Errorf("%s is not empty, and holds no export to go on with", url)
	}
	return err
}

// ErrBegun means that another job has begun an export in the same place meanwhile. Open finds that one.
var ErrBegun = errors.New("another export has begun there")

// Begin starts an export of the epoch that when names, in a locked folder that holds
// none. The reader's config that it keeps there gets only config's public fields.
func Begin(ctx context.Context, c *client.Client, config client.Config, dir string, when ...client.ReadOption) (*Export, error) {
	where, err := placeOf(dir)
	if err != nil {
		return nil, err
	}
	m, err := fetchManifest(ctx, c, when)
	if err != nil {
		return nil, err
	}
	reader, err := client.Config{
		RegistryKey: config.RegistryKey, Seeds: config.Seeds, Front: config.Front, Witnesses: config.Witnesses,
		History: config.History,
	}.Bytes()
	if err == nil {
		err = writeFile(ctx, where, ReaderFile, reader)
	}
	if err == nil {
		err = where.begin(ctx, codec.Append(nil, &m))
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
	if inBucket, ok := e.place.(prefix); ok {
		return inBucket.idle(context.Background())
	}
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
	return report, errors.Join(err, e.files().finish())
}

func (e *Export) fetchPart(ctx context.Context, c *client.Client, shard verify.Shard) (found Part, _ error) {
	err := e.files().create(ctx, partName(shard.Number), func(file *os.File) (err error) {
		found, err = e.writePart(ctx, c, shard, file)
		return err
	})
	return found, err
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
	return found, nil
}

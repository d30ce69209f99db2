// Package upgrade converts a node's store of v0.1.0, which was a Pebble database, into
// today's. No other package knows the old format.
//
// Shards are converted in key order, a group at a time, and the old files are deleted as
// their keys are passed, so the disk needs room for one group and not for a second store.
// Every kept version is carried over with its page digests, so no root changes. The WAL
// stays as it is, and is replayed on top of the result.
package upgrade

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

const (
	// oldDir is the old store in a node's data folder, and spentDir what it is called while it is deleted.
	oldDir   = "store"
	spentDir = "store.converted"
	// doneFile, in oldDir, lists the shards that are whole in the new store.
	doneFile = "CONVERTED"

	// A group ends once it has a groupShare of the store's records, or maxGroupBytes of them.
	groupShare    = 16
	maxGroupBytes = 512 << 20
	// All the workers together hold rows of one part in runShare of the memory.
	runShare    = 16
	maxRunBytes = 4 << 20
	// workerBytes is the memory for each worker, which also holds all versions of one shard.
	workerBytes   = 128 << 20
	progressEvery = 2 * time.Second
)

// Check returns an error if the data folder has an old store that Run must not touch. It
// changes nothing, so the release that wrote the store can still be started after an error.
func Check(disk vfs.FS, dataDir string, registry [32]byte, log *slog.Logger) error {
	dir, err := findDatabase(disk, disk.PathJoin(dataDir, oldDir))
	if dir == "" {
		return err
	}
	old, err := openOld(disk, dir, true, log)
	if err != nil {
		return fmt.Errorf("the store of v0.1.0 in %s cannot be opened: %w; let v0.1.0 salvage it before the upgrade, "+
			"or delete %s so that the node fetches its shards from the others", dir, err, dataDir)
	}
	if err := errors.Join(old.checkLabel(registry), old.db.Close()); err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	return nil
}

// Run converts the old store in dataDir, if there is one, into the store in storeDir, and
// deletes it. If it fails or is killed at any step, the next Run goes on from there.
func Run(ctx context.Context, disk vfs.FS, dataDir, storeDir string, options store.Options) error {
	from, spent := disk.PathJoin(dataDir, oldDir), disk.PathJoin(dataDir, spentDir)
	dir, err := findDatabase(disk, from)
	if dir != "" {
		c := &conversion{disk: disk, donePath: disk.PathJoin(from, doneFile), options: options}
		err = c.run(ctx, dir, storeDir)
	}
	if err != nil {
		return fmt.Errorf("converting the store of v0.1.0: %w", err)
	}
	// The rename is durable before any file goes, so a crash never leaves part of a database to be opened.
	if err = disk.RemoveAll(spent); err == nil {
		err = disk.Rename(from, spent)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err = cmp.Or(err, durable.SyncDir(disk, dataDir)); err != nil {
		return err
	}
	return disk.RemoveAll(spent)
}

type conversion struct {
	disk     vfs.FS
	options  store.Options
	old      *oldStore
	store    *store.Store
	donePath string
	done     shardList
	runBytes int
}

type shardList []uint32

// Walk implements codec.Walker.
func (l *shardList) Walk(c *codec.C) { codec.Each(c, (*[]uint32)(l), codec.Uint[uint32]) }

// An oldShard is what a shard's steps need of the record rows.
type oldShard struct {
	number uint32
	eras   []era
	lo, hi []byte // cover all the eras
	bytes  int64  // of its newest records
}

// An era is a range that a shard had, up to a batch. Later rows in that range are another
// shard's, or ahead of the shard's last step, which the WAL will bring again.
type era struct {
	lo, hi  []byte
	lastSeq uint64
}

func (s *oldShard) needs(c *rows.Change) bool {
	return slices.ContainsFunc(s.eras, func(e era) bool {
		return c.Seq <= e.lastSeq && bytes.Compare(e.lo, c.Key) <= 0 && page.Below(c.Key, e.hi)
	})
}

func (c *conversion) run(ctx context.Context, dir, storeDir string) (err error) {
	if c.store, err = store.Open(c.disk, storeDir, c.options); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.store.Close()) }()
	if c.old, err = openOld(c.disk, dir, false, c.options.Log); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.old.db.Close()) }()
	todo, totalBytes, err := c.survey()
	if err != nil {
		return err
	}
	workers := max(1, min(runtime.GOMAXPROCS(0), int(c.options.MemoryBytes/workerBytes)))
	c.runBytes = min(maxRunBytes, int(c.options.MemoryBytes)/runShare/workers)
	log, began := c.options.Log, time.Now()
	log.Info("converting the store of v0.1.0", "shards", len(todo), "already_converted", len(c.done), "mib", totalBytes>>20)

	for doneBytes, toldAt := int64(0), began; len(todo) > 0; {
		var group []*oldShard
		for limit := doneBytes + min(totalBytes/groupShare, maxGroupBytes); len(todo) > 0 && doneBytes <= limit; todo = todo[1:] {
			group, doneBytes = append(group, todo[0]), doneBytes+todo[0].bytes
		}
		if err := c.convertGroup(ctx, group, workers); err != nil {
			return err
		}
		// The group is listed as done, so no later Run will look for these rows.
		for _, s := range group {
			c.old.free(stepRows(s.number))
		}
		if len(todo) > 0 {
			c.old.free(lowerRow(nil), lowerRow(todo[0].lo))
		}
		if time.Since(toldAt) >= progressEvery {
			toldAt = time.Now()
			log.Info("converting the store", "percent", 100*doneBytes/max(1, totalBytes), "shards_left", len(todo))
		}
	}
	log.Info("converted the store", "shards", len(c.done), "took", time.Since(began).Round(time.Millisecond))
	return nil
}

// survey returns the shards that are still to be converted, in key order.
func (c *conversion) survey() (todo []*oldShard, totalBytes int64, err error) {
	if data, err := durable.ReadFile(c.disk, c.donePath); err == nil {
		if _, err := frame.Next(data, &c.done); err != nil {
			return nil, 0, fmt.Errorf("%s: %w", c.donePath, err)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, 0, err
	}
	for number := range uint32(c.options.Params.Shards()) {
		s := &oldShard{number: number}
		if slices.Contains(c.done, number) {
			continue
		} else if err := c.old.eachStep(number, s.add); err != nil {
			return nil, 0, err
		} else if len(s.eras) > 0 {
			todo, totalBytes = append(todo, s), totalBytes+s.bytes
		}
	}
	slices.SortStableFunc(todo, func(a, b *oldShard) int { return bytes.Compare(a.lo, b.lo) })
	return todo, totalBytes, nil
}

// add takes note of the shard's next step.
func (s *oldShard) add(step *oldStep) error {
	if n := len(s.eras); n == 0 || !bytes.Equal(s.eras[n-1].lo, step.lo) || !bytes.Equal(s.eras[n-1].hi, step.hi) {
		e := era{lo: bytes.Clone(step.lo), hi: bytes.Clone(step.hi)}
		if n == 0 || bytes.Compare(e.lo, s.lo) < 0 {
			s.lo = e.lo
		}
		if n == 0 || bytes.Equal(page.MinBound(s.hi, e.hi), s.hi) {
			s.hi = e.hi
		}
		s.eras = append(s.eras, e)
	}
	s.eras[len(s.eras)-1].lastSeq, s.bytes = step.seq, step.bytes
	return nil
}

// convertGroup makes shards whole in the new store, and then lists them as done. A crash
// before that finds all their rows still in the old store, and converts them again.
func (c *conversion) convertGroup(ctx context.Context, group []*oldShard, workers int) error {
	jobs, ctx := errgroup.WithContext(ctx)
	jobs.SetLimit(workers)
	for _, s := range group {
		c.done = append(c.done, s.number)
		jobs.Go(func() error {
			if err := c.convert(ctx, s); err != nil {
				return fmt.Errorf("shard %d: %w", s.number, err)
			}
			return nil
		})
	}
	if err := jobs.Wait(); err != nil {
		return err
	}
	return durable.WriteFile(c.disk, c.donePath, frame.Append(nil, &c.done))
}

func (c *conversion) convert(ctx context.Context, s *oldShard) error {
	if err := c.store.Drop(s.number); err != nil {
		return err
	}
	steps, err := c.readSteps(s.number)
	if err != nil || len(steps) == 0 {
		return err
	}
	// Damage costs the pages that it touches, since the scan can go on at each one.
	newest, bounds := steps[len(steps)-1].To, [][]byte{lowerRow(s.lo)}
	for i := 1; i < newest.SlotsUsed(); i++ {
		bounds = append(bounds, lowerRow(newest.PageInfo(i).Lo))
	}
	var run []rows.Change
	runBytes := 0
	err = c.old.scan(append(bounds, upperRow(s.hi)), func(key, value []byte) error {
		if change, ok := parseRecord(key, value); ok && s.needs(&change) {
			run, runBytes = append(run, change), runBytes+len(key)+len(value)
		}
		if runBytes <= c.runBytes {
			return nil
		}
		err := cmp.Or(ctx.Err(), c.restore(newest, run))
		run, runBytes = run[:0], 0
		return err
	})
	if err == nil {
		err = c.restore(newest, run)
	}
	if err != nil {
		return err
	}
	return c.store.RestoreSteps(steps)
}

// restore stores rows, and does the folds that a running node would do in the background.
func (c *conversion) restore(newest *store.Version, run []rows.Change) error {
	err := c.store.Restore(newest.Shard(), newest, run)
	for more := true; more && err == nil; {
		more, err = c.store.Tidy()
	}
	return err
}

// readSteps returns the steps of a shard whose pages are known, oldest first.
func (c *conversion) readSteps(shard uint32) (steps []store.RestoredStep, err error) {
	var list pageList
	err = c.old.eachStep(shard, func(s *oldStep) error {
		version, err := c.store.Describe(shard, s.seq, bytes.Clone(s.lo), bytes.Clone(s.hi), list.follow(s))
		if err != nil {
			return nil //nolint:nilerr // It was unreadable in the old store too, and other replicas have it.
		}
		// Request ids are not carried over, so a write from before the upgrade is too old to be sent again (R7).
		meta := replica.Meta{Position: s.position, Epoch: s.positionEpoch, IDsFrom: s.positionEpoch}
		steps = append(steps, store.RestoredStep{
			Step:    store.Step{To: version, Epoch: s.epoch, Meta: codec.Append(nil, &meta)},
			Records: s.records, Bytes: s.bytes, Link: store.Link(s.link), PreviousSeq: s.previousSeq,
		})
		return nil
	})
	return steps, err
}

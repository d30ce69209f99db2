// Package upgrade converts a node's store of v0.1.0, which was a Pebble database, into
// today's. No other package knows the old format.
//
// Shards are converted in key order, a group at a time, and the old files are deleted as
// their keys are passed, so the disk needs room for one group and not for a second store.
// A shard's old rows go only once the new store has been read back, and has given the
// page digests of its sealed versions.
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
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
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
	// keptDir is what it is called for good, if it has a shard that did not pass its check.
	keptDir = "store.unchecked"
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

// Run converts the old store in dataDir, if there is one, into the store in storeDir, and
// deletes it. If it fails or is killed at any point, the next Run goes on from there.
func Run(ctx context.Context, disk vfs.FS, dataDir, storeDir string, options store.Options) error {
	from, spent := disk.PathJoin(dataDir, oldDir), disk.PathJoin(dataDir, spentDir)
	dir, err := findDatabase(disk, from)
	if dir != "" {
		c := &conversion{disk: disk, donePath: disk.PathJoin(from, doneFile), options: options}
		if err = c.run(ctx, dir, storeDir); err == nil && len(c.failed) > 0 {
			kept := disk.PathJoin(dataDir, keptDir)
			options.Log.Warn("what the old store has of some shards is kept; delete it once status shows every shard whole", "folder", kept, "shards", len(c.failed))
			return errors.Join(disk.Rename(from, kept), durable.SyncDir(disk, dataDir))
		}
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
	// failed are the shards whose pages did not match their digests. Their old rows stay.
	failed   []*oldShard
	runBytes int
}

type shardList []uint32

// Walk implements codec.Walker.
func (l *shardList) Walk(c *codec.C) { codec.Each(c, (*[]uint32)(l), codec.Uint[uint32]) }

// An oldShard is what a shard's version edits need of the record rows.
type oldShard struct {
	number uint32
	eras   []era
	lo, hi []byte // cover all the eras
	// mostBytes is the size of its records at the version edit that had the most.
	mostBytes int64
	// flaw is why it did not pass its check.
	flaw error
}

// An era is a range that a shard had, up to a batch. Later rows in that range are another
// shard's, or ahead of the shard's last version edit, which the WAL will bring again.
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
	if err := emptyTrash(c.disk, dir); err != nil {
		return err
	}
	if c.store, err = store.Open(c.disk, storeDir, c.options); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.store.Close()) }()
	if c.old, err = openOld(c.disk, dir, false, c.options.Log); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.old.db.Close()) }()
	if c.done, err = readDone(c.disk, c.donePath); err != nil {
		return err
	}
	todo, err := c.old.survey(c.options.Params, c.done)
	if err == nil {
		err = c.saveDone() // It also tells Check that the conversion has begun.
	}
	if err != nil {
		return err
	}
	var totalBytes int64
	for _, s := range todo {
		totalBytes += s.mostBytes
	}
	workers := max(1, min(runtime.GOMAXPROCS(0), int(c.options.MemoryBytes/workerBytes)))
	c.runBytes = min(maxRunBytes, int(c.options.MemoryBytes)/runShare/workers)
	log, began := c.options.Log, time.Now()
	log.Info("converting the store of v0.1.0", "shards", len(todo), "already_converted", len(c.done), "mib", totalBytes>>20)

	for doneBytes, toldAt := int64(0), began; len(todo) > 0; {
		var group []*oldShard
		for limit := doneBytes + min(totalBytes/groupShare, maxGroupBytes); len(todo) > 0 && doneBytes <= limit; todo = todo[1:] {
			group, doneBytes = append(group, todo[0]), doneBytes+todo[0].mostBytes
		}
		if err := c.convertGroup(ctx, group, workers); err != nil {
			return err
		}
		c.free(group, todo)
		if time.Since(toldAt) >= progressEvery {
			toldAt = time.Now()
			log.Info("converting the store", "percent", 100*doneBytes/max(1, totalBytes), "shards_left", len(todo))
		}
	}
	log.Info("converted the store", "shards", len(c.done), "took", time.Since(began).Round(time.Millisecond))
	return nil
}

// free deletes what only shards that are listed as done have needed. No later Run looks for it.
func (c *conversion) free(group, todo []*oldShard) {
	for _, s := range group {
		if s.flaw == nil {
			c.old.free(editRows(s.number))
		}
	}
	end := upperRow(nil)
	if len(todo) > 0 {
		end = lowerRow(todo[0].lo)
	}
	start := lowerRow(nil)
	for _, s := range c.failed { // They are in key order too.
		c.old.free(start, lowerRow(s.lo))
		start = slices.MaxFunc([][]byte{start, upperRow(s.hi)}, bytes.Compare)
	}
	c.old.free(start, end)
}

func readDone(disk vfs.FS, path string) (done shardList, err error) {
	data, err := durable.ReadFile(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if _, err := frame.Next(data, &done); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return done, nil
}

func (c *conversion) saveDone() error {
	return durable.WriteFile(c.disk, c.donePath, frame.Append(nil, &c.done))
}

// survey returns the shards that are still to be converted, in key order.
func (o *oldStore) survey(params scheme.Params, done shardList) (todo []*oldShard, err error) {
	for number := range uint32(params.Shards()) {
		s := &oldShard{number: number}
		if slices.Contains(done, number) {
			continue
		} else if err := o.eachEdit(number, s.add); err != nil {
			return nil, err
		} else if len(s.eras) > 0 {
			todo = append(todo, s)
		}
	}
	slices.SortStableFunc(todo, func(a, b *oldShard) int { return bytes.Compare(a.lo, b.lo) })
	return todo, nil
}

// add takes note of the shard's next version edit.
func (s *oldShard) add(edit *oldEdit) error {
	if n := len(s.eras); n == 0 || !bytes.Equal(s.eras[n-1].lo, edit.lo) || !bytes.Equal(s.eras[n-1].hi, edit.hi) {
		e := era{lo: bytes.Clone(edit.lo), hi: bytes.Clone(edit.hi)}
		if n == 0 || bytes.Compare(e.lo, s.lo) < 0 {
			s.lo = e.lo
		}
		if n == 0 || bytes.Equal(page.MinBound(s.hi, e.hi), s.hi) {
			s.hi = e.hi
		}
		s.eras = append(s.eras, e)
	}
	s.eras[len(s.eras)-1].lastSeq, s.mostBytes = edit.seq, max(s.mostBytes, edit.bytes)
	return nil
}

// convertGroup makes shards whole in the new store, and then lists those that pass as done. A crash
// before that finds all their rows still in the old store, and converts them again.
func (c *conversion) convertGroup(ctx context.Context, group []*oldShard, workers int) error {
	jobs, ctx := errgroup.WithContext(ctx)
	jobs.SetLimit(workers)
	for _, s := range group {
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
	for _, s := range group {
		if s.flaw == nil {
			c.done = append(c.done, s.number)
		} else {
			// v0.1.0 may have been repairing it. The node checks it too, and fetches what it lacks.
			c.options.Log.Warn("a converted shard is not as it was sealed", "shard", s.number, "error", s.flaw)
			c.failed = append(c.failed, s)
		}
	}
	return c.saveDone()
}

func (c *conversion) convert(ctx context.Context, s *oldShard) error {
	if err := c.store.Drop(s.number); err != nil {
		return err
	}
	edits, err := c.readEdits(s)
	if err != nil || len(edits) == 0 {
		return err
	}
	newest := edits[len(edits)-1].To
	var run []rows.Change
	runBytes := 0
	err = c.old.scan(lowerRow(s.lo), upperRow(s.hi), func(key, value []byte) error {
		if change, ok := parseRecord(key, value); !ok {
			s.flaw = fmt.Errorf("the row %.80x is malformed", key)
		} else if s.needs(&change) {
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
	if err == nil {
		err = c.store.RestoreEdits(edits)
	}
	if err == nil {
		err = c.readBack(ctx, edits)
	}
	if errors.Is(err, store.ErrDamaged) {
		s.flaw, err = err, nil
	}
	return err
}

// readBack compares the new store with the digests that a shard's sealed commitments are made
// of. It reads all of the newest version, values included. Of the first version, and of each
// that a pin or a repair has left without its successor, it reads the pages that differ.
func (c *conversion) readBack(ctx context.Context, edits []store.RestoredEdit) error {
	var checked *store.Version
	for i, edit := range slices.Backward(edits) {
		if checked != nil && i > 0 && edits[i+1].Link == store.Applied && edits[i+1].PreviousSeq == edit.To.Seq() {
			continue
		}
		v, err := c.store.At(edit.To.Shard(), edit.To.Seq())
		if err == nil && checked == nil {
			_, err = c.store.Scrub(v, nil, math.MaxInt)
		}
		for k := 0; err == nil && checked != nil && k < v.SlotsUsed(); k++ {
			if p := v.PageInfo(k); p.Digest != checked.Values().Get(p.Slot) {
				_, err = c.store.PageAt(v, k)
			}
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		checked = v
	}
	return nil
}

// restore stores rows, and does the compactions that a running node would do in the background.
func (c *conversion) restore(newest *store.Version, run []rows.Change) error {
	err := c.store.Restore(newest.Shard(), newest, run)
	for more := true; more && err == nil; {
		more, err = c.store.Tidy()
	}
	return err
}

// readEdits returns the version edits of a shard whose pages are known, oldest first.
func (c *conversion) readEdits(shard *oldShard) (edits []store.RestoredEdit, err error) {
	var list pageList
	err = c.old.eachEdit(shard.number, func(s *oldEdit) error {
		version, err := c.store.Describe(shard.number, s.seq, bytes.Clone(s.lo), bytes.Clone(s.hi), list.follow(s))
		if err != nil {
			shard.flaw = err // A salvage has lost the version edit that this one builds on.
			return nil
		}
		// Request ids are not carried over, so a write from before the upgrade is too old to be sent again (R7).
		meta := replica.Meta{Position: s.position, Epoch: s.positionEpoch, IDsFrom: s.positionEpoch}
		edits = append(edits, store.RestoredEdit{
			VersionEdit: store.VersionEdit{To: version, Epoch: s.epoch, Meta: codec.Append(nil, &meta)},
			Records:     s.records, Bytes: s.bytes, Link: store.Link(s.link), PreviousSeq: s.previousSeq,
		})
		return nil
	})
	return edits, err
}

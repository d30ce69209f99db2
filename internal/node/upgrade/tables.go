package upgrade

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file checks the old store's tables, and undoes single flipped bits as v0.1.0 did.
//
// A table is blocks, each of which ends with its CRC-32C, and then a footer that has none.

const (
	footerBytes   = 53
	checksumBytes = 4
	// Pebble stores a checksum rotated right by checksumTurn bits, plus checksumOffset.
	checksumTurn   = 15
	checksumOffset = 0xa282ead8
)

// checkTables reads every block of the tables in dir.
func (o *oldStore) checkTables(ctx context.Context, fs vfs.FS, dir string) error {
	levels, err := o.db.SSTables()
	if err != nil {
		return err
	}
	jobs, ctx := errgroup.WithContext(ctx)
	jobs.SetLimit(runtime.GOMAXPROCS(0))
	seen := map[string]bool{} // What is left of a table after an excision may be several.
	for _, table := range slices.Concat(levels...) {
		path := fs.PathJoin(dir, table.BackingSSTNum.String()+".sst")
		if seen[path] {
			continue
		}
		seen[path] = true
		jobs.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if err := o.checkTable(fs, path); err != nil {
				return fmt.Errorf("%s: %w", fs.PathBase(path), err)
			}
			return nil
		})
	}
	return jobs.Wait()
}

// checkTable replaces a table only with one of which every block has its checksum.
func (o *oldStore) checkTable(fs vfs.FS, path string) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return err
	}
	table := &watchedTable{Readable: readable}
	failure := table.validate()
	if failure == nil || table.readErr != nil {
		return failure
	}
	data, err := durable.ReadFile(fs, path)
	if err != nil || !mend(data) {
		return errors.Join(failure, err)
	}
	o.log.Warn("undid a flipped bit in a table of the old store", "table", path)
	return durable.WriteFile(fs, path, data)
}

// mend reports whether a table is sound, after undoing one flipped bit in its footer or in each block.
func mend(data []byte) bool {
	table := &watchedTable{Readable: inMemory(data)}
	for table.validate() != nil {
		if !mendBlock(data[table.start:table.end]) {
			return !table.laidOut && mendFooter(data, table)
		}
	}
	return true
}

// mendBlock reports whether it has changed a block so that it has its checksum.
func mendBlock(block []byte) bool {
	if len(block) <= checksumBytes {
		return false
	}
	body, end := block[:len(block)-checksumBytes], block[len(block)-checksumBytes:]
	stored, actual := binary.LittleEndian.Uint32(end), bits.RotateLeft32(disk.Sum(body), -checksumTurn)+checksumOffset
	if stored == actual || bits.OnesCount32(stored^actual) > 1 && !disk.Mend(body, bits.RotateLeft32(stored-checksumOffset, checksumTurn)) {
		return false
	}
	binary.LittleEndian.PutUint32(end, bits.RotateLeft32(disk.Sum(body), -checksumTurn)+checksumOffset)
	return true
}

func mendFooter(data []byte, table *watchedTable) bool {
	footer := data[max(0, len(data)-footerBytes):]
	for bit := range 8 * len(footer) {
		if footer[bit/8] ^= 1 << (bit % 8); table.validate() == nil {
			return true
		}
		footer[bit/8] ^= 1 << (bit % 8)
	}
	return false
}

// A watchedTable notes the last read, which after a failed check is that of the bad block.
type watchedTable struct {
	objstorage.Readable
	start, end int64
	readErr    error // of the disk
	laidOut    bool  // the footer has led to a sound index, so it is sound too
}

func inMemory(data []byte) objstorage.Readable {
	readable, _ := sstable.NewSimpleReadable(vfs.NewMemFile(data)) // Its Stat never fails.
	return readable
}

func (t *watchedTable) ReadAt(ctx context.Context, p []byte, offset int64) error {
	if offset < 0 || offset > t.Size()-int64(len(p)) {
		return errors.New("a block lies outside the table")
	}
	t.start, t.end = offset, offset+int64(len(p))
	t.readErr = t.Readable.ReadAt(ctx, p, offset)
	return t.readErr
}

func (t *watchedTable) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return new(objstorage.MakeNoopReadHandle(t))
}

// Close leaves the table open, so that it can be checked again.
func (t *watchedTable) Close() error { return nil }

func (t *watchedTable) validate() (err error) {
	defer func() {
		// Pebble believes the footer, and panics on some false ones.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the table is malformed: %v", cause)
		}
	}()
	reader, err := sstable.NewReader(context.Background(), t, sstable.ReaderOptions{})
	if err != nil {
		return err
	}
	defer reader.Close()
	if format, err := reader.TableFormat(); err != nil || format != sstable.TableFormatPebblev4 {
		return errors.Join(errors.New("the footer names a format that v0.1.0 never wrote"), err)
	}
	if _, err := reader.Layout(); err != nil {
		return err
	}
	t.laidOut = true
	return reader.ValidateBlockChecksums()
}

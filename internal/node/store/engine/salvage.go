package engine

import (
	"bytes"
	"container/heap"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardroot/shardroot/internal/sys/durable"
)

// The folders of a database. A salvage builds newDir, renames liveDir to oldDir
// and newDir to liveDir, and removes oldDir.
const (
	liveDir = "live"
	newDir  = "new"
	oldDir  = "old"
)

// salvageBatchBytes is how much a salvage copies in one write.
const salvageBatchBytes = 1 << 20

func (db *DB) path(name string) string { return db.fs.PathJoin(db.dir, name) }

// Salvage does nothing unless Pebble has met damage. Then it replaces the
// database with a copy of every row that is still readable, which needs as much
// free room again. All other calls wait meanwhile.
//
// Losing a block can also lose a deletion or an overwrite, and so bring back an
// older row. Callers must be able to tell.
func (db *DB) Salvage() error {
	if !db.damaged.Load() {
		return nil
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	if db.current == nil {
		return errClosed
	}
	if !db.damaged.Load() {
		return nil
	}
	if usage, err := db.fs.GetDiskUsage(db.dir); err == nil && usage.AvailBytes < db.current.pebble.Metrics().DiskSpaceUsage() {
		return fmt.Errorf("salvaging the store: %w", ErrDiskFull)
	}
	if err := db.current.flush(); err != nil {
		return err
	}
	if err := db.current.close(); err != nil {
		db.options.Log.Warn("the damaged store did not close cleanly", "error", err)
	}
	db.salvages.Add(1)
	rebuildErr := db.rebuild()
	// If that failed, the damaged database is better than none.
	var err error
	if db.current, err = db.openLive(); err != nil {
		err = errors.Join(rebuildErr, err)
		db.options.Failed(err)
		return err
	}
	return rebuildErr
}

// Salvages counts the calls of Salvage that may have lost rows.
func (db *DB) Salvages() uint64 { return db.salvages.Load() }

// openLive opens the database, after completing or undoing a salvage that was
// cut short.
func (db *DB) openLive() (*instance, error) {
	names, err := db.fs.List(db.dir)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(checkFormat(db.fs, db.path(liveDir)), checkFormat(db.fs, db.path(newDir))); err != nil {
		return nil, err
	}
	if !slices.Contains(names, liveDir) && slices.Contains(names, newDir) {
		if err := db.rename(newDir, liveDir); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(db.fs.RemoveAll(db.path(newDir)), db.fs.RemoveAll(db.path(oldDir))); err != nil {
		return nil, err
	}
	if err := checkManifest(db.fs, db.path(liveDir)); err != nil {
		return nil, err
	}
	return db.open(db.path(liveDir))
}

func (db *DB) rename(from, to string) error {
	if err := db.fs.Rename(db.path(from), db.path(to)); err != nil {
		return err
	}
	return durable.SyncDir(newGuard(db.fs, db.options), db.dir)
}

// rebuild makes a new database of the closed one's tables, for openLive to put
// in its place. It needs no manifest: a table that was obsolete or unfinished
// at worst brings back a deleted row, as a lost block may.
func (db *DB) rebuild() error {
	tables, err := db.openTables()
	defer func() {
		for _, t := range tables {
			_ = t.file.Close() // It was only read.
		}
	}()
	if err != nil {
		return fmt.Errorf("salvaging the store: %w", err)
	}
	in, err := db.open(db.path(newDir))
	if err != nil {
		return fmt.Errorf("salvaging the store: %w", err)
	}
	if err = copyRows(in, tables); err == nil {
		err = in.flush()
	}
	if err = errors.Join(err, in.close()); err != nil {
		return fmt.Errorf("salvaging the store: %w", err)
	}
	// A crash before this finds the damaged database, and after it the new one.
	if err := db.rename(liveDir, oldDir); err != nil {
		return fmt.Errorf("salvaging the store: %w", err)
	}
	db.damaged.Store(false)
	var hurt []string
	for _, t := range tables {
		if t.damaged {
			hurt = append(hurt, t.name)
		}
	}
	db.options.Log.Warn("rebuilt a damaged store from what was readable", "tables", len(tables), "damaged", hurt)
	return nil
}

func (db *DB) openTables() (tables []*table, err error) {
	names, err := db.fs.List(db.path(liveDir))
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !isTable(name) }) {
		t, err := openTable(db.fs, db.fs.PathJoin(db.path(liveDir), name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return tables, err
		}
		tables = append(tables, t)
	}
	return tables, nil
}

// copyRows writes to in the newest version of each row in tables, unless that is
// a deletion.
func copyRows(in *instance, tables []*table) error {
	var merge tableHeap
	var erasures []erasure
	for _, t := range tables {
		erasures = append(erasures, t.erasures...)
		if ok, err := t.next(); err != nil {
			return err
		} else if ok {
			heap.Push(&merge, t)
		}
	}
	var last []byte
	fill := func(b *pebble.Batch) error {
		for len(merge) > 0 && b.Len() < salvageBatchBytes {
			t := merge[0]
			if !bytes.Equal(t.key.UserKey, last) {
				last = append(last[:0], t.key.UserKey...)
				if isSet(t.key) && !slices.ContainsFunc(erasures, func(e erasure) bool { return e.covers(t.key) }) {
					if err := b.Set(last, t.value, nil); err != nil {
						return err
					}
				}
			}
			if ok, err := t.next(); err != nil {
				return err
			} else if ok {
				heap.Fix(&merge, 0)
			} else {
				heap.Pop(&merge)
			}
		}
		return nil
	}
	for len(merge) > 0 {
		if err := in.write(salvageBatchBytes, fill); err != nil {
			return err
		}
	}
	return nil
}

// A tableHeap orders tables by their current rows: by key, then newest first.
type tableHeap []*table

func (h tableHeap) Len() int           { return len(h) }
func (h tableHeap) Less(i, j int) bool { return before(h[i].key, h[j].key) }
func (h tableHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *tableHeap) Push(t any)        { *h = append(*h, t.(*table)) }

func (h *tableHeap) Pop() any {
	t := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return t
}

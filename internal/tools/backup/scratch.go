package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file keeps a replay's records, and now and then how far it has come. The database has no log, so a crash takes it back to the
// end of some batch. The records may then be ahead of the last bookmark, which does no harm: the changes since are applied again in order.

const (
	scratchPrefix = "shardroot-replay-"
	memTableBytes = 64 << 20
	flushPatience = 30 * time.Second
	// A bookmark comes after bookmarkRest, or bookmarkShare times as long as the last one took.
	bookmarkRest, bookmarkShare = 5 * time.Second, 20
)

type scratch struct {
	dir string
	db  *pebble.DB
	// kept says that it outlives close, and resumed that it has outlived one.
	kept, resumed bool
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

// openScratch returns the database in a folder for the sources of a survey, and deletes any for others. Without a folder it is a temporary one.
func openScratch(folder string, f *objects.Findings) (s *scratch, err error) {
	if s = (&scratch{kept: folder != ""}); s.kept {
		err = s.find(folder, f)
	} else {
		s.dir, err = os.MkdirTemp("", scratchPrefix)
	}
	if err != nil {
		return nil, err
	}
	if s.db, err = pebble.Open(s.dir, &pebble.Options{DisableWAL: true, MemTableSize: memTableBytes, Logger: quiet{pebble.DefaultLogger}}); err == nil {
		return s, nil
	} else if removing := os.RemoveAll(s.dir); removing != nil || !s.resumed {
		return nil, errors.Join(err, removing)
	}
	return openScratch(folder, f)
}

func (s *scratch) find(folder string, f *objects.Findings) error {
	named := fmt.Append(nil, f.RecordsEnd)
	for _, source := range f.Sources {
		named = fmt.Appendf(named, " %d %v", source.Run.ID().Log, source.Run.ID())
	}
	name := fmt.Sprintf("%s%.8x", scratchPrefix, sha256.Sum256(named))
	s.dir = filepath.Join(folder, name)
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		if entry.Name() == name {
			s.resumed = true
		} else if strings.HasPrefix(entry.Name(), scratchPrefix) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(folder, entry.Name())))
		}
	}
	return err
}

func (s *scratch) close() error {
	if s.kept {
		// Flush would wait for ever on a full disk, and the next replay can do without it.
		if flushed, err := s.db.AsyncFlush(); err == nil {
			select {
			case <-flushed:
			case <-time.After(flushPatience):
			}
		}
		return s.db.Close()
	}
	return errors.Join(s.db.Close(), os.RemoveAll(s.dir))
}

// A mark is an epoch, and how many of its changes have been applied.
type mark struct {
	epoch   uint64
	changes int
}

func (m *mark) Walk(c *codec.C) {
	codec.Uint(c, &m.epoch)
	codec.Int(c, &m.changes)
}

// A savedList is a shard's pages at the bookmark.
type savedList struct {
	shard uint32
	keys  wire.KeyRange
	pages []wire.PageInfo
}

func (l *savedList) Walk(c *codec.C) {
	codec.Uint(c, &l.shard)
	l.keys.Walk(c)
	codec.List(c, &l.pages)
}

// markKey comes after all records, since no replay has its first bytes for a prefix. The lists follow it.
func (r *replay) markKey() []byte { return slices.Concat([]byte{0xff, 0xff}, r.prefix) }

// bookmark commits a batch together with the mark, and the lists that have changed since the last.
func (r *replay) bookmark(batch *pebble.Batch) error {
	defer batch.Reset()
	began := time.Now()
	for shard := range r.unsaved {
		list := r.lists[shard]
		saved := savedList{shard: shard, keys: wire.KeyRange{Lo: list.Keys(0).Lo, Hi: list.Keys(list.SlotsUsed() - 1).Hi}}
		for i := range list.SlotsUsed() {
			saved.pages = append(saved.pages, list.PageInfo(i))
		}
		_ = batch.Set(binary.BigEndian.AppendUint32(r.markKey(), shard), codec.Append(nil, &saved), nil) // Only an indexed batch can fail.
	}
	_ = batch.Set(r.markKey(), codec.Append(nil, &r.applied), nil)
	err := batch.Commit(pebble.NoSync)
	clear(r.unsaved)
	r.bookmarkDue = time.Now().Add(max(bookmarkRest, bookmarkShare*time.Since(began)))
	return err
}

// resume reads the last bookmark, if there is one.
func (r *replay) resume(shape scheme.Shape) error {
	r.applied, r.lists, r.unsaved = mark{epoch: r.First()}, map[uint32]*volume.List{}, map[uint32]bool{}
	it, err := r.db.NewIter(&pebble.IterOptions{LowerBound: r.markKey(), UpperBound: append(r.markKey(), 0xff)})
	if err != nil {
		return err
	}
	if it.First() {
		err = codec.Decode(it.Value(), &r.applied)
	}
	for err == nil && it.Valid() && it.Next() {
		var saved savedList
		if err = codec.Decode(bytes.Clone(it.Value()), &saved); err == nil {
			state := wire.ShardState{Shard: saved.shard, Lo: saved.keys.Lo, Hi: saved.keys.Hi}
			r.lists[saved.shard], err = volume.NewList(shape, &wire.SealedShard{ShardState: state}, saved.pages)
		}
	}
	if err = errors.Join(err, it.Close()); err != nil {
		return fmt.Errorf("%w: %w", errWrongRecords, err)
	}
	return nil
}

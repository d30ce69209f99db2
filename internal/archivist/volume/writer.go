package volume

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

const (
	// A volume takes baseTimes as many bytes as its first epoch did, so that the copies are a small part of all.
	baseTimes = 5
	// maxEpochs keeps an epoch's offset within its bytes.
	maxEpochs = 1 << 31
	// maxPartialRuns keeps the summary small.
	maxPartialRuns = 64
	// batchBytes is the size at which rows are handed to Pebble.
	batchBytes = 1 << 20
	// flushTimeout ends the wait for a flush that keeps failing.
	flushTimeout = time.Minute
)

// A Writer adds epochs to a Volume, one after another. Rows go in first, and their pages are then
// checked, so an epoch of any size takes little memory. Write, Replace and the checks may run at once for
// different shards. After an error or a crash, Undo comes before they are repeated.
type Writer struct {
	*Volume
	addedBytes atomic.Int64 // since the last Commit
	heads      *headFile
	staged     *staged

	// What the last epoch has.
	layout, tops []byte
	lists        map[uint32]*List
	exporter     exporter
	late         lateState

	// A Writer from Behind is at an epoch that the one ahead has stored.
	ahead *Writer
	epoch uint64
}

// newWriter returns one whose next epoch is yet to be exported.
func (v *Volume) newWriter(next uint64) *Writer {
	return &Writer{Volume: v, heads: &v.headFile, staged: &staged{memory: &v.library.stagedBytes}, exporter: exporter{volume: v, next: next}}
}

// Extend returns the one Writer of v, and the shards of its last epoch.
func (v *Volume) Extend() (*Writer, []wire.SealedShard, error) {
	if err := v.library.roomToOpen(); err != nil {
		return nil, nil, err
	}
	last := v.Epochs().End - 1
	w := v.newWriter(last + 1)
	w.lists = map[uint32]*List{}
	shards, err := v.Layout(last)
	if err == nil {
		err = v.Fill(last, shards)
	}
	for i := 0; i < len(shards) && err == nil; i++ {
		var lacks bool
		if lacks, err = v.Lacks(last, shards[i].Shard); err == nil && !lacks {
			w.lists[shards[i].Shard], err = v.List(last, &shards[i])
		}
	}
	if err == nil {
		err = v.checkEpochs() // To open it for writing deletes whatever Pebble has forgotten.
	}
	if err == nil {
		err = w.recallLate()
	}
	if err == nil {
		w.layout, w.tops = codec.Append(nil, (*layout)(&shards)), codec.Append(nil, new(topsOf(shards)))
		err = v.openToWrite()
	}
	return w, shards, err
}

func (v *Volume) openToWrite() (err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.deleted {
		return ErrDeleted
	} else if v.written.Load() {
		return errors.New("the volume has a writer")
	} else if v.Damaged() {
		return ErrDamaged // What has just passed the checks may be all that is left.
	}
	if err := errors.Join(v.close(), v.remove(summaryFile)); err != nil {
		return err
	}
	if v.db, err = pebble.Open(v.dir, v.options(extend)); durable.IsFull(err) {
		return ErrFull
	} else if err != nil {
		return v.suspect(err)
	}
	v.written.Store(true)
	v.patient.Store(true)
	v.owedEnd.Store(0)
	v.headFile.open()
	return nil
}

// Next returns the epoch that is being written.
func (w *Writer) Next() uint64 {
	if w.ahead != nil {
		return w.epoch
	}
	return w.Epochs().End
}

// LastList returns a shard's list in the last epoch, or nil if that had no such shard or lacked it.
func (w *Writer) LastList(shard uint32) *List { return w.lists[shard] }

// Outgrown reports whether it is time for another volume, given the least bytes and the most epochs that one should have.
func (v *Volume) Outgrown(leastBytes int64, mostEpochs uint64) bool {
	s := v.summary.Load()
	return s.Bytes >= max(leastBytes, baseTimes*s.BaseBytes) || s.End-v.first >= min(mostEpochs, maxEpochs)
}

// WrittenBytes returns the size that Outgrown goes by.
func (v *Volume) WrittenBytes() int64 { return v.summary.Load().Bytes }

// HasShrunk reports whether v would be Outgrown if its first copy had been of the records that an epoch has.
// It reads at most one part in baseTimes of v's values.
func (v *Volume) HasShrunk(ctx context.Context, epoch uint64) (bool, error) {
	const rowBytes = 16
	left := v.summary.Load().Bytes / baseTimes
	for rest := (wire.KeyRange{}); left >= 0 && ctx.Err() == nil; {
		reply, err := v.Records(&wire.RecordsRequest{Pull: wire.Pull{Cut: wire.Mark{Epoch: epoch}}, Ranges: []wire.KeyRange{rest}})
		if err != nil {
			return false, err
		}
		for _, w := range reply.Written {
			left -= int64(rowBytes + len(w.Key) + len(w.Value))
		}
		if rest.Lo = reply.Next; len(reply.Next) == 0 {
			return left >= 0, nil
		}
	}
	return false, ctx.Err()
}

// A rowBatch gathers rows of the next epoch.
type rowBatch struct {
	*pebble.Batch
	w          *Writer
	key, value []byte
}

func (b *rowBatch) put(r *wire.Written) error {
	b.key, b.value = b.w.appendRowKey(b.key[:0], r.Key, b.w.Next()), b.value[:0]
	switch {
	case r.Deleted:
	case len(r.Value) <= maxInlineBytes:
		b.value = append(append(b.value, inline), r.Value...)
	default:
		hash := sha256.Sum256(r.Value)
		b.value = append(append(b.value, apart), hash[:]...)
		_ = b.Set(append([]byte{valueKind}, hash[:]...), r.Value, nil) // Only an indexed batch can fail.
	}
	if _ = b.Set(b.key, b.value, nil); b.Len() < batchBytes {
		return nil
	}
	return b.flush()
}

func (b *rowBatch) flush() error {
	if b.Empty() {
		return nil
	}
	defer b.Reset()
	b.w.addedBytes.Add(int64(b.Len()))
	return b.Commit(pebble.NoSync)
}

func (w *Writer) addRows(add func(db *pebble.DB, b *rowBatch) error) error {
	if err := w.library.Room(); err != nil {
		return err
	} else if w.unread.Load() {
		return ErrDamaged // Its compactions may fail, and Pebble would soon have each write wait for them.
	}
	return w.use(func(db *pebble.DB) error {
		b := &rowBatch{Batch: db.NewBatch(), w: w}
		return errors.Join(add(db, b), b.flush(), b.Close())
	})
}

// Write gives some keys new rows.
func (w *Writer) Write(written []wire.Written) error {
	return w.addRows(func(_ *pebble.DB, b *rowBatch) (err error) {
		for i := 0; i < len(written) && err == nil; i++ {
			err = b.put(&written[i])
		}
		return err
	})
}

// Replace makes some ascending records the only ones in a range. It adds rows only for what differs.
func (w *Writer) Replace(keys wire.KeyRange, records []wire.Written) error {
	return w.addRows(func(db *pebble.DB, b *rowBatch) error {
		return w.scan(db, keys, 0, w.Next(), func(s *scan) (err error) {
			for ok := s.from(keys.Lo); ok && err == nil; ok = s.next() {
				if s.row().deleted() {
					continue
				}
				key := s.key()
				for ; len(records) > 0 && bytes.Compare(records[0].Key, key) < 0 && err == nil; records = records[1:] {
					err = b.put(&records[0])
				}
				if len(records) == 0 || !bytes.Equal(records[0].Key, key) {
					err = errors.Join(err, b.put(&wire.Written{Key: key, Deleted: true}))
				} else if !records[0].Deleted && sha256.Sum256(records[0].Value) == s.row().hash() {
					records = records[1:]
				}
			}
			for i := 0; i < len(records) && err == nil; i++ {
				err = b.put(&records[i])
			}
			return err
		})
	})
}

// Undo removes the rows that an earlier attempt at the next epoch has left in a range. They may lie
// in pages that only a false list called changed, and that Check would never be asked about.
func (w *Writer) Undo(keys wire.KeyRange) error {
	return w.addRows(func(db *pebble.DB, b *rowBatch) error {
		return w.scan(db, keys, w.Next(), w.Next(), func(s *scan) (err error) {
			for ok := s.from(keys.Lo); ok && err == nil; ok = s.next() {
				if _ = b.Delete(s.Key(), nil); b.Len() >= batchBytes {
					err = b.flush()
				}
			}
			return err
		})
	})
}

// Commit makes the next epoch part of the volume. changed has the list of each shard that is not as
// in the last epoch, and every page that is Unlike the last list's has passed Check. It has
// nil for each shard that the epoch is to lack.
func (w *Writer) Commit(signedRoot []byte, shards []wire.SealedShard, changed map[uint32]*List) error {
	if err := cmp.Or(w.library.Room(), w.checkFolder()); err != nil {
		return err
	} else if err := cmp.Or(w.ahead, w).exportLate(nil); err != nil {
		return err
	} else if w.ahead != nil {
		return w.commitLate(shards, changed)
	}
	epoch, next, lists := w.Next(), *w.summary.Load(), make(map[uint32]*List, len(shards))
	allTops := topsOf(shards)
	layoutBytes, topsBytes := codec.Append(nil, (*layout)(&shards)), codec.Append(nil, &allTops)
	err := w.use(func(db *pebble.DB) error {
		b := db.NewBatch()
		defer b.Close()
		set := func(key, value []byte) { _ = b.Set(key, value, nil) } // Only an indexed batch can fail.
		if set(w.epochKey(rootKind, epoch), signedRoot); !bytes.Equal(layoutBytes, w.layout) {
			set(w.epochKey(layoutKind, epoch), layoutBytes)
		}
		if !bytes.Equal(topsBytes, w.tops) {
			set(w.epochKey(openingsKind, epoch), topsBytes)
		}
		copied := epoch == w.first
		for i := range shards {
			number := shards[i].Shard
			lists[number] = w.lists[number]
			if l, ok := changed[number]; ok {
				var s *step
				s, lists[number] = stepTo(&shards[i], w.lists[number], l)
				copied = copied || l != nil && w.lists[number] == nil && w.Partial().Has(epoch-1)
				set(binary.BigEndian.AppendUint32(stepPrefix(number), w.offset(epoch)), codec.Append(nil, s))
			}
		}
		addedBytes := w.addedBytes.Swap(0) + int64(b.Len())
		if next.End, next.Bytes = epoch+1, next.Bytes+addedBytes; copied {
			next.BaseBytes += addedBytes
		}
		if slices.Contains(slices.Collect(maps.Values(lists)), nil) {
			next.Partial = wire.SetOf(append(slices.Clone(next.Partial), wire.Epochs{First: epoch, End: epoch + 1})...).Joined(maxPartialRuns)
		}
		set([]byte{progressKind}, codec.Append(nil, &next))
		// The sync covers the rows too. A crash before it leaves some of them, which no epoch of the volume reads.
		err := b.Commit(pebble.Sync)
		next.DiskBytes = int64(db.Metrics().DiskSpaceUsage()) + w.heads.endBytes.Load()
		return err
	})
	if err == nil && epoch == w.first {
		err = w.remove(unfinishedFile)
	}
	if err == nil {
		// A crash before this leaves the epoch only in the index, and Export finds that.
		w.exporter.lists = w.lists
		k := known{lists, w.exporter.tableAfter(shards, allTops, changed), w.staged.rowsOf(changed)}
		err = w.export(&w.exporter, k)
	}
	if err != nil {
		return err
	}
	w.layout, w.tops, w.lists = layoutBytes, topsBytes, lists
	w.summary.Store(&next)
	w.Touch()
	w.staged.clear()
	w.heads.keepOnly(lists)
	w.heads.open()
	return nil
}

// checkFolder condemns an index that has been thrown away while in use. Pebble would end the process at its next new file.
func (w *Writer) checkFolder() error {
	if _, err := w.library.cfg.FS.Stat(w.dir); errors.Is(err, fs.ErrNotExist) {
		return w.Condemn(err)
	}
	return nil
}

// export stores the objects of the epoch that has just been indexed, on the archive's own disk.
func (w *Writer) export(x *exporter, k known) error {
	b, next := w.run.Build(w.Touch), *x
	err := next.export(b, k)
	if err == nil {
		err = b.Flush()
	}
	err = cmp.Or(b.Abandon(), err)
	switch {
	case err == nil:
		*x = next
	case durable.IsFailedSync(err):
		w.library.cfg.Fail(err) // R13
	}
	return err
}

// Close ends the Writer. It deletes a volume that has no epoch. An error costs the next start only time.
func (w *Writer) Close() error {
	defer w.Touch()
	w.staged.clear()
	w.heads.drop()
	flushed := w.Next() > w.first && w.library.Room() == nil && w.checkFolder() == nil && !w.Damaged() && w.flush()
	w.patient.Store(false)
	if w.Next() == w.first {
		w.written.Store(false)
		return w.library.Delete(w.Volume)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.written.Store(false)
	if err := w.close(); err != nil || !flushed {
		return err
	}
	files, closed := w.library.cfg.FS, *w.summary.Load()
	names, err := files.List(w.dir)
	closed.DiskBytes = 0
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, logSuffix) { // The tables have all that these have.
			err = errors.Join(err, files.Remove(w.path(name)))
		} else if info, failed := files.Stat(w.path(name)); failed == nil {
			closed.DiskBytes += info.Size()
		}
	}
	w.summary.Store(&closed)
	return errors.Join(err, w.writeSummary(&closed))
}

func (w *Writer) flush() bool {
	done, err := w.db.AsyncFlush()
	if err != nil {
		return false
	}
	select {
	case <-done:
		return true
	case <-time.After(flushTimeout):
		return false
	}
}

package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/openfiles"
	"github.com/shardroot/shardroot/internal/sys/priority"
)

const (
	pebbleFormat = pebble.FormatValueSeparation

	minMemtableBytes = 256 << 10
	maxMemtableBytes = 512 << 20
	// memtableShare leaves room for a memtable being filled, one being flushed or
	// recycled, and as much for blocks.
	memtableShare = 3
	// About flushesTogether flushes are compacted at once. The more, the less is
	// rewritten, and the more a read costs that memory and Peek cannot answer.
	flushesTogether = 16
	// Hurried flushes are this many times smaller, which brings the compaction forward.
	hurryFactor = 8
	// maxBacklogTables starts a compaction even of flushes that do not overlap.
	maxBacklogTables = 1000
	// rowOverheadBytes is about what a memtable spends on a row's links.
	rowOverheadBytes = 48
	// Everything is compacted when one byte in reclaimShare would be freed.
	reclaimShare    = 3
	minReclaimBytes = 1 << 20
	// While more than maxBacklogLevels flushes await compaction, each further one
	// waits for up to maxBacklogPauses, so that reads do not slow without bound.
	maxBacklogLevels = 3 * flushesTogether
	maxBacklogPauses = 10
	// The cache of open tables has a part for each core, if each gets about minPartTables.
	minPartTables = 16
	// retryPause spaces the attempts of background work that keeps failing.
	retryPause = 100 * time.Millisecond
)

// Lockstep marks the file system of a simulation, in which a seed decides the
// order of everything. Pebble then touches it only while a caller waits: each
// flush is waited for, and nothing is compacted.
type Lockstep interface{ Lockstep() }

// An instance is one opening of Pebble.
type instance struct {
	pebble        *pebble.DB
	guard         *guard
	trash         *trash
	locator       *locator
	memtableBytes int
	lockstep      bool

	// Writers wait here and not inside Pebble, where no error can reach them.
	mu          sync.Mutex
	filledBytes int             // since the last flush began
	flushed     <-chan struct{} // closed when that flush has ended
	// idleGarbageBytes is how far deletions have outrun writes.
	idleGarbageBytes int64

	// garbageBytes is about what has been deleted and not yet compacted away. While that
	// is most of the tables, flushes are hurried.
	garbageBytes atomic.Int64
	hurried      atomic.Bool
}

func (db *DB) open(dir string) (*instance, error) {
	bin := newTrash(db.fs, dir)
	in := &instance{
		guard:         newGuard(bin, db.options),
		trash:         bin,
		memtableBytes: int(min(max(db.options.MemoryBytes/memtableShare, minMemtableBytes), maxMemtableBytes)),
	}
	_, in.lockstep = db.fs.(Lockstep)
	in.locator = newLocator(db.fs, dir, db.options)
	if err := durable.MakeDir(in.guard, dir); err != nil {
		return nil, err
	}
	// Given only MaxOpenFiles, Pebble keeps 64 tables open however low that is.
	tables := openfiles.Node().EngineTables
	parts := min(runtime.GOMAXPROCS(0), 1+tables/minPartTables)
	files := pebble.NewFileCache(parts, tables/parts*parts)
	defer files.Unref()
	comparer := *pebble.DefaultComparer
	comparer.Split = db.options.Prefix
	options := &pebble.Options{
		Comparer:           &comparer,
		FS:                 in.guard,
		Cache:              db.cache,
		Logger:             logger{db.options.Log, in.guard},
		FormatMajorVersion: pebbleFormat,
		BytesPerSync:       8 << 20,
		FileCache:          files,
		DisableWAL:         true,
		MemTableSize:       uint64(in.memtableBytes),
		// Pebble must never stall a writer: if compactions are stuck on damage
		// or a full disk, that would be for ever.
		MemTableStopWritesThreshold: 1 << 10,
		L0StopWritesThreshold:       math.MaxInt32,
		// Pebble starts at half of this threshold. Flushes go straight to the last
		// level until that would rewrite more than a level between would.
		L0CompactionThreshold:      2 * flushesTogether,
		L0CompactionFileThreshold:  maxBacklogTables,
		LBaseMaxBytes:              3 * flushesTogether * int64(in.memtableBytes),
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		EventListener: &pebble.EventListener{
			DataCorruption: func(pebble.DataCorruptionInfo) { db.damaged.Store(true) },
			BackgroundError: func(err error) {
				if !in.guard.caused(err) && isDamage(err) && !db.damaged.Swap(true) {
					db.options.Log.Warn("a compaction met damage", "error", err)
				}
			},
			// Each of these runs on the goroutine that does the work, and ends with it.
			CompactionBegin: func(pebble.CompactionInfo) { priority.Lower(priority.Upkeep) },
			FlushBegin:      func(pebble.FlushInfo) { priority.Lower(priority.Awaited) },
			FlushEnd: func(info pebble.FlushInfo) {
				in.guard.flushEnded(info.Err)
				in.locator.tablesChanged()
			},
			CompactionEnd: in.compactionEnded,
			TableDeleted:  func(pebble.TableDeleteInfo) { in.locator.tablesChanged() },
		},
	}
	options.TargetFileSizes[0] = max(16<<20, int64(in.memtableBytes)/16)
	options.Experimental.ReadSamplingMultiplier = -1
	// Salvage reads only uncompressed blocks of rows that hold their own values.
	options.Experimental.EnableColumnarBlocks = func() bool { return false }
	options.Experimental.SpanPolicyFunc = func([]byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, nil, nil
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].BlockSize = 8 << 10
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.DisableAutomaticCompactions, options.DisableTableStats = in.lockstep, in.lockstep

	var err error
	if in.pebble, err = pebble.Open(dir, options); err != nil {
		if !in.guard.caused(err) && isDamage(err) {
			err = fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		return nil, fmt.Errorf("opening %s: %w", dir, err)
	}
	if in.locator.pebble = in.pebble; in.lockstep {
		in.pebble.TestOnlyWaitForCleaning()
		in.locator.catchUp()
	} else {
		in.locator.start()
	}
	in.guard.opened.Store(true)
	return in, nil
}

func (in *instance) write(sizeBytes int, fill func(*pebble.Batch) error) error {
	// The spare room lets Pebble reuse the batch for a somewhat larger write.
	b := in.pebble.NewBatchWithSize(sizeBytes+sizeBytes/4, pebble.WithMaxRetainedSizeBytes(in.memtableBytes/8))
	defer b.Close()
	if err := fill(b); err != nil || b.Empty() {
		return err
	}
	if err := in.makeRoom(b.Len() + int(b.Count())*rowOverheadBytes); err != nil {
		return err
	}
	return b.Commit(pebble.NoSync)
}

// makeRoom starts a flush when the memtable cannot take sizeBytes more, having
// waited for the flush before it. So at most two memtables hold rows.
func (in *instance) makeRoom(sizeBytes int) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	if err := in.guard.trouble(); err != nil {
		return err
	}
	mostBytes := in.memtableBytes
	if in.hurried.Load() {
		mostBytes /= hurryFactor
	}
	if in.filledBytes > 0 && in.filledBytes+sizeBytes > mostBytes {
		if err := in.guard.await(in.flushed); err != nil {
			return err
		}
		for i := 0; i < maxBacklogPauses && in.pebble.Metrics().Levels[0].Sublevels > maxBacklogLevels; i++ {
			time.Sleep(retryPause)
		}
		if err := in.startFlush(); err != nil {
			return err
		}
	}
	in.filledBytes += sizeBytes
	in.idleGarbageBytes = max(0, in.idleGarbageBytes-int64(sizeBytes))
	return nil
}

func (in *instance) startFlush() (err error) {
	in.flushed, err = in.pebble.AsyncFlush()
	in.filledBytes = 0
	if err == nil && in.lockstep {
		err = in.guard.await(in.flushed)
		in.locator.catchUp()
	}
	return err
}

func (in *instance) flush() error {
	in.mu.Lock()
	err := in.guard.trouble()
	if err == nil {
		err = in.startFlush()
	}
	flushed := in.flushed
	in.mu.Unlock()
	if err != nil {
		return err
	}
	return in.guard.await(flushed)
}

func (in *instance) compactionEnded(info pebble.CompactionInfo) {
	in.locator.tablesChanged()
	if info.Err != nil {
		return
	}
	var freedBytes int64
	for _, level := range info.Input {
		freedBytes += sizeOf(level.Tables)
	}
	if freedBytes -= sizeOf(info.Output.Tables); in.garbageBytes.Add(-max(freedBytes, 0)) <= 0 {
		in.garbageBytes.Store(0)
		in.hurried.Store(false)
	}
}

func sizeOf(tables []pebble.TableInfo) (bytes int64) {
	for i := range tables {
		bytes += int64(tables[i].Size)
	}
	return bytes
}

func (in *instance) reclaim(deletedBytes int64) error {
	tablesBytes := in.pebble.Metrics().Total().TablesSize
	// Rows that die in a memtable are never compacted away, so the count is capped.
	garbageBytes := min(in.garbageBytes.Load()+deletedBytes, tablesBytes)
	in.garbageBytes.Store(garbageBytes)
	in.hurried.Store(garbageBytes*2 >= max(tablesBytes, int64(in.memtableBytes)))
	in.mu.Lock()
	in.idleGarbageBytes += deletedBytes
	due := in.idleGarbageBytes >= minReclaimBytes && in.idleGarbageBytes*reclaimShare >= tablesBytes
	if due {
		in.idleGarbageBytes = 0
	}
	in.mu.Unlock()
	if !due {
		return nil
	}
	// Compact first waits for a flush, which a full disk would put off for ever.
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	var compactErr error
	go func() {
		defer close(done)
		compactErr = in.pebble.Compact(ctx, []byte{0}, []byte{0xff}, false)
	}()
	err := in.guard.await(done)
	cancel()
	<-done
	return cmp.Or(err, compactErr)
}

func (in *instance) close() error {
	in.guard.closing.Store(true)
	in.locator.close()
	defer in.trash.empty()
	if err := in.pebble.Close(); err != nil && !in.guard.caused(err) {
		return err
	}
	return nil
}

// A logger turns what Pebble thinks fatal into a failure of the store.
type logger struct {
	log   *slog.Logger
	guard *guard
}

func (l logger) Infof(string, ...any) {}

func (l logger) Errorf(format string, args ...any) {
	l.log.Debug("pebble", "error", fmt.Sprintf(format, args...))
}

func (l logger) Fatalf(format string, args ...any) {
	// While opening, the same error also comes back from pebble.Open.
	if l.guard.opened.Load() {
		_ = l.guard.fail(errors.New("pebble: " + fmt.Sprintf(format, args...)))
	}
}

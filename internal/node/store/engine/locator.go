package engine

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/sys/openfiles"
	"github.com/shardroot/shardroot/internal/sys/priority"
)

// A locator remembers where in Pebble's tables each tagged row lies, so that one
// system call reads it. Pebble would open every level, and would have to keep
// its levels few, by compacting far more.
//
// It only reads, keeps nothing on disk, and checks nothing: what it finds is a
// guess. It learns of rows by reading each table once, after Pebble has written it.
type locator struct {
	fs        vfs.FS
	dir       string
	options   Options
	pebble    *pebble.DB
	maxTables int

	// mu is held exclusively to replace stretches, after which no reader has the
	// files that only the old ones had.
	mu        sync.RWMutex
	stretches []stretch

	catching sync.Mutex // guards the next two
	tables   []*locatedTable
	surveyor surveyor

	closed atomic.Bool
	wake   chan struct{}
	worker sync.WaitGroup
}

type locatedTable struct {
	places places
	file   vfs.File // nil unless it has places

	fileNumber  uint64
	first, last []byte // the prefixes of its keys
	surveyed    bool
	placesBytes int64
}

// A stretch lists the located tables that may have the prefixes from its start
// to that of the next.
type stretch struct {
	start  []byte
	tables []*locatedTable
}

// peekBytes is the first read of a row, whose length is not known.
const peekBytes = 512

func newLocator(fs vfs.FS, dir string, options Options) *locator {
	return &locator{
		fs: fs, dir: dir, options: options,
		maxTables: openfiles.Node().LocatedTables,
		wake:      make(chan struct{}, 1),
	}
}

// start follows Pebble's tables in the background.
func (l *locator) start() {
	l.tablesChanged()
	l.worker.Go(func() {
		priority.Lower(priority.Awaited)
		for <-l.wake; !l.closed.Load(); <-l.wake {
			l.catchUp()
		}
	})
}

func (l *locator) tablesChanged() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// close must come before Pebble's.
func (l *locator) close() {
	l.closed.Store(true)
	l.tablesChanged()
	l.worker.Wait()
	l.catching.Lock()
	defer l.catching.Unlock()
	l.publish(nil)
}

// catchUp surveys the tables that are new, as far as memory and descriptors last.
// It lists them again after each, so that it never keeps a deleted table's room for long.
func (l *locator) catchUp() {
	l.catching.Lock()
	defer l.catching.Unlock()
	for !l.closed.Load() {
		l.publish(l.list())
		var next *locatedTable
		open, leftBytes := 0, l.options.PlacesBytes
		for _, t := range l.tables {
			if t.file != nil {
				open, leftBytes = open+1, leftBytes-t.placesBytes
			} else if !t.surveyed {
				next = t
			}
		}
		if next == nil || open >= l.maxTables || leftBytes <= 0 {
			return
		}
		l.survey(next)
	}
}

// list returns the tables that Pebble has now, the lowest levels last.
func (l *locator) list() (tables []*locatedTable) {
	known := make(map[uint64]*locatedTable, len(l.tables))
	for _, t := range l.tables {
		known[t.fileNumber] = t
	}
	prefix := func(key []byte) []byte { return bytes.Clone(key[:l.options.Prefix(key)]) }
	levels, _ := l.pebble.SSTables() // Only an option can make it fail.
	for _, level := range levels {
		for i := range level {
			info := &level[i]
			t := known[uint64(info.BackingSSTNum)]
			if t == nil {
				t = &locatedTable{fileNumber: uint64(info.BackingSSTNum), first: prefix(info.Smallest.UserKey), last: prefix(info.Largest.UserKey)}
			}
			tables = append(tables, t)
		}
	}
	return tables
}

// publish lets readers use the located ones among tables, and closes all others.
func (l *locator) publish(tables []*locatedTable) {
	located := slices.DeleteFunc(slices.Clone(tables), func(t *locatedTable) bool { return t.file == nil })
	slices.SortStableFunc(located, func(a, b *locatedTable) int { return bytes.Compare(a.first, b.first) })
	stretches, kept := make([]stretch, len(located)), make(map[*locatedTable]bool, len(located))
	var covering []*locatedTable
	for i, t := range located {
		covering = slices.DeleteFunc(append(slices.Clip(covering), t), func(u *locatedTable) bool { return bytes.Compare(u.last, t.first) < 0 })
		stretches[i], kept[t] = stretch{t.first, covering}, true
	}
	l.mu.Lock()
	l.stretches = stretches
	l.mu.Unlock()
	for _, t := range l.tables {
		if t.file != nil && !kept[t] {
			_ = t.file.Close() // It was only read.
		}
	}
	l.tables = tables
}

// survey gives t its places, unless it cannot be read. Finding damage is left
// to Pebble and its checksums.
func (l *locator) survey(t *locatedTable) {
	t.surveyed = true
	name := l.fs.PathJoin(l.dir, fmt.Sprintf("%06d.sst", t.fileNumber))
	rows := l.surveyor.survey(l.fs, name, l.options.Tag)
	if len(rows) == 0 {
		return
	}
	if file, err := l.fs.Open(name, vfs.RandomReadsOption); err == nil {
		t.file, t.places, t.placesBytes = file, newPlaces(rows), placesBytes(len(rows))
	}
}

func (l *locator) peek(prefix []byte, tag uint64, buf *[]byte, accept func([]byte) bool) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	at := sort.Search(len(l.stretches), func(i int) bool { return bytes.Compare(l.stretches[i].start, prefix) > 0 })
	if at == 0 {
		return false
	}
	tables := l.stretches[at-1].tables
	// The processor waits for all the buckets at once here, and below for none.
	var sum uint32
	for _, t := range tables {
		sum += t.places[t.places.home(tag)].used
	}
	runtime.KeepAlive(uint8(sum))
	for _, t := range tables {
		if b, i := t.places.probe(tag); i >= 0 && accept(readValue(t.file, int64(b.offsets[i]), buf)) {
			return true
		}
	}
	return false
}

// readValue reads into buf, and returns the value of the row at offset, or nil.
func readValue(file vfs.File, offset int64, buf *[]byte) []byte {
	data := readSome(file, offset, peekBytes, buf)
	r, ok := parseRowHeader(data)
	if ok && r.end > len(data) && r.end <= maxSurveyedBytes {
		data = readSome(file, offset, r.end, buf)
	}
	if !ok || r.end > len(data) {
		return nil
	}
	return r.value(data)
}

// readSome returns as much as can be read of size bytes at offset, in buf.
func readSome(file vfs.File, offset int64, size int, buf *[]byte) []byte {
	*buf = slices.Grow((*buf)[:0], size)[:size]
	n, _ := file.ReadAt(*buf, offset)
	return (*buf)[:max(n, 0)]
}

package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// rowStore is the rival design. Pebble holds three kinds of row:
//
//	'h', shard, the page's lower fence    -> its head
//	'u', period, shard, key, epoch        -> the place of the value that the epoch replaced, or nothing
//	'p', shard, key                       -> 1 and the value at the pinned epoch, or 0, once its undo row has expired
//
// Changed heads wait in a write-back cache until it is full or a checkpoint comes, which is
// the design's best case. It leaves out what could only add to its cost: merges of pages,
// old page lists, checks of what is read, request ids and recovery. Keys have one length.
type rowStore struct {
	setting
	db     *pebble.DB
	batch  *pebble.Batch
	log    valueLog
	forest *page.Forest
	shards [][]*rowPage // in key order
	epoch  uint64

	cached      []*rowPage // first in, first out
	cachedBytes int64

	liveBytes int64 // of the log
	// The segments before cleaned have no current value. Each is deleted when the window has passed cleanedAt.
	cleaned   int64
	cleanedAt map[int64]uint64
}

type rowPage struct {
	shard         int
	slot          uint32
	lo            []byte
	digest        scheme.Scalar
	head          head
	cached, dirty bool
}

const (
	// Undo rows are grouped into periods of this many epochs, which are dropped whole.
	periodEpochs = 16
	// checkpointEpochs bounds the log that a restart would replay, as the release's minute does.
	checkpointEpochs = 30
	// The log is cleaned while it is over this many percent of the live records.
	cleanPercent = 150
	batchBytes   = 1 << 20
)

func openRows(s setting) *rowStore {
	// A quarter of the memory is Pebble's, and the rest is for heads.
	options := &pebble.Options{
		DisableWAL: true, CacheSize: s.memoryBytes / 4, MemTableSize: uint64(min(max(s.memoryBytes/12, 2*batchBytes), 256<<20)),
		L0CompactionThreshold: 16, L0StopWritesThreshold: 200, LBaseMaxBytes: s.memoryBytes, Logger: quiet{pebble.DefaultLogger},
	}
	options.TargetFileSizes[0] = 16 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.Experimental.ReadSamplingMultiplier = -1
	r := &rowStore{setting: s, db: must(pebble.Open(filepath.Join(s.dir, "rows"), options)), forest: page.NewForest(), cleanedAt: map[int64]uint64{}}
	r.batch = r.db.NewIndexedBatch()
	r.log = valueLog{dir: s.dir, segmentBytes: min(s.memoryBytes/8, 32<<20), files: map[int64]*os.File{}}
	for shard := range s.shardCount {
		r.shards = append(r.shards, []*rowPage{{shard: shard, lo: s.fence(shard)}})
		r.keep(r.shards[shard][0], nil)
	}
	return r
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func rowKey(prefix []byte, shard int, key []byte) []byte {
	return append(binary.BigEndian.AppendUint16(prefix, uint16(shard)), key...)
}

func periodPrefix(period uint64) []byte {
	return binary.BigEndian.AppendUint32([]byte{'u'}, uint32(period))
}

func undoKey(period uint64, shard int, key []byte, epoch uint64) []byte {
	return binary.BigEndian.AppendUint32(rowKey(periodPrefix(period), shard, key), uint32(epoch))
}

func (r *rowStore) set(key, value []byte) {
	if check(r.batch.Set(key, value, nil)); r.batch.Len() >= batchBytes {
		r.commitBatch()
	}
}

func (r *rowStore) commitBatch() {
	check(r.batch.Commit(pebble.NoSync))
	r.batch.Reset()
}

func (r *rowStore) row(key []byte) []byte {
	value, closer, err := r.batch.Get(key)
	if err == pebble.ErrNotFound { //nolint:errorlint // Pebble does not wrap it.
		return nil
	}
	check(err)
	defer func() { check(closer.Close()) }()
	return bytes.Clone(value)
}

func (r *rowStore) find(shard int, key []byte) int {
	pages := r.shards[shard]
	return sort.Search(len(pages), func(i int) bool { return bytes.Compare(pages[i].lo, key) > 0 }) - 1
}

func (r *rowStore) hi(shard, i int) []byte {
	if i+1 < len(r.shards[shard]) {
		return r.shards[shard][i+1].lo
	}
	return r.fence(shard + 1)
}

func (r *rowStore) load(p *rowPage) head {
	if p.cached {
		return p.head
	}
	return r.row(rowKey([]byte{'h'}, p.shard, p.lo))
}

// keep gives p a new head, in the cache.
func (r *rowStore) keep(p *rowPage, h head) {
	if !p.cached {
		r.cached = append(r.cached, p)
	}
	r.cachedBytes += int64(cap(h) - cap(p.head))
	p.head, p.cached, p.dirty = h, true, true
}

func (r *rowStore) writeBack(p *rowPage) {
	if p.dirty {
		r.set(rowKey([]byte{'h'}, p.shard, p.lo), p.head)
		p.dirty = false
	}
}

func (r *rowStore) evict() {
	for ; r.cachedBytes > r.memoryBytes*3/4; r.cached = r.cached[1:] {
		p := r.cached[0]
		r.writeBack(p)
		r.cachedBytes, p.head, p.cached = r.cachedBytes-int64(cap(p.head)), nil, false
	}
}

func (r *rowStore) apply(epoch uint64, shard int, writes []wire.Write) {
	r.epoch = epoch
	slices.SortStableFunc(writes, func(a, b wire.Write) int { return bytes.Compare(a.Key, b.Key) })
	var changed []*rowPage
	for len(writes) > 0 {
		i := r.find(shard, writes[0].Key)
		p, hi := r.shards[shard][i], r.hi(shard, i)
		n := sort.Search(len(writes), func(k int) bool { return !page.Below(writes[k].Key, hi) })
		pieces := r.cut(p, r.edit(shard, r.load(p), writes[:n]))
		r.shards[shard] = slices.Insert(r.shards[shard], i+1, pieces[1:]...)
		for k, piece := range pieces {
			piece.head.plant(r.forest, piece.slot, piece.lo, r.hi(shard, i+k))
		}
		const forestCells = 2048
		if changed, writes = append(changed, pieces...), writes[n:]; r.forest.Cells() >= forestCells || len(writes) == 0 {
			r.hash(shard, changed)
			changed = changed[:0]
		}
	}
}

// edit returns a copy of old after the writes, which it logs together with their undo rows.
func (r *rowStore) edit(shard int, old head, writes []wire.Write) head {
	h, last := make(head, 0, len(old)+len(writes)*(keyAt+len(writes[0].Key))), -1
	for k := range writes {
		w := &writes[k]
		if k+1 < len(writes) && bytes.Equal(writes[k+1].Key, w.Key) {
			continue
		}
		from, previous := old.seek(w.Key)
		if previous != nil {
			last = len(h) + len(old) - len(previous)
		}
		h, old = append(h, old[:len(old)-len(from)]...), from
		var undo []byte
		had := old.has(w.Key)
		if had {
			r.liveBytes -= int64(recordHeaderBytes + len(w.Key) + old.place().length())
			undo, old = old[placeAt:hashAt], old.rest()
		}
		r.set(undoKey(r.epoch/periodEpochs, shard, w.Key, r.epoch), undo)
		if had == w.Delete { // A cell comes or goes, so its neighbours' fences move.
			if old.dropLeaf(); last >= 0 {
				h[last:].dropLeaf()
			}
		}
		if at := r.log.add(shard, w.Key, w.Value); !w.Delete {
			r.liveBytes += int64(recordHeaderBytes + len(w.Key) + len(w.Value))
			last, h = len(h), h.add(w.Key, new(sha256.Sum256(w.Value)), at)
		}
	}
	return append(h, old...)
}

// cut gives p its head, or if that is overfull the first of its even pieces, and returns them all.
func (r *rowStore) cut(p *rowPage, h head) []*rowPage {
	pieces, count := []*rowPage{p}, h.count()
	if count > r.pageRecords {
		for n := (count-1)/(r.pageRecords*3/4) + 1; n > 1; n-- {
			rest, last := h, h
			for range count / n {
				last, rest = rest, rest.rest()
			}
			r.keep(p, slices.Clone(h[:len(h)-len(rest)]))
			slot := uint32(len(r.shards[p.shard]) + len(pieces) - 1)
			p = &rowPage{shard: p.shard, slot: slot, lo: bytes.Clone(page.Fence(last.key(), rest.key()))}
			pieces, h, count = append(pieces, p), rest, count-count/n
		}
		h = slices.Clone(h)
	}
	r.keep(p, h)
	return pieces
}

func (r *rowStore) hash(shard int, pages []*rowPage) {
	r.forest.Hash()
	digests, cell := r.forest.Digests(&params, uint32(shard)), 0
	for i, p := range pages {
		p.digest, cell = digests[i], p.head.takeLeaves(r.forest, cell)
	}
	r.forest.Reset()
	r.evict()
}

func (r *rowStore) commit(epoch uint64) {
	oldest := epoch - min(epoch, r.window)
	for r.log.end-r.cleaned*r.log.segmentBytes > max(r.liveBytes*cleanPercent/100, 2*r.log.segmentBytes) {
		r.clean()
	}
	r.log.sync()
	if epoch%checkpointEpochs == 0 {
		for _, p := range r.cached {
			r.writeBack(p)
		}
		r.commitBatch()
		check(r.db.Flush())
	}
	r.commitBatch()
	if oldest > 0 && oldest%periodEpochs == 0 {
		r.expire(oldest/periodEpochs - 1)
	}
}

// clean moves the current values of the oldest segment to the log's end, which changes their heads.
func (r *rowStore) clean() {
	r.log.each(r.cleaned, func(shard int, key, value []byte, at place) {
		p := r.shards[shard][r.find(shard, key)]
		h := r.load(p)
		if from, _ := h.seek(key); from.has(key) && from.place() == at {
			binary.LittleEndian.PutUint64(from[placeAt:], uint64(r.log.add(shard, key, value)))
			r.keep(p, h)
			r.evict()
		}
	})
	r.cleanedAt[r.cleaned] = r.epoch
	r.cleaned++
}

// expire drops a period's undo rows, after it has copied what the pin needs of them.
func (r *rowStore) expire(period uint64) {
	start, end := periodPrefix(period), periodPrefix(period+1)
	if r.pinned != 0 && (period+1)*periodEpochs > r.pinned {
		it := must(r.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end}))
		for it.First(); it.Valid(); it.Next() {
			epochAt := len(it.Key()) - 4
			pin := append([]byte{'p'}, it.Key()[len(start):epochAt]...)
			if uint64(binary.BigEndian.Uint32(it.Key()[epochAt:])) > r.pinned && r.row(pin) == nil {
				if value, ok := r.undone(it.Value()); ok {
					r.set(pin, append([]byte{1}, value...))
				} else {
					r.set(pin, []byte{0})
				}
			}
		}
		check(it.Close())
	}
	r.commitBatch()
	check(r.db.DeleteRange(start, end, pebble.NoSync))
	for segment, epoch := range r.cleanedAt {
		if epoch < (period+1)*periodEpochs {
			r.log.remove(segment)
			delete(r.cleanedAt, segment)
		}
	}
}

func (r *rowStore) undone(undo []byte) (value []byte, ok bool) {
	if len(undo) == 0 {
		return nil, false
	}
	return r.log.read(place(binary.LittleEndian.Uint64(undo))), true
}

// get finds what a proof needs: the page's tree, and the value. For an older epoch it reads all
// the page's later undo rows, but hashes the newest page, which flatters it.
func (r *rowStore) get(epoch uint64, shard int, key []byte) (value []byte, ok bool) {
	i := r.find(shard, key)
	p, hi := r.shards[shard][i], r.hi(shard, i)
	h := r.load(p)
	h.plant(r.forest, p.slot, p.lo, hi)
	r.forest.Hash()
	r.forest.Reset()
	if epoch == r.pinned {
		if pin := r.row(rowKey([]byte{'p'}, shard, key)); pin != nil {
			return pin[1:], pin[0] == 1
		}
	}
	if epoch < r.epoch {
		found := false
		it := must(r.db.NewIter(nil))
		for period := max(epoch+1, r.epoch-min(r.epoch, r.window)) / periodEpochs; period <= r.epoch/periodEpochs; period++ {
			prefix := rowKey(periodPrefix(period), shard, nil)
			it.SetBounds(slices.Concat(prefix, p.lo), slices.Concat(prefix, hi))
			for it.First(); it.Valid(); it.Next() {
				rest, same := bytes.CutPrefix(it.Key()[len(prefix):], key)
				if same && !found && uint64(binary.BigEndian.Uint32(rest)) > epoch {
					value, ok = r.undone(it.Value())
					found = true
				}
			}
		}
		if check(it.Close()); found {
			return value, ok
		}
	}
	if from, _ := h.seek(key); from.has(key) {
		return r.log.read(from.place()), true
	}
	return nil, false
}

func (r *rowStore) close() { check(r.db.Close()) }

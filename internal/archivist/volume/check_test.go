package volume

import (
	"bytes"
	"crypto/sha256"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
)

// A pagedShard is a volume of one shard whose pages split and merge, beside a model of it.
type pagedShard struct {
	*testing.T
	*Writer
	files      *vfs.MemFS
	tableReads atomic.Int64
	random     *rand.Rand
	records    map[string][]byte
	starts     map[uint32]string // by slot
	states     []map[string][]byte
}

func newPagedShard(t *testing.T, seed uint64, editBytes int64) *pagedShard {
	p := &pagedShard{T: t, files: vfs.NewMem(), random: rand.New(rand.NewPCG(seed, 0)), records: map[string][]byte{}, starts: map[uint32]string{0: ""}}
	disk := errorfs.Wrap(p.files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, tableSuffix) {
			p.tableReads.Add(1)
		}
		return nil
	}))
	s, err := Open(Config{
		FS: disk, Dir: "volumes", Params: params, MemoryBytes: 2, EditBytes: editBytes, StagedBytes: editBytes, Files: 256, Log: slog.Default(), Fail: func(err error) { panic(err) },
		Shelf: objects.NewShelf(bucket.NewFolder(disk, "objects"), nil, objects.Log{Registry: params.ID}, wire.Archive(1)),
	})
	p.must(err)
	p.Writer, err = s.Create(0)
	p.must(err)
	t.Cleanup(func() {
		p.must(p.Close())
		if edits, staged := s.editBytes.leftBytes.Load(), s.stagedBytes.leftBytes.Load(); edits != editBytes || staged != editBytes {
			t.Errorf("%d and %d bytes are left of %d", edits, staged, editBytes)
		}
		p.must(s.Close())
	})
	return p
}

func (p *pagedShard) must(err error) {
	if p.Helper(); err != nil {
		p.Fatal(err)
	}
}

// draw returns some ascending writes, of which one in deleteEvery is a deletion. Keys are often each other's prefixes.
func (p *pagedShard) draw(count, deleteEvery int) (written []wire.Written) {
	byKey, live := map[string]wire.Written{}, slices.Sorted(maps.Keys(p.records))
	for range count {
		w := wire.Written{Deleted: deleteEvery > 0 && p.random.IntN(deleteEvery) == 0}
		for range 1 + p.random.IntN(9) {
			w.Key = append(w.Key, "\x00\x01a\xff"[p.random.IntN(4)])
		}
		if len(live) > 0 && (w.Deleted || p.random.IntN(4) == 0) {
			w.Key = []byte(live[p.random.IntN(len(live))])
		} else if p.random.IntN(50) == 0 {
			w.Key = append(w.Key, make([]byte, 300)...)
		}
		if !w.Deleted {
			w.Value = append(make([]byte, []int{0, 40, 600}[p.random.IntN(3)]), byte(p.Next()), byte(p.Next()>>8))
		}
		byKey[string(w.Key)] = w
	}
	return slices.SortedFunc(maps.Values(byKey), func(a, b wire.Written) int { return bytes.Compare(a.Key, b.Key) })
}

func (p *pagedShard) pages() (slots []uint32, all []page.Page) {
	slots = slices.SortedFunc(maps.Keys(p.starts), func(a, b uint32) int { return strings.Compare(p.starts[a], p.starts[b]) })
	left := slices.Sorted(maps.Keys(p.records))
	for i, slot := range slots {
		q := page.Page{Lo: []byte(p.starts[slot])}
		if i+1 < len(slots) {
			q.Hi = []byte(p.starts[slots[i+1]])
		}
		for ; len(left) > 0 && page.Below([]byte(left[0]), q.Hi); left = left[1:] {
			q.Records = append(q.Records, page.Record{Key: []byte(left[0]), ValueHash: sha256.Sum256(p.records[left[0]])})
		}
		all = append(all, q)
	}
	return slots, all
}

// apply returns the list after some writes. One page may split, and with merges one may join the page before it.
func (p *pagedShard) apply(written []wire.Written, merges bool) *List {
	for _, w := range written {
		if p.records[string(w.Key)] = w.Value; w.Deleted {
			delete(p.records, string(w.Key))
		}
	}
	var edits []wire.PageInfo
	slots, all := p.pages()
	if i := p.random.IntN(len(all)); merges && i > 0 && len(all[i].Records) < 10 {
		delete(p.starts, slots[i])
		edits = append(edits, wire.PageInfo{Slot: slots[i]})
	}
	if q := all[p.random.IntN(len(all))]; len(q.Records) > 70 && len(p.starts) < params.Slots() {
		free := uint32(0)
		for _, used := p.starts[free]; used; _, used = p.starts[free] {
			free++
		}
		p.starts[free] = string(q.Records[1+p.random.IntN(len(q.Records)-1)].Key)
	}
	slots, all = p.pages()
	for i := range all {
		edits = append(edits, wire.PageInfo{Slot: slots[i], Lo: all[i].Lo, Digest: page.Digest(params, 0, slots[i], &all[i])})
	}
	older := p.LastList(0)
	if older == nil {
		older = new(List)
	}
	l, err := older.With(params.Shape, new(wire.SealedShard), edits)
	p.must(err)
	return l
}

// try stores some rows in place of any earlier ones of the epoch, and returns the pages that are wrong.
func (p *pagedShard) try(l *List, written []wire.Written, undo bool) (wrong []int) {
	if undo {
		p.must(p.Undo(wire.KeyRange{}))
	}
	p.must(p.Write(written))
	older, err := p.LastList(0), error(nil)
	if older == nil {
		wrong, err = p.Check(l, nil, l.Unlike(nil))
	} else {
		wrong, err = p.CheckWritten(l, older, l.Unlike(older), written)
	}
	p.must(err)
	return wrong
}

func (p *pagedShard) commit(l *List, written []wire.Written, undo bool) {
	// A key that was absent may be deleted, which changes no page.
	changed := l.Unlike(p.LastList(0))
	written = slices.DeleteFunc(slices.Clone(written), func(w wire.Written) bool { return !slices.Contains(changed, l.Find(w.Key)) })
	if wrong := p.try(l, written, undo); len(wrong) > 0 {
		p.Fatalf("epoch %d: pages %v are wrong", p.Next(), wrong)
	}
	shard := wire.SealedShard{TopA: make([]commitment.Point, 1)}
	shard.Data.X.SetUint64(p.Next() + 1)
	p.must(p.Commit([]byte("root"), []wire.SealedShard{shard}, map[uint32]*List{0: l}))
	p.states = append(p.states, maps.Clone(p.records))
}

func (p *pagedShard) seal(count, deleteEvery int, merges bool) {
	written := p.draw(count, deleteEvery)
	p.commit(p.apply(written, merges), written, false)
}

// settle leaves Pebble no reason to read a table.
func (p *pagedShard) settle() {
	p.must(p.db.Compact(p.Context(), []byte{0}, []byte{0xff}, false))
	p.tableReads.Store(0)
}

func TestWritesToKnownPagesReadNoRows(t *testing.T) {
	for _, editBytes := range []int64{0, 2000, 1 << 20} {
		p := newPagedShard(t, uint64(editBytes), editBytes)
		p.seal(200, 0, false)
		for range 200 {
			written := p.draw(1+p.random.IntN(6), 12)
			l := p.apply(written, false)
			p.settle()
			if wrong := p.try(l, written, false); len(wrong) > 0 || p.tableReads.Load() > 0 {
				t.Fatalf("epoch %d, with %d bytes for edits: pages %v are wrong, and tables were read %d times", p.Next(), editBytes, wrong, p.tableReads.Load())
			}
			p.commit(l, written, true)
		}
		if p.LastList(0).SlotsUsed() < 5 {
			t.Errorf("only %d pages came of it", p.LastList(0).SlotsUsed())
		}
	}
}

func TestAFalseRowFailsItsPageWhateverIsRemembered(t *testing.T) {
	p := newPagedShard(t, 1, 4000)
	p.seal(300, 0, false)
	for epoch := range 400 {
		written := p.draw(1+p.random.IntN(8), []int{8, 8, 1}[epoch/50%3])
		l := p.apply(written, true)
		i := p.random.IntN(len(written))
		at, lie := l.Find(written[i].Key), slices.Clone(written)
		if _, wasLive := p.states[epoch][string(written[i].Key)]; written[i].Deleted && !wasLive {
			p.commit(l, written, false)
			continue
		}
		others := slices.DeleteFunc(slices.Sorted(maps.Keys(p.records)), func(key string) bool {
			return !l.Keys(at).Has([]byte(key)) || slices.ContainsFunc(written, func(w wire.Written) bool { return string(w.Key) == key })
		})
		switch kind := p.random.IntN(3); {
		case kind == 0:
			lie[i] = wire.Written{Key: lie[i].Key, Value: []byte("false")}
		case kind == 1 && len(others) > 0:
			lie = append(lie, wire.Written{Key: []byte(others[p.random.IntN(len(others))]), Value: []byte("false"), Deleted: p.random.IntN(2) == 0})
			slices.SortFunc(lie, func(a, b wire.Written) int { return bytes.Compare(a.Key, b.Key) })
		default:
			lie = slices.Delete(lie, i, i+1)
		}
		if wrong := p.try(l, lie, false); !slices.Equal(wrong, []int{at}) {
			t.Fatalf("epoch %d: pages %v are called wrong, want %d", p.Next(), wrong, at)
		}
		p.commit(l, written, true)
	}
}

// The objects come from memory, and the index is not read, so nothing else shows that the two agree.
func TestIndexAndObjectsAgreeThoughHeadsAreDamagedOrGone(t *testing.T) {
	p := newPagedShard(t, 2, 1<<20)
	p.seal(400, 0, false)
	for epoch := range 300 {
		switch epoch % 30 {
		case 10:
			data, err := p.files.UnsafeGetFileDataBuffer(p.heads.path)
			p.must(err)
			for range 20 {
				data[p.random.IntN(len(data))] ^= 1
			}
		case 20:
			p.files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40})
			if p.library.Room() == nil {
				t.Fatal("a full disk has room")
			} else if _, err := p.files.Stat(p.heads.path); err == nil {
				t.Fatal("the heads stay on a full disk")
			}
			p.files.TestingSetDiskUsage(vfs.DiskUsage{})
		}
		p.seal(1+p.random.IntN(20), []int{8, 8, 1}[epoch/25%3], true)
	}
	fromObjects := map[string][]byte{}
	for epoch, want := range p.states {
		e, err := Objects{volume: p.Volume}.epoch(uint64(epoch))
		p.must(err)
		p.must(p.run.EachRow(t.Context(), e, e.Change(0), wire.KeyRange{}, func(w *wire.Written) bool {
			if fromObjects[string(w.Key)] = w.Value; w.Deleted {
				delete(fromObjects, string(w.Key))
			}
			return true
		}))
		reply, err := p.Records(&wire.RecordsRequest{Pull: wire.Pull{Cut: wire.Mark{Epoch: uint64(epoch)}}, Ranges: []wire.KeyRange{{}}})
		p.must(err)
		fromIndex := map[string][]byte{}
		for _, w := range reply.Written {
			fromIndex[string(w.Key)] = w.Value
		}
		if !maps.EqualFunc(fromObjects, want, bytes.Equal) || !maps.EqualFunc(fromIndex, want, bytes.Equal) {
			t.Fatalf("epoch %d has %d records, its objects %d and its index %d, or other ones", epoch, len(want), len(fromObjects), len(fromIndex))
		}
	}
}

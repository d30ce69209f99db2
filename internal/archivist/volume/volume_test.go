package volume

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

var params = scheme.Params{Shape: scheme.Shape{Top: []int{2}, Lower: []int{4, 4}}}

// A onePage is a volume of one shard with one page, on a disk that counts its reads.
type onePage struct {
	*testing.T
	*Writer
	cfg   Config
	reads atomic.Int64
	lists []*List
}

func (p *onePage) must(err error) {
	if p.Helper(); err != nil {
		p.Fatal(err)
	}
}

func newOnePage(t *testing.T) *onePage { return newOnePageOn(t, vfs.NewMem(), "volumes") }

func newOnePageOn(t *testing.T, files vfs.FS, dir string) *onePage {
	p := &onePage{T: t}
	disk := errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			p.reads.Add(1)
		}
		return nil
	}))
	p.cfg = Config{FS: disk, Dir: dir, Shelf: objects.NewShelf(bucket.NewFolder(disk, dir+"/objects"), nil, objects.Log{Registry: params.ID}, wire.Archive(1)), Params: params, MemoryBytes: 64 << 20, Files: 256, Log: slog.Default(), Fail: func(err error) { panic(err) }}
	s, err := Open(p.cfg)
	p.must(err)
	p.Writer, err = s.Create(0)
	p.must(err)
	return p
}

// numbered makes keys that ascend and do not compress.
func numbered(n int) []byte {
	key := binary.BigEndian.AppendUint32(nil, uint32(n))
	return append(key, new(sha256.Sum256(key))[:]...)
}

func run(from, to int, deleted bool) (written []wire.Written) {
	for n := from; n < to; n++ {
		written = append(written, wire.Written{Key: numbered(n), Deleted: deleted})
	}
	return written
}

// commit adds an epoch after which the page has the records live.
func (p *onePage) commit(written, live []wire.Written) {
	var want page.Page
	for _, w := range live {
		want.Records = append(want.Records, page.Record{Key: w.Key, ValueHash: sha256.Sum256(w.Value)})
	}
	shard := wire.SealedShard{TopA: make([]commitment.Point, 1)}
	list, err := NewList(params.Shape, &shard, []wire.PageInfo{{Digest: page.Digest(params, 0, 0, &want)}})
	p.must(err)
	p.must(p.Write(written))
	wrong, err := p.Check(list, p.LastList(0), []int{0})
	if p.must(err); len(wrong) > 0 {
		p.Fatalf("epoch %d: the page is wrong", p.Next())
	}
	p.must(p.Commit(nil, []wire.SealedShard{shard}, map[uint32]*List{0: list}))
	p.lists = append(p.lists, list)
}

// coldReads returns how often the disk is read for the page of each epoch.
func (p *onePage) coldReads() (reads []int64) {
	p.must(p.Close())
	p.must(p.library.Close())
	for epoch, list := range p.lists {
		s, err := Open(p.cfg)
		p.must(err)
		_, err = s.All()[0].Layout(0)
		p.must(err)
		p.reads.Store(0)
		_, err = s.All()[0].Page(uint64(epoch), list, 0)
		p.must(err)
		reads = append(reads, p.reads.Load())
		p.must(s.Close())
	}
	return reads
}

func TestAPageCostsLittleBesideKeysThatCameLaterOrAreGone(t *testing.T) {
	const many = 100_000
	p := newOnePage(t)
	p.commit(run(0, 3, false), run(0, 3, false))
	p.commit(run(3, many, false), run(0, many, false))
	p.commit(run(1, many-2, true), slices.Concat(run(0, 1, false), run(many-2, many, false)))
	p.commit(run(many-2, many-1, true), slices.Concat(run(0, 1, false), run(many-1, many, false)))
	// This one lands in the stretch that the last page's hint calls empty.
	p.commit(run(many/2, many/2+1, false), slices.Concat(run(0, 1, false), run(many/2, many/2+1, false), run(many-1, many, false)))
	reads := p.coldReads()
	for epoch, n := range reads {
		if epoch != 1 && n > reads[1]/3 {
			t.Errorf("the page of epoch %d took %d reads, and that of all keys %d", epoch, n, reads[1])
		}
	}
}

func TestRowsSortAsTheirKeysDo(t *testing.T) {
	keys := [][]byte{{0}, {0, 0}, {0, 0, 0xff}, {0, 1}, {0, 0xff}, {0, 0xff, 0}, {1}, {1, 0}, {0xff}, {0xff, 0xff}}
	v := new(Volume)
	var rows [][]byte
	for _, key := range keys {
		if got := keyOf(appendRowPrefix(nil, key)); !bytes.Equal(got, key) {
			t.Errorf("got %x back from %x", got, key)
		}
		rows = append(rows, v.appendRowKey(nil, key, maxEpochs), v.appendRowKey(nil, key, 1), v.appendRowKey(nil, key, 0))
	}
	if !slices.IsSortedFunc(rows, bytes.Compare) {
		t.Errorf("out of order: %x", rows)
	}
}

// Whatever edits a peer sends, a list that comes of them tiles its shard's range.
func FuzzEdits(f *testing.F) {
	f.Add(codec.Append(nil, &edits{{slot: 1, moves: true, lo: []byte("c"), digest: [32]byte{31: 1}}, {slot: 2}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, w := range []codec.Walker{new(summary), new(layout), new(tops), new(step), new(stretches)} {
			if codec.Decode(data, w) == nil {
				codec.Append(nil, w)
			}
		}
		var all edits
		if codec.Decode(data, &all) != nil {
			return
		}
		pages := make([]wire.PageInfo, len(all))
		for i, e := range all {
			pages[i].Slot, pages[i].Lo = e.slot, e.lo
			pages[i].Digest.SetBytes(e.digest[:])
		}
		shard := &wire.SealedShard{ShardState: wire.ShardState{Lo: []byte("b"), Hi: []byte("y")}}
		older, _ := NewList(params.Shape, shard, []wire.PageInfo{{Lo: []byte("b"), Digest: scheme.Scalar{1}}, {Slot: 2, Lo: []byte("m"), Digest: scheme.Scalar{2}}})
		l, err := older.With(params.Shape, shard, pages)
		if err != nil {
			return
		}
		edge := shard.Lo
		for i := range l.SlotsUsed() {
			if keys := l.Keys(i); !bytes.Equal(keys.Lo, edge) || !keys.Valid() || l.PageInfo(i).Digest == (scheme.Scalar{}) {
				t.Fatalf("page %d is %+v", i, l.PageInfo(i))
			}
			edge = l.Keys(i).Hi
		}
		for _, i := range l.Unlike(older) {
			l.Keys(i)
		}
		if again, err := older.With(params.Shape, shard, l.EditsSince(older)); err == nil && !again.Values.Equal(l.Values) {
			t.Fatal("the edits since do not lead to the list")
		}
	})
}

// Pebble's own check would search the block for the flipped bit first.
func TestABadBlockIsRefusedBeforePebbleSeesIt(t *testing.T) {
	p := newOnePage(t)
	p.commit(run(0, 3000, false), run(0, 3000, false))
	p.must(p.Close())
	names, err := p.cfg.FS.List(p.dir)
	p.must(err)
	path := p.path(names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })])
	data, err := durable.ReadFile(p.cfg.FS, path)
	p.must(err)
	data[len(data)/2] ^= 1
	p.must(durable.WriteFile(p.cfg.FS, path, data))
	if _, err := p.Page(0, p.lists[0], 0); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "fails its checksum") {
		t.Errorf("got %v, want the volume's own refusal of the block", err)
	}
	p.must(p.library.Close())
}

// A bad record of Pebble's manifest hides a table, which opening the volume for writing would delete.
func TestAVolumeThatHasForgottenAnEpochIsNotExtended(t *testing.T) {
	p := newOnePage(t)
	for n := range 3 {
		p.commit(run(n, n+1, false), run(0, n+1, false))
	}
	p.must(p.db.Delete(p.epochKey(rootKind, 1), nil))
	p.must(p.Close())
	if _, _, err := p.Extend(); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "1 of its epochs") {
		t.Errorf("got %v, want damage", err)
	}
	p.must(p.library.Close())
}

func TestAScrubDoesNotAcquitWhatAReadHasFoundBehindIt(t *testing.T) {
	p := newOnePage(t)
	p.commit(run(0, 9000, false), run(0, 9000, false))
	p.must(p.Close())
	scrub := func(meanwhile func()) {
		failures := p.Failures()
		next, err := p.Scrub(nil, 200<<10)
		p.must(err)
		meanwhile()
		_, err = p.Scrub(next, 1<<30)
		p.must(err)
		p.Acquit(failures)
	}
	flip := func() {
		names, err := p.cfg.FS.List(p.dir)
		p.must(err)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") }) {
			data, err := durable.ReadFile(p.cfg.FS, p.path(name))
			p.must(err)
			data[bytes.Index(data, numbered(2000)[8:])-1] ^= 0xff
			p.must(durable.WriteFile(p.cfg.FS, p.path(name), data))
		}
	}
	scrub(func() {
		flip()
		p.must(p.close()) // That empties the cache.
		if _, err := p.Page(0, p.lists[0], 0); err == nil {
			t.Fatal("the read finds nothing")
		}
	})
	if !p.Damaged() {
		t.Error("the damaged volume was acquitted")
	}
	flip()
	p.must(p.close())
	if scrub(func() {}); p.Damaged() {
		t.Error("the volume counts as damaged after its reads have recovered")
	}
}

// To open a damaged index for writing would delete whatever Pebble has forgotten.
func TestADamagedVolumeIsNotExtended(t *testing.T) {
	p := newOnePage(t)
	p.commit(run(0, 1, false), run(0, 1, false))
	p.must(p.Close())
	_ = p.Condemn(errors.New("a scrub has just missed an epoch"))
	if _, _, err := p.Extend(); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v, want damage", err)
	}
	p.must(p.library.Close())
}

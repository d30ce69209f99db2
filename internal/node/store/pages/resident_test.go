package pages_test

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/pages"
)

// A denseStore has six shards, and the memory for the heads of two and a half.
type denseStore struct {
	*store.Store
	fs       vfs.FS
	options  store.Options
	t        *testing.T
	rng      *rand.Rand
	versions []*store.Version
}

const denseRecords = 12_000

func newDenseStore(t *testing.T) *denseStore {
	options := testOptions(8, 16, 16, 16)
	options.MemoryBytes, options.StretchBytes = 4<<20, 4<<20
	fs := vfs.NewMem()
	d := &denseStore{Store: openStore(t, fs, options), fs: fs, options: options, t: t, rng: rand.New(rand.NewPCG(1, 2))}
	for shard := range uint32(6) {
		d.versions = append(d.versions, seal(t, d.Store, d.Empty(shard, nil, nil), puts(0, denseRecords, []byte("x"))))
		tidy(t, d.Store)
	}
	return d
}

// epochs writes to every shard and reads from one, and returns by shard how many pages the last epoch took from the disk.
func (d *denseStore) epochs(count int, firstLed, read uint32, reads int) (misses []int) {
	for range count {
		d.Lead(func(shard uint32) bool { return shard-firstLed < 2 })
		d.Squeeze(-1<<30, 0)
		misses = nil
		for shard, v := range d.versions {
			before := d.Stats().PageReads
			var writes []wire.Write
			for range 600 {
				writes = append(writes, wire.Write{Key: numbered(d.rng.IntN(denseRecords)), Value: binaryValue(d.rng, 8)})
			}
			d.versions[shard] = seal(d.t, d.Store, v, writes)
			for i := 0; uint32(shard) == read && i < reads; i++ {
				check(d.t, look(d.Store, d.versions[shard], append(numbered(d.rng.IntN(denseRecords/8)), 0)).Err)
			}
			misses = append(misses, int(d.Stats().PageReads-before))
		}
		tidy(d.t, d.Store)
	}
	return misses
}

func TestTheHeadsOfLedShardsStayInMemory(t *testing.T) {
	d := newDenseStore(t)
	for _, firstLed := range []uint32{0, 3} {
		if got := d.epochs(16, firstLed, 5, 0); got[firstLed]+got[firstLed+1] > 25 || got[2] < 300 {
			t.Errorf("leading from shard %d, the pages read were %v; want next to none of two, and many of the others", firstLed, got)
		}
	}
	held := d.OutsideBytes()
	if d.Squeeze(1<<30, 0); held < 2<<20 || d.OutsideBytes() > held/4 {
		t.Errorf("a squeeze took the memory outside the heap from %d bytes to %d", held, d.OutsideBytes())
	}
}

func TestAStartCachesNoShardThatDoesNotFitAndANewPrimaryReadsAhead(t *testing.T) {
	d := newDenseStore(t)
	s := openStore(t, d.fs, d.options)
	for shard := range uint32(6) {
		_, _, err := s.Load(shard)
		check(t, err)
	}
	b := s.Cache(5)
	if tidy(t, s); b.Len() > 0 {
		t.Errorf("the start cached %d pages of the last shard", b.Len())
	}
	s.Lead(func(shard uint32) bool { return shard == 5 })
	s.Squeeze(-1<<30, 0)
	if tidy(t, s); b.Len() != d.versions[5].SlotsUsed() {
		t.Errorf("it has %d of the %d pages that it leads", b.Len(), d.versions[5].SlotsUsed())
	}
}

func TestABackupThatIsReadKeepsWhatItServes(t *testing.T) {
	d := newDenseStore(t)
	d.epochs(8, 0, 5, 0)
	d.epochs(6, 0, 5, 2000)
	before := d.Stats().PageReads
	for i := range denseRecords / 8 {
		check(t, look(d.Store, d.versions[5], append(numbered(i), 0)).Err)
	}
	if got := d.Stats().PageReads - before; got > 5 || !d.Caches(5) || d.Caches(4) {
		t.Errorf("it read %d pages; Caches says %v of it, and %v of an unread backup", got, d.Caches(5), d.Caches(4))
	}
}

// Freed blocks are spoiled here, so an Apply that used one would give a wrong digest.
func TestPagesAreEvictedAndMovedUnderAppliesAndReads(t *testing.T) {
	options := testOptions(8, 16, 16, 16)
	options.MemoryBytes = 4 << 20
	s, calm := openStore(t, vfs.NewMem(), options), openStore(t, vfs.NewMem(), testOptions(8, 16, 16, 16))
	var newest atomic.Pointer[store.Version]
	newest.Store(s.Empty(0, nil, nil))
	var done atomic.Bool
	var others sync.WaitGroup
	defer others.Wait()
	defer done.Store(true)
	others.Go(func() {
		for turn := uint32(0); !done.Load(); turn++ {
			s.Cache(0).Evict(func(slot uint32) bool { return (slot+turn)%7 == 0 })
			s.Defragment()
		}
	})
	others.Go(func() {
		for i := 0; !done.Load(); i++ {
			if err := look(s, newest.Load(), numbered(i*7%5000)).Err; err != nil {
				t.Error(err)
				return
			}
		}
	})
	rng, want := rand.New(rand.NewPCG(1, 2)), calm.Empty(0, nil, nil)
	for range 60 {
		var writes []wire.Write
		for range 400 {
			writes = append(writes, wire.Write{Key: numbered(rng.IntN(5000)), Value: binaryValue(rng, 8)})
		}
		newest.Store(seal(t, s, newest.Load(), writes))
		if want = seal(t, calm, want, writes); !newest.Load().Values().Equal(want.Values()) {
			t.Fatalf("batch %d has other digests", want.Seq())
		}
	}
}

func TestALimitThatRisesAndFallsIsNotRefilledEachTime(t *testing.T) {
	const tideBytes = 256 << 10
	d := newDenseStore(t)
	d.epochs(16, 0, 5, 0)
	readAll := func() int64 {
		for i := 0; i < denseRecords; i += 4 {
			check(t, look(d.Store, d.versions[i/4%2], append(numbered(i), 0)).Err)
		}
		return d.Budget().Bytes()
	}
	lead := func() { d.Lead(func(shard uint32) bool { return shard < 2 }) }
	d.Squeeze(d.Budget().Bytes()/3, 0)
	low := readAll()
	d.Squeeze(-tideBytes, 0)
	if lead(); d.HasRoomForFavoured(tideBytes / 2) {
		t.Error("a moment after a squeeze, the cache would take any page again")
	}
	for range pages.EbbLeads {
		lead()
	}
	if got := readAll(); got < low+tideBytes/2 {
		t.Errorf("in the end it grew from %d bytes to only %d", low, got)
	}
}

func TestAFullCacheOfValuesTakesNoWholePages(t *testing.T) {
	const records, valueBytes, reads = 20_000, 1000, 400
	options := testOptions(64, 16, 16, 16)
	options.MemoryBytes, options.StretchBytes = 3<<20, 3<<20
	s, rng := openStore(t, vfs.NewMem(), options), rand.New(rand.NewPCG(1, 2))
	v := s.Empty(0, nil, nil)
	for first := 0; first < records; first += records / 4 {
		writes := puts(first, first+records/4, []byte{})
		for i := range writes {
			writes[i].Value = binaryValue(rng, valueBytes)
		}
		v = seal(t, s, v, writes)
		s.Lead(func(uint32) bool { return true })
		s.Squeeze(-1<<30, 0)
		tidy(t, s)
	}
	read := func(count int) uint64 {
		before := s.Stats().ReadBytes
		for range count {
			check(t, look(s, v, numbered(rng.IntN(records))).Err)
		}
		check(t, s.Warm(v, []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}))
		return s.Stats().ReadBytes - before
	}
	read(10 * reads) // This fills the cache, and shows where the values of each block lie.
	if got := read(reads); got > 2*reads*valueBytes {
		t.Errorf("%d reads of %d bytes took %d from the disk", reads, valueBytes, got)
	}
}

func TestAStoreThatIsRefusedItsArenaSaysSoAndCachesInTheHeap(t *testing.T) {
	var log bytes.Buffer
	options := testOptions(8, 16, 16)
	options.StretchBytes, options.Log = 1<<60, slog.New(slog.NewTextHandler(&log, nil))
	s := openStore(t, vfs.NewMem(), options)
	v := apply(t, s, s.Empty(0, nil, nil), []wire.Write{{Key: numbered(1), Value: []byte("v")}})
	check(t, s.Commit([]store.VersionEdit{{To: v}}))
	if !strings.Contains(log.String(), "stay in the heap") || s.Cache(0).Len() == 0 {
		t.Errorf("it caches %d pages, and logged %q", s.Cache(0).Len(), log.String())
	}
}

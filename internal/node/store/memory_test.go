package store

import (
	"crypto/sha256"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// churn seals batches of inserts, overwrites and a few deletions on a shard that
// is read, and returns each version with what it should hold.
func churn(t *testing.T, s *Store, batches int) (versions []*Version, wants []map[string]string) {
	rng, want := rand.New(rand.NewPCG(1, 1)), map[string]string{}
	v := s.Empty(0, nil, nil)
	for range batches {
		_, err := s.PageAt(v, 0)
		check(t, err)
		var writes []wire.Write
		for range 20 {
			w := wire.Write{Key: numbered(rng.IntN(600)), Delete: rng.IntN(20) == 0}
			if !w.Delete {
				w.Value = binaryValue(rng, 1+rng.IntN(900))
			}
			applyToMap(want, w)
			writes = append(writes, w)
		}
		v = seal(t, s, v, writes)
		tidy(t, s)
		versions, wants = append(versions, v), append(wants, maps.Clone(want))
	}
	return versions, wants
}

// Memory only guesses, and the disk puts a wrong guess right, so no other test
// would notice if every guess were wrong.
func TestOlderVersionsAreReadFromMemory(t *testing.T) {
	s := openStore(t, vfs.NewMem(), testOptions(32, 8, 8))
	versions, wants := churn(t, s, 60)
	for round := range 2 {
		before := s.Stats()
		for i, sealed := range versions {
			if s.keptChain(0, sealed.Seq()) == nil {
				t.Fatalf("step %d is not in memory", sealed.Seq())
			}
			v, err := s.At(0, sealed.Seq())
			check(t, err)
			got := map[string]string{}
			for k := range v.SlotsUsed() {
				p, err := s.PageAt(v, k)
				check(t, err)
				check(t, checkExcerpts(s, v, v.dir.slots[k], p))
				for _, r := range p.Records {
					value, err := s.Value(v, r)
					check(t, err)
					got[string(r.Key)] = string(value)
				}
			}
			if !maps.Equal(got, wants[i]) || !v.Values().Equal(sealed.Values()) {
				t.Fatalf("version %d is wrong", v.Seq())
			}
		}
		if after := s.Stats(); after.PageReads != before.PageReads || after.DiskReads > before.DiskReads+20 {
			t.Errorf("round %d: the counts went from %d pages and %d reads to %d and %d, want no page and few reads",
				round, before.PageReads, before.DiskReads, after.PageReads, after.DiskReads)
		}
	}
}

func TestMemoryStaysInItsBudgetAndIsGivenBack(t *testing.T) {
	for _, memoryBytes := range []int64{64 << 10, 16 << 20} {
		options := testOptions(8, 16, 16)
		options.MemoryBytes = memoryBytes
		s := openStore(t, vfs.NewMem(), options)
		versions, wants := churn(t, s, 60)
		head := versions[len(versions)-1]
		if got, err := contents(s, head); err != nil || !maps.Equal(got, wants[len(wants)-1]) {
			t.Errorf("with %d bytes, the last version is wrong (%v)", memoryBytes, err)
		}
		if got := s.cache.bytes(); s.Stats().PageCacheBytes == 0 || got > memoryBytes {
			t.Errorf("the store takes %d bytes of %d", got, memoryBytes)
		}
		before := s.cache.history.Load()
		s.Prune(0, head.Seq(), nil)
		if got := s.cache.history.Load(); got > before/2 && got > int64((listEdits+2)*wholeBytes(head)) {
			t.Errorf("history takes %d bytes after the window has passed, and took %d", got, before)
		}
		check(t, s.Drop(0))
		if pages, history := s.cache.pages.Load(), s.cache.history.Load(); pages != 0 || history != 0 {
			t.Errorf("a dropped shard has %d bytes of pages and %d of history", pages, history)
		}
	}
}

func TestARecordThatRotsInMemoryIsNotServed(t *testing.T) {
	want := sha256.Sum256([]byte("x"))
	for name, read := range map[string]func(*Store, *Version) (page.Record, error){
		"Excerpt": func(s *Store, v *Version) (page.Record, error) {
			x := look(s, v, numbered(1))
			return x.Cell.Record, x.Err
		},
		"Page": func(s *Store, v *Version) (page.Record, error) {
			_, p, err := s.Page(v, numbered(0))
			if err != nil {
				return page.Record{}, err
			}
			return p.Records[1], nil
		},
	} {
		s := openStore(t, vfs.NewMem(), testOptions(8, 16))
		v := seal(t, s, s.Empty(0, nil, nil), puts(0, 3, []byte("x")))
		s.cache.shard(0).pages[0].entries.Rest().Row().Hash()[0] ^= 1
		if got, err := read(s, v); err != nil || got.ValueHash != want {
			t.Errorf("%s gave the hash %x (%v), want %x", name, got.ValueHash, err, want)
		}
	}
}

func TestASqueezedCacheGivesWayAndGrowsBack(t *testing.T) {
	options := testOptions(8, 16, 16)
	options.MemoryBytes = 96 << 10
	s := openStore(t, vfs.NewMem(), options)
	versions, wants := churn(t, s, 60)
	read := func() int64 {
		if got, err := contents(s, versions[len(versions)-1]); err != nil || !maps.Equal(got, wants[len(wants)-1]) {
			t.Fatalf("the last version is wrong (%v)", err)
		}
		tidy(t, s)
		return s.cache.bytes()
	}
	const some = 8 << 10
	full := read()
	if unmet, got := s.Squeeze(some, 0), read(); unmet != 0 || got > full-some {
		t.Errorf("asked for %d of %d bytes, it lacks %d and keeps %d", some, full, unmet, got)
	}
	unmet, least := s.Squeeze(full, 0), read()
	if unmet < s.cache.fullBytes/3 || least == 0 {
		t.Errorf("asked for all, it lacks %d and keeps %d, want it to keep its third", unmet, least)
	}
	if s.Squeeze(-full, 0); read() <= least {
		t.Error("it did not grow back")
	}
}

func TestAnOldPageIsReadWithoutAllThatWasAppendedSince(t *testing.T) {
	for _, neighbour := range []int{10, 999_999} {
		options := testOptions(32, 16, 16, 16)
		options.MemoryBytes = 1 << 20
		s, value := openStore(t, vfs.NewMem(), options), make([]byte, 100)
		old := seal(t, s, s.Empty(0, nil, nil), append(puts(0, 9, value), puts(neighbour, neighbour+1, value)...))
		for v, n := old, 100; n < 20_000; n += 100 {
			v = seal(t, s, v, puts(n, n+100, value))
			tidy(t, s)
		}
		s.cache.shard(0).empty()
		before := s.Stats().ReadBytes
		p, err := s.PageAt(old, 0)
		check(t, err)
		if got, most := s.Stats().ReadBytes-before, uint64(16<<10); got > most || len(p.Records) != 10 {
			t.Errorf("read %d bytes for %d records, want at most %d for 10", got, len(p.Records), most)
		}
	}
}

func TestASqueezeWithinTheSlackCostsFewerFolds(t *testing.T) {
	options := testOptions(128, 16, 16)
	options.MemoryBytes = 160 << 10
	foldsAfter := func(slackBytes int64) uint64 {
		s := openStore(t, vfs.NewMem(), options)
		s.Squeeze(options.MemoryBytes, slackBytes)
		const records, stride = 5000, 100
		v := seal(t, s, s.Empty(0, nil, nil), puts(0, records, []byte("x")))
		for first := range stride / 2 {
			var scattered []wire.Write
			for i := first; i < records; i += stride {
				scattered = append(scattered, puts(i, i+1, []byte("y"))...)
			}
			v = seal(t, s, v, scattered)
			tidy(t, s)
		}
		return s.Stats().Folds
	}
	if with, without := foldsAfter(2*options.MemoryBytes), foldsAfter(0); with >= without {
		t.Errorf("got %d folds with slack and %d without, want fewer with", with, without)
	}
}

// A commit that waited for folds would hold more memory, in the batches behind it, than they free.
func TestASqueezeHoldsUpNoCommit(t *testing.T) {
	options := testOptions(128, 16, 16)
	options.MemoryBytes = 1 << 20
	s := openStore(t, vfs.NewMem(), options)
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, 6000, []byte("x")))
	s.Squeeze(options.MemoryBytes, 0)
	seal(t, s, v, puts(0, 1, []byte("y")))
	before := s.Stats()
	if before.Folds > 0 || s.Tidiers() < 2 {
		t.Errorf("commits made %d folds and %d tidiers are wanted; want none, and more than one", before.Folds, s.Tidiers())
	}
	if tidy(t, s); s.Stats().PendingMemoryBytes > before.PendingMemoryBytes/2 || s.Tidiers() != 1 {
		t.Errorf("pending rows went from %d bytes to %d", before.PendingMemoryBytes, s.Stats().PendingMemoryBytes)
	}
}

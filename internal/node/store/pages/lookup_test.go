package pages_test

import (
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

func TestUpperNodesSpareNoCheckOfTheCellsThatAProofShows(t *testing.T) {
	const records = 100
	s := openStore(t, vfs.NewMem(), testOptions(2*records, 16, 16))
	var writes []wire.Write
	for i := range records {
		writes = append(writes, wire.Write{Key: numbered(i), Value: []byte{byte(i)}})
	}
	v := seal(t, s, s.Empty(0, nil, nil), writes)
	slot, p, tree, err := s.PageTree(new(store.PageRoom), v, numbered(0))
	check(t, err)
	var upper page.UpperNodes
	upper.Take(tree, v.Values().Get(slot))
	usesUpperNodes := func(i int) bool {
		l := []store.Lookup{{Version: v, Key: p.Records[i].Key, UpperNodes: &upper}}
		defer s.Look(l)()
		if want := p.Cell(i); l[0].Err != nil || l[0].Index != i || l[0].Cell.Hash() != want.Hash() {
			t.Fatalf("cell %d: got %+v", i, l[0])
		}
		return l[0].UpperNodes != nil
	}
	for i := range records {
		if !usesUpperNodes(i) {
			t.Errorf("cell %d was found without the upper nodes", i)
		}
	}
	cached := s.Cache(0).Entries(slot)
	cached.Rest().Leaf()[20] ^= 1
	if usesUpperNodes(0) {
		t.Error("a path was made from a damaged leaf")
	}
}

func TestAHastyLookupWaitsForNoJob(t *testing.T) {
	s := openStore(t, vfs.NewMem(), testOptions(8, 16, 16))
	v, _, err := s.Apply(s.Empty(0, nil, nil), 1, []wire.Write{{Key: numbered(0), Value: []byte("value")}})
	check(t, err)
	ask := func() store.Lookup {
		l := []store.Lookup{{Version: v, Key: numbered(0), NoDisk: true}}
		s.Look(l)()
		return l[0]
	}
	defer s.CachedValues().Lock()()
	if l := ask(); l.Err != nil || string(l.Value) != "value" {
		t.Errorf("while a commit has the cached values: got %q, %v", l.Value, l.Err)
	}
	s.Cache(0).Locker().Lock()
	defer s.Cache(0).Locker().Unlock()
	if l := ask(); !errors.Is(l.Err, store.ErrOnDisk) {
		t.Errorf("while a job has the pages: got %v, want %v", l.Err, store.ErrOnDisk)
	}
}

// No key tells what a page's outer fences are, so knowing every leaf must not vouch for them.
func TestALookGivesNoCellThatHasRottedInMemory(t *testing.T) {
	for name, rot := range map[string]func(s *store.Store, v *store.Version){
		"the lower fence": func(_ *store.Store, v *store.Version) { f := v.Dir().Fence(1); f[len(f)-1]-- },
		"the upper fence": func(_ *store.Store, v *store.Version) { f := v.Dir().Fence(2); f[len(f)-1]++ },
		"the values' hashes": func(s *store.Store, v *store.Version) {
			for e := s.Cache(0).Entries(v.Dir().Slot(1)); len(e) > 0; e = e.Rest() {
				e.Row().Hash()[0] ^= 1
			}
		},
	} {
		for _, withUpper := range []bool{false, true} {
			s := openStore(t, vfs.NewMem(), testOptions(16, 16))
			v := seal(t, s, s.Empty(0, nil, nil), puts(0, 60, []byte("value")))
			slot, p, tree, err := s.PageTree(new(store.PageRoom), v, v.Dir().Fence(1))
			check(t, err)
			lookups, leaves := make([]store.Lookup, len(p.Records)), make([]page.Hash, len(p.Records))
			for i, r := range p.Records {
				if lookups[i], leaves[i] = (store.Lookup{Version: v, Key: r.Key}), tree.Subtree(i, i+1); withUpper {
					lookups[i].UpperNodes = new(page.UpperNodes)
					lookups[i].UpperNodes.Take(tree, v.Values().Get(slot))
				}
			}
			rot(s, v)
			done := s.Look(lookups)
			for i, l := range lookups {
				if l.Err == nil && l.Cell.Hash() != leaves[i] {
					t.Errorf("with rot in %s, and upper nodes: %v, cell %d is given as %+v", name, withUpper, i, l.Cell)
				}
			}
			done()
		}
	}
}

func TestARecordThatRotsInMemoryIsNotServed(t *testing.T) {
	want := sha256.Sum256([]byte("x"))
	for name, read := range map[string]func(*store.Store, *store.Version) (page.Record, error){
		"Excerpt": func(s *store.Store, v *store.Version) (page.Record, error) {
			x := look(s, v, numbered(1))
			return x.Cell.Record, x.Err
		},
		"Page": func(s *store.Store, v *store.Version) (page.Record, error) {
			_, p, err := s.Page(v, numbered(0))
			if err != nil {
				return page.Record{}, err
			}
			return p.Records[1], nil
		},
	} {
		s := openStore(t, vfs.NewMem(), testOptions(8, 16))
		v := seal(t, s, s.Empty(0, nil, nil), puts(0, 3, []byte("x")))
		s.Cache(0).Entries(0).Rest().Row().Hash()[0] ^= 1
		if got, err := read(s, v); err != nil || got.ValueHash != want {
			t.Errorf("%s gave the hash %x (%v), want %x", name, got.ValueHash, err, want)
		}
	}
}

// BenchmarkLooksBesideApply has three readers and a job with a thread of its own share one shard.
func BenchmarkLooksBesideApply(b *testing.B) {
	const records, batch = 200_000, 5000
	options := testOptions(128, 16, 16, 16)
	options.MemoryBytes = 1 << 30
	s, seq := openStore(b, vfs.NewMem(), options), uint64(0)
	apply := func(v *store.Version, count int, number func(int) int) *store.Version {
		writes := make([]wire.Write, count)
		for i := range writes {
			writes[i] = wire.Write{Key: numbered(number(i)), Value: []byte{byte(seq)}}
		}
		seq++
		v, _, err := s.Apply(v, seq, writes)
		check(b, err)
		return v
	}
	var newest atomic.Pointer[store.Version]
	newest.Store(apply(s.Empty(0, nil, nil), records, func(i int) int { return 2 * i }))
	var looks atomic.Int64
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for v := newest.Load(); v != nil; v = newest.Load() {
				s.Look([]store.Lookup{{Version: v, Key: numbered(2*rand.N(records) + 1)}})()
				looks.Add(1)
			}
		})
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for b.Loop() {
		newest.Store(apply(newest.Load(), batch, func(i int) int { return 2 * (i*records/batch + int(seq)%(records/batch)) }))
	}
	newest.Store(nil)
	readers.Wait()
	b.ReportMetric(float64(looks.Load())/b.Elapsed().Seconds(), "looks/s")
}

func TestAnOldPageThatHasOnlyGainedIsNotRead(t *testing.T) {
	s := openStore(t, vfs.NewMem(), testOptions(4, 8, 16, 16))
	old := seal(t, s, s.Empty(0, nil, nil), puts(0, 2000, []byte("x")))
	seal(t, s, old, append(puts(900, 901, []byte("y")), wire.Write{Key: append(numbered(30), 0), Value: []byte("y")}))
	for number, wantRead := range map[int]bool{30: false, 500: false, 900: true} {
		part, err := s.Around(0, old.Seq(), numbered(number))
		check(t, err)
		if !part.Bare() {
			t.Fatal("the version is not bare")
		}
		if l := look(s, part, numbered(number)); l.Err != nil || string(l.Value) != "x" || l.PageRead != wantRead {
			t.Errorf("key %d is %q (%v), and its page was read: %v, want %v", number, l.Value, l.Err, l.PageRead, wantRead)
		}
	}
}

// A hedged read now and then reaches every backup.
func TestAStrayReadKeepsLittleHistory(t *testing.T) {
	const batches, writes = 50, 40
	s := openStore(t, vfs.NewMem(), testOptions(32, 8, 8))
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, writes, []byte("first")))
	check(t, look(s, v, numbered(1)).Err)
	var values [][]byte
	for i := range batches {
		values = append(values, numbered(i))
		v = seal(t, s, v, puts(0, writes, values[i]))
	}
	s.Prune(0, 1, nil)
	if cached := s.CachedValues().MayHave(new(sha256.Sum256(values[batches-1]))); cached || s.Budget().History.Load() > 0 {
		t.Errorf("long after one read, history takes %d bytes, and new values are cached: %v", s.Budget().History.Load(), cached)
	}
}

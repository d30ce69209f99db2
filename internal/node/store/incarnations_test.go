package store_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

var (
	sagaSeeds = flag.Uint64("seeds", 1500, "how many seeds TestEveryVersionOutlastsStartsThatCannotReadSomeFiles runs")
	firstSeed = flag.Uint64("seed", 0, "the first seed")
)

// A sealedBatch is a version of the source, and the writes or the split that made it.
type sealedBatch struct {
	to, half *store.Version
	writes   []wire.Write
}

// A saga takes a store through starts that cannot read some files, as a node would.
type saga struct {
	*testing.T
	rng       *rand.Rand
	disk      *ailingDisk
	source, s *store.Store
	sealed    [][]sealedBatch // by shard
	// serving has the versions that this start has found or made whole.
	serving map[uint32]*store.Version
	// owed has every batch that the store has served and not let go, and owedAside the same for each folder set aside.
	owed      map[uint32][]uint64
	owedAside []map[uint32][]uint64
}

func (g *saga) newest(shard uint32) *store.Version { return g.sealed[shard][len(g.sealed[shard])-1].to }

func (g *saga) serve(how string, v *store.Version) {
	g.Logf("%s shard %d at batch %d in incarnation %x", how, v.Shard(), v.Seq(), g.s.Set(v.Shard()).ID)
	g.serving[v.Shard()], g.owed[v.Shard()] = v, append(g.owed[v.Shard()], v.Seq())
}

func (g *saga) holds(s *store.Store, owed map[uint32][]uint64) {
	for shard, seqs := range owed {
		for _, seq := range seqs {
			if err := s.Check(shard, seq); err != nil {
				g.Fatalf("shard %d has lost batch %d: %v", shard, seq, err)
			}
		}
	}
}

func (g *saga) start(hidden []string) {
	g.Logf("start without %v", hidden)
	g.disk.fail(syscall.EIO, hidden...)
	salt := g.rng.Int64() // Half the time, half the blocks of those files can be read.
	g.disk.spared = func(at int64) bool { return salt%2 == 0 && at > 0 && salt>>(1+at/4096%60)&1 == 0 }
	if g.s, g.serving = g.disk.open(g.T), map[uint32]*store.Version{}; len(g.s.Asides()) > len(g.owedAside) {
		g.owedAside, g.owed = append(g.owedAside, g.owed), map[uint32][]uint64{}
	}
	g.holds(g.s, g.owed)
	for _, shard := range g.s.Shards() {
		// The WAL is replayed before the pages are checked.
		if v, _, err := g.s.Head(shard); err == nil && len(hidden) > 0 && g.rng.IntN(2) == 0 {
			g.Log("replayed:", g.replay(v, func(*store.Version) {}))
		}
		if v, _, err := g.s.Load(shard); err == nil {
			g.serve("loaded", v)
		} else if g.Log(err); !errors.Is(err, store.ErrDamaged) {
			g.FailNow()
		}
	}
	for i := 0; i < len(g.owedAside) && len(hidden) == 0; i++ {
		g.holds(aside(g.T, g.s, i+1), g.owedAside[i])
	}
}

func (g *saga) someFiles() (paths []string) {
	for _, suffix := range []string{store.EditsSuffix, rows.LogSuffix, rows.TableSuffix} {
		thirds := g.rng.IntN(4)
		paths = append(paths, slices.DeleteFunc(filesOf(g, g.disk, suffix), func(string) bool { return g.rng.IntN(3) >= thirds })...)
	}
	return paths
}

func (g *saga) write(shard uint32) {
	v, first, gone := g.newest(shard), g.rng.IntN(60), g.rng.IntN(80)
	lo, hi := v.Range()
	writes := append(puts(first, first+g.rng.IntN(1+g.rng.IntN(60)), fmt.Append(nil, v.Seq())), puts(gone, gone+5, nil)...)
	empty := g.rng.IntN(4) == 0
	writes = slices.DeleteFunc(writes, func(w wire.Write) bool { return empty || !page.Within(w.Key, lo, hi) })
	g.sealed[shard] = append(g.sealed[shard], sealedBatch{to: apply(g, g.source, v, writes), writes: writes})
}

func (g *saga) split(shard uint32) {
	v := g.newest(shard)
	if at := g.source.SplitKey(v); at != nil && len(g.sealed) < 3 {
		left, right, err := g.source.Split(v, v.Seq()+1, at, uint32(len(g.sealed)))
		check(g, err)
		g.sealed[shard] = append(g.sealed[shard], sealedBatch{to: left, half: right})
		g.sealed = append(g.sealed, []sealedBatch{{to: right}})
	}
}

// replay applies the batches that follow v, and commits some of them.
func (g *saga) replay(v *store.Version, committed func(*store.Version)) (err error) {
	for _, b := range g.sealed[v.Shard()] {
		var half *store.Version
		if b.to.Seq() <= v.Seq() {
			continue
		} else if b.half != nil {
			v, half, err = g.s.Split(v, b.to.Seq(), b.half.Dir().Fence(0), b.half.Shard())
		} else if v, _, err = g.s.Apply(v, b.to.Seq(), b.writes); err == nil && g.rng.IntN(3) == 0 {
			continue
		}
		if err != nil {
			return err
		}
		edits := []store.VersionEdit{{To: v, Epoch: v.Seq()}}
		if half != nil && !slices.Contains(g.s.Shards(), half.Shard()) {
			edits = append(edits, store.VersionEdit{To: half, Epoch: v.Seq()})
		}
		if err := g.s.Commit(edits); err != nil {
			return err
		}
		for _, st := range edits {
			committed(st.To)
		}
	}
	return nil
}

func (g *saga) follow(shard uint32) {
	if v := g.serving[shard]; v != nil {
		check(g, g.replay(v, func(v *store.Version) { g.serve("committed", v) }))
	}
}

func (g *saga) repair(shard uint32) {
	repairTo(g.T, g.s, g.source, g.newest(shard))
	g.serve("repaired", g.s.Newest(shard))
}

func (g *saga) act() {
	shard := uint32(g.rng.IntN(len(g.sealed)))
	switch n := g.rng.IntN(20); {
	case n < 7:
		for range 1 + g.rng.IntN(3) {
			g.write(shard)
		}
		g.follow(shard)
	case n < 8:
		g.split(shard)
		g.follow(shard)
	case n < 13:
		g.repair(shard)
	case n < 14:
		_, err := copyRows(g.s, g.s.Rebuild, g.source, g.newest(shard))
		check(g, err)
		g.Logf("left a repair of shard %d to batch %d", shard, g.newest(shard).Seq())
	case n < 16:
		g.Logf("drop shard %d", shard)
		check(g, g.s.Drop(shard))
		delete(g.serving, shard)
		delete(g.owed, shard)
	case n < 17:
		for _, shard := range g.s.Shards() {
			g.repair(shard)
		}
		tidy(g, g.s)
	default:
		if v := g.serving[shard]; v != nil {
			g.s.Prune(shard, v.Seq(), nil)
			g.owed[shard] = []uint64{v.Seq()}
		}
		g.Log("tidy")
		tidy(g, g.s)
	}
}

func TestEveryVersionOutlastsStartsThatCannotReadSomeFiles(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*sagaSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := &saga{T: t, rng: rand.New(rand.NewPCG(seed, 0)), disk: newAilingDisk(vfs.NewMem()), owed: map[uint32][]uint64{}}
			g.source = openStore(t, vfs.NewMem(), smallFiles())
			g.sealed = [][]sealedBatch{{{to: g.source.Empty(0, nil, nil)}}}
			g.write(0)
			g.start(nil)
			for range 4 {
				for range 1 + g.rng.IntN(5) {
					for range g.rng.IntN(10) {
						g.act()
					}
					g.start(g.someFiles())
				}
				for range g.rng.IntN(6) {
					g.act()
				}
				g.start(nil)
			}
		})
	}
}

func TestEditsThatBypassUnreadOnesAreAllKept(t *testing.T) {
	d := newAilingDisk(vfs.NewMem())
	s := d.open(t)
	seal(t, s, s.Empty(0, nil, nil), puts(0, 200, []byte("first")))
	for _, seqs := range [][]uint64{{2, 3, 6}, {2, 4, 5, 7}} {
		d.fail(syscall.EIO, filesOf(t, d, store.EditsSuffix)[1:]...)
		s = d.open(t)
		v, _, err := s.Load(0)
		check(t, err)
		for seq := uint64(2); seq <= 7; seq++ {
			if v = apply(t, s, v, puts(int(seq)*20, int(seq)*20+1, []byte("later"))); slices.Contains(seqs, seq) {
				check(t, s.Commit([]store.VersionEdit{{To: v, Epoch: seq}}))
			}
		}
	}
	d.bad = nil
	s = d.open(t)
	old := aside(t, s, 1)
	check(t, errors.Join(old.Check(0, 3), old.Check(0, 6)))
	for _, seq := range []uint64{1, 2, 4, 5, 7} {
		s.Prune(0, seq, nil)
		check(t, s.Check(0, seq))
	}
}

func TestUnreadEditsGoWithTheirFolder(t *testing.T) {
	d := newAilingDisk(vfs.NewMem())
	s := d.open(t)
	seal(t, s, s.Empty(0, nil, nil), nil)
	d.fail(syscall.EIO, store.EditsSuffix)
	check(t, d.open(t).Asides()[0].Delete())
	clear(d.copies)
	s = openStore(t, d, smallFiles())
	if left, err := d.List("store/" + store.AsideDir); err != nil || len(left)+len(s.Asides()) > 0 {
		t.Errorf("%v have stayed (%v)", left, err)
	}
}

// The shard has left and come back. A start cannot read that, and repairs the incarnation that had ended.
func TestAPinOutlastsAnIncarnationThatWasResumedBesideIt(t *testing.T) {
	d, source := newAilingDisk(vfs.NewMem()), openStore(t, vfs.NewMem(), smallFiles())
	first := seal(t, source, source.Empty(0, nil, nil), puts(0, 20, []byte("first")))
	pinned := seal(t, source, first, puts(0, 20, []byte("pinned")))
	newest := seal(t, source, pinned, puts(0, 20, []byte("newest")))
	repairTo(t, d.open(t), source, first)
	earlier, s := filesOf(t, d, ""), d.open(t)
	check(t, s.Drop(0))
	repairTo(t, s, source, pinned)
	repairTo(t, s, source, newest)
	d.fail(syscall.EIO, slices.DeleteFunc(filesOf(t, d, ""), func(path string) bool { return slices.Contains(earlier, path) })...)
	if s = d.open(t); !s.Has(0, first.Seq()) {
		t.Fatal("the start has not gone on with the first incarnation")
	}
	repairTo(t, s, source, newest)
	d.bad = nil
	recall(t, d.open(t), 0, pinned.Seq(), newest.Seq())
}

func TestAPinOutlastsAnIncarnationThatBeganBesideIt(t *testing.T) {
	d, source := newAilingDisk(vfs.NewMem()), openStore(t, vfs.NewMem(), smallFiles())
	s, pinned := d.open(t), puts(0, 20, []byte("pinned"))
	seal(t, s, s.Empty(0, nil, nil), pinned)
	d.fail(syscall.EIO, filesOf(t, d, "")...)
	repairTo(t, d.open(t), source, seal(t, source, seal(t, source, source.Empty(0, nil, nil), pinned), puts(0, 20, []byte("later"))))
	d.bad = nil
	s = d.open(t)
	s.Pin(0, []uint64{1})
	check(t, s.Check(0, 2))
	recall(t, s, 0, 1, 2)
}

func TestAnIdleCopyOnAFullDiskOutlastsAnUnreadDrop(t *testing.T) {
	for _, full := range []bool{false, true} {
		small, source := newSmallDisk(1<<30), openStore(t, vfs.NewMem(), smallFiles())
		d, v := newAilingDisk(small), seal(t, source, source.Empty(0, nil, nil), puts(0, 5, []byte("idle")))
		s := d.open(t)
		repairTo(t, s, source, v)
		seal(t, s, s.Empty(1, nil, nil), puts(0, 1, []byte("keeps the log")))
		check(t, d.open(t).Drop(0))
		d.fail(syscall.EIO, slices.Max(filesOf(t, d, store.EditsSuffix)))
		if full {
			small.sizeBytes.Store(0)
		}
		s = d.open(t)
		_, _, err := s.Load(0)
		check(t, err)
		d.bad = nil
		_, _, err = d.open(t).Load(0)
		check(t, err)
	}
}

func TestBatchesReplayedBelowAnUnreadRepairDoNotShowInIt(t *testing.T) {
	for _, replayed := range []bool{false, true} {
		d, source := newAilingDisk(vfs.NewMem()), openStore(t, vfs.NewMem(), smallFiles())
		v, passing := seal(t, source, source.Empty(0, nil, nil), puts(0, 5, []byte("first"))), puts(5, 6, []byte("passing"))
		repairTo(t, d.open(t), source, v)
		repairTo(t, d.open(t), source, seal(t, source, seal(t, source, v, passing), puts(5, 6, nil)))
		d.fail(syscall.EIO, slices.Max(filesOf(t, d, store.EditsSuffix)))
		s := d.open(t)
		v, _, err := s.Load(0)
		if check(t, err); replayed {
			seal(t, s, v, passing)
		}
		d.bad = nil
		if s = d.open(t); replayed {
			check(t, s.Check(0, 2))
		}
		recall(t, s, 0, 1, 3)
	}
}

func TestBatchesReplayedPastAnUnreadRepairStayWhole(t *testing.T) {
	for _, rowsUnread := range []bool{false, true} {
		d, source := newAilingDisk(vfs.NewMem()), openStore(t, vfs.NewMem(), smallFiles())
		first, later := seal(t, source, source.Empty(0, nil, nil), puts(0, 60, []byte("first"))), puts(60, 61, []byte("later"))
		second := seal(t, source, first, later)
		s := d.open(t)
		seal(t, s, s.Empty(0, nil, nil), puts(0, 60, []byte("first")))
		earlier := filesOf(t, d, rows.LogSuffix)
		d.fail(syscall.EIO, earlier...)
		repairTo(t, d.open(t), source, second)
		logs := slices.Sorted(slices.Values(filesOf(t, d, rows.LogSuffix)))
		hidden := []string{slices.Max(filesOf(t, d, store.EditsSuffix))}
		if rowsUnread {
			hidden = append(hidden, logs[len(earlier):len(logs)-1]...)
		}
		d.fail(syscall.EIO, hidden...)
		s = d.open(t)
		d.bad = nil
		recall(t, s, 0, 1)
		seal(t, s, s.Newest(0), later)
		check(t, errors.Join(s.Check(0, 2), d.open(t).Check(0, 2)))
	}
}

// The later incarnation has lost its rows, so it must not win just because no Drop has named it.
func TestOfTwoIncarnationsAtOneBatchTheOneRepairedLastIsKept(t *testing.T) {
	d, source := newAilingDisk(vfs.NewMem()), openStore(t, vfs.NewMem(), smallFiles())
	first := apply(t, source, source.Empty(0, nil, nil), puts(0, 10, []byte("first")))
	second := apply(t, source, first, puts(5, 15, []byte("second")))
	repairTo(t, d.open(t), source, first)
	earlier := slices.Concat(filesOf(t, d, rows.LogSuffix), filesOf(t, d, rows.TableSuffix))
	s := d.open(t)
	check(t, s.Drop(0))
	repairTo(t, s, source, second)
	for _, path := range slices.Concat(filesOf(t, d, rows.LogSuffix), filesOf(t, d, rows.TableSuffix)) {
		if !slices.Contains(earlier, path) {
			check(t, d.Remove(path))
		}
	}
	d.fail(syscall.EIO, filesOf(t, d, store.EditsSuffix)[1:]...)
	repairTo(t, d.open(t), source, second)
	d.bad = nil
	check(t, d.open(t).Check(0, second.Seq()))
}

package store_test

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// backfill has the follower store any earlier cut, with writes, prunes and compactions in between.
func (m *model) backfill(t *rapid.T) {
	shard := m.anyShard(t)
	c := m.cuts[shard][rapid.IntRange(0, len(m.cuts[shard])-1).Draw(t, "cut")]
	lo, hi := c.version.Range()
	v, err := m.follower.Describe(shard, c.version.Seq(), lo, hi, c.version.PageList())
	ok(t, err)
	r, err := m.follower.Backfill(v)
	if err != nil {
		t.Skip() // It is no earlier cut, or one inside a version edit.
	}
	m.wanted[shard] = append(m.wanted[shard], v.Seq())
	m.follower.Pin(shard, m.wanted[shard])
	for _, later := range m.cuts[shard][slices.Index(m.cuts[shard], c)+1:] {
		if m.follower.Has(shard, later.version.Seq()) {
			break
		}
		m.overlaid[later] = cmp.Or(m.overlaid[later], m.starts)
	}
	pages, err := r.Differing()
	ok(t, err)
	for _, i := range pages {
		switch rapid.IntRange(0, 30).Draw(t, "meanwhile") {
		case 30:
			return
		case 29, 28, 27:
			m.prune(t)
			m.tidy(t)
		}
		p, err := m.leader.PageAt(c.version, int(i))
		ok(t, err)
		missing, err := r.SetPages([]uint32{i}, [][]page.Record{p.Records})
		ok(t, err)
		var values [][]byte
		for _, record := range missing {
			values = append(values, []byte(c.records[string(record.Key)]))
		}
		ok(t, r.PutValues(missing, values))
	}
	v, err = r.Finish(c.epoch, metaOf(c), nil)
	if ok(t, err); v.Totals() != c.version.Totals() {
		t.Fatalf("the backfill counts %v, want %v", v.Totals(), c.version.Totals())
	}
	if m.inserted[c] = true; m.disk.crashed == nil {
		m.filled[shard] = append(m.filled[shard], c)
	}
}

func (m *model) verifyFilled(t *rapid.T) {
	for shard, cuts := range m.filled {
		for _, c := range cuts {
			v, err := m.follower.At(shard, c.version.Seq())
			ok(t, err)
			agree(t, m.follower, v, c)
			ok(t, m.follower.Check(shard, v.Seq())) // Cached pages must not hide what the disk lacks.
		}
	}
}

// A replica that missed the notices of the epochs 2 to 5 dates their batches by the cut of epoch 6.
func TestAPinKeepsAnEditThatIsDatedLate(t *testing.T) {
	for name, want := range map[string][]uint64{"by its epoch": {1, 2, 3, 4, 5}, "by its batch": {3}} {
		s := openStore(t, vfs.NewMem(), testOptions(4, 32))
		v := s.Empty(0, nil, nil)
		for i, epoch := range []uint64{1, 6, 6, 6, 6, 6, 7, 8} {
			v = apply(t, s, v, puts(0, 8, []byte{byte(i)}))
			check(t, s.Commit([]store.VersionEdit{{To: v, Epoch: epoch}}))
		}
		if name == "by its epoch" {
			s.Prune(0, 8, []uint64{3})
		} else {
			s.Pin(0, []uint64{3})
			s.Prune(0, 8, nil)
		}
		tidy(t, s)
		got := slices.DeleteFunc([]uint64{1, 2, 3, 4, 5, 6, 7}, func(seq uint64) bool { return s.Check(0, seq) != nil })
		if !slices.Equal(got, want) {
			t.Errorf("pinned %s, the store keeps the batches %v, want %v", name, got, want)
		}
	}
}

// The store skips batch 2, whose every change batch 3 undoes, so it has no row of either.
func TestABackfillDoesNotShowInLaterVersions(t *testing.T) {
	options := testOptions(4, 32)
	peer, s := openStore(t, vfs.NewMem(), options), openStore(t, vfs.NewMem(), options)
	del := func(i int) wire.Write { return wire.Write{Key: numbered(i), Delete: true} }
	first := seal(t, peer, peer.Empty(0, nil, nil), puts(0, 8, []byte("usual")))
	second := seal(t, peer, first, slices.Concat(puts(0, 2, []byte("changed")), []wire.Write{del(5)}, puts(8, 9, []byte("added"))))
	third := seal(t, peer, second, append(puts(0, 8, []byte("usual")), del(8)))
	repairTo(t, s, peer, first)
	repairTo(t, s, peer, third)
	check(t, copyVersion(s, s.Backfill, peer, second))
	for seq := range uint64(3) {
		if err := s.Check(0, seq+1); err != nil {
			t.Errorf("a backfill has changed a version: %v", err)
		}
	}
}

// The store skips batch 2. The key's row is in an overflow file that ends with batch 4's deletion, which has gone as garbage.
func TestABackfillDoesNotRevivePastAnOverflowFile(t *testing.T) {
	fs, options, large := vfs.NewMem(), smallFiles(), bytes.Repeat([]byte("large"), 2000)
	peer, s := openStore(t, vfs.NewMem(), options), openStore(t, fs, options)
	own, versions := s.Empty(0, nil, nil), []*store.Version{peer.Empty(0, nil, nil)}
	write := func(writes []wire.Write) {
		own, versions = seal(t, s, own, writes), append(versions, seal(t, peer, versions[len(versions)-1], writes))
	}
	compaction := func(key int, pins ...uint64) {
		for range 4 {
			write(puts(key, key+1, large[len(versions):]))
		}
		s.Pin(0, pins)
		s.Prune(0, own.Seq(), nil)
		tidy(t, s)
	}
	write(puts(0, 1, large))
	versions = append(versions, seal(t, peer, versions[1], puts(0, 1, []byte("changed"))))
	versions = append(versions, seal(t, peer, versions[2], puts(0, 1, large)))
	repairTo(t, s, peer, versions[3])
	own = s.Newest(0)
	write([]wire.Write{{Key: numbered(0), Delete: true}})
	write(puts(2, 3, []byte("b")))
	compaction(1, 3, 4)
	compaction(0, 3)
	s = openStore(t, fs, options)
	s.Pin(0, []uint64{3, 5})
	check(t, copyVersion(s, s.Backfill, peer, versions[5]))
	s.Pin(0, []uint64{2, 3, 5})
	check(t, copyVersion(s, s.Backfill, peer, versions[2]))
	for _, seq := range []uint64{2, 3, 5} {
		check(t, s.Check(0, seq))
	}
}

// Three pins need one large value, which the first of them wrote.
func TestEveryPinIsMendedBesideADamagedOverflow(t *testing.T) {
	for name, at := range map[string]int{"in its row": 0, "in its value": 4096} {
		fs, options, large := vfs.NewMem(), smallFiles(), bytes.Repeat([]byte("large"), 2000)
		peer, s, pins := openStore(t, vfs.NewMem(), options), openStore(t, fs, options), []uint64{1, 2, 3}
		own, versions := s.Empty(0, nil, nil), []*store.Version{peer.Empty(0, nil, nil)}
		for i, writes := range [][]wire.Write{puts(0, 1, large), puts(1, 2, []byte("a")), puts(2, 3, []byte("b")), puts(0, 1, large[1:])} {
			own, versions = seal(t, s, own, writes), append(versions, seal(t, peer, versions[i], writes))
		}
		compaction := func() {
			own = seal(t, s, seal(t, s, own, puts(0, 1, large[2:])), puts(0, 1, large[3:]))
			s.Pin(0, pins)
			s.Prune(0, own.Seq(), nil)
			tidy(t, s)
		}
		compaction()
		for _, path := range filesOf(t, fs, rows.OverflowSuffix) {
			editFile(t, fs, path, func(data []byte) []byte { clear(data[at:][:512]); return data })
		}
		s = openStore(t, fs, options)
		if compaction(); s.Check(0, 1) == nil {
			t.Fatalf("%s: the damage has missed the pins", name)
		}
		for _, seq := range slices.Backward(pins) {
			check(t, copyVersion(s, s.Backfill, peer, versions[seq]))
		}
		compaction()
		for _, seq := range pins {
			if err := s.Check(0, seq); err != nil {
				t.Errorf("with damage %s: %v", name, err)
			}
		}
	}
}

// latePins returns a store that has the newest of three versions, which share all but two records, and has pinned the others.
func latePins(t *testing.T, fs vfs.FS) (s, peer *store.Store, versions []*store.Version) {
	options := testOptions(16, 16, 16)
	options.MemoryBytes = 256 << 10
	s, peer = openStore(t, fs, options), openStore(t, vfs.NewMem(), options)
	v := peer.Empty(0, nil, nil)
	for _, writes := range [][]wire.Write{puts(0, 600, bytes.Repeat([]byte("shared"), 500)), puts(0, 1, nil), puts(1, 2, []byte("new"))} {
		v = seal(t, peer, v, writes)
		versions = append(versions, v)
	}
	repairTo(t, s, peer, v)
	s.Pin(0, []uint64{1, 2})
	s.Prune(0, 3, nil)
	tidy(t, s)
	return s, peer, versions
}

func TestAPinThatIsCopiedLateSharesItsRecords(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		disk := newSmallDisk(1 << 30)
		s, peer, versions := latePins(t, disk)
		before := s.Stats().TableBytes
		disk.sizeBytes.Store(before * 3 / 2)
		for _, i := range order {
			check(t, copyVersion(s, s.Backfill, peer, versions[i]))
		}
		s.Prune(0, 3, nil)
		if tidy(t, s); s.Stats().DiskBytes > before*5/4 {
			t.Errorf("the pins took the store from %d bytes to %d", before, s.Stats().DiskBytes)
		}
		for _, v := range versions {
			check(t, s.Check(0, v.Seq()))
		}
	}
}

func TestADamagedCopyOfAPinDoesNotReplaceTheNewestRecords(t *testing.T) {
	fs := vfs.NewMem()
	s, peer, versions := latePins(t, fs)
	check(t, copyVersion(s, s.Backfill, peer, versions[0]))
	for _, path := range filesOf(t, fs, rows.LogSuffix) {
		editFile(t, fs, path, func(data []byte) []byte { return bytes.ReplaceAll(data, []byte("shared"), []byte("rotten")) })
	}
	s = openStore(t, fs, smallFiles())
	s.Pin(0, []uint64{1})
	if tidy(t, s); s.Check(0, 1) == nil || s.Stats().Compactions == 0 {
		t.Fatal("no damage was compacted")
	}
	check(t, s.Check(0, 3))
}

// A value changed in batch 2 and changed back. The row of batch 2 comes when a compaction has read the other two.
func TestACompactionMergesNoRowsAroundABackfill(t *testing.T) {
	var meanwhile func()
	peer, usual := openStore(t, vfs.NewMem(), smallFiles()), make([]byte, 1500)
	s := openStore(t, beforeTables(&meanwhile), smallFiles())
	first := seal(t, peer, peer.Empty(0, nil, nil), puts(0, 1, usual))
	second := seal(t, peer, first, puts(0, 1, []byte("changed")))
	repairTo(t, s, peer, seal(t, peer, second, puts(0, 1, usual)))
	s.Pin(0, []uint64{1, 2})
	check(t, copyVersion(s, s.Backfill, peer, first))
	to, err := s.Describe(0, 2, nil, nil, second.PageList())
	check(t, err)
	r, err := s.Backfill(to)
	check(t, err)
	p, err := peer.PageAt(second, 0)
	check(t, err)
	meanwhile = func() { check(t, r.PutValues(p.Records, [][]byte{[]byte("changed")})) }
	s.Prune(0, 3, nil)
	if tidy(t, s); meanwhile != nil {
		t.Fatal("nothing was compacted")
	}
	check(t, s.Check(0, 3))
}

// A repair to batch 3 was cut short, and left a row that repeats the pin's. When a compaction has read
// the two, one repair brings batch 2, and the next finds that it need not store that row again.
func TestACompactionKeepsARepeatThatIsAheadOfTheLastEdit(t *testing.T) {
	var meanwhile func()
	peer, usual := openStore(t, vfs.NewMem(), smallFiles()), make([]byte, 1500)
	s := openStore(t, beforeTables(&meanwhile), smallFiles())
	first := seal(t, peer, peer.Empty(0, nil, nil), puts(0, 1, usual))
	second := seal(t, peer, first, puts(0, 1, []byte("changed")))
	third := seal(t, peer, second, puts(0, 1, usual))
	seal(t, s, s.Empty(0, nil, nil), puts(0, 1, usual))
	s.Pin(0, []uint64{1})
	to, err := s.Describe(0, 3, nil, nil, third.PageList())
	check(t, err)
	r, err := s.Rebuild(to)
	check(t, err)
	p, err := peer.PageAt(third, 0)
	check(t, err)
	check(t, r.PutPages([]uint32{0}, [][]store.Change{{{Key: p.Records[0].Key, Value: usual}}}))
	meanwhile = func() {
		check(t, copyVersion(s, s.Rebuild, peer, second))
		check(t, copyVersion(s, s.Rebuild, peer, third))
	}
	s.Prune(0, 1, nil)
	if tidy(t, s); meanwhile != nil {
		t.Fatal("nothing was compacted")
	}
	check(t, s.Check(0, 3))
}

// beforeTables returns a disk that calls and clears *meanwhile when a table is next written.
func beforeTables(meanwhile *func()) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if f := *meanwhile; f != nil && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, rows.TableSuffix) {
			*meanwhile = nil
			f()
		}
		return nil
	}))
}

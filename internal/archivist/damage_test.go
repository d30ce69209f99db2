package archivist

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file tests that damage is reported and kept, and is mended whenever the copies together have the data.

// noise returns a value that does not compress, so that it can be found in a file.
func noise(seed any, size int) string {
	var value []byte
	for len(value) < size {
		value = append(value, new(sha256.Sum256(fmt.Append(nil, seed, "/", len(value))))[:]...)
	}
	return string(value[:size])
}

// flipIn flips a bit of the noise of a seed, if a file has it.
func flipIn(seed any) func([]byte) []byte {
	return func(data []byte) []byte {
		if at := bytes.Index(data, []byte(noise(seed, 32)[8:24])); at >= 0 {
			data[at] ^= 1
		}
		return data
	}
}

// kill leaves m's volumes open, as a crash does. Its disk must be a crashable one.
func (m *member) kill() {
	left := m.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	m.halt()
	m.fs = left
}

func (w *world) joinKillable() *member {
	m := w.join(wire.KeyRange{})
	m.fs = vfs.NewCrashableMem()
	return m.start()
}

// sealNoise writes the noise of the next epoch's number, under a key of its own in the first shard.
func (w *world) sealNoise(size int) {
	w.seal(readstest.Put(fmt.Sprintf("a%03d", w.epoch()+1), noise(w.epoch()+1, size)))
}

// sealUntil seals idle epochs, each once m has reported the last.
func (m *member) sealUntil(what string, holds func(r *wire.ArchiveInfo) bool) {
	m.world.tb.Helper()
	first := m.world.epoch() + 1
	m.world.eventually(fmt.Sprint(m.id, " ", what), func() bool {
		r := m.reported()
		if m.world.epoch() < first || r.Seen == m.world.epoch() {
			m.world.seal()
		}
		return r.Seen >= first && holds(r)
	})
}

func (m *member) isMended() {
	m.world.tb.Helper()
	sealed := wire.Epochs{End: m.world.epoch() + 1}
	m.sealUntil("is mended", func(r *wire.ArchiveInfo) bool {
		return r.DamagedVolumes == 0 && len(r.Complete().Lacks(sealed)) == 0
	})
}

// pebbleFiles returns the contents of the oldest volume's logs and tables.
func (m *member) pebbleFiles() map[string]string {
	files := map[string]string{}
	for _, path := range m.filesOf("") {
		if strings.HasSuffix(path, ".log") || strings.HasSuffix(path, ".sst") {
			data, err := durable.ReadFile(m.fs, path)
			m.world.must(err)
			files[path] = string(data)
		}
	}
	return files
}

func TestDamageThatLooksLikeATornTailIsReportedAndKept(t *testing.T) {
	const epochs = 12
	for name, c := range map[string]struct {
		valueBytes int
		damage     func(m *member)
	}{
		"a bit near the end of the log": {40, func(m *member) { m.rewrite(".log", flipIn(5)) }},
		"a bit early in a long log":     {10_000, func(m *member) { m.rewrite(".log", flipIn(5)) }},
		"a log cut short":               {40, func(m *member) { m.rewrite(".log", func(data []byte) []byte { return data[:len(data)/2] }) }},
		"no log":                        {40, func(m *member) { m.delete(".log") }},
		"a byte at the manifest's end, and a bit in a table": {40, func(m *member) {
			m.rewrite(".sst", flipIn(5))
			m.rewrite("MANIFEST", func(data []byte) []byte {
				if len(data) > 0 {
					data[len(data)-1] ^= 0xff
				}
				return data
			})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, readstest.Options{})
			m, other := w.joinKillable(), w.joinKillable()
			for range epochs {
				w.sealNoise(c.valueBytes)
				if m.keeps(0, w.epoch()); w.epoch() == 3 {
					m.halt() // The first epochs go to a table.
					m.start()
				}
			}
			other.keeps(0, epochs)
			other.halt()
			if strings.Contains(name, "log") {
				m.kill()
			}
			m.halt()
			w.closeWindow()
			c.damage(m)
			damaged := m.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: w.random})
			m.start().scrubVolume(t.Context(), m.library.All()[0])
			m.isMended()
			m.proves(0, epochs)

			// With a damaged object too, it needs the other archive.
			m.halt()
			w.closeWindow()
			m.fs = damaged
			w.edit(func(d *wire.Archives) { d.Find(m.id).Kept = wire.EpochSet{{End: epochs + 1}} })
			m.rewriteObjects(flipIn(5))
			m.rewriteObjects(flipIn(epochs - 1))
			before, from := m.pebbleFiles(), w.epoch()

			m.start().sealUntil("follows", func(r *wire.ArchiveInfo) bool { return r.Next > from+20 })
			if got := m.reported().DamagedVolumes; got != 1 || !maps.Equal(m.pebbleFiles(), before) {
				t.Fatalf("got %d damaged volumes, want one whose files are as they were", got)
			}
			other.start()
			m.sealUntil("is mended", func(r *wire.ArchiveInfo) bool {
				return r.DamagedVolumes == 0 && len(r.Complete().Lacks(wire.Epochs{End: epochs + 1})) == 0
			})
			m.proves(0, epochs)
		})
	}
}

func TestASoleArchiveMendsItsLogFromTheWindow(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	m := w.joinKillable()
	for range 10 {
		w.sealNoise(40)
	}
	m.keeps(0, 10)
	m.kill()
	w.edit(func(d *wire.Archives) { d.WindowStart = 6 })
	m.rewrite(".log", flipIn(7))
	m.rewriteObjects(flipIn(7))
	m.start().isMended()
	m.proves(0, 10)
}

// listInTurns returns how many records of the first shard a reader gets who takes turns with some archives.
func listInTurns(archives []*member, epoch uint64) (records int) {
	for turn, next := 0, []byte{}; next != nil && turn < 8; turn++ {
		pages, after, _ := archives[turn%len(archives)].Pages(epoch, 0, next, false)
		for _, p := range pages {
			records, next = records+len(p.Records), after
		}
	}
	return records
}

func TestArchivesThatAreDamagedInDifferentPlacesMendEachOther(t *testing.T) {
	const epochs = 12
	for name, c := range map[string]struct {
		pageRecords, records, valueBytes int
		file                             string
	}{
		"two pages of a shard":    {16, 40, 400, ".sst"},
		"two values of a page":    {64, 1, 40_000, ".sst"},
		"two writes to one page":  {64, 1, 40, ".log"},
		"two writes to two pages": {4, 2, 40, ".log"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, readstest.Options{PageRecords: c.pageRecords})
			pair := []*member{w.joinKillable(), w.joinKillable()}
			for epoch := range epochs {
				var writes []wire.Write
				for i := range c.records {
					key := fmt.Sprintf("a%02d.%02d", epoch, i)
					writes = append(writes, readstest.Put(key, noise(key, c.valueBytes)))
				}
				w.seal(writes...)
			}
			for i, m := range pair {
				if m.keeps(0, epochs); c.file == ".log" {
					m.kill()
				}
				m.halt()
				m.rewrite(c.file, flipIn([]string{"a03.00", "a08.00"}[i]))
				m.rewriteObjects(flipIn([]string{"a03.00", "a08.00"}[i]))
			}
			w.seal()
			w.closeWindow()
			for _, m := range pair {
				m.open().scrubVolume(t.Context(), m.library.All()[0])
				if m.library.Expect(m.reported().Kept); m.prove(epochs) == nil {
					t.Fatalf("%v is not damaged", m.id)
				}
			}

			// Neither runs, so neither mends. A reader takes turns with them, and so does a third archive.
			if got, want := listInTurns(pair, epochs), epochs*c.records; got != want && c.file == ".sst" { // An index loses all that follows damage in its log.
				t.Errorf("got %d records, want %d", got, want)
			}
			third := w.join(wire.KeyRange{}).start()
			third.isMended()
			third.proves(0, epochs)
			third.halt()

			for _, m := range pair {
				m.halt()
				m.start()
			}
			for _, m := range pair {
				m.isMended()
				m.proves(0, epochs)
			}
		})
	}
}

func TestArchivesThatAreDamagedInNeighbouringBlocksMendEachOther(t *testing.T) {
	mendNeighbouringBlocks(t, 1)
}

// mendNeighbouringBlocks damages one page in the indexes of two archives, and in the objects of so many.
func mendNeighbouringBlocks(t *testing.T, withObjects int) {
	w := newWorld(t, readstest.Options{PageRecords: 512})
	pair := []*member{w.joinKillable(), w.joinKillable()}
	var writes []wire.Write
	for i := range 400 { // A block has about 63.
		writes = append(writes, readstest.Put(fmt.Sprintf("a%03d", i), noise(i, 500)))
	}
	w.seal(writes...)
	for i, m := range pair {
		m.keeps(0, 1)
		m.halt()
		if m.rewrite(".sst", flipIn(90+63*i)); i < withObjects {
			m.rewriteObjects(flipIn(90 + 63*i))
		}
	}
	w.seal()
	w.closeWindow()
	for _, m := range pair {
		m.start().scrubVolume(t.Context(), m.library.All()[0])
	}
	for _, m := range pair {
		m.isMended()
		m.proves(0, 1)
	}
}

func TestAnArchiveMendsFromOneThatHasOnlyTheDamagedKeys(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	m, part := w.join(wire.KeyRange{}).start(), w.join(wire.KeyRange{Hi: []byte("b")}).start()
	for range 4 {
		w.sealNoise(40_000)
	}
	m.keeps(0, 4)
	part.keeps(0, 4)
	m.halt()
	w.closeWindow()
	m.rewrite(".sst", flipIn(2))
	m.rewriteObjects(flipIn(2))
	m.start().scrubVolume(t.Context(), m.library.All()[0])
	m.isMended()
	m.proves(0, 4)
}

// startWithout returns an archive of ten epochs, which has had to store 3 to 5 without some shards.
func (w *world) startWithout(lacks func(shard uint32) bool) *member {
	w.setTamper(func(_ wire.Peer, request, reply wire.Message) (wire.Message, error) {
		if r, ok := request.(*wire.PagesRequest); ok && lacks(r.Shard) && r.Cut.Epoch >= 3 && r.Cut.Epoch < 6 {
			return nil, wire.Failf(wire.NotHeld, "repaired past it")
		}
		return reply, nil
	})
	m := w.join(wire.KeyRange{}).start()
	m.keeps(0, 2, 6, 10)
	return m
}

// The other archive lacks two shards, and the damaged volume only one of those.
func TestADamagedVolumeIsNotReplacedByACopyThatLacksMore(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	for range 10 {
		w.seal(readstest.Put("a", fmt.Sprint(w.epoch())), readstest.Put("h", fmt.Sprint(w.epoch())))
	}
	w.startWithout(func(shard uint32) bool { return shard < 2 })
	m := w.startWithout(func(shard uint32) bool { return shard < 1 })
	w.closeWindow()
	_ = m.library.All()[0].Condemn(errDown)
	m.sealUntil("has replaced the volume", func(r *wire.ArchiveInfo) bool { return r.DamagedVolumes == 0 })
	_, err := m.Key(nil, 4, []byte("h"))
	w.must(err)
}

func TestTheBudgetDoesNotDeleteAVolumeForBeingDamaged(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	m := w.join(wire.KeyRange{}).start()
	for range 4 {
		w.sealNoise(40_000)
	}
	m.keeps(0, 4)
	m.halt()
	w.closeWindow()
	m.rewrite(".sst", flipIn(2))
	m.deleteObjects()
	m.open().scrubVolume(t.Context(), m.library.All()[0])
	m.halt()
	w.edit(func(d *wire.Archives) { d.Retention.DiskBytes = 100_000 })
	m.start().sealUntil("follows", func(r *wire.ArchiveInfo) bool { return r.Next > 20 })
	_, err := m.Key(nil, 3, []byte("a003"))
	w.must(err)
}

func TestAnEpochWhoseTableNoSealerHasIsAGap(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	other := w.join(wire.KeyRange{Hi: []byte("b")}).start()
	w.sealRandom(8)
	other.keeps(0, 8)
	w.setTamper(func(from wire.Peer, request, reply wire.Message) (wire.Message, error) {
		if r, ok := request.(*wire.CutsRequest); ok && from.IsSealer() && r.Epoch >= 3 && r.Epoch < 6 {
			return nil, wire.Failf(wire.NotHeld, "not in this sealer's chronicle")
		}
		return reply, nil
	})
	w.join(wire.KeyRange{Hi: []byte("b")}).start().keeps(0, 8)
	m := w.join(wire.KeyRange{}).start()
	m.sealUntil("goes on", func(r *wire.ArchiveInfo) bool { return r.Next > 6 })
	m.keeps(0, 2, 6, w.epoch())
	m.proves(6, 8)
	m.refuses(4, httpwire.NotHeld)
}

// The disk claims to have room, as it does under a quota, or when something else has just filled it.
func TestAWriteThatFindsNoRoomWaits(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	m := w.join(wire.KeyRange{})
	var full atomic.Bool
	defer full.Store(false)
	m.fs = errorfs.Wrap(m.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && slices.Contains([]errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite}, op.Kind) {
			return syscall.ENOSPC
		}
		return nil
	}))
	m.start()
	for _, valueBytes := range []int{40, 600_000} { // The second needs another log.
		m.keeps(0, w.epoch())
		full.Store(true)
		w.sealNoise(valueBytes)
		w.eventually("the full disk is reported", func() bool { return m.reported().Full })
		m.proves(0, w.epoch()-1)
		full.Store(false)
	}
	m.keeps(0, 2)
	m.proves(0, 2)
}

// copyBesideLostSteps has a new archive copy from two that have each lost one epoch's step, and no row.
// Epoch 3 adds pages, epoch 4 writes to the last of those, and the later ones to the first page.
func copyBesideLostSteps(t *testing.T, lost ...uint64) (err error) {
	w := newWorld(t, readstest.Options{PageRecords: 4})
	pair := []*member{w.joinKillable(), w.joinKillable()}
	for epoch := range 3 {
		var writes []wire.Write
		for i := range 8 {
			writes = append(writes, readstest.Put(fmt.Sprintf("a%d.%d", epoch, i), "first"))
		}
		w.seal(writes...)
	}
	for _, key := range []string{"a2.7", "a0.0", "a0.0", "a0.0"} {
		w.seal(readstest.Put(key, fmt.Sprint(w.epoch())))
	}
	last := w.epoch()
	for i, m := range pair {
		m.keeps(0, last)
		root, err := m.library.All()[0].SignedRoot(lost[i]) // It is in one record with the step.
		w.must(err)
		m.kill()
		erase := func(data []byte) []byte { return bytes.Replace(data, root, make([]byte, len(root)), 1) }
		m.rewrite(".log", erase)
		m.rewriteObjects(erase)
	}
	w.seal()
	w.closeWindow()
	for _, m := range pair {
		m.open().scrubVolume(t.Context(), m.library.All()[0])
		m.library.Expect(m.reported().Kept)
	}
	third := w.join(wire.KeyRange{}).open()
	third.directory.Store(w.listed())
	p := third.newPuller(0)
	defer p.close()
	for tries := 0; tries < 20 && p.epoch <= last; tries++ {
		if err = p.pull(t.Context()); err != nil {
			err = fmt.Errorf("epoch %d: %w", p.epoch, err)
		}
	}
	return err
}

func TestArchivesThatHaveLostDifferentStepsOfAPageListGiveEveryEpoch(t *testing.T) {
	if err := copyBesideLostSteps(t, 4, 6); err != nil {
		t.Errorf("if no lost step adds a page: %v", err)
	}
	if err := copyBesideLostSteps(t, 3, 6); err != nil {
		t.Errorf("if one does: %v", err)
	}
}

package archivist

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/verify"
)

// This file tests that damage to both the index and the object of an epoch costs only the records that no copy has.

func TestArchivesWhoseObjectsAreDamagedTooMendEachOther(t *testing.T) { mendNeighbouringBlocks(t, 2) }

func TestALostTableAndObjectCostNoOtherShard(t *testing.T) {
	m := newWorld(t, readstest.Options{}).inThreeTables(1, false)[0]
	m.loseTable(5, tableFaults["missing"])
	m.rewriteObjects(flipIn(5))
	m.start().sealUntil("reports the damage", func(r *wire.ArchiveInfo) bool { return r.DamagedVolumes == 1 })
	m.world.eventually("all that is left has been copied", func() bool { return m.prove(4) == nil })
	_, err := m.Key(nil, 8, []byte("z"))
	m.world.must(err)
}

func TestAReaderGetsEveryPageFromTwoArchivesWithDamagedLogsAndObjects(t *testing.T) {
	const epochs, records = 12, 2
	w := newWorld(t, readstest.Options{PageRecords: 4})
	pair := []*member{w.joinKillable(), w.joinKillable()}
	for epoch := range epochs {
		var writes []wire.Write
		for i := range records {
			key := fmt.Sprintf("a%02d.%02d", epoch, i)
			writes = append(writes, readstest.Put(key, noise(key, 40)))
		}
		w.seal(writes...)
	}
	for i, m := range pair {
		m.keeps(0, epochs)
		m.kill()
		flip := flipIn([]string{"a03.00", "a08.00"}[i])
		m.rewrite(".log", flip)
		m.rewriteObjects(flip)
	}
	w.seal()
	w.closeWindow()
	for _, m := range pair {
		m.open().scrubVolume(t.Context(), m.library.All()[0])
		m.library.Expect(m.reported().Kept)
	}
	var shown error
	if got := listInTurns(pair, epochs); got != epochs*records {
		shown = fmt.Errorf("got %d records, want %d", got, epochs*records)
	}
	w.must(shown)
}

func TestArchivesWhosePartsAreDamagedMendEachOther(t *testing.T) {
	w := newWorld(t, readstest.Options{PageRecords: 512})
	pair := []*member{w.joinKillable(), w.joinKillable()}
	var writes []wire.Write
	for i := range 150 { // Their first 4 MiB go to a part.
		writes = append(writes, readstest.Put(fmt.Sprintf("a%03d", i), noise(i, 40_000)))
	}
	w.seal(writes...)
	for i, m := range pair {
		m.keeps(0, 1)
		m.halt()
		m.deleteIndexes()
		m.rewriteObjects(flipIn(10 + i))
	}
	w.seal()
	w.closeWindow()
	for _, m := range pair {
		m.start()
	}
	for _, m := range pair {
		m.isMended()
		m.proves(0, 1)
	}
}

func TestAnArchiveAnswersFromItsObjectsBeforeItIsMended(t *testing.T) {
	w := newWorld(t, readstest.Options{PageRecords: 4})
	m := w.joinKillable()
	w.sealRandom(10)
	m.keeps(0, w.epoch())
	m.halt() // These epochs go to a table.
	m.start()
	w.sealRandom(20)
	last := w.epoch()
	m.keeps(0, last)
	m.kill()
	w.closeWindow()
	for _, lost := range []string{".log", ".sst"} {
		m.delete(lost)
		m.open().scrubVolume(t.Context(), m.library.All()[0])
		if !m.library.All()[0].Damaged() {
			t.Fatalf("without its %s the volume is not damaged", lost)
		}
		m.proves(0, last)
		m.halt()
	}
}

// An index that has lost its last epochs gives their shards as they were before. The objects give them as they are.
func TestAnIndexThatLostASplitGivesNoKeyToItsFormerShard(t *testing.T) {
	w := newWorld(t, readstest.Options{PageRecords: 4})
	m := w.joinKillable()
	w.seal(readstest.Put("a", "1"), readstest.Put("b", "2"), readstest.Put("c", "3"), readstest.Put("d", "4"))
	m.keeps(0, w.epoch())
	m.halt() // That epoch goes to a table.
	m.start()
	const child = 4
	w.splitTo(0, "c", child)
	w.seal(readstest.Put("c", "5"))
	last := w.epoch()
	m.keeps(0, last)
	m.kill()
	w.closeWindow()
	m.delete(".log")
	m.open().scrubVolume(t.Context(), m.library.All()[0])
	if _, err := m.Shard(nil, last, child); err != nil {
		t.Errorf("the new shard: %v", err)
	}
	for _, key := range []string{"a", "c", "b", "d"} {
		found, err := m.Key(nil, last, []byte(key))
		w.must(err)
		if err := w.Verifier.CheckRecord(w.Root(last), []byte(key), []byte(w.states[last][key]), found.Proof); err != nil {
			t.Errorf("%s: %v", key, err)
		}
	}
	m.proves(0, last)
}

func TestALostTableAndAnObjectCutShortCostNoOtherShard(t *testing.T) {
	m := newWorld(t, readstest.Options{}).inThreeTables(1, false)[0]
	m.loseTable(5, tableFaults["missing"])
	m.rewriteObjects(func(data []byte) []byte {
		if bytes.Contains(data, []byte(noise(5, 32))) {
			return data[:len(data)/2]
		}
		return data
	})
	m.start().sealUntil("has had its time", func(r *wire.ArchiveInfo) bool { return r.DamagedVolumes == 1 && r.Seen > 100 })
	m.proves(0, 4)
	_, err := m.Key(nil, 8, []byte("z"))
	m.world.must(err)
}

// copiesWithout has an only archive of ten epochs lose its index, and those objects have a fault that hold an epoch's noise.
// The first shard changes in each epoch, and the last in all but that one.
func copiesWithout(t *testing.T, lost int, fault func([]byte) []byte, expired uint64) *member {
	t.Helper()
	w := newWorld(t, readstest.Options{PageRecords: 4})
	m := w.joinKillable()
	for epoch := 1; epoch <= 10; epoch++ {
		writes := []wire.Write{readstest.Put(fmt.Sprintf("a%03d", epoch), noise(epoch, 40))}
		if epoch != lost {
			writes = append(writes, readstest.Put(fmt.Sprintf("z%03d", epoch), "put"), wire.Write{Key: fmt.Appendf(nil, "z%03d", epoch-3), Delete: true})
		}
		w.seal(writes...)
	}
	m.keeps(0, 10)
	m.halt()
	m.deleteIndexes()
	m.damageObjects(noise(lost, 40), fault)
	w.seal()
	if w.closeWindow(); expired > 0 {
		w.purge(expired)
	}
	return m.start()
}

// damageObjects gives a fault to those that have some text. A nil result deletes one.
func (m *member) damageObjects(text string, fault func([]byte) []byte) {
	for _, path := range m.objects() {
		data, err := durable.ReadFile(m.fs, path)
		if m.world.must(err); !bytes.Contains(data, []byte(text)) {
			continue
		} else if data = fault(data); data == nil {
			m.world.must(m.fs.Remove(path))
		} else {
			// An archive that runs would tidy away a temporary file beside its objects.
			aside := m.fs.PathJoin(m.objectsDir(), "damage")
			m.world.must(errors.Join(durable.WriteFile(m.fs, aside, data), m.fs.Rename(aside, path), durable.SyncDir(m.fs, m.objectsDir()), durable.SyncDir(m.fs, m.fs.PathDir(path))))
		}
	}
}

// copies waits until a sound volume has an epoch, and then has it prove all records from that key on.
func (m *member) copies(epoch uint64, from string) {
	m.world.tb.Helper()
	m.world.eventually(fmt.Sprint("epoch ", epoch, " is copied"), func() bool { return m.sound(epoch) != nil })
	records, err := m.readRange(epoch, verify.Question{Start: []byte(from), Limit: 1000})
	if want := m.world.held(epoch, verify.Span{Start: []byte(from)}); err != nil || len(want) == 0 || len(records) != len(want) {
		m.world.tb.Fatalf("epoch %d has %d records, want %d: %v", epoch, len(records), len(want), err)
	}
}

func TestACopyGoesOnBeyondALostEpochWithTheShardsThatItDidNotChange(t *testing.T) {
	for name, fault := range map[string]func([]byte) []byte{
		"missing":    func([]byte) []byte { return nil },
		"empty":      func(data []byte) []byte { return data[:0] },
		"all zeroed": func(data []byte) []byte { return make([]byte, len(data)) },
		"cut short":  func(data []byte) []byte { return data[:len(data)-20] },
	} {
		for _, expired := range []uint64{0, 8} {
			t.Run(fmt.Sprint(name, ", kept from ", expired), func(t *testing.T) {
				t.Parallel()
				m := copiesWithout(t, 5, fault, expired)
				for epoch := max(6, expired); epoch <= 10; epoch++ {
					m.copies(epoch, "z")
				}
			})
		}
	}
}

func TestAnEpochThatLostOnlyItsTableCostsNoLaterOne(t *testing.T) {
	m := copiesWithout(t, 5, func(data []byte) []byte {
		clear(data[:bytes.Index(data, []byte("a005"))/2])
		return data
	}, 0)
	m.copies(10, "a")
	m.proves(6, 10)
}

func TestPartsAreOfUseWithoutTheirSegment(t *testing.T) {
	w := newWorld(t, readstest.Options{PageRecords: 512})
	m := w.joinKillable()
	var writes []wire.Write
	for i := range 60 { // The first shard goes to a part, and the end of the last stays in the segment.
		writes = append(writes, readstest.Put(fmt.Sprintf("a%03d", i), noise(i, 40_000)), readstest.Put(fmt.Sprintf("z%03d", i), noise(-1-i, 50_000)))
	}
	w.seal(writes...)
	w.seal()
	m.keeps(0, 2)
	m.halt()
	m.deleteIndexes()
	m.damageObjects(noise(-60, 40), func([]byte) []byte { return nil })
	w.seal()
	w.closeWindow()
	m.start()
	w.eventually("epoch 2 is copied", func() bool { return m.sound(2) != nil })
	for i := range 60 {
		_, err := m.Key(nil, 2, fmt.Appendf(nil, "a%03d", i))
		w.must(err)
	}
}

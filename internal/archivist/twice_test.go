package archivist

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// This file tests that damage to both the index and the object of an epoch costs only the records that no copy has.

func TestArchivesWhoseObjectsAreDamagedTooMendEachOther(t *testing.T) {
	const patienceEpochs = 300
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
		m.rewrite(".sst", flipIn(90+63*i))
		m.rewriteObjects(flipIn(90 + 63*i))
	}
	w.seal()
	w.closeWindow()
	for _, m := range pair {
		m.start().scrubVolume(t.Context(), m.library.All()[0])
	}
	for _, m := range pair {
		m.sealUntil("is mended, or has had its time", func(r *wire.ArchiveInfo) bool { return r.DamagedVolumes == 0 || r.Seen > patienceEpochs })
	}
	w.must(errors.Join(pair[0].prove(1), pair[1].prove(1)))
}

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
	known.Bug(t, "lost-object-and-index-cost-later-epochs", err)
}

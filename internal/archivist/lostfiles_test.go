package archivist

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file tests that a lost file of an index costs nothing, and with a lost object no more than that had.

// tabledEpochs are sealed by inThreeTables.
const tabledEpochs = 9

// An uncompacted disk keeps Pebble from joining tables.
type uncompacted struct{ vfs.FS }

func (u uncompacted) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		time.Sleep(10 * time.Millisecond) // It is tried again at once.
		return nil, errDown
	}
	return u.FS.Create(path, category)
}

// inThreeTables returns stopped archives that each have epochs 0 to 3, 4 to 6 and 7 to 9 in a table.
// If they are killed, the last three epochs are in a log instead. No node has any of them.
func (w *world) inThreeTables(archives int, killed bool) (all []*member) {
	for range archives {
		all = append(all, w.joinKillable())
	}
	for range tabledEpochs {
		w.sealNoise(40)
		for _, m := range all {
			if m.keeps(0, w.epoch()); w.epoch() == tabledEpochs && killed {
				m.kill()
			} else if w.epoch()%3 == 0 {
				m.halt()
			}
			if w.epoch()%3 == 0 && w.epoch() < tabledEpochs {
				files := m.fs
				m.fs = uncompacted{files}
				m.start().fs = files
			}
		}
	}
	w.seal()
	w.closeWindow()
	return all
}

// tableWith returns the path and the bytes of the table that has an epoch's record.
func (m *member) tableWith(epoch int) (path string, data []byte) {
	for path, data := range m.pebbleFiles() {
		if strings.HasSuffix(path, ".sst") && strings.Contains(data, noise(epoch, 32)[8:24]) {
			return path, []byte(data)
		}
	}
	m.world.tb.Fatalf("no table has epoch %d", epoch)
	return "", nil
}

func TestASoleArchiveLosesNothingWithAFileThatHasNoRecords(t *testing.T) {
	cutTo := func(percent int) func([]byte) []byte {
		return func(data []byte) []byte { return data[:len(data)*percent/100] }
	}
	for name, damage := range map[string]func(m *member){
		"no manifest":        func(m *member) { m.delete("MANIFEST") },
		"an empty manifest":  func(m *member) { m.rewrite("MANIFEST", cutTo(0)) },
		"half a manifest":    func(m *member) { m.rewrite("MANIFEST", cutTo(50)) },
		"most of a manifest": func(m *member) { m.rewrite("MANIFEST", cutTo(99)) },
		"a bit at its start": func(m *member) { m.rewrite("MANIFEST", flipAt(1)) },
		"a bit within it":    func(m *member) { m.rewrite("MANIFEST", flipAt(50)) },
		"a byte at the manifest's end": func(m *member) {
			m.rewrite("MANIFEST", func(data []byte) []byte {
				if len(data) > 0 {
					data[len(data)-1] ^= 0xff
				}
				return data
			})
		},
		"no manifest and a bad summary": func(m *member) {
			m.delete("MANIFEST")
			m.world.must(durable.WriteFile(m.fs, m.fs.PathJoin(m.fs.PathDir(m.filesOf(".sst")[0]), "summary"), []byte("bad")))
		},
		"no marker of manifests": func(m *member) { m.delete("marker.manifest") },
		"no marker of formats":   func(m *member) { m.delete("marker.format") },
		"no options":             func(m *member) { m.delete("OPTIONS") },
		"half the options":       func(m *member) { m.rewrite("OPTIONS", cutTo(50)) },
		"nothing but the records": func(m *member) {
			for _, path := range m.filesOf("") {
				if !strings.HasSuffix(path, ".sst") && !strings.HasSuffix(path, ".log") {
					m.world.must(m.fs.Remove(path))
				}
			}
		},
		"no table":     func(m *member) { m.delete(".sst") },
		"no index":     (*member).deleteIndexes,
		"no objects":   (*member).deleteObjects,
		"only objects": func(m *member) { m.world.must(m.fs.RemoveAll(m.dir)) },
		// A copy that is made during a compaction has a manifest that names the inputs, and only the outputs.
		"a table under another number": func(m *member) {
			path, _ := m.tableWith(5)
			m.world.must(m.fs.Rename(path, m.fs.PathJoin(m.fs.PathDir(path), "000900.sst")))
		},
	} {
		for _, killed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", killed ", killed), func(t *testing.T) {
				t.Parallel()
				m := newWorld(t, readstest.Options{}).inThreeTables(1, killed)[0]
				damage(m)
				m.start().isMended()
				m.proves(0, tabledEpochs)
			})
			if slices.Contains([]string{"no table", "no index", "no objects", "only objects"}, name) {
				continue
			}
			t.Run(fmt.Sprint(name, ", of an earlier release, killed ", killed), func(t *testing.T) {
				t.Parallel()
				m := newWorld(t, readstest.Options{}).inThreeTables(1, killed)[0]
				m.predateObjects()
				damage(m)
				m.start().isMended()
				m.proves(0, tabledEpochs)
				m.backsUp()
				m.world.replays(m.folder(), 0, tabledEpochs)
			})
		}
	}
}

// predateObjects leaves a stopped archive as an earlier release would have.
func (m *member) predateObjects() {
	m.deleteObjects()
	m.delete("native")
	m.world.edit(func(d *wire.Archives) { d.Find(m.id).Backup = wire.Backup{} })
}

func TestALostTableOfAnEarlierReleaseCostsOnlyItsOwnRecords(t *testing.T) {
	for name, fault := range tableFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newWorld(t, readstest.Options{}).inThreeTables(1, false)[0]
			m.predateObjects()
			m.loseTable(5, fault)
			m.start().sealUntil("reports the damage", func(r *wire.ArchiveInfo) bool { return r.DamagedVolumes == 1 })
			m.proves(0, 3)
			if _, err := m.Key(nil, 8, []byte("z")); err != nil {
				t.Errorf("a sound shard of a later epoch: %v", err)
			}
			if _, err := m.Key(nil, 8, []byte("a005")); err == nil {
				t.Error("it answers for the lost record")
			}
		})
	}
}

func TestAHoleInTheLogOfAnEarlierReleaseCostsOnlyItsOwnRecords(t *testing.T) {
	t.Parallel()
	m := newWorld(t, readstest.Options{}).inThreeTables(1, true)[0]
	m.predateObjects()
	m.rewrite(".log", flipIn(7))
	m.start().sealUntil("reports the damage", func(r *wire.ArchiveInfo) bool { return r.DamagedVolumes == 1 })
	m.proves(0, 6)
	m.world.eventually("a sound shard of a later epoch is proven", func() bool {
		_, err := m.Key(nil, tabledEpochs, []byte("z"))
		return err == nil
	})
}

// tableFaults each cost all the records of a table. A nil result deletes it.
var tableFaults = map[string]func(data []byte) []byte{
	"zeros":     func(data []byte) []byte { return make([]byte, len(data)) },
	"missing":   func([]byte) []byte { return nil },
	"cut short": func(data []byte) []byte { return data[:len(data)/2] },
	"too long":  func(data []byte) []byte { return slices.Concat(data, make([]byte, 4096)) },
}

func (m *member) loseTable(epoch int, fault func([]byte) []byte) {
	path, data := m.tableWith(epoch)
	if data = fault(data); data == nil {
		m.world.must(m.fs.Remove(path))
	} else {
		m.world.must(durable.WriteFile(m.fs, path, data))
	}
}

func TestALostTableCostsOnlyItsOwnRecords(t *testing.T) {
	for name, fault := range tableFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newWorld(t, readstest.Options{}).inThreeTables(1, false)[0]
			m.loseTable(5, fault)
			m.start().scrubVolume(t.Context(), m.library.All()[0])
			m.isMended()
			m.proves(0, tabledEpochs)
		})
	}
}

func TestAnEpochThatBothIndexAndObjectsHaveLostCostsNoEarlierOne(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	m := w.inThreeTables(1, false)[0]
	m.loseTable(5, tableFaults["missing"])
	m.rewriteObjects(flipIn(5))
	m.start().sealUntil("reports the damage", func(r *wire.ArchiveInfo) bool { return r.DamagedVolumes == 1 })
	w.eventually("all that is left has been copied", func() bool { return m.prove(4) == nil })
	m.proves(0, 4)
	if _, err := m.Key(nil, 8, []byte("a005")); err == nil {
		t.Error("it answers for the lost record")
	}
}

func TestArchivesThatHaveLostDifferentTablesMendEachOther(t *testing.T) {
	for name, fault := range tableFaults {
		for _, lost := range [][2]int{{2, 5}, {5, 8}, {2, 8}} {
			t.Run(fmt.Sprint(name, lost), func(t *testing.T) {
				t.Parallel()
				pair := newWorld(t, readstest.Options{}).inThreeTables(2, false)
				for i, m := range pair {
					m.loseTable(lost[i], fault)
					m.rewriteObjects(flipIn(lost[i])) // Otherwise it would need no other.
				}
				for _, m := range pair {
					m.start().scrubVolume(t.Context(), m.library.All()[0])
				}
				for _, m := range pair {
					m.isMended()
					m.proves(0, tabledEpochs)
				}
			})
		}
	}
}

// A copy takes each file at another moment, while tables are joined and logs are used again.
func TestAFileByFileCopyKeepsTheEpochsOfTheFilesThatItGot(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	m := w.inThreeTables(1, true)[0]
	old := map[string][]byte{}
	for _, path := range m.filesOf("MANIFEST") {
		old[path], _ = durable.ReadFile(m.fs, path)
	}
	m.start()
	w.sealRandom(6)
	m.keeps(0, w.epoch())
	m.halt()
	m.delete("MANIFEST")
	for path, data := range old {
		w.must(durable.WriteFile(m.fs, path, data))
	}
	w.closeWindow()
	last := w.epoch()
	m.start().isMended()
	m.proves(0, last)
}

func TestAnOldLogDoesNotHideLaterEpochs(t *testing.T) {
	w, m := killedAfter(t, 3)
	old := m.pebbleFiles()
	m.start()
	w.sealRandom(4)
	m.keeps(0, 7)
	m.halt()
	m.delete("MANIFEST")
	m.delete("summary")
	for path, data := range old {
		w.must(durable.WriteFile(m.fs, path, []byte(data)))
	}
	w.closeWindow()
	m.start().isMended()
	m.proves(0, 7)
}

func TestNoEpochIsCommittedToAFileThatWasCutShort(t *testing.T) {
	for _, name := range []string{".log", "MANIFEST"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, readstest.Options{})
			m := w.join(wire.KeyRange{})
			m.fs, m.dir = vfs.Default, filepath.Join(t.TempDir(), "volumes")
			m.start()
			w.sealRandom(3)
			m.keeps(0, 3)
			for _, path := range m.filesOf(name) {
				w.must(os.Truncate(path, 10))
			}
			w.sealRandom(3)
			m.keeps(0, 6)
			crashed := t.TempDir()
			defer m.halt()
			w.eventually("its files are copied", func() bool {
				return errors.Join(os.RemoveAll(crashed), os.CopyFS(crashed, os.DirFS(filepath.Dir(m.dir)))) == nil
			})
			m.halt()
			m.dir = filepath.Join(crashed, "volumes")
			w.closeWindow()
			m.start().isMended()
			m.proves(0, 6)
		})
	}
}

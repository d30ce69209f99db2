package archivist

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/bucket"
)

// This file tests purges beside a damaged volume that can never be copied whole.

// withDeletedSecret returns an only archive, whose first epoch has a value that the second deletes.
func withDeletedSecret(t *testing.T) (*world, *member) {
	t.Helper()
	w := newWorld(t, readstest.Options{PageRecords: 4})
	m := w.joinKillable()
	w.seal(readstest.Put("z", noise("secret", 40)), readstest.Put("zz", "kept"))
	w.seal(wire.Write{Key: []byte("z"), Delete: true})
	m.keeps(0, 2)
	return w, m
}

// losesForGood has m lose the index of its newest volume, and the object of one epoch of that. It returns the volume's last epoch.
func (m *member) losesForGood(epoch uint64) (last uint64) {
	w := m.world
	for w.epoch() < epoch+3 {
		w.sealNoise(40)
		m.keeps(0, w.epoch())
	}
	last, index := w.epoch(), m.fs.PathJoin(m.dir, m.library.Last().Run().Name())
	m.halt()
	w.must(m.fs.RemoveAll(index))
	m.damageObjects(noise(epoch, 40), func([]byte) []byte { return nil })
	w.seal()
	w.closeWindow()
	return last
}

func (m *member) hasSecret() bool {
	return hasNoise(m.world.objectsIn(m.folder()), "secret") || hasNoise(m.world.objectsIn(bucket.NewFolder(m.fs, m.dir)), "secret")
}

func TestAPurgeReachesTheVolumeBeforeADamagedOne(t *testing.T) {
	w, m := withDeletedSecret(t)
	w.sealNoise(40)
	w.sealNoise(40)
	m.keeps(0, 4)
	m.halt()
	m.open().beginsVolume(4)
	m.halt()
	m.start()
	last := m.losesForGood(5)
	w.purge(3)
	m.start().sealUntil("has deleted the value", func(*wire.ArchiveInfo) bool { return !m.hasSecret() })
	m.proves(3, 4)
	m.copies(last, "z")
}

// beginsVolume has an archive that is not running copy an epoch into a new volume, as at a roll-over.
func (m *member) beginsVolume(epoch uint64) {
	m.world.must(m.askDirectory(&wire.ArchivesRequest{}))
	p := m.newPuller(epoch)
	defer p.close()
	m.world.must(p.pull(m.world.tb.Context()))
}

// provable returns the keys that m proves at each epoch from one on.
func (m *member) provable(first, last uint64) map[string]bool {
	all := map[string]bool{}
	for epoch := first; epoch <= last; epoch++ {
		for key := range m.world.states[epoch] {
			if _, err := m.Key(nil, epoch, []byte(key)); err == nil {
				all[fmt.Sprint(key, " at ", epoch)] = true
			}
		}
	}
	return all
}

func TestAPurgeReachesADamagedVolumeAndCostsNoProof(t *testing.T) {
	const lost, last = 6, 10
	for name, damage := range map[string]func(m *member){
		"no index, and no object": func(m *member) {
			m.deleteIndexes()
			m.damageObjects(noise(lost, 40), func([]byte) []byte { return nil })
		},
		"no index, and a wrong record": func(m *member) {
			m.deleteIndexes()
			m.rewriteObjects(flipIn("large"))
		},
		"a wrong block, and no object": func(m *member) {
			m.rewrite(".sst", flipIn("large"))
			m.damageObjects(noise(lost, 40), func([]byte) []byte { return nil })
		},
	} {
		for _, purged := range []uint64{4, lost, 8} {
			t.Run(fmt.Sprint(name, ", purged before ", purged), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, readstest.Options{PageRecords: 4})
				m := w.joinKillable()
				writes := []wire.Write{readstest.Put("a00.", noise("secret", 40)), readstest.Put("zz", "kept")}
				for i := range 24 {
					writes = append(writes, readstest.Put(fmt.Sprintf("a%02d", i), "first"))
				}
				w.seal(writes...)
				w.seal(wire.Write{Key: []byte("a00."), Delete: true})
				for epoch := 3; epoch <= last; epoch++ {
					writes := []wire.Write{readstest.Put("a12", noise(epoch, 40))}
					if epoch == lost {
						writes = append(writes, readstest.Put("a13", noise("large", 100_000)))
					}
					w.seal(writes...)
					m.keeps(0, w.epoch())
				}
				m.halt()
				damage(m)
				w.seal()
				w.closeWindow()
				m.start().sealUntil("knows of the damage", func(r *wire.ArchiveInfo) bool {
					for _, v := range m.library.All() {
						m.scrubVolume(t.Context(), v)
					}
					return r.DamagedVolumes > 0
				})
				var want map[string]bool
				m.sealUntil("proves the sound pages", func(*wire.ArchiveInfo) bool {
					want = m.provable(purged, last)
					return want[fmt.Sprint("a23 at ", last)]
				})
				if want[fmt.Sprint("a13 at ", last)] {
					t.Fatal("the damage has cost nothing")
				}
				w.purge(purged)
				m.sealUntil("has deleted the value", func(*wire.ArchiveInfo) bool { return !m.hasSecret() })
				for range 2 {
					// A read may be refused for a moment.
					m.sealUntil("proves all that it did", func(*wire.ArchiveInfo) bool {
						got := m.provable(purged, last)
						return !slices.ContainsFunc(slices.Collect(maps.Keys(want)), func(key string) bool { return !got[key] })
					})
					m.kill()
					m.start()
				}
			})
		}
	}
}

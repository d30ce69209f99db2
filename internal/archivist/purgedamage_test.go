package archivist

import (
	"errors"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// This file tests purges beside a damaged volume that can never be copied whole, and so stays.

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

func (m *member) hasSecret() bool { return hasNoise(m.world.objectsIn(m.folder()), "secret") }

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

func TestKnownAPurgeReachesADamagedVolume(t *testing.T) {
	w, m := withDeletedSecret(t)
	last := m.losesForGood(6)
	w.purge(4)
	m.start().copies(last, "z")
	m.sealUntil("has had its time", func(r *wire.ArchiveInfo) bool { return r.Seen > 100 })
	var shown error
	if m.hasSecret() {
		shown = errors.New("its objects still have the purged value")
	}
	known.Bug(t, "damaged-volume-keeps-purged-values", shown)
}

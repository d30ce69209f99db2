package archivist

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// killedAfter returns an only archive that has been killed, and whose epochs have left the window.
func killedAfter(t *testing.T, epochs int) (*world, *member) {
	w := newWorld(t, readstest.Options{})
	m := w.joinKillable()
	w.sealRandom(epochs)
	m.keeps(0, w.epoch())
	m.kill()
	w.closeWindow()
	return w, m
}

// failCalls has some calls to m's disk fail, until heal is called.
func (m *member) failCalls(err error, fails func(errorfs.Op) bool) (heal func()) {
	var healed atomic.Bool
	m.fs = errorfs.Wrap(m.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !healed.Load() && fails(op) {
			return err
		}
		return nil
	}))
	heal = func() { healed.Store(true) }
	m.world.tb.Cleanup(heal)
	return heal
}

func TestAVolumeThatCannotBeOpenedYetIsNoGap(t *testing.T) {
	for _, fault := range []error{syscall.EIO, syscall.ENOMEM} {
		t.Run(fault.Error(), func(t *testing.T) {
			w, m := killedAfter(t, 5)
			files := append(m.filesOf(""), m.objects()...)
			heal := m.failCalls(fault, func(op errorfs.Op) bool {
				return (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && slices.Contains(files, op.Path)
			})
			m.start().sealUntil("follows", func(r *wire.ArchiveInfo) bool { return r.Next > 8 })
			if r, err := m.reported(), m.prove(2); !r.Kept.Has(2) || r.DamagedVolumes != 1 || codeOf(err) != httpwire.Unavailable {
				t.Fatalf("it reports %+v, and tells a reader %v", r.ArchiveReport, err)
			}
			second := w.join(wire.KeyRange{}).start()
			second.keeps(5, w.epoch())
			if w.eventually("the second has given up once", func() bool { return second.attempts.Load() != nil }); second.Ready() == nil {
				t.Error("a second archive is ready without those epochs")
			}
			heal()
			w.eventually("the volume is opened", func() bool { return m.prove(2) == nil })
			w.eventually("the second is ready", func() bool { return second.Ready() == nil })
			second.proves(0, 5)
		})
	}
}

func TestOnlyAFaultThatMayPassMakesOthersWaitForAVolume(t *testing.T) {
	kinds := []errorfs.OpKind{errorfs.OpLock, errorfs.OpOpen, errorfs.OpFileRead, errorfs.OpFileReadAt, errorfs.OpStat, errorfs.OpFileStat}
	for _, name := range []string{"LOCK", "MANIFEST", ".log", ".sst"} {
		for i, kind := range kinds {
			fault := []error{syscall.EROFS, syscall.EACCES, syscall.EIO}[min(i, 2)]
			t.Run(fmt.Sprint(name, " ", kind, " ", fault), func(t *testing.T) {
				w, m := killedAfter(t, 5)
				m.start()
				w.sealNoise(40)
				m.keeps(0, 6)
				m.kill()
				m.deleteObjects()
				m.failCalls(fault, func(op errorfs.Op) bool { return op.Kind == kind && strings.Contains(op.Path, name) })
				if m.open().library.Find(2) != nil {
					return // It opens without that call.
				}
				if epochs, why := m.unopened(); !epochs.Has(2) || failureOf(why).Code != wire.Waiting {
					t.Errorf("it waits for %v, because of %v", epochs, why)
				}
			})
		}
	}
	for _, name := range []string{"MANIFEST", "marker"} {
		t.Run("no log and no "+name, func(t *testing.T) {
			_, m := killedAfter(t, 5)
			m.deleteObjects()
			m.delete(".log")
			m.delete(name)
			m.start().sealUntil("follows", func(r *wire.ArchiveInfo) bool { return r.Next > 8 })
			if r := m.reported(); r.Kept.Has(2) || r.DamagedVolumes != 1 {
				t.Errorf("it reports %+v, want a gap and the damage", r.ArchiveReport)
			}
		})
	}
}

func TestAVolumeNeedsNoFileOfOptions(t *testing.T) {
	_, m := archived(t, 5)
	m.halt()
	m.rewrite("OPTIONS", func(data []byte) []byte { return append([]byte("damage\n"), data...) })
	m.start().scrubVolume(t.Context(), m.library.All()[0])
	m.isMended()
	m.proves(0, 5)
}

func TestAnArchiveStartsOnADiskThatTakesNoNewFile(t *testing.T) {
	w, m := killedAfter(t, 5)
	heal := m.failCalls(syscall.ENOSPC, func(op errorfs.Op) bool { return op.Kind == errorfs.OpCreate })
	w.seal()
	m.start()
	w.eventually("the full disk is reported", func() bool { return m.reported().Full })
	m.proves(0, 5)
	heal()
	m.keeps(0, 6)
}

func TestNoEpochIsReportedFromADeletedFile(t *testing.T) {
	for _, name := range []string{".log", "MANIFEST", ".sst"} {
		t.Run(name, func(t *testing.T) {
			w, m := killedAfter(t, 5)
			m.start()
			w.sealNoise(40)
			m.keeps(0, 6)
			w.closeWindow()
			dir := m.fs.PathDir(m.filesOf(name)[0])
			m.delete(name)
			w.must(durable.SyncDir(m.fs, dir))
			for range 3 {
				w.sealNoise(40)
				w.eventually("the epoch is reported", func() bool { return m.reported().Kept.Has(w.epoch()) })
			}
			m.kill()
			w.closeWindow()
			m.start().scrubVolume(t.Context(), m.library.All()[0])
			m.isMended()
			m.proves(0, 9)
		})
	}
}

func TestASoleArchiveOutlivesAFlippedBitInAManifest(t *testing.T) {
	for _, killed := range []bool{false, true} {
		for share := 0; share < 100; share += 11 {
			t.Run(fmt.Sprint(killed, share), func(t *testing.T) {
				t.Parallel()
				w, m := killedAfter(t, 3)
				m.start()
				w.sealNoise(40)
				if m.keeps(0, 4); killed {
					m.kill()
				}
				m.halt()
				w.closeWindow()
				m.rewrite("MANIFEST", flipAt(share))
				m.start().scrubVolume(t.Context(), m.library.All()[0])
				m.isMended()
				m.proves(0, 4)
			})
		}
	}
}

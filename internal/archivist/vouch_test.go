package archivist

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestAnArchiveIsNotReadyWhileItCanGetMoreOfThePast(t *testing.T) {
	w, _ := archived(t, 10)
	var asked atomic.Int64
	w.setTamper(func(_ wire.Peer, request, reply wire.Message) (wire.Message, error) {
		if r, ok := request.(*wire.CutsRequest); ok && r.Epoch < 10 {
			asked.Add(1)
			return nil, errDown
		}
		return reply, nil
	})
	m := w.join(wire.KeyRange{}).start()
	m.keeps(10, 10)
	if w.eventually("it has asked for the past", func() bool { return asked.Load() > 0 }); m.Ready() == nil {
		t.Error("it is ready without the past")
	}
	w.setTamper(nil)
	w.eventually("it is ready", func() bool { return m.Ready() == nil })
	m.proves(0, 10)
}

func (m *member) vouches(since uint64) (kept wire.EpochSet) {
	m.world.eventually("it has read its volumes", func() bool {
		report, err := m.Vouch(&wire.VouchRequest{Since: since})
		if failure, failed := errors.AsType[*wire.Failure](err); failed {
			return failure.Code != wire.Waiting
		}
		kept = report.Kept
		return true
	})
	return kept
}

func TestAnArchiveVouchesOnlyForWhatItsDiskStillHas(t *testing.T) {
	eachTable := func(spoil func(vfs.FS, string) error) func(vfs.FS, string) error {
		return func(fs vfs.FS, dir string) error {
			names, err := fs.List(dir)
			for _, name := range names {
				if strings.HasSuffix(name, ".sst") {
					err = errors.Join(err, spoil(fs, fs.PathJoin(dir, name)))
				}
			}
			return err
		}
	}
	for name, spoil := range map[string]func(fs vfs.FS, dir string) error{
		"its folder is deleted":  vfs.FS.RemoveAll,
		"its tables are deleted": eachTable(vfs.FS.Remove),
		"its tables are damaged": eachTable(func(fs vfs.FS, path string) error {
			f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			_, err = f.WriteAt([]byte("damage"), 8)
			return errors.Join(err, f.Close())
		}),
	} {
		t.Run(name, func(t *testing.T) {
			w, m := archived(t, 5)
			if got := m.vouches(6); !slices.Equal(got, wire.EpochSet{{End: 6}}) {
				t.Fatalf("a sound archive vouches for %v", got)
			}
			m.proves(0, 5) // That fills its caches.
			m.halt()       // And this gives it a table.
			m.start().proves(0, 5)
			fs, spoiled := m.cfg.FS, m.library.All()[0]
			volumes, err := fs.List(m.cfg.Dir)
			w.must(err)
			for _, name := range slices.DeleteFunc(volumes, func(name string) bool {
				_, _, isVolume := objects.ParseRunName(name)
				return !isVolume
			}) {
				w.must(spoil(fs, fs.PathJoin(m.cfg.Dir, name)))
			}
			m.rewriteObjects(flipAt(50))
			got := m.vouches(7)
			if !spoiled.Damaged() && m.Stats().LostObjects == 0 {
				t.Errorf("it has not noticed, and vouches for %v", got)
			}
			// It may have stored some epochs again meanwhile, from files that it had open.
			m.halt()
			m.deleteIndexes()
			m.start()
			for _, run := range got {
				for epoch := run.First; epoch < run.End; epoch++ { // They come back in any order.
					w.eventually("what it has vouched for is proven", func() bool { return m.prove(epoch) == nil })
				}
			}
		})
	}
}

func TestAnArchiveVouchesForAPartialEpochOnlyIfNoOtherHasMore(t *testing.T) {
	w, m, other := lackingOneShard(t, 12)
	w.eventually("it has heard what the other has", func() bool {
		w.seal()
		return m.directory.Load().Find(other.id).Kept.Has(12)
	})
	if got := m.vouches(13); !got.Has(4) {
		t.Errorf("it vouches for %v, though the other lacks the same shard", got)
	}
	if other.halt(); m.vouches(14).Has(4) {
		t.Error("it vouches for an epoch of which a silent archive may have more")
	}
}

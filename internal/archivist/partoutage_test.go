package archivist

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/sys/bucket/buckettest"
	"github.com/shardroot/shardroot/verify"
)

// This file tests outages of a part of a bucket, whose objects come back.

// backedUpOneByOne returns a stopped archive that has stored each epoch by itself, and the name of one's object.
func backedUpOneByOne(t *testing.T, store bucket.Store, epoch, last uint64) (m *member, name string) {
	w := newWorld(t, readstest.Options{})
	m = w.joinWith(store, wire.KeyRange{}).start()
	for w.epoch() < last {
		w.seal(readstest.Put(fmt.Sprint("a", w.epoch()), noise(w.epoch(), 40)))
		m.keeps(0, w.epoch())
		m.isBackedUp()
	}
	m.halt()
	return m, namesWith(w.objectsIn(store), fmt.Sprintf("/segments/%016d-", epoch))[0]
}

func TestAnObjectThatWasUnreadableForAWhileCostsNoEpoch(t *testing.T) {
	const unreadable, last = 5, 8
	for _, purged := range []uint64{0, 3} {
		t.Run(fmt.Sprint("purged before ", purged), func(t *testing.T) {
			t.Parallel()
			store := &rottenBucket{Store: newQuickBucket()}
			m, name := backedUpOneByOne(t, store, unreadable, last)
			w := m.world
			w.seal()
			if w.closeWindow(); purged > 0 {
				w.purge(purged)
			}
			m.fs = vfs.NewMem()
			store.rotten.Store(name, true)
			m.start().sealUntil("has passed over the epoch", func(r *wire.ArchiveInfo) bool { return r.Kept.Has(unreadable-1) && !r.Complete().Has(unreadable) })
			m.sealsFor(60)
			store.rotten.Delete(name)
			m.sealUntil("has all again", func(r *wire.ArchiveInfo) bool {
				return r.DamagedVolumes == 0 && len(r.Complete().Lacks(wire.Epochs{First: purged, End: last + 1})) == 0
			})
			m.proves(purged, last)
		})
	}
}

func TestAnUnreadableObjectIsNoFalseBackup(t *testing.T) {
	server := buckettest.InMemory(t)
	m, name := backedUpOneByOne(t, server.Store(t, "p"), 2, 4)
	for _, setting := range server.Environment() {
		key, value, _ := strings.Cut(setting, "=")
		t.Setenv(key, value)
	}
	server.Inject(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if strings.HasSuffix(r.URL.Path, name) {
			buckettest.Refuse(w, http.StatusServiceUnavailable, "ServiceUnavailable", "")
		} else {
			next.ServeHTTP(w, r)
		}
	})
	if _, err := m.world.replay(server.Place("p").URL, nil); !errors.Is(err, bucket.ErrUnreadable) || errors.Is(err, verify.ErrInvalid) || !strings.Contains(err.Error(), "run this again") {
		t.Errorf("got %v", err)
	}
}

func TestABackupOfTheFirstEpochAloneIsNotDecadesOld(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{FirstRootTime: time.UnixMilli(0)})
	store := &refusingBucket{Store: newQuickBucket(), refusesPut: func(name string) bool {
		return strings.Contains(name, "/segments/") && !strings.Contains(name, fmt.Sprintf("/segments/%016d-%016d", 0, 0))
	}}
	m := w.joinWith(store, wire.KeyRange{}).start()
	m.sealUntil("has a statement", func(r *wire.ArchiveInfo) bool { return r.StoredStatement > 5 })
	w.seal()
	w.eventually("it has the newest", func() bool { return m.reported().StoredStatement >= w.epoch() })
	if b := m.reviewBackup(); b.End > 1 || b.Age > time.Hour {
		t.Errorf("got %+v", b)
	}
}

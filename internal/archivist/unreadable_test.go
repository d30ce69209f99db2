package archivist

import (
	"context"
	"io"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/bucket"
)

// A rottenBucket lists some objects that it cannot read, until they are stored again.
type rottenBucket struct {
	bucket.Store
	rotten sync.Map
}

func (b *rottenBucket) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if _, rotten := b.rotten.Load(name); rotten {
		return nil, bucket.ErrUnreadable
	}
	return b.Store.Open(ctx, name)
}

func (b *rottenBucket) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	defer b.rotten.Delete(name)
	return b.Store.Put(ctx, name, body)
}

// withRottenEpoch returns an archive whose bucket cannot read the object of epoch 3, which changed only the first shard.
func withRottenEpoch(t *testing.T) (*world, *member, *rottenBucket) {
	t.Helper()
	w, store := newWorld(t, readstest.Options{}), &rottenBucket{Store: newQuickBucket()}
	m := w.joinWith(store, wire.KeyRange{}).start()
	m.backsUp()
	for w.epoch() < 6 {
		w.sealNoise(40)
		m.isBackedUp()
	}
	all := w.objectsIn(store)
	for _, name := range namesWith(all, "/segments/") {
		if hasNoise(map[string][]byte{name: all[name]}, 3) {
			store.rotten.Store(name, true)
		}
	}
	return w, m, store
}

func TestAnObjectThatCannotBeReadIsStoredAgain(t *testing.T) {
	t.Parallel()
	w, m, store := withRottenEpoch(t)
	if w.must(m.scrubObjects(t.Context(), m.library.Last(), false)); m.Stats().LostObjects == 0 {
		t.Error("the object was not counted as lost")
	}
	m.backsUp()
	m.halt()
	w.replays(store, 3, w.epoch())
}

func TestARebuiltArchiveGoesOnBeyondAnObjectThatCannotBeRead(t *testing.T) {
	t.Parallel()
	w, m, _ := withRottenEpoch(t)
	last := w.epoch()
	m.halt()
	w.seal()
	w.closeWindow()
	m.fs = vfs.NewMem()
	m.start().copies(last, "z")
	m.proves(0, 2)
}

package repair_test

import (
	"errors"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/repair"
	"github.com/shardroot/shardroot/internal/node/store"
)

// A bereft store has given up its first log of rows, which has batch 1. Batch 2, in another, has added keys after those.
type bereft struct {
	*ailing
	own    *store.Store
	asides *repair.Asides
	// failing keeps the folder from giving that log, and reads counts what is read of the folder.
	failing atomic.Bool
	reads   atomic.Int64
	clock   atomic.Int64
}

func newBereft(t *testing.T) *bereft {
	b := &bereft{ailing: &ailing{T: t}}
	const bad = "00000001.rows"
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileReadAt {
			return nil
		} else if strings.Contains(op.Path, store.AsideDir) {
			b.reads.Add(1)
		}
		if b.failing.Load() && path.Base(op.Path) == bad {
			return syscall.EIO
		}
		return nil
	}))
	options := b.options()
	options.PageRecords, options.MemoryBytes, options.SetAside = 16, 4<<20, true
	start := func() {
		var err error
		b.own, err = store.Open(disk, "store", options)
		b.must(err)
	}
	start()
	b.seal(b.own.Empty(0, nil, nil), every(0, "", "first"))
	start()
	b.seal(b.own.Newest(0), b.appended("z", 40))
	b.failing.Store(true)
	start()
	b.asides = repair.NewAsides(b.own, func() time.Duration { return time.Duration(b.clock.Load()) })
	t.Cleanup(b.asides.Close)
	return b
}

func (b *bereft) appended(prefix string, count int) (writes []wire.Write) {
	for _, w := range every(0, "", "later")[:count] {
		writes = append(writes, wire.Write{Key: append([]byte(prefix), w.Key...), Value: w.Value})
	}
	return writes
}

func (b *bereft) seal(v *store.Version, writes []wire.Write) {
	v, _, err := b.own.Apply(v, v.Seq()+1, writes)
	b.must(err)
	b.must(b.own.Commit([]store.VersionEdit{{To: v, Epoch: v.Seq()}}))
}

// copyOut repairs an empty store from the folder alone.
func (b *bereft) copyOut(seq uint64) error {
	other, err := store.Open(vfs.NewMem(), "store", b.options())
	if err != nil {
		return err
	}
	_, err = repair.Run(other, repair.Target{Seq: seq}, func(commitment.Vector) error { return nil }, b.asides.Answer)
	return errors.Join(err, other.Close())
}

func (b *bereft) review() {
	shards, err := b.asides.Review()
	if b.must(err); !slices.Equal(shards, []uint32{0}) {
		b.Fatalf("the folder has the shards %v, want 0", shards)
	}
}

func TestAFolderGivesWhatHasComeBackAndIsNotOpenedForEachRequest(t *testing.T) {
	b := newBereft(t)
	if b.review(); b.copyOut(2) == nil || b.asides.Refill(0) {
		t.Fatal("the folder gave what the disk does not")
	}
	b.failing.Store(false)
	b.review()
	b.must(b.copyOut(2))
	before := b.reads.Load()
	if b.review(); b.copyOut(3) == nil || b.reads.Load() != before {
		t.Errorf("a review and a request for a later batch took %d reads", b.reads.Load()-before)
	}
	b.clock.Add(int64(time.Hour))
	b.review()
	b.must(b.copyOut(1))
}

// Batch 3 is replayed on pages that are whole. Neither the store nor the folder then has all of it.
func TestAVersionIsPutTogetherFromTheStoreAndAFolder(t *testing.T) {
	b := newBereft(t)
	b.seal(b.own.Newest(0), b.appended("zz", 1))
	b.failing.Store(false)
	if b.review(); b.own.Check(0, 3) == nil {
		t.Fatal("the store has lost nothing")
	}
	if b.must(b.copyOut(3)); !b.asides.Refill(0) {
		t.Error("the store was not refilled")
	}
	b.must(b.own.Check(0, 3))
}

func TestFoldersMayBeReadWhileTheyAreOpenedAnewAndDeleted(t *testing.T) {
	b := newBereft(t)
	var readers sync.WaitGroup
	var deleted atomic.Bool
	var copies atomic.Int64
	for range 4 {
		readers.Go(func() {
			for !deleted.Load() {
				if b.copyOut(2) == nil {
					copies.Add(1)
				}
			}
		})
	}
	for turn := 0; turn < 200 || copies.Load() == 0; turn++ {
		b.failing.Store(turn < 200 && turn%4 < 2)
		b.clock.Add(int64(20 * time.Second))
		b.review()
	}
	b.must(b.asides.Thin(func(uint32) bool { return true }, true))
	b.must(b.asides.Delete())
	deleted.Store(true)
	if readers.Wait(); b.copyOut(2) == nil {
		t.Error("a folder that is gone was read")
	}
}

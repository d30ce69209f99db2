package objects

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
)

// A watchedStore calls before ahead of each put and read.
type watchedStore struct {
	bucket.Store
	before func(put bool)
}

func (s watchedStore) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	s.before(true)
	return s.Store.Put(ctx, name, body)
}

func (s watchedStore) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	s.before(false)
	return s.Store.Open(ctx, name)
}

// backlogOf returns a run whose outbox has some epochs, with so many values of a mebibyte each.
func backlogOf(tb testing.TB, epochs, values int, before func(put bool)) *Run {
	files := vfs.NewMem()
	r := NewShelf(bucket.NewFolder(files, "outbox"), watchedStore{bucket.NewFolder(files, "bucket"), before}, Log{}, wire.Archive(1)).Run(RunName(0, 1))
	for epoch := range epochs {
		b := r.Build(nil)
		err := b.Begin(uint64(epoch), []byte("root"), Table{{}})
		if err == nil {
			err = b.AddChange(0, false, new(wire.PageEdits))
		}
		for i := 0; i < values && err == nil; i++ {
			err = b.AddRows([]wire.Written{{Key: []byte{byte(i)}, Value: make([]byte, 1<<20)}})
		}
		if err == nil {
			err = b.Flush()
		}
		if err != nil {
			tb.Fatal(err)
		}
	}
	return r
}

func TestTheBackupAdvancesWhileABacklogIsSent(t *testing.T) {
	const epochs, partsEach = 6, roundParts/2 + 1
	var r *Run
	ends := make(chan uint64, 2*epochs*partsEach)
	r = backlogOf(t, epochs, 0, func(put bool) {
		if !put {
			return
		}
		end := r.Extent().HomeEnd
		if left := r.partsOn(local); len(left) > 0 {
			if ends <- end; left[0].first < end {
				t.Errorf("the bucket has the segment of epoch %d before its parts", left[0].first)
			}
		}
	})
	for i := range epochs * partsEach {
		epoch, data := uint64(i/partsEach), fmt.Append(nil, i)
		if err := r.put(t.Context(), local, name{isPart: true, first: epoch, last: epoch, hash: sha256.Sum256(data)}, data); err != nil {
			t.Fatal(err)
		}
	}
	if err := r.Upload(t.Context(), func(err error) { t.Error(err) }); err != nil {
		t.Fatal(err)
	}
	close(ends)
	furthest := uint64(0)
	for end := range ends {
		furthest = max(furthest, end)
	}
	if x := r.Extent(); furthest < epochs/2 || x.HomeEnd != epochs || x.Unsent {
		t.Errorf("the backup came to epoch %d while parts were left, and then to %+v", furthest, x)
	}
}

// BenchmarkBacklog sends 24 epochs to a bucket that takes 100 ms for a put and 60 for a read. Run it with -benchtime 1x.
func BenchmarkBacklog(b *testing.B) {
	const epochs = 24
	for _, mebibytes := range []int{0, 3, 26} {
		b.Run(fmt.Sprint(mebibytes, "MiB"), func(b *testing.B) {
			r := backlogOf(b, epochs, mebibytes, func(put bool) {
				time.Sleep(map[bool]time.Duration{true: 100, false: 60}[put] * time.Millisecond)
			})
			began := time.Now()
			if err := r.Upload(b.Context(), func(err error) { b.Error(err) }); err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(epochs/time.Since(began).Seconds(), "epochs/s")
		})
	}
}

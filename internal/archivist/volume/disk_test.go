package volume

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
)

func TestAWriterGivesUpWhenCompactionsCannotReadItsTables(t *testing.T) {
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, tableSuffix) {
			return syscall.EIO
		}
		return nil
	}))
	s, err := Open(Config{
		FS: disk, Dir: "volumes", Params: params, MemoryBytes: 2, Files: 256, Log: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) },
		Shelf: objects.NewShelf(bucket.NewFolder(disk, "objects"), nil, objects.Log{Registry: params.ID}, wire.Archive(1)),
	})
	if err != nil {
		t.Fatal(err)
	}
	w, err := s.Create(0)
	if err != nil {
		t.Fatal(err)
	}
	failed := make(chan error, 1)
	go func() {
		var err error
		for random := rand.New(rand.NewPCG(1, 0)); err == nil; {
			err = w.Write([]wire.Written{{Key: numbered(random.Int()), Value: make([]byte, maxInlineBytes)}})
		}
		failed <- err
	}()
	select {
	case err := <-failed:
		if !errors.Is(err, ErrDamaged) || !w.Damaged() {
			t.Errorf("a write ended with %v", err)
		}
	case <-time.After(time.Minute):
		t.Fatal("a write waits for a compaction that cannot end")
	}
	if err := errors.Join(w.Close(), s.Close()); err != nil {
		t.Error(err)
	}
}

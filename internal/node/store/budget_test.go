package store

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestAStartWithNoRoomForSpillsStaysNearItsMemory(t *testing.T) {
	s := newSpiller(t)
	s.options.MemoryBytes = 96 << 10
	s.Store = openStore(t, s.fs, s.options)
	s.write(40)
	s.fail(errorfs.OpIsWrite, ".spill")
	s.Store = openStore(t, s.fs, s.options)
	if got := s.Stats().PendingMemoryBytes; got > 2*s.options.MemoryBytes {
		t.Errorf("the pending rows take %d bytes, in a store of %d", got, s.options.MemoryBytes)
	}
	s.holds(s.v, s.want)
}

func TestAStoreThatIsRefusedItsArenaSaysSoAndCachesInTheHeap(t *testing.T) {
	var log bytes.Buffer
	options := testOptions(8, 16, 16)
	options.StretchBytes, options.Log = 1<<60, slog.New(slog.NewTextHandler(&log, nil))
	s := openStore(t, vfs.NewMem(), options)
	v := apply(t, s, s.Empty(0, nil, nil), []wire.Write{{Key: numbered(1), Value: []byte("v")}})
	check(t, s.Commit([]Step{{To: v}}))
	if !strings.Contains(log.String(), "stay in the heap") || s.cache.shard(0).count == 0 {
		t.Errorf("it caches %d pages, and logged %q", s.cache.shard(0).count, log.String())
	}
}

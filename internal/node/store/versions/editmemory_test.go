package versions_test

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/versions"
)

func liveBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

// A long window has many edits. A start must not keep more of them than is counted, and a shorter window gives that back.
func TestEditsTakeNoMoreMemoryThanIsCounted(t *testing.T) {
	const edits = 20_000
	fs, options := vfs.NewMem(), smallFiles()
	options.MemoryBytes = 64 << 20
	s := openStore(t, fs, options)
	v := s.Empty(0, nil, bytes.Repeat([]byte{0xff}, 200))
	for range edits {
		v = seal(t, s, v, nil)
	}
	check(t, s.Close())
	before := liveBytes()
	s = openStore(t, fs, options)
	countedBytes := s.EditBytesIn(wire.Epochs{End: edits})
	const otherBytes = 512 << 10
	if got := liveBytes() - before; countedBytes < (edits-1)*int64(versions.EditMemoryBytes) || got > countedBytes+otherBytes {
		t.Errorf("a start keeps %d bytes, of which %d are counted", got, countedBytes)
	}
	s.Prune(0, edits-1, nil)
	if room := s.EditRoom(0); room > 2*s.EditCount(0)+versions.MinEditsRoom {
		t.Errorf("%d edits are left, with room for %d", s.EditCount(0), room)
	}
}

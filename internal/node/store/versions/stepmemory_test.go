package versions_test

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/versions"
)

func liveBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

// A long window has many steps. A start must not keep more of them than is counted, and a shorter window gives that back.
func TestStepsTakeNoMoreMemoryThanIsCounted(t *testing.T) {
	const steps = 20_000
	fs, options := vfs.NewMem(), smallFiles()
	options.MemoryBytes = 64 << 20
	s := openStore(t, fs, options)
	v := s.Empty(0, nil, bytes.Repeat([]byte{0xff}, 200))
	for range steps {
		v = seal(t, s, v, nil)
	}
	check(t, s.Close())
	before := liveBytes()
	s = openStore(t, fs, options)
	countedBytes := s.PastSize(store.Past{FromEpoch: 0, ToEpoch: steps}).MemoryBytes
	const otherBytes = 512 << 10
	if got := liveBytes() - before; countedBytes < (steps-1)*int64(versions.StepMemoryBytes) || got > countedBytes+otherBytes {
		t.Errorf("a start keeps %d bytes, of which %d are counted", got, countedBytes)
	}
	s.Prune(0, steps-1, nil)
	if room := s.StepRoom(0); room > 2*s.StepCount(0)+versions.MinStepsRoom {
		t.Errorf("%d steps are left, with room for %d", s.StepCount(0), room)
	}
}

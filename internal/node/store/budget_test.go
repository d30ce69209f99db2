package store_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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

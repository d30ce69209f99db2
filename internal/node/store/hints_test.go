package store_test

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// hint has the store write a hint file, and returns its path.
func (s *spiller) hint() string {
	s.DB().WantHints()
	tidy(s.t, s.Store)
	tidy(s.t, s.Store)
	paths := filesOf(s.t, s.disk, rows.HintSuffix)
	return paths[len(paths)-1]
}

// restart returns how many of the log's segments the start read past their labels, and how many there are.
func (s *spiller) restart() (read, all int) {
	var seen atomic.Pointer[[]string]
	seen.Store(new([]string))
	s.failing.Store(new(func(op errorfs.Op) bool {
		if op.Kind == errorfs.OpFileReadAt && op.Offset > 0 && strings.HasSuffix(op.Path, rows.LogSuffix) {
			seen.Store(new(append(*seen.Load(), op.Path)))
		}
		return false
	}))
	s.Store = openStore(s.t, s.fs, s.options)
	s.failing.Store(nil)
	return len(slices.Compact(*seen.Load())), len(filesOf(s.t, s.disk, rows.LogSuffix))
}

func TestAStartReplaysOnlyTheEndOfTheLog(t *testing.T) {
	s := newSpiller(t)
	old, oldWant := s.v, maps.Clone(s.want)
	for range 12 {
		s.write(7)
		pendingBytes := s.Stats().PendingBytes
		if read, all := s.restart(); read > all/2 || s.Stats().PendingBytes != pendingBytes {
			t.Errorf("it read %d of %d segments, and has %d of %d pending bytes", read, all, s.Stats().PendingBytes, pendingBytes)
		}
		s.holds(s.v, s.want)
	}
	s.holds(old, oldWant)
	s.write(80)
	if paths := filesOf(t, s.disk, rows.HintSuffix); len(paths) > 2 {
		t.Errorf("old hint files stay: %v", paths)
	}
}

func TestALostHintFileCostsNoRow(t *testing.T) {
	for name, harm := range map[string]func(data []byte) []byte{
		"its index": func(data []byte) []byte { data[len(data)-9] ^= 0x55; return data },
		"its rows":  func(data []byte) []byte { clear(data[len(data)/4:][:100]); return data },
		"cut short": func(data []byte) []byte { return data[:len(data)/2] },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpiller(t)
			editFile(t, s.disk, s.hint(), harm)
			s.restart()
			if _, _, err := s.Load(0); err != nil && !errors.Is(err, store.ErrDamaged) {
				t.Fatal(err)
			}
			tidy(t, s.Store)
			s.holds(s.v, s.want)
			s.restart() // The damage has gone with the file.
			s.holds(s.v, s.want)
		})
	}
}

func TestAnUnfinishedHintFileDoesNotTakeTheNextWithIt(t *testing.T) {
	s := newSpiller(t)
	path := s.hint()
	s.DB().WantHints()
	_, err := s.Tidy()
	check(t, err)
	s.restart()
	if next := s.hint(); next == path || len(filesOf(t, s.disk, ".tmp")) > 0 {
		t.Errorf("the hint file is still %s, beside %v", next, filesOf(t, s.disk, ".tmp"))
	}
}

// The hint file has the keys and hashes of a segment, but not its values.
func TestAHintFileHidesNoLostSegment(t *testing.T) {
	s := newSpiller(t)
	s.hint()
	segments := filesOf(t, s.disk, rows.LogSuffix)
	check(t, s.disk.Remove(segments[len(segments)-2]))
	s.restart()
	if _, _, err := s.Load(0); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("the check returned %v", err)
	}
}

// The log may still have rows that the table had.
func TestAllTheLogIsReplayedAfterATableIsLost(t *testing.T) {
	s := newSpiller(t)
	s.hint()
	check(t, s.disk.Remove(filesOf(t, s.disk, rows.TableSuffix)[0]))
	if read, all := s.restart(); read < all {
		t.Errorf("it read %d of %d segments", read, all)
	}
}

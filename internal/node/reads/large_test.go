package reads

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/sys/line"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

func TestReadsOfLargePagesShareTheirMemory(t *testing.T) {
	const memoryBytes = 16 << 20
	for _, test := range []struct {
		pageBytes   int64
		reads, keys int
		kept        bool
	}{
		{0, 8, keysPerTurn, true},
		{256 << 10, 8, 8, true},
		{2 << 20, 2, 1, true},
		{32 << 20, 1, 1, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &Service{
				lines: newLines(2, memoryBytes), pages: newLRU[scheme.Scalar, *keptPage](memoryBytes / 4),
				large: largePages{room: memory.Fixed(memoryBytes)},
			}
			s.SetLargestPage(test.pageBytes)
			// Each read begins the next, so all are under way at once.
			var read func(left int) error
			read = func(left int) (inner error) {
				if left == 0 {
					taken, err := s.large.take()
					s.large.give(taken)
					return err
				}
				if err := s.inTurn(s.lines.usual, source{}, nil, func(*line.Permit) error { inner = read(left - 1); return nil }); err != nil {
					t.Fatal(err)
				}
				return inner
			}
			if err := read(test.reads); errors.Is(err, line.ErrBusy) != (test.reads < 8) {
				t.Errorf("pages of %d bytes: one read more than %d got %v", test.pageBytes, test.reads, err)
			}
			if err := read(0); err != nil || s.large.keysPerTurn() != test.keys || s.mayKeepPage() != test.kept {
				t.Errorf("pages of %d bytes: got %v, %d keys a turn and kept %v", test.pageBytes, err, s.large.keysPerTurn(), s.mayKeepPage())
			}
		})
	}
}

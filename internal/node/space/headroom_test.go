package space

import (
	"errors"
	"testing"

	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/store"
)

func TestOnlyItsOwnSizeMakesACopyTooLarge(t *testing.T) {
	const leftBytes = 100
	var room headroom
	room.leftBytes.Store(leftBytes)
	begin := func() *reservation {
		return &reservation{room: &room, mostBytes: leftBytes, added: func(_ *store.Version, pageBytes int64) int64 { return pageBytes }}
	}
	take := func(c *reservation, pageBytes int64, want error) {
		t.Helper()
		if err := c.Fits(nil, pageBytes); !errors.Is(err, want) {
			t.Fatalf("a page of %d bytes: got %v, want %v", pageBytes, err, want)
		}
	}
	first, second := begin(), begin()
	take(first, 40, nil)
	take(second, 40, nil)
	take(second, 70, errReserved)
	take(first, 70, nil)
	first.End(true)
	take(second, 70, errReserved)
	take(second, leftBytes+1, recovery.ErrOversized)
	room.leftBytes.Store(leftBytes) // A review finds that the first has added nothing.
	take(second, 70, nil)
}

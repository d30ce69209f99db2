package offers

import (
	"errors"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/known"
)

func TestHalvingEndsIfItsRoundsTakeNothing(t *testing.T) {
	var b Book
	starved := &Call{of: &backlog{Backlog: wire.Backlog{Cramped: true}, offered: 100}, spare: -1000}
	shown := errors.New("20 epochs on end were halved, and none took a transaction")
	for range 20 {
		if b.planRound([]*Call{starved, starved}, true); !b.Halved() {
			shown = nil
			break
		}
		b.planRound([]*Call{starved, starved}, false)
	}
	known.Bug(t, "halving-starves-transactions", shown)
}

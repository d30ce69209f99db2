package gather

import (
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
)

// A Piece is one version edit's digests for one run of slots. A bare version needs a few of them, which
// are read in one round with its page.
type Piece struct {
	Data []byte
	// They are read from here, unless the trace has them.
	At     seglog.Position
	Length int
	Sum    uint32
	Ticket disk.Ticket
}

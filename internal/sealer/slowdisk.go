package sealer

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// A disk that turns slow gets interim seals for slowDiskEpochs, by when its primaries
// have moved, and only if no disk has been slow for calmDiskEpochs.
const slowDiskEpochs, calmDiskEpochs = 4, 10

// slowDisk is the node whose disk was last said to be slow.
type slowDisk struct {
	node                wire.Peer
	heardAt, hurryUntil time.Duration
}

// hearSlowDisk asks for interim seals, since a node's batches miss the regular ones well
// before its disk counts as stuck. They take nothing from the share that failovers have.
func (s *Sealer) hearSlowDisk(from wire.Peer) {
	d, now, interval := &s.slowDisk, s.env.Now(), s.interval()
	if d.node == 0 || now-d.heardAt > calmDiskEpochs*interval {
		d.hurryUntil = now + slowDiskEpochs*interval
	} else if from != d.node {
		d.hurryUntil = 0 // The load is too much for several, and more seals would add to it.
	}
	if d.node, d.heardAt = from, now; now < d.hurryUntil && interval >= minHurriedEpoch {
		s.hurryUntil = max(s.hurryUntil, min(now+interval, d.hurryUntil))
	}
}

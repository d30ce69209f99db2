package cadence

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file keeps a fault from costing its writes a whole epoch. For a moment after one, the leader makes
// interim seals between the regular ones. See journal/failover.md.

const (
	// Interim seals are 1/interimPart of an epoch from each other and from the regular ones.
	interimPart = 5
	// They go on for an epoch after a fault. Each costs every node a notice, so a run
	// of faults gets them for at most hurryEpochs of every hurryCycleEpochs.
	hurryEpochs, hurryCycleEpochs = 2, 5
	// Epochs shorter than minHurriedEpoch are over before a fault is noticed.
	minHurriedEpoch = time.Second
	// retryPause follows a hurried seal that was due, whether or not it had anything to seal.
	retryPause = 80 * time.Millisecond
)

type hurrying struct {
	hurryFrom, hurryUntil time.Duration
	interimAt             time.Duration
	reliefRestsUntil      time.Duration
	slowDisk              slowDisk
}

func (c *Cadence) hurried(now time.Duration) bool {
	return now < c.hurryUntil && now >= c.interimAt && now+c.interval/interimPart <= c.sealAt
}

// Fault asks for interim seals, for the writes that a fault has held up.
func (c *Cadence) Fault(now time.Duration) {
	interval := c.interval
	if interval < minHurriedEpoch {
		return
	}
	if c.hurryFrom == 0 || now-c.hurryFrom > hurryCycleEpochs*interval {
		c.hurryFrom = now
	}
	if now >= c.hurryUntil {
		c.interimAt = now + interval/interimPart
	}
	c.hurryUntil = min(now+interval, c.hurryFrom+hurryEpochs*interval)
}

// Hear takes a node's report.
func (c *Cadence) Hear(from wire.Peer, r *wire.Report, now time.Duration) {
	if r.SlowDisk {
		c.hearSlowDisk(from, now)
	}
	if r.Relieves {
		c.hearRelief(now)
	}
}

// reliefCycleEpochs is how often backups that relieve others can have an epoch of interim seals.
const reliefCycleEpochs = 10

// hearRelief asks for interim seals, since a backup that stood by has had to take over the attesting (R20). The
// node that failed may have led no shard. One node's word is enough, so they take nothing from the share that failovers have.
func (c *Cadence) hearRelief(now time.Duration) {
	interval := c.interval
	if now >= c.reliefRestsUntil && interval >= minHurriedEpoch {
		c.hurryUntil, c.reliefRestsUntil = max(c.hurryUntil, now+interval), now+reliefCycleEpochs*interval
	}
}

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
func (c *Cadence) hearSlowDisk(from wire.Peer, now time.Duration) {
	d, interval := &c.slowDisk, c.interval
	if d.node == 0 || now-d.heardAt > calmDiskEpochs*interval {
		d.hurryUntil = now + slowDiskEpochs*interval
	} else if from != d.node {
		d.hurryUntil = 0 // The load is too much for several, and more seals would add to it.
	}
	if d.node, d.heardAt = from, now; now < d.hurryUntil && interval >= minHurriedEpoch {
		c.hurryUntil = max(c.hurryUntil, min(now+interval, d.hurryUntil))
	}
}

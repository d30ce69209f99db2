package pace

import (
	"maps"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

const (
	// MaxLag is for how long the other backup may owe a batch. Then that takes a place in the window again, so
	// that senders slow down before that backup must drop batches.
	MaxLag = 2 * time.Second
	// HopelessLag is the lag from which a backup is too slow to wait for, until it has caught up by itself.
	HopelessLag = 3 * MaxLag
	// Nor is a backup waited for that alone has held senders up for maxStrain, since it may be
	// doing so on purpose. It must then keep up for strainRelief times as long.
	maxStrain    = 30 * time.Second
	strainRelief = 4
)

// A Debt is the batches for which a backup has yet to give refunds.
type Debt struct {
	batches  map[wire.Refund]sentBatch
	hopeless bool
	overdue  int64         // bytes, at the last review
	strain   time.Duration // for which it alone has been overdue, less its relief
	wearying bool          // its strain has reached maxStrain, and not yet gone
	// The last refund came at paidAt, for a batch that was sent at paidUpTo.
	paidAt, paidUpTo time.Duration
}

type sentBatch struct {
	at    time.Duration
	bytes int
}

// Add notes a batch that has just been sent.
func (d *Debt) Add(batch wire.Refund, bytes int, now time.Duration) {
	if d.batches == nil {
		d.batches = map[wire.Refund]sentBatch{}
	}
	d.batches[batch] = sentBatch{now, bytes}
}

// Pay takes a refund. It returns the batch's size, how long ago it was sent, and whether it was owed.
func (d *Debt) Pay(batch wire.Refund, now time.Duration) (bytes int, lag time.Duration, owed bool) {
	b, owed := d.batches[batch]
	if owed {
		d.paidAt, d.paidUpTo = now, b.at
		delete(d.batches, batch)
	}
	return b.bytes, now - b.at, owed
}

// Nears reports whether the backup is still working its way to a batch.
func (d *Debt) Nears(batch wire.Refund, now time.Duration) bool {
	b, owed := d.batches[batch]
	return owed && b.at >= d.paidUpTo && now-max(b.at, d.paidAt) < HopelessLag/2
}

// Review finds what is overdue, and forgets those of such batches that are excused or hopeless.
func (d *Debt) Review(now time.Duration, excused func(shard uint32) bool) {
	d.overdue = 0
	maps.DeleteFunc(d.batches, func(r wire.Refund, b sentBatch) bool {
		if now-b.at < MaxLag {
			return false
		}
		if excused(r.Shard) {
			return true
		}
		d.overdue += int64(b.bytes)
		d.hopeless = d.hopeless || now-b.at >= HopelessLag
		return now-b.at >= HopelessLag
	})
	d.hopeless = d.hopeless && d.overdue > 0
}

// Overdue returns how many bytes the slowest backup that is worth waiting for is behind. It is given
// the debts of all backups, each just reviewed, and the time since the last call.
func Overdue(debts []*Debt, elapsed time.Duration) (bytes int64) {
	owing := 0
	for _, d := range debts {
		if d.overdue > 0 {
			owing++
		}
	}
	for _, d := range debts {
		if d.overdue == 0 {
			d.strain = max(0, d.strain-elapsed/strainRelief)
		} else if owing == 1 { // If several are overdue, the load is too much for them.
			d.strain = min(d.strain+elapsed, maxStrain)
		}
		if d.wearying = d.strain == maxStrain || d.wearying && d.strain > 0; !d.hopeless && !d.wearying {
			bytes = max(bytes, d.overdue)
		}
	}
	return bytes
}

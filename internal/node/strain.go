package node

import (
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file orders the work of a node that has more than it can do, as after a power cut under load. Batches
// come first, since one that is not sealed in time is wasted, and costs its shard a generation (R17). The
// node's own replicas come next. Reads of cold epochs and copies for other nodes get a little of what is
// left. Both run ahead of the node's jobs, and would otherwise keep it from ever catching up.
// See journal/recovery-under-load.md.

const (
	// A node is late when a batch has waited for a core for one part in latePart of an epoch, and for lateEpochs afterwards.
	latePart, lateEpochs = 2, 2
	// A batch that has waited for an epoch and overdueDelay is a quarter of the way to being too old.
	overdueDelay = 2 * time.Second
	// coldShare is the part of its cores for the reads of cold epochs, while it is late or starting.
	coldShare = 0.1
	// It then pauses before each megabyte of a copy. Being late may last, so that still lets 8 MB a second through.
	latePause, startingPause = 100 * time.Millisecond, 500 * time.Millisecond
	// From tightPercent of the machine in use, copies also pause for each main round.
	tightPercent = 50
)

type strain struct {
	starting                bool // as of the last review
	lateUntil, overdueUntil time.Duration
	copyPause               atomic.Int64
	tight                   atomic.Bool
	pieceBytes              atomic.Int64 // of the last piece of a copy that it sent
}

// late reports whether the node's batches have lately waited too long for a core.
func (n *Node) late() bool { return n.env.Now() < n.strain.lateUntil }

func (n *Node) reviewStrain() {
	interval, delay := n.config.Settings.EpochInterval, n.computer.delayOf(n.computer.needed)
	if delay > interval/latePart {
		n.strain.lateUntil = n.env.Now() + lateEpochs*interval
	}
	if delay > max(interval, overdueDelay) {
		n.strain.overdueUntil = n.env.Now() + 2*pulseInterval
	}
	var pause time.Duration
	if n.strain.starting = n.recovery.Starting(); n.strain.starting {
		pause = startingPause
	} else if n.late() {
		pause = latePause
	}
	n.store.Hurry(n.strain.starting && n.counts.Refused > 0 && n.recovery.Awaited())
	n.strain.copyPause.Store(int64(pause))
	n.strain.tight.Store(n.meter.pace.MachinePercent >= tightPercent && n.peers.writes+n.heat.followedBefore >= busyPulses)
	share := 0.0
	if pause > 0 && n.config.Busy != nil { // Simulated reads take no time.
		share = coldShare * float64(n.env.Cores())
	}
	n.reads.RationCold(share)
}

// batchClass lets batches yield to reads, unless the node is starting, or they are overdue, or late beside a repair.
// A thread that yields gets a fifth of what any other does, and checks and repairs have such others.
func (n *Node) batchClass() machine.Class {
	if n.strain.starting || n.late() && n.recovery.Busy() || n.env.Now() < n.strain.overdueUntil {
		return machine.Pressing
	}
	return machine.Bulk
}

// CopyPause returns how long a piece of a copy that nobody waits for should wait, as things stand.
// All nodes have their main rounds together, so that spares the asker's too. Any goroutine may call it.
func (n *Node) CopyPause() time.Duration {
	interval, mainAt := n.config.Settings.EpochInterval, time.Duration(n.writes.restsUntil.Load())
	// A piece that leaves just before would be stored during the round.
	if since := n.env.Now() - mainAt + interval/20; n.strain.tight.Load() && mainAt != 0 && 0 <= since && since < interval/2 {
		return min(interval/2, time.Second)
	}
	return time.Duration(n.strain.copyPause.Load() * n.strain.pieceBytes.Load() >> 20)
}

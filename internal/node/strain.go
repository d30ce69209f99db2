package node

import (
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/peers"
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
	// coldShare is the part of its cores for the reads of cold epochs, while it is late or starting, and for fullMemory
	// after fullPercent of its machine was in use. Flow control keeps batches from being late, by taking fewer writes.
	coldShare               = 0.1
	fullPercent, fullMemory = 85, 15 * time.Second
	// A node of one core pauses for so long before each megabyte of a copy. Being late may last, so that lets 6 MB a second through.
	latePause, startingPause = 125 * time.Millisecond, 500 * time.Millisecond
	// From tightPercent of the machine in use, a node with writes has copies pause for each main round,
	// and for a part of latePause that is all of it at fullPercent.
	tightPercent = 50
	// copyPoll is how often a copy that gives way looks whether it may go on.
	copyPoll = 10 * time.Millisecond
)

type strain struct {
	starting                           bool // as of the last review
	lateUntil, overdueUntil, fullUntil time.Duration
	copyPause                          atomic.Int64
	tight                              bool
	pieceBytes                         atomic.Int64 // of the last piece of a copy that it sent
	// inRound says that a tight node has its main round, and computing that batches have all the cores.
	inRound, computing atomic.Bool
	// leeway is for how much longer its own copies may wait for those.
	leeway atomic.Int64
}

// late reports whether the node's batches have lately waited too long for a core.
func (n *Node) late() bool { return n.env.Now() < n.strain.lateUntil }

func (n *Node) reviewStrain() {
	interval, delay := n.config.Settings.EpochInterval, n.computer.delayOf(n.computer.needed)
	if delay > interval/latePart {
		n.strain.lateUntil = n.env.Now() + lateEpochs*interval
	}
	if delay > max(interval, overdueDelay) {
		n.strain.overdueUntil = n.env.Now() + 2*peers.PulseInterval
	}
	busy := int(n.meter.pace.MachinePercent)
	if busy >= fullPercent {
		n.strain.fullUntil = n.env.Now() + fullMemory
	}
	starting, tight := n.recovery.Starting(), busy >= tightPercent && n.peers.RecentWrites()+n.heat.followedBefore >= peers.BusyPulses
	var pause time.Duration
	switch {
	case starting:
		pause = startingPause
	case n.late():
		pause = latePause
	case tight:
		pause = latePause * time.Duration(min(busy, fullPercent)-tightPercent) / (fullPercent - tightPercent)
	}
	n.strain.starting, n.strain.tight = starting, tight
	n.strain.copyPause.Store(int64(pause) / int64(n.env.Cores()))
	_, refused := n.intake.Answered()
	n.store.Hurry(starting && refused > 0 && n.recovery.Awaited())
	share := 0.0
	if n.config.Busy != nil && (starting || n.late() || tight && n.env.Now() < n.strain.fullUntil) { // Simulated reads take no time.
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

// tellCopies says whether the node's batches need the cores just now.
func (n *Node) tellCopies() {
	n.strain.inRound.Store(n.strain.tight && n.schedule.Near())
	n.strain.computing.Store(n.computer.running >= n.env.Cores())
}

// giveWay has a job wait, before it stores a piece of a copy, until the batches are done. The copy earns
// that wait by its bytes, so it also ends on a node whose batches never are.
func (n *Node) giveWay(pieceBytes int) {
	s, cores := &n.strain, int64(n.env.Cores())
	if s.leeway.Load() < cores*int64(n.config.Settings.EpochInterval) {
		s.leeway.Add(int64(latePause) * int64(pieceBytes) >> 20)
	}
	for (s.inRound.Load() || s.computing.Load()) && s.leeway.Load() >= int64(copyPoll) {
		s.leeway.Add(-int64(copyPoll))
		n.env.Sleep(copyPoll)
	}
}

// CopyPause returns how long a piece of a copy that nobody waits for should wait, given the pause that its asker wants.
// All nodes have their main rounds together, so that spares the asker's too. Any goroutine may call it.
func (n *Node) CopyPause(wanted time.Duration) time.Duration {
	if n.strain.inRound.Load() {
		return min(n.config.Settings.EpochInterval/2, time.Second)
	}
	return time.Duration(max(n.strain.copyPause.Load(), int64(min(wanted, startingPause))) * n.strain.pieceBytes.Load() >> 20)
}

// beginCopy is Env.Begin for a piece of a copy. Storing one costs as much as sending it.
func (n *Node) beginCopy(to wire.Peer, request wire.Message) func() (wire.Message, error) {
	if r, ok := request.(*wire.RepairRequest); ok && r.Patient {
		r.Pause = time.Duration(n.strain.copyPause.Load())
	}
	return n.env.Begin(to, request)
}

package cores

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

// Strain is how far a node is from keeping up, and who must wait for that.
type Strain struct {
	env      machine.Env
	interval time.Duration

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

// NewStrain returns that of a node with nothing to do, in a registry that seals once in each interval.
func NewStrain(env machine.Env, interval time.Duration) *Strain {
	return &Strain{env: env, interval: interval}
}

// A Sign is what a node sees of its own load at a review.
type Sign struct {
	// Delay is for how long a batch that a seal needs has been waiting for a core.
	Delay          time.Duration
	MachinePercent int
	// Writing says that the node has lately led or followed more than a few writes.
	Writing bool
	// Starting says that it has yet to check some of its stored shards, or to catch up on them.
	Starting bool
}

// Starting reports whether the node was at the last review.
func (s *Strain) Starting() bool { return s.starting }

// Late reports whether the node's batches have lately waited too long for a core.
func (s *Strain) Late() bool { return s.env.Now() < s.lateUntil }

// Review returns how many cores the reads of cold epochs may take from now on, or zero for any number.
func (s *Strain) Review(sign Sign) (coldCores float64) {
	interval, delay := s.interval, sign.Delay
	if delay > interval/latePart {
		s.lateUntil = s.env.Now() + lateEpochs*interval
	}
	if delay > max(interval, overdueDelay) {
		s.overdueUntil = s.env.Now() + 2*peers.PulseInterval
	}
	busy := sign.MachinePercent
	if busy >= fullPercent {
		s.fullUntil = s.env.Now() + fullMemory
	}
	starting, tight := sign.Starting, busy >= tightPercent && sign.Writing
	var pause time.Duration
	switch {
	case starting:
		pause = startingPause
	case s.Late():
		pause = latePause
	case tight:
		pause = latePause * time.Duration(min(busy, fullPercent)-tightPercent) / (fullPercent - tightPercent)
	}
	s.starting, s.tight = starting, tight
	s.copyPause.Store(int64(pause) / int64(s.env.Cores()))
	if starting || s.Late() || tight && s.env.Now() < s.fullUntil {
		return coldShare * float64(s.env.Cores())
	}
	return 0
}

// BatchClass lets batches yield to reads, unless the node is starting, or they are overdue, or late beside a repair.
// A thread that yields gets a fifth of what any other does, and checks and repairs have such others.
func (s *Strain) BatchClass(repairing bool) machine.Class {
	if s.starting || s.Late() && repairing || s.env.Now() < s.overdueUntil {
		return machine.Pressing
	}
	return machine.Bulk
}

// TellCopies says whether the node's batches need the cores just now: whether
// its main round has begun or is about to, and how many jobs compute them.
func (s *Strain) TellCopies(nearRound bool, jobs int) {
	s.inRound.Store(s.tight && nearRound)
	s.computing.Store(jobs >= s.env.Cores())
}

// GiveWay has a job wait, before it stores a piece of a copy, until the batches are done. The copy earns
// that wait by its bytes, so it also ends on a node whose batches never are.
func (s *Strain) GiveWay(pieceBytes int) {
	cores := int64(s.env.Cores())
	if s.leeway.Load() < cores*int64(s.interval) {
		s.leeway.Add(int64(latePause) * int64(pieceBytes) >> 20)
	}
	for (s.inRound.Load() || s.computing.Load()) && s.leeway.Load() >= int64(copyPoll) {
		s.leeway.Add(-int64(copyPoll))
		s.env.Sleep(copyPoll)
	}
}

// CopyPause returns how long a piece of a copy that nobody waits for should wait, given the pause that its asker wants.
// All nodes have their main rounds together, so that spares the asker's too. Any goroutine may call it.
func (s *Strain) CopyPause(wanted time.Duration) time.Duration {
	if s.inRound.Load() {
		return min(s.interval/2, time.Second)
	}
	return time.Duration(max(s.copyPause.Load(), int64(min(wanted, startingPause))) * s.pieceBytes.Load() >> 20)
}

// SentPiece notes the size of a piece of a copy that the node has sent. Any goroutine may call it.
func (s *Strain) SentPiece(bytes int) { s.pieceBytes.Store(int64(bytes)) }

// BeginCopy is Env.Begin for a piece of a copy. Storing one costs as much as sending it.
func (s *Strain) BeginCopy(to wire.Peer, request wire.Message) func() (wire.Message, error) {
	if r, ok := request.(*wire.RepairRequest); ok && r.Patient {
		r.Pause = time.Duration(s.copyPause.Load())
	}
	return s.env.Begin(to, request)
}

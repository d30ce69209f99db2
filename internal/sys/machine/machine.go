// Package machine is the seam between protocol logic and the world.
//
// A node or a sealer is a Machine: it starts no goroutine and touches no socket
// or clock. A real process gives it an Env made of those things, and the
// simulation gives it one made from a seed.
package machine

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// TickInterval is how often Tick is called, unless the Machine is a Sleeper.
const TickInterval = 20 * time.Millisecond

// A Machine has methods that run one at a time, on its loop, and must not block.
// Answer is the exception.
type Machine interface {
	// Receive takes a stream message from an authenticated peer. Keeping one of its
	// byte strings does not keep the whole message in memory.
	Receive(from wire.Peer, m wire.Message)
	// PeerDown hints that the connection to a peer broke, as when it was killed.
	PeerDown(p wire.Peer)
	// Tick lets time pass.
	Tick()
	// Answer serves a request. It runs off the loop, concurrently with
	// everything else, and may read the disk, but must not wait for the loop.
	Answer(from wire.Peer, request wire.Message) (wire.Message, error)
}

// A Sleeper is a Machine that knows when it next needs a Tick. Waking a process
// costs far more than an idle Tick does, and most nodes of a large cluster are idle.
type Sleeper interface {
	// TickDue returns the Env.Now before which a Tick would do nothing. Any event
	// may change it.
	TickDue() time.Duration
}

// A Postponer is a Machine that has no hurry with some messages.
type Postponer interface {
	// Postpone returns for how long a message may wait. It is delivered sooner if any other event comes, and
	// ahead of that one. Any goroutine may call it.
	Postpone(m wire.Message) time.Duration
}

// A Class says what a job is for, and so when it runs. See package sched.
type Class uint8

// The classes of job. All but Urgent yield to reads, and give up their turn while they sleep or wait for a peer.
const (
	// Urgent jobs take no turn: fsyncs, requests to peers, and short computations that something is waiting for.
	Urgent Class = iota
	// Batch jobs compute and store writes. They start at once, so their callers bound them.
	Batch
	// Vital jobs are upkeep that service waits for. They share with the batches.
	Vital
	// Upkeep is work that nobody waits for. It has a small share, and whatever the others leave.
	Upkeep
	// Classes is how many there are.
	Classes
	// Brief jobs are Batch ones of under a millisecond or so. A real process runs them as it does
	// Urgent ones, since a turn and a thread of their own would add a fifth to their cost.
	Brief
	// Due jobs are Batch ones that a seal is about to miss. They share the core equally with reads.
	Due
)

// ClassFor returns the class of a job that goes through so many bytes of writes.
// Yielding takes a change of threads, which is worth it only for work of a millisecond or so.
func ClassFor(bytes int64) Class {
	if bytes < 128<<10 {
		return Urgent
	}
	return Batch
}

// UpkeepUnless returns Vital if service waits for some upkeep, and otherwise Upkeep.
func UpkeepUnless(vital bool) Class {
	if vital {
		return Vital
	}
	return Upkeep
}

// Env is the world as a Machine sees it.
type Env interface {
	// Now returns the time since the process started. It never goes back.
	Now() time.Duration
	// Wall returns the time of day, which may be wrong and may jump.
	Wall() time.Time
	// Uptime is like Now, but from any start, and goes on while the machine is suspended. It is slower to read.
	Uptime() time.Duration
	// Rand returns the loop's source of randomness; it is unpredictable in a
	// real process. A job that needs randomness is given a seed drawn from it.
	Rand() *rand.ChaCha8
	// Log returns the process's logger.
	Log() *slog.Logger

	// Send queues a stream message, and may lose it. Loop only.
	Send(to wire.Peer, m wire.Message)
	// Learn records where peers are.
	Learn(peers []wire.PeerInfo)
	// Call sends a request and waits, for a bounded time, for its reply. A
	// *wire.Failure comes back as the error. Never on the loop.
	Call(to wire.Peer, request wire.Message) (wire.Message, error)
	// Begin is Call without the wait, which is left to the function that it returns.
	// Any number of jobs may call that, and all get the same reply.
	Begin(to wire.Peer, request wire.Message) func() (wire.Message, error)
	// Abandon lets the calls that wait for a peer fail at once, as it seems to be dead.
	Abandon(p wire.Peer)

	// Go runs work off the loop, and then done on the loop. Loop only.
	Go(class Class, work, done func())
	// Do runs piece in a turn of a class, and waits for it. A job that has a turn
	// gives that up first, and goes on in the new one. Never on the loop.
	Do(class Class, piece func())
	// Parallel calls f(0) to f(n-1) on as many cores as there are, and waits.
	// Inside jobs only.
	Parallel(n int, f func(i int))
	// Sleep waits. Inside jobs only.
	Sleep(d time.Duration)
	// Cores returns how many cores the process may use.
	Cores() int
	// Post runs f on the loop soon. It may be called from anywhere.
	Post(f func())

	// Fail ends the process, as a failed fsync must (R13). It may be called
	// from anywhere, and it may return, but nothing more leaves the process.
	Fail(err error)
}

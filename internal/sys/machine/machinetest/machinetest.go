// Package machinetest has a machine.Env that a test drives by hand, for one part of a state machine.
package machinetest

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// An Env records what a part does. Its zero value is ready, and the methods that it does not define panic.
type Env struct {
	machine.Env
	// Time is what Now and Uptime return.
	Time time.Duration
	// Answer, which must be set if the part makes calls, stands for the peers.
	Answer func(to wire.Peer, request wire.Message) (wire.Message, error)
	// Failure is the first error that Fail was given.
	Failure error

	sent   []Sent
	jobs   []func()
	random rand.ChaCha8
}

// Sent is a stream message that a part has sent.
type Sent struct {
	To      wire.Peer
	Message wire.Message
}

// RunJobs runs the jobs that wait, and any that those start.
func (e *Env) RunJobs() {
	for len(e.jobs) > 0 {
		job := e.jobs[0]
		e.jobs = e.jobs[1:]
		job()
	}
}

// TakeSent returns what was sent since it was last called.
func (e *Env) TakeSent() (sent []Sent) {
	sent, e.sent = e.sent, nil
	return sent
}

// Now implements machine.Env.
func (e *Env) Now() time.Duration { return e.Time }

// Uptime implements machine.Env.
func (e *Env) Uptime() time.Duration { return e.Time }

// Rand implements machine.Env.
func (e *Env) Rand() *rand.ChaCha8 { return &e.random }

// Log implements machine.Env.
func (e *Env) Log() *slog.Logger { return slog.New(slog.DiscardHandler) }

// Cores implements machine.Env.
func (e *Env) Cores() int { return 1 }

// Send implements machine.Env.
func (e *Env) Send(to wire.Peer, m wire.Message) { e.sent = append(e.sent, Sent{to, m}) }

// Call implements machine.Env.
func (e *Env) Call(to wire.Peer, request wire.Message) (wire.Message, error) {
	return e.Answer(to, request)
}

// Go implements machine.Env. The job waits for RunJobs.
func (e *Env) Go(_ machine.Class, work, done func()) { e.jobs = append(e.jobs, work, done) }

// Parallel implements machine.Env.
func (e *Env) Parallel(n int, f func(int)) {
	for i := range n {
		f(i)
	}
}

// Fail implements machine.Env.
func (e *Env) Fail(err error) {
	if e.Failure == nil {
		e.Failure = err
	}
}

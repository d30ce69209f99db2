// Package machinetest has a machine.Env that a test drives by hand, for one part of a state machine.
package machinetest

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// An Env is a [machine.Env] that does nothing until the test says so. Its zero value is ready.
type Env struct {
	// Time is what Now returns. Only the test and Sleep move it.
	Time time.Duration
	// CoreCount is what Cores returns. Zero stands for one.
	CoreCount int
	// Sent has the messages so far, Classes those of the jobs, and Failure the first error that would have ended the process.
	Sent    []Sent
	Classes []machine.Class
	Failure error
	// Answer, unless nil, answers the calls. Woken, unless nil, follows each Sleep.
	Answer func(to wire.Peer, request wire.Message) (wire.Message, error)
	Woken  func()

	waiting []func()
	random  *rand.ChaCha8
}

// Sent is a message and its receiver.
type Sent struct {
	To      wire.Peer
	Message wire.Message
}

// Step runs the oldest job to its end, or what was posted before it, and reports whether there was any.
func (e *Env) Step() bool {
	if len(e.waiting) == 0 {
		return false
	}
	f := e.waiting[0]
	e.waiting = e.waiting[1:]
	f()
	return true
}

// Run takes steps until none is left.
func (e *Env) Run() {
	for len(e.waiting) > 0 {
		e.Step()
	}
}

// TakeSent returns what was sent since it was last called.
func (e *Env) TakeSent() (sent []Sent) {
	sent, e.Sent = e.Sent, nil
	return sent
}

// Now implements machine.Env.
func (e *Env) Now() time.Duration { return e.Time }

// Wall implements machine.Env.
func (e *Env) Wall() time.Time { return time.Unix(1_800_000_000, 0).Add(e.Time) }

// Uptime implements machine.Env.
func (e *Env) Uptime() time.Duration { return e.Time }

// Rand implements machine.Env.
func (e *Env) Rand() *rand.ChaCha8 {
	if e.random == nil {
		e.random = rand.NewChaCha8([32]byte{})
	}
	return e.random
}

// Log implements machine.Env.
func (*Env) Log() *slog.Logger { return slog.New(slog.DiscardHandler) }

// Send implements machine.Env.
func (e *Env) Send(to wire.Peer, m wire.Message) { e.Sent = append(e.Sent, Sent{to, m}) }

// Learn implements machine.Env.
func (*Env) Learn([]wire.PeerInfo) {}

// Call implements machine.Env.
func (e *Env) Call(to wire.Peer, request wire.Message) (wire.Message, error) {
	if e.Answer == nil {
		return nil, wire.Failf(wire.Unavailable, "nobody answers")
	}
	return e.Answer(to, request)
}

// Begin implements machine.Env.
func (e *Env) Begin(to wire.Peer, request wire.Message) func() (wire.Message, error) {
	reply, err := e.Call(to, request)
	return func() (wire.Message, error) { return reply, err }
}

// Abandon implements machine.Env.
func (*Env) Abandon(wire.Peer) {}

// Go implements machine.Env.
func (e *Env) Go(class machine.Class, work, done func()) {
	e.Classes = append(e.Classes, class)
	e.Post(func() {
		if work(); done != nil {
			done()
		}
	})
}

// Do implements machine.Env.
func (e *Env) Do(class machine.Class, piece func()) {
	e.Classes = append(e.Classes, class)
	piece()
}

// Parallel implements machine.Env.
func (*Env) Parallel(n int, f func(i int)) {
	for i := range n {
		f(i)
	}
}

// Sleep implements machine.Env.
func (e *Env) Sleep(d time.Duration) {
	if e.Time += d; e.Woken != nil {
		e.Woken()
	}
}

// Cores implements machine.Env.
func (e *Env) Cores() int { return max(e.CoreCount, 1) }

// Post implements machine.Env.
func (e *Env) Post(f func()) { e.waiting = append(e.waiting, f) }

// Fail implements machine.Env.
func (e *Env) Fail(err error) {
	if e.Failure == nil {
		e.Failure = err
	}
}

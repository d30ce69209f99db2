package sim

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

const (
	// strayFactor is how many times MaxDelay a doubled or overtaken message may take.
	strayFactor = 50
	// callTimeout is how long a lost request or reply is waited for.
	callTimeout = 3 * time.Second
	// redialTime is the transport's usual wait before it dials a dead peer again.
	redialTime = 300 * time.Millisecond
)

var errUnreachable = errors.New("the peer is unreachable")

// A Network carries encoded messages. Its fields may be changed at any time.
type Network struct {
	// A stream message that stays in order takes Distance, and up to MaxDelay more.
	Distance, MaxDelay time.Duration
	// Further, if set, adds to the Distance of some links.
	Further func(from, to wire.Peer) time.Duration
	// Each message may be lost, doubled, or held back while others pass it.
	LossPercent, DoublePercent, ReorderPercent int
	// Blocked, if set, loses the messages, requests and replies for which it is true.
	Blocked func(from, to wire.Peer, m wire.Message) bool

	// SlowCalls, if set, returns how much later than usual the reply to a request reaches its caller.
	SlowCalls func(from wire.Peer, request wire.Message) time.Duration

	// Narrow has the links that carry only so many bytes a second. As in the transport, heartbeats
	// overtake what is queued for one, and other messages are lost while QueueBytes are.
	Narrow     map[[2]wire.Peer]int
	QueueBytes int

	// Sent, if set, sees each stream message as it leaves its sender. It must
	// copy what it keeps.
	Sent func(from, to wire.Peer, m wire.Message)
	// Received, if set, sees each stream message after a machine has taken it.
	Received func(p *Process, m wire.Message)
	// Replied, if set, may change each reply before it leaves.
	Replied func(reply wire.Message)
	// Answering, if set, returns what answers a request in place of a process's machine, or nil.
	Answering func(p *Process, env machine.Env, from wire.Peer) func(wire.Peer, wire.Message) (wire.Message, error)
	// Outside, if set, gets the messages for peers that no process is running as.
	Outside func(from, to wire.Peer, m wire.Message)

	arrivals map[[2]wire.Peer]time.Duration // of each link's last message in order
}

// Send sends a stream message, as a machine's Env does.
func (w *World) Send(from, to wire.Peer, m wire.Message) {
	if w.Sent != nil {
		w.Sent(from, to, m)
	}
	if data := w.encode(m); !w.loses(from, to, m) {
		w.pay(from, m, len(data), true, func() { w.carry(from, to, m, data) })
	}
}

func (w *World) carry(from, to wire.Peer, m wire.Message, data []byte) {
	deliver := func() {
		m := w.decode(data)
		w.pay(to, m, len(data), false, func() { w.deliver(from, to, m) })
	}
	if w.Chance(w.DoublePercent) {
		w.After(w.UpTo(strayFactor*w.MaxDelay), deliver)
	}
	if w.Chance(w.ReorderPercent) {
		w.After(w.UpTo(strayFactor*w.MaxDelay), deliver)
		return
	}
	link, distance := [2]wire.Peer{from, to}, w.Distance
	if w.Further != nil {
		distance += w.Further(from, to)
	}
	if rate := time.Duration(w.Narrow[link]); rate > 0 {
		if heartbeat, ok := m.(wire.Heartbeat); ok && heartbeat.IsHeartbeat() {
			w.After(distance, deliver)
			return
		}
		if w.arrivals[link]-w.now >= time.Duration(w.QueueBytes)*time.Second/rate {
			return
		}
		w.arrivals[link] = max(w.arrivals[link], w.now) + time.Duration(len(data))*time.Second/rate
	}
	w.arrivals[link] = max(w.arrivals[link], w.now+distance+w.UpTo(w.MaxDelay))
	w.After(w.arrivals[link]-w.now, deliver)
}

func (w *World) encode(m wire.Message) []byte {
	data := wire.Append(nil, m)
	w.Record(data)
	return data
}

// decode gives each receiver bytes of its own, as a socket does.
func (w *World) decode(data []byte) wire.Message {
	m, err := wire.DecodeCopy(data)
	if err != nil {
		panic(err)
	}
	return m
}

func (w *World) loses(from, to wire.Peer, m wire.Message) bool {
	return w.Blocked != nil && w.Blocked(from, to, m) || w.Chance(w.LossPercent)
}

func (w *World) deliver(from, to wire.Peer, m wire.Message) {
	p := w.find(to, func(p *Process) bool { return p.Machine != nil || p.First != nil })
	if p == nil {
		if w.Outside != nil {
			w.Outside(from, to, m)
		}
		return
	}
	p.boot.loop(func() {
		if p.First != nil {
			p.First.Receive(from, m)
		}
		if p.Machine == nil {
			return
		}
		if p.Machine.Receive(from, m); w.Received != nil {
			w.Received(p, m)
		}
	})
}

// Find returns a process that is running as a peer, or nil. Of two, it returns either.
func (w *World) Find(peer wire.Peer) *Process {
	return w.find(peer, func(p *Process) bool { return p.Machine != nil })
}

func (w *World) find(peer wire.Peer, runs func(*Process) bool) (found *Process) {
	for _, p := range w.processes {
		if p.ID == peer && runs(p) && (found == nil || w.Chance(50)) {
			found = p
		}
	}
	return found
}

// call has a peer answer a request in a job, and calls done once with the outcome.
func (w *World) call(from, to wire.Peer, request wire.Message, done func(wire.Message, error)) {
	finished := false
	finish := func(reply wire.Message, err error) {
		if !finished {
			finished = true
			done(reply, err)
		}
	}
	w.After(callTimeout, func() { finish(nil, errUnreachable) })
	carry := func(from, to wire.Peer, m wire.Message, arrive func(wire.Message)) {
		if data := w.encode(m); !w.loses(from, to, m) {
			w.pay(from, m, len(data), true, func() {
				w.After(w.UpTo(w.MaxDelay), func() {
					m := w.decode(data)
					w.pay(to, m, len(data), false, func() { arrive(m) })
				})
			})
		}
	}
	carry(from, to, request, func(request wire.Message) {
		p := w.Find(to)
		if p == nil && slices.ContainsFunc(w.processes, func(p *Process) bool { return p.ID == to && p.closed }) {
			finish(nil, syscall.ECONNREFUSED)
			return
		} else if p == nil {
			finish(nil, errUnreachable)
			return
		}
		answer := p.Machine.Answer
		if w.Answering != nil {
			if other := w.Answering(p, p.boot, from); other != nil {
				answer = other
			}
		}
		var reply wire.Message
		p.Go(func() { reply = asReply(answer(from, request)) }, func() {
			if w.Replied != nil {
				w.Replied(reply)
			}
			carry(to, from, reply, func(reply wire.Message) {
				if failure, ok := reply.(*wire.Failure); ok {
					finish(nil, failure)
				} else if w.SlowCalls != nil {
					w.After(w.SlowCalls(from, request), func() { finish(reply, nil) })
				} else {
					finish(reply, nil)
				}
			})
		})
	})
}

func asReply(reply wire.Message, err error) wire.Message {
	if failure, ok := errors.AsType[*wire.Failure](err); ok {
		return failure
	} else if err != nil {
		return &wire.Failure{Code: wire.Unavailable, Detail: "the peer failed"}
	}
	return reply
}

// hangUp tells those who can hear it that a killed process's connections broke.
func (w *World) hangUp(peer wire.Peer) {
	for _, p := range w.processes {
		if b := p.boot; p.ID != peer && p.Machine != nil && !w.loses(peer, p.ID, nil) {
			w.After(w.UpTo(w.MaxDelay), func() { b.loop(func() { p.Machine.PeerDown(peer) }) })
		}
	}
}

// redial reports a killed peer again, as the transport does after each dial that a message causes.
// A sealer knows no node's address.
func (b *boot) redial(to wire.Peer) {
	if b.ID.IsSealer() && !to.IsSealer() || slices.Contains(b.dialing, to) || !b.world.refuses(to) {
		return
	}
	b.dialing = append(b.dialing, to)
	b.world.After(redialTime, func() {
		b.dialing = slices.DeleteFunc(b.dialing, func(p wire.Peer) bool { return p == to })
		if b.world.refuses(to) && b.Machine != nil {
			b.loop(func() { b.Machine.PeerDown(to) })
		}
	})
}

// refuses reports whether a peer's port is closed: it has ended, and nothing runs under its name.
func (w *World) refuses(peer wire.Peer) (closed bool) {
	for _, p := range w.processes {
		if p.ID == peer && !p.Down() {
			return false
		}
		closed = closed || p.ID == peer && p.closed
	}
	return closed
}

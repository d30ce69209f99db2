package server

import (
	"bytes"
	"errors"
	"runtime/debug"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/net/epoll"
)

// A round is one request from each of some connections, which it alone may use.
type round struct {
	*gatherer
	briefs []*Brief // those that it has not finished
	room   [MaxRound]Brief
}

var rounds = sync.Pool{New: func() any { return new(round) }}

// runRound serves the connections that the poller has told of. It returns what is left for answerSoon, or nil.
func (g *gatherer) runRound(events []epoll.Event, now time.Time, behind time.Duration) *round {
	g.watchRound(len(events), now)
	r := rounds.Get().(*round)
	r.gatherer = g
	var told [MaxRound]*conn
	g.mu.RLock()
	for i := range events {
		told[i] = g.conns[events[i].Number()]
	}
	g.mu.RUnlock()
	for i, c := range told[:len(events)] {
		if c == nil || !c.take() {
			continue
		}
		if events[i].Ended() {
			c.giveBack()
		} else {
			r.read(c, now)
		}
	}
	for _, b := range r.briefs {
		b.Behind = behind
	}
	if r.answer(AtOnce); len(r.briefs) == 0 {
		r.release()
		return nil
	}
	for _, b := range r.briefs {
		b.conn.charge(RequestBytes(b.headBytes, 0))
	}
	return r
}

func (r *round) answerSoon() {
	r.answer(Soon)
	r.release()
}

func (r *round) release() {
	r.gatherer = nil
	rounds.Put(r)
}

// read adds c's request to the round, if it is a Brief.
func (r *round) read(c *conn, now time.Time) {
	c.hasty = true
	_, err := c.in.Peek(1)
	if c.hasty = false; errors.Is(err, epoll.ErrWouldBlock) {
		r.offer(c)
		return
	}
	c.broken = err != nil
	b := &r.room[len(r.briefs)]
	// A full buffer may have left bytes in the socket, of which the poller would not tell again.
	if data, headBytes := c.buffered(); len(data) == c.in.Size() || !b.fill(c, data, headBytes, now) {
		b.empty()
		c.giveBack()
		return
	}
	c.account.Use(0)
	r.briefs = append(r.briefs, b)
}

// answer finishes the briefs, but for those that can be answered together with more patience.
func (r *round) answer(haste Haste) {
	if len(r.briefs) == 0 {
		return
	}
	sound, left := r.ask(haste), r.briefs[:0]
	for _, b := range r.briefs {
		if b.conn.broken = !sound; sound && haste == AtOnce && b.Gather {
			left = append(left, b)
		} else {
			r.finish(b)
		}
	}
	r.briefs = left
}

func (r *round) ask(haste Haste) (sound bool) {
	defer func() {
		if cause := recover(); cause != nil {
			r.server.Log.Error("a request's handler panicked", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	r.shortcut.ServeBriefs(r.briefs, haste)
	return true
}

// finish sends b's reply, if it has one, and lets go of its connection.
func (r *round) finish(b *Brief) {
	c, answered := b.conn, len(b.Fields) > 0 && !b.conn.broken
	if c.next = b.Handler; answered {
		c.weigh(true)
		out := b.take()
		n, _ := c.socket.TryWrite(out) // The goroutine meets any error again.
		if c.servedAt = b.Began; n < len(out) {
			c.unsent = bytes.Clone(out[n:])
		}
	}
	b.empty()
	if c.settle(); answered && c.unsent == nil && c.in.Buffered() == 0 {
		r.offer(c)
	} else {
		c.giveBack()
	}
}

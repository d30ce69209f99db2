package server

import (
	"bytes"
	"errors"
	"runtime/debug"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/net/epoll"
)

// A round is one request from each of some connections, which it alone may use.
type round struct {
	*gatherer
	requests []*ShortRequest // those that it has not finished
	room     [MaxRound]ShortRequest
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
	for _, short := range r.requests {
		short.Behind = behind
	}
	if r.answer(AtOnce); len(r.requests) == 0 {
		r.release()
		return nil
	}
	for _, short := range r.requests {
		short.conn.charge(RequestBytes(short.headBytes, 0))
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

// read adds c's request to the round, if it is a ShortRequest.
func (r *round) read(c *conn, now time.Time) {
	c.account.Pass(conns.ServersTurn)
	c.hasty = true
	_, err := c.in.Peek(1)
	if c.hasty = false; errors.Is(err, epoll.ErrWouldBlock) {
		r.offer(c)
		return
	}
	c.broken = err != nil
	short := &r.room[len(r.requests)]
	// A full buffer may have left bytes in the socket, of which the poller would not tell again.
	if data, headBytes := c.buffered(); len(data) == c.in.Size() || !short.fill(c, data, headBytes, now) {
		short.empty()
		c.giveBack()
		return
	}
	c.account.Use(0)
	r.requests = append(r.requests, short)
}

// answer finishes the requests, but for those that can be answered together with more patience.
func (r *round) answer(haste Haste) {
	if len(r.requests) == 0 {
		return
	}
	sound, left := r.ask(haste), r.requests[:0]
	for _, short := range r.requests {
		if short.conn.broken = !sound; sound && haste == AtOnce && short.Gather {
			left = append(left, short)
		} else {
			r.finish(short)
		}
	}
	r.requests = left
}

func (r *round) ask(haste Haste) (sound bool) {
	defer func() {
		if cause := recover(); cause != nil {
			r.server.Log.Error("a request's handler panicked", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	r.shortcut.ServeRound(r.requests, haste)
	return true
}

// finish sends short's reply, if it has one, and lets go of its connection.
func (r *round) finish(short *ShortRequest) {
	c, answered := short.conn, len(short.Fields) > 0 && !short.conn.broken
	if c.next = short.Handler; answered {
		c.weigh(true)
		out := short.take()
		n, _ := c.socket.TryWrite(out) // The goroutine meets any error again.
		if c.servedAt = short.Began; n < len(out) {
			c.unsent = bytes.Clone(out[n:])
		}
	}
	short.empty()
	if c.settle(); answered && c.unsent == nil && c.in.Buffered() == 0 {
		r.offer(c)
	} else {
		c.giveBack()
	}
}

package conns

import (
	"sync/atomic"
	"time"
)

// This file lets more clients than a port has places take turns. A newcomer waits rather than cut an exchange
// short, and meanwhile some connections end with their next replies (journal/connections.md).

const (
	// UseGrace is a Limits.Busy that leaves a client time for its next request.
	UseGrace = 250 * time.Millisecond
	// answerGrace is how long a trusted connection may wait for an answer, or be silent, before it must yield its place. A seal comes sooner.
	answerGrace = 4 * time.Second
	// No trusted connection is dismissed while strangers have one part in strangerShare of the places.
	strangerShare = 8
	// A stranger that holds more than usualBytes never takes a port over its limit.
	usualBytes = 56 << 10
	// The usual head of a request adds less than one part in headShare to what an idle connection holds.
	headShare = 8
	// lastWords is how long a connection that has lost its place may take to send the reply that it owes.
	lastWords = 100 * time.Millisecond
)

// A crowd is the newcomers that wait for room.
type crowd struct {
	waiting atomic.Bool
	// wanted is how many connections are yet to be dismissed for them, as of askedAt. The port's lock guards that.
	wanted    atomic.Int64
	askedAt   time.Duration
	behind    atomic.Int64  // the newcomers that are known to wait behind the first
	ofTrusted atomic.Bool   // they may be dismissed too
	changed   chan struct{} // holds one once there may be room
}

// await waits a little for room for c, and asks for places. The caller holds mu.
func (p *Port) await(c *Conn) {
	if at := now(); at >= p.crowd.askedAt+retryPause {
		open := len(p.open)
		places := max(open/evictShare, 1+int(p.crowd.behind.Load()))
		if !c.source.known {
			places = min(places, 1+open/strangerShare)
		}
		p.crowd.askedAt = at
		p.crowd.wanted.Store(int64(places))
		p.crowd.ofTrusted.Store(p.hasFewStrangers())
	}
	p.crowd.waiting.Store(true)
	p.mu.Unlock()
	defer p.mu.Lock()
	select {
	case <-p.crowd.changed:
	case <-time.After(retryPause):
	}
}

func (c *crowd) wake() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// Wanted reports whether newcomers wait for a place such as this connection's. It is cheap.
func (c *Conn) Wanted() bool {
	if c == nil {
		return false
	}
	crowd := &c.port.crowd
	return crowd.waiting.Load() && crowd.wanted.Load() > 0 && (!c.trusted.Load() || crowd.ofTrusted.Load())
}

// Dismiss reports whether the connection is to end with the reply that is about to be sent, and counts on that if so.
func (c *Conn) Dismiss() bool {
	return c != nil && (c.present.Err() != nil || c.Wanted() && c.port.crowd.wanted.Add(-1) >= 0)
}

// isBusy reports whether closing c would probably cut an exchange short. The caller holds the port's lock.
func (c *Conn) isBusy(at time.Duration) bool {
	unused, busy := at-time.Duration(c.usedAt.Load()), c.port.limits.Busy
	if c.trusted.Load() {
		return (c.owed.Load() > 0 || busy != 0) && unused < answerGrace || at < c.firstRequestBy
	}
	if busy == 0 || c.port.limits.Grace != 0 { // A port with handshakes is not for strangers.
		return false
	}
	return (unused < busy || unused < answerGrace && !c.isSilent(at)) && (c.isLight() || c.port.limits.Memory.Held() <= c.port.limits.Memory.Most())
}

// A Turn says whose a connection's next step is.
type Turn uint32

const (
	// ClientsTurn lasts until the server reads a request.
	ClientsTurn Turn = iota
	// ServersTurn means that it has a whole one, and is working on it.
	ServersTurn
	// NobodysTurn means that the client decides how long the server waits: for the rest of a request, or for an event.
	NobodysTurn
)

// Pass tells the port of a new turn, so that a server that is slow does not take its clients for silent.
func (c *Conn) Pass(turn Turn) {
	if c != nil {
		c.turn.Store(uint32(turn))
	}
}

// isSilent reports whether the client, and not a slow server, has left c unused. One look may
// fall just after the server's read or write, so it takes two. The caller holds the port's lock.
func (c *Conn) isSilent(at time.Duration) bool {
	socket, ok := c.Conn.(queues)
	if !ok {
		return true
	}
	first := c.lookedAt <= time.Duration(c.usedAt.Load())
	if !first && at-c.lookedAt < lastWords {
		return false
	} else if first || c.isKeptWaiting(socket) {
		c.lookedAt = at
		return false
	}
	return true
}

type queues interface{ Queued() (unread, unsent int) }

// isKeptWaiting reports whether the client has taken all its replies, and sent a request that has none yet.
func (c *Conn) isKeptWaiting(socket queues) bool {
	before := Turn(c.turn.Load())
	if before == NobodysTurn {
		return false
	}
	unread, unsent := socket.Queued()
	return unsent == 0 && (unread > 0 || before == ServersTurn || Turn(c.turn.Load()) == ServersTurn)
}

func (c *Conn) isLight() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.heldBytes <= usualBytes
}

// hasGrace reports whether c is in its handshake, and may yet be silent for longer. The caller holds mu.
//
// A client sends its first request with the end of its handshake, so closing that cuts a write short too. A slow one therefore gets
// more time if it is likely to be a publisher's: its source has just shown a credential, or strangers have few places.
func (p *Port) hasGrace(c *Conn, silent time.Duration) bool {
	grace := p.limits.Grace
	if at, known := p.known[c.source.Prefix]; p.limits.Busy != 0 && (known && now()-at < MaxHandshakeWait || p.hasFewStrangers()) {
		grace = answerGrace
	}
	return p.limits.Grace != 0 && !c.settled && silent < grace
}

func (p *Port) hasFewStrangers() bool { return len(p.open)-p.trusted <= len(p.open)/strangerShare }

// evict takes c out of the port, which ends its requests' contexts, and closes it. The caller holds mu.
func (p *Port) evict(c *Conn) {
	c.closingBytes = p.remove(c)
	if p.closingBytes += c.closingBytes; p.limits.Busy != 0 && c.owed.Load() > 0 && (c.trusted.Load() || c.closingBytes <= usualBytes) {
		time.AfterFunc(lastWords, func() { c.Conn.Close() })
	} else {
		c.Conn.Close()
	}
}

package epoll

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// This file reads a crowd's small messages together, at the price of a short delay (journal/intake.md).

const (
	// sweepInterval is the longest that a message waits unread.
	sweepInterval = 25 * time.Millisecond
	// Sweeps begin once crowdMessages have come within crowdTime, which is eight for
	// each sweep, and end when fewer than half as many do, mostLulls times in a row. A crowd's messages come once in each round.
	crowdTime     = 20 * sweepInterval
	crowdMessages = 160
	mostLulls     = 3
	// A reader whose deadline is nearer than this waits in Go's poller, which keeps it exactly.
	nearDeadline = 4 * crowdTime
	// patientRun keeps a socket from changing pollers with every other message.
	patientRun = 2
)

// A Sweeper wakes the readers of patient sockets all at once, a few dozen times a second, while their
// messages are many. Each message would otherwise wake a thread, and find the processor's caches cold.
// The zero value is ready for use.
type Sweeper struct {
	mu       sync.Mutex
	messages int // patient ones, from since on
	since    time.Time
	sweep    atomic.Pointer[sweep] // nil unless sweeps are under way
}

// A sweep lasts as long as a crowd does. The Sweeper's mu guards it.
type sweep struct {
	poller     *Poller
	sockets    map[int32]*sweptSocket
	lastNumber int32
	lulls      int
}

// A sweptSocket is a Socket whose one reader may wait for a Sweeper.
type sweptSocket struct {
	*Socket
	sweeper *Sweeper
	news    chan struct{} // has a value if the reader is to look again
	ended   atomic.Bool   // the peer will send no more
	writing sync.Mutex

	// These are the reader's. It changes the last two under the Sweeper's mu.
	patient int  // messages in a row
	drained bool // the last read left nothing
	watched *sweep
	number  int32
}

// Wrap returns c, a TCP connection, as one for which SetPatient works.
func (s *Sweeper) Wrap(c net.Conn) net.Conn {
	if socket, ok := NewSocket(c).(*Socket); ok {
		return &sweptSocket{Socket: socket, sweeper: s, news: make(chan struct{}, 1)}
	}
	return c
}

// SetPatient is for the reader of c to say, after each message, whether that could have waited for a sweep.
func SetPatient(c net.Conn, patient bool) {
	if c, ok := c.(*sweptSocket); ok && patient {
		c.patient = min(c.patient+1, patientRun)
		c.sweeper.count()
	} else if ok {
		c.patient = 0
	}
}

func (s *Sweeper) count() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.messages++; s.messages < crowdMessages || s.sweep.Load() != nil {
		return
	}
	crowded := time.Since(s.since) < crowdTime
	if s.messages, s.since = 0, time.Now(); !crowded {
		return
	}
	// Without descriptors to spare, the sockets stay where they are.
	if poller, err := NewPoller(); err == nil {
		poller.Mute(true)
		s.sweep.Store(&sweep{poller: poller, sockets: map[int32]*sweptSocket{}})
		go s.run(s.sweep.Load())
	}
}

func (s *Sweeper) run(w *sweep) {
	defer w.poller.Close()
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	for room := make([]Event, 256); s.look(w, room); {
		<-ticker.C
	}
}

// look wakes the readers that have something to do, and reports whether sweeps go on.
func (s *Sweeper) look(w *sweep, room []Event) (crowded bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for left, full := len(w.sockets), true; full && left > 0; left -= len(room) {
		events := w.poller.Poll(room)
		for i := range events {
			if c := w.sockets[events[i].Number()]; c != nil {
				if events[i].Ended() {
					c.ended.Store(true)
				}
				c.wake()
			}
		}
		full = len(events) == len(room)
	}
	if time.Since(s.since) < crowdTime {
		return true
	}
	if w.lulls++; s.messages >= crowdMessages/2 {
		w.lulls = 0
	}
	if crowded, s.messages, s.since = w.lulls < mostLulls, 0, time.Now(); !crowded {
		s.sweep.Store(nil)
	}
	for _, c := range w.sockets {
		if _, mayWait := c.state(s.since); !crowded || !mayWait {
			c.wake()
		}
	}
	return crowded
}

func (c *sweptSocket) wake() {
	select {
	case c.news <- struct{}{}:
	default:
	}
}

func (c *sweptSocket) state(now time.Time) (bare, mayWait bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stream == nil, !c.closed && isFar(c.readBy, now)
}

func isFar(deadline, now time.Time) bool {
	return deadline.IsZero() || deadline.Sub(now) > nearDeadline
}

// join has the sweeps look at c if they are to, and reports whether they do.
func (c *sweptSocket) join(now time.Time) bool {
	s := c.sweeper
	w := s.sweep.Load()
	if bare, mayWait := c.state(now); w == nil || !mayWait {
		return false
	} else if bare && c.watched == w {
		return true
	}
	if !c.writing.TryLock() {
		return false
	}
	defer c.writing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sweep.Load() != w || w.poller.Adopt(c.Socket) != nil {
		return false
	}
	c.leave()
	c.watched = nil
	for w.lastNumber++; w.sockets[w.lastNumber] != nil; {
		w.lastNumber++
	}
	if w.poller.Watch(c.Socket, w.lastNumber) != nil {
		return false
	}
	c.watched, c.number, w.sockets[w.lastNumber] = w, w.lastNumber, c
	return true
}

// leave is called with the Sweeper's mu held.
func (c *sweptSocket) leave() {
	if c.watched != nil && c.watched.sockets[c.number] == c {
		delete(c.watched.sockets, c.number)
	}
}

func (c *sweptSocket) Read(p []byte) (int, error) {
	for len(p) > 0 && c.patient == patientRun {
		now := time.Now()
		if !c.join(now) {
			break
		}
		// What comes after a short read is news, so there is no need to try again first. The end is not.
		if !c.drained || c.ended.Load() {
			if n, err := c.TryRead(p); !errors.Is(err, ErrWouldBlock) {
				c.drained = err == nil && n < len(p)
				return n, err
			}
			if bare, _ := c.state(now); !bare {
				break // A write had to wait, and so nothing was tried.
			}
		}
		<-c.news
		c.drained = false
	}
	c.drained = false
	return c.Socket.Read(p)
}

func (c *sweptSocket) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	return c.Socket.Write(p)
}

func (c *sweptSocket) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *sweptSocket) SetReadDeadline(t time.Time) error {
	err := c.Socket.SetReadDeadline(t)
	if !isFar(t, time.Now()) {
		c.wake()
	}
	return err
}

func (c *sweptSocket) Close() error {
	err := c.Socket.Close()
	c.wake()
	c.sweeper.mu.Lock()
	defer c.sweeper.mu.Unlock()
	c.leave()
	return err
}

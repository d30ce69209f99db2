package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/spare"
	"github.com/shardroot/shardroot/internal/sys/workers"
)

const (
	// A message is answered with a ping after pingAfter, unless another has gone the other way by then. That is a
	// little over an epoch, so that a sealer and a node which exchange one message an epoch send no pings.
	pingAfter = 2200 * time.Millisecond
	// deadAfter without such an answer ends a connection. It also keeps TCP's own retry
	// interval from growing past 1.6 s, which bounds the wait after a partition.
	deadAfter = 5 * time.Second
	// idleAfter with nothing but pings, the end that dialled hangs up. Streams outlast the sleep of their peers.
	idleAfter, streamIdleAfter = 30 * time.Second, 45 * time.Second

	// A frame of up to smallBytes comes in one piece with its header.
	smallBytes = 16<<10 - headerBytes

	// DefaultQueueBytes is that of Config.QueueBytes.
	DefaultQueueBytes = 32 << 20
	// The express lane takes no more messages once it holds this much.
	maxExpressBytes = 4 << 20
)

var errIdle = errors.New("the connection was idle")

// A writeBuffer has room for one frame or piece from each lane.
type writeBuffer [2 * (headerBytes + pieceBytes)]byte

// writeBuffers are borrowed only while writing, so an idle connection has none.
var writeBuffers = sync.Pool{New: func() any { return new(writeBuffer) }}

// A lane is a queue of messages to send.
type lane struct {
	payloads [][]byte
	bytes    int // of their memory
	offset   int // how much of payloads[0] has gone
}

// fill moves frames to dst until it has grown by about one piece.
func (l *lane) fill(dst []byte) []byte {
	for start := len(dst); len(l.payloads) > 0; {
		head := l.payloads[0]
		if len(dst) > start && len(dst)-start+len(head)-l.offset > pieceBytes {
			break
		}
		if dst, l.offset = appendFrame(dst, head, l.offset); l.offset == len(head) {
			l.payloads[0] = nil
			l.payloads, l.bytes, l.offset = l.payloads[1:], l.bytes-cap(head), 0
			spare.Give(head)
		}
	}
	return dst
}

// A conn is one connection to a peer, from before it is dialled until it ends.
// It has one goroutine that reads, and another only while there is something to write.
type conn struct {
	peer    wire.Peer
	inbound bool
	// A stream is silent while it has no messages, and its reader gives each payload back once it is decoded.
	// Any other connection pings all the time, since a caller may wait long for its reply.
	stream       bool
	offset       time.Duration   // of the process's beats
	orderedBytes int             // the most that the ordered lane holds
	payloadBytes uint32          // the most that one message takes
	ctx          context.Context // ends with the connection, and has the reason as its cause
	close        context.CancelCauseFunc
	arriving     atomic.Int64 // the nanoseconds in which it has been in the middle of a long message
	answering    atomic.Int32 // calls

	mu               sync.Mutex
	socket           *tls.Conn // nil until connected
	ordered, express lane
	writing          bool
	pinger           *time.Timer
	lastUsed         time.Time
	// expecting says that the read deadline is near, and reading that a frame is arriving or being handled.
	expecting, reading bool
	// owing says that a frame other than a ping has come since the last went, and asked the same of the other way.
	owing, asked bool
}

func (t *Transport) newConn(peer wire.Peer, inbound bool) *conn {
	c := &conn{peer: peer, inbound: inbound, orderedBytes: t.config.QueueBytes, payloadBytes: maxPayloadBytes, lastUsed: time.Now()}
	if peer.IsSealer() && t.config.Credential.Identity().Peer().IsSealer() {
		c.payloadBytes = maxSnapshotBytes
	}
	c.offset = machine.Offset(t.config.Credential.Identity().Peer())
	c.ctx, c.close = context.WithCancelCause(t.ctx)
	return c
}

// use puts off closing the connection as idle, and reports whether it is open.
func (c *conn) use() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastUsed = time.Now()
	return c.ctx.Err() == nil
}

// connected reports whether the handshake has finished.
func (c *conn) connected() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.socket != nil
}

// wasIdle reports whether the connection had long been unused, so that its end
// is no news. The margin allows for the other end's clock starting earlier.
func (c *conn) wasIdle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.lastUsed) > c.idleTime()-deadAfter
}

func (c *conn) idleTime() time.Duration {
	if c.stream {
		return streamIdleAfter
	}
	return idleAfter
}

// send queues a message without blocking, and reports whether there was room.
// A short one that may overtake goes ahead of those that may not.
func (c *conn) send(payload []byte, overtake bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	l, limit := &c.ordered, c.orderedBytes
	if overtake && len(payload) <= pieceBytes {
		l, limit = &c.express, maxExpressBytes
	}
	if l.bytes >= limit || len(payload) > int(c.payloadBytes) {
		return false
	}
	if l.payloads, l.bytes = append(l.payloads, payload), l.bytes+cap(payload); len(payload) > 0 {
		if c.asked = true; c.socket != nil && !c.expecting {
			c.expect(true)
		}
	}
	c.startWriter()
	return true
}

// expect sets the time by which the next frame must come, which is soon if one is due. It is called with mu held.
func (c *conn) expect(due bool) {
	patience := deadAfter
	if c.expecting = due || !c.stream; !c.expecting {
		patience += streamIdleAfter
	}
	// This fails only once the socket is closed, which the reader finds.
	_ = c.socket.SetReadDeadline(time.Now().Add(c.onStep(patience)))
}

// startWriter is called with mu held.
func (c *conn) startWriter() {
	if c.socket != nil && !c.writing && c.ctx.Err() == nil {
		c.writing = true
		workers.Go(c.write)
	}
}

// write sends everything that is queued, as few and large writes as it can.
func (c *conn) write() {
	buffer := writeBuffers.Get().(*writeBuffer)
	defer writeBuffers.Put(buffer)
	for {
		c.mu.Lock()
		frames := c.ordered.fill(c.express.fill(buffer[:0]))
		if len(frames) == 0 {
			c.writing = false
			c.setPinger()
			c.mu.Unlock()
			return
		}
		c.owing = false
		c.mu.Unlock()
		if err := conns.WriteWhole(c.socket, frames); err != nil {
			c.close(err)
			return
		}
	}
}

// onStep returns the time to the half second that is nearest to d from now, on which an idle process wakes anyway.
func (c *conn) onStep(d time.Duration) time.Duration {
	const step = 2 * machine.Beat
	return d - step/2 + machine.UntilStep(time.Now().Add(c.offset+d-step/2), step)
}

// setPinger is called with mu held.
func (c *conn) setPinger() {
	if c.owing || c.reading || !c.stream {
		c.pinger.Reset(c.onStep(pingAfter + machine.Beat/2))
	} else {
		c.pinger.Reset(c.onStep(max(pingAfter, time.Until(c.lastUsed.Add(streamIdleAfter+machine.Beat)))))
	}
}

func (c *conn) ping() {
	c.mu.Lock()
	if !c.inbound && time.Since(c.lastUsed) > c.idleTime() {
		c.close(errIdle)
	}
	due := c.owing || c.reading || !c.stream
	if !due && c.ctx.Err() == nil {
		c.setPinger()
	}
	if c.mu.Unlock(); due {
		c.send(nil, true)
	}
}

// begin notes the header of a frame.
func (c *conn) begin(header uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asked = false; header == pingFrame {
		return
	}
	if !c.expecting && header > smallBytes {
		c.expect(true)
	}
	if c.reading = true; !c.owing && c.stream {
		c.owing = true
		c.setPinger()
	}
}

// await follows a frame, which may be one of several pieces.
func (c *conn) await(amid bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reading = false
	c.expect(amid || c.asked || len(c.ordered.payloads) > 0)
}

// run sends and receives on socket until the connection ends. It reports
// whether the peer sent anything, which shows that it accepted our certificate.
func (c *conn) run(socket *tls.Conn, receive func(payload []byte) error) (heard bool) {
	// Closing beneath TLS cannot block on a peer that has stopped reading.
	context.AfterFunc(c.ctx, func() { socket.NetConn().Close() })
	c.mu.Lock()
	c.socket, c.pinger = socket, time.AfterFunc(pingAfter, c.ping)
	c.expect(true) // The greeting.
	c.mu.Unlock()
	defer c.pinger.Stop()
	c.send(nil, true)

	frames := frameReader{r: socket, maxBytes: c.payloadBytes, recycled: c.stream, began: c.begin}
	for ; ; c.await(frames.missing > 0) {
		since, amid := time.Now(), frames.missing > 0
		payload, err := frames.next()
		if amid {
			c.arriving.Add(int64(time.Since(since)))
		}
		if err == nil && payload != nil && c.use() {
			err = receive(payload)
		}
		if err != nil {
			c.close(err)
			return heard
		}
		heard = true
	}
}

package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/retry"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// On a call connection each message starts with a big-endian number that pairs
// a reply with its request. Replies come in any order.
const callIDBytes = 8

const (
	// callTimeout is for a peer that is alive and slow. A dead one is noticed
	// within deadAfter. The time in which long replies are arriving does not count, up to maxCallTime
	// in all: on a thin link, a reply that was given up would still come, and then its repetition.
	callTimeout, maxCallTime = 20 * time.Second, 3 * time.Minute
	// maxCalls bounds the requests of one connection that are being answered at
	// once. The caller keeps to it by waiting, and the callee by refusing.
	maxCalls = 64
)

var errBusy = &wire.Failure{Code: wire.Unavailable, Detail: "too many requests are waiting on this connection"}

// A loan is a reply with a wire.Loan. Whoever uses it last releases it.
type loan interface {
	Borrow(room []byte)
	Release()
}

// A caller is the dialling end of a call connection.
type caller struct {
	conn  *conn
	slots chan struct{}

	mu      sync.Mutex
	nextID  uint64
	waiting map[uint64]chan<- wire.Message
}

// Call sends a request and waits for its reply. A *wire.Failure comes back as
// the error. It tries once: the caller knows better whom to ask next.
func (t *Transport) Call(to wire.Peer, request wire.Message) (wire.Message, error) {
	reply, err := t.call(to, request)
	if err != nil {
		return nil, fmt.Errorf("call %v: %w", to, err)
	}
	if failure, ok := reply.(*wire.Failure); ok {
		return nil, failure
	}
	return reply, nil
}

// Begin starts a Call, and returns a function that waits for its result.
func (t *Transport) Begin(to wire.Peer, request wire.Message) func() (wire.Message, error) {
	result := sync.OnceValues(func() (wire.Message, error) { return t.Call(to, request) })
	go result() //nolint:errcheck // Those who wait get the error.
	return result
}

// Abandon ends the calls that are waiting for a peer. Later ones are made as usual.
func (t *Transport) Abandon(to wire.Peer) {
	t.mu.Lock()
	c := t.peer(to).caller
	t.mu.Unlock()
	if c != nil {
		c.conn.close(errors.New("it is said to be down"))
	}
}

func (t *Transport) call(to wire.Peer, request wire.Message) (wire.Message, error) {
	c, err := t.callerTo(to)
	if err != nil {
		return nil, err
	}
	ctx, cancel := c.conn.callContext()
	defer cancel()
	select {
	case c.slots <- struct{}{}:
		defer func() { <-c.slots }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}

	replies := make(chan wire.Message, 1)
	c.mu.Lock()
	c.nextID++
	id := c.nextID
	c.waiting[id] = replies
	c.mu.Unlock()
	defer c.take(id)
	if !c.conn.send(t.encode(binary.BigEndian.AppendUint64(nil, id), request), true) {
		return errBusy, nil
	}
	select {
	case reply := <-replies:
		return reply, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// callContext returns a context that ends when a call which begins now has had its time.
func (c *conn) callContext() (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(c.ctx)
	began, arriving := time.Now(), c.arriving.Load()
	go func() {
		for left := callTimeout; left > 0 && wait.For(ctx, left); {
			left = min(callTimeout+time.Duration(c.arriving.Load()-arriving), maxCallTime) - time.Since(began)
		}
		cancel(context.DeadlineExceeded)
	}()
	return ctx, func() { cancel(nil) }
}

// take ends the wait for a reply, and returns where it was to go, if anywhere.
func (c *caller) take(id uint64) chan<- wire.Message {
	c.mu.Lock()
	defer c.mu.Unlock()
	replies := c.waiting[id]
	delete(c.waiting, id)
	return replies
}

func (t *Transport) callerTo(to wire.Peer) (*caller, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(to)
	if p.caller != nil && p.caller.conn.use() {
		return p.caller, nil
	}
	if p.addr == "" {
		return nil, errors.New("its address is not known")
	}
	if p.calls.Wait(retry.Now()) > 0 {
		return nil, p.calls.Cause()
	}
	p.calls.Sent(retry.Now())
	p.caller = &caller{conn: t.newConn(to, false), slots: make(chan struct{}, maxCalls), waiting: map[uint64]chan<- wire.Message{}}
	go t.runCaller(p.caller, p.addr, &p.calls)
	return p.caller, nil
}

func (t *Transport) runCaller(c *caller, addr string, breaker *retry.Breaker) {
	socket, err := t.dial(c.conn.peer, addr, callProtocol)
	if err != nil {
		breaker.Fail(err, retry.Now())
		c.conn.close(err)
	} else {
		breaker.Succeed()
		t.run(c.conn, socket, func(payload []byte) error {
			id, reply, err := decodeCall(payload)
			if err != nil {
				return err
			}
			if lent, ok := reply.(loan); ok {
				lent.Borrow(payload)
			}
			if replies := c.take(binary.BigEndian.Uint64(id)); replies != nil {
				replies <- reply
			}
			return nil
		})
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.peer(c.conn.peer); p.caller == c {
		p.caller = nil
	}
}

func (t *Transport) serveCalls(c *conn, socket *tls.Conn) {
	slots := make(chan struct{}, maxCalls)
	t.run(c, socket, func(payload []byte) error {
		id, request, err := decodeCall(payload)
		if err != nil {
			return err
		}
		select {
		case slots <- struct{}{}:
			c.answering.Add(1)
			go func() {
				defer c.answering.Add(-1)
				defer c.use()
				answer := asReply(t.config.Handler.Answer(c.peer, request))
				t.encoding <- struct{}{}
				reply := t.encode(id, answer)
				<-t.encoding
				if lent, ok := answer.(loan); ok {
					lent.Release()
				}
				<-slots
				if !c.send(reply, true) {
					c.send(t.encode(id, errBusy), true)
				}
			}()
		default:
			c.send(t.encode(id, errBusy), true)
		}
		return nil
	})
}

func asReply(reply wire.Message, err error) wire.Message {
	if failure, ok := errors.AsType[*wire.Failure](err); ok {
		return failure
	} else if err != nil {
		return &wire.Failure{Code: wire.Unavailable, Detail: err.Error()}
	}
	return reply
}

func decodeCall(payload []byte) (id []byte, m wire.Message, err error) {
	if len(payload) < callIDBytes {
		return nil, nil, errors.New("a call has no id")
	}
	m, err = wire.Decode(payload[callIDBytes:])
	return payload[:callIDBytes], m, err
}

// Package http1 carries short HTTP/1.1 exchanges for a fraction of the CPU time
// that net/http's Server and Transport take.
//
// What it leaves out is their helper goroutines, which watch each connection while
// a request is handled: here one goroutine makes a whole exchange, with one write
// and usually one read. So neither side notices that the other has gone until it
// next uses the connection, or a handler waits.
package http1

import (
	"bufio"
	"io"
	"math"
	"net"
	"sync"
)

// MaxHeadBytes bounds the first line and the headers of a message, give or take a buffer.
const MaxHeadBytes = 16 << 10

// A Conn is a connection from whose Reader no head can be read that is too long.
type Conn struct {
	net.Conn
	Reader *bufio.Reader
	limit  io.LimitedReader
}

// NewConn wraps c. Call ExpectHead before each message.
func NewConn(c net.Conn) *Conn {
	wrapped := &Conn{Conn: c, limit: io.LimitedReader{R: c}}
	wrapped.wake()
	return wrapped
}

// An idle connection has no reader, which is most of its memory.
var readers = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

func (c *Conn) wake() {
	c.Reader = readers.Get().(*bufio.Reader)
	c.Reader.Reset(&c.limit)
}

// rest gives up the Reader, which must be empty.
func (c *Conn) rest() {
	readers.Put(c.Reader)
	c.Reader = nil
}

// ExpectHead makes Reader end after MaxHeadBytes.
func (c *Conn) ExpectHead() { c.limit.N = MaxHeadBytes }

// ExpectBody lifts that limit.
func (c *Conn) ExpectBody() { c.limit.N = math.MaxInt64 }

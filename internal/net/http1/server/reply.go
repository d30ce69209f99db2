package server

import (
	"bufio"
	"bytes"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// maxCopiedBytes is the most of a body that is copied to lie behind its head.
const maxCopiedBytes = 64 << 10

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// A reply is the http.ResponseWriter of each request of a connection in turn.
type reply struct {
	conn   *conn
	header http.Header
	progress
}

type progress struct {
	request  *http.Request
	began    time.Time
	body     *body // the request's, or nil
	status   int
	length   int64 // as the handler declared it, or -1
	written  int64
	held     []byte // the body so far, if its length was not declared
	headSent bool
	flushed  bool // before its length was known
	err      error
}

func (w *reply) begin(r *http.Request, b *body, now time.Time) {
	clear(w.header)
	w.progress = progress{request: r, began: now, body: b}
}

type date struct {
	second int64
	text   string
}

var lastDate atomic.Pointer[date]

// dateAt returns the value of a Date field.
func dateAt(now time.Time) string {
	d := lastDate.Load()
	if d == nil || d.second != now.Unix() {
		d = &date{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(d)
	}
	return d.text
}

// Header implements http.ResponseWriter.
func (w *reply) Header() http.Header { return w.header }

// SetWriteDeadline serves http.ResponseController.
func (w *reply) SetWriteDeadline(t time.Time) error { return w.conn.SetWriteDeadline(t) }

// Hijack implements http.Hijacker. The connection is still closed when the handler
// returns, and the handler must not have used the request's context or the reply.
func (w *reply) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	c := w.conn
	w.err = http.ErrHijacked
	c.settle()
	return c.Conn, &bufio.ReadWriter{Reader: c.in}, nil
}

// WriteHeader implements http.ResponseWriter.
func (w *reply) WriteHeader(status int) {
	if w.status != 0 {
		return
	}
	w.status, w.length = status, -1
	if declared := w.header["Content-Length"]; len(declared) == 1 {
		if n, err := strconv.ParseUint(declared[0], 10, 63); err == nil {
			w.length = int64(n)
		}
	}
	delete(w.header, "Content-Length")
}

func (w *reply) statusHasBody() bool {
	return w.status != http.StatusNoContent && w.status != http.StatusNotModified
}

func (w *reply) sendsBody() bool { return w.statusHasBody() && w.request.Method != http.MethodHead }

// Write implements http.ResponseWriter. Unless it has to wait for the length, it sends p at once.
func (w *reply) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	switch w.written += int64(len(p)); {
	case w.err != nil, !w.sendsBody():
	case w.length < 0:
		before := cap(w.held)
		w.held = append(w.held, p...)
		w.conn.charge(int64(cap(w.held) - before))
	case w.written > w.length:
		w.err = http.ErrContentLength
	default:
		w.send(p)
	}
	if w.err != nil {
		return 0, w.err
	}
	return len(p), nil
}

// FlushError serves http.ResponseController. A reply whose length is not declared
// goes in chunks from now on, or to a client of HTTP/1.0 ends with the connection.
func (w *reply) FlushError() error {
	if w.WriteHeader(http.StatusOK); w.length < 0 && w.sendsBody() {
		w.flushed = true
		w.sendHeld("")
	}
	return w.err
}

// sendHeld sends what a flushed reply holds, and then end if the reply has chunks.
func (w *reply) sendHeld(end string) {
	part := w.held
	if w.request.ProtoMinor > 0 {
		if len(part) > 0 {
			part = append(append(append(strconv.AppendInt(nil, int64(len(part)), 16), "\r\n"...), part...), "\r\n"...)
		}
		part = append(part, end...)
	}
	if w.held = w.held[:0]; w.err == nil {
		w.send(part)
	}
}

// finish sends whatever is left, and reports whether the reply was whole.
func (w *reply) finish() bool {
	if w.WriteHeader(http.StatusOK); w.flushed {
		w.sendHeld("0\r\n\r\n")
	}
	if w.length < 0 {
		w.length = w.written
	}
	if !w.headSent && w.err == nil {
		w.send(w.held)
	}
	whole := w.err == nil && (w.written == w.length || !w.sendsBody())
	w.progress = progress{}
	return whole
}

// send writes a part of the body, after the head if that has not gone yet.
func (w *reply) send(body []byte) {
	if w.headSent {
		_, w.err = w.conn.Write(body)
		return
	}
	w.headSent = true
	out := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(out)
	out.Reset()
	w.writeHead(out)
	if len(body) <= maxCopiedBytes {
		w.conn.charge(int64(max(0, len(body)-ShortReplyBytes)))
		out.Write(body)
		_, w.err = w.conn.Write(out.Bytes())
	} else {
		_, w.err = (&net.Buffers{out.Bytes(), body}).WriteTo(w.conn.Conn)
	}
}

func (w *reply) writeHead(out *bytes.Buffer) {
	b := strconv.AppendInt(append(out.AvailableBuffer(), "HTTP/1.1 "...), int64(w.status), 10)
	b = append(append(b, ' '), http.StatusText(w.status)...)
	b = append(append(b, "\r\nDate: "...), dateAt(w.began)...)
	if w.statusHasBody() {
		switch {
		case !w.flushed:
			b = strconv.AppendInt(append(b, "\r\nContent-Length: "...), w.length, 10)
		case w.request.ProtoMinor > 0:
			b = append(b, "\r\nTransfer-Encoding: chunked"...)
		default:
			w.request.Close = true
		}
		if w.header["Content-Type"] == nil {
			b = append(b, "\r\nContent-Type: text/plain; charset=utf-8"...)
		}
	}
	if w.body != nil && w.body.hopeless() {
		w.request.Close = true
	}
	if w.request.Close = w.request.Close || w.conn.account.Dismiss(); w.request.Close {
		b = append(b, "\r\nConnection: close"...)
	} else if w.request.ProtoMinor == 0 {
		b = append(b, "\r\nConnection: keep-alive"...)
	}
	out.Write(append(b, "\r\n"...))
	_ = w.header.Write(out) // A bytes.Buffer takes everything.
	out.WriteString("\r\n")
}

package server

import (
	"bytes"
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
	"unsafe"
)

// This file answers the simplest requests without an http.Request, a URL or a map of
// fields, which cost more than a cached proof does (journal/hot-shard.md). It refuses
// nothing. Whatever it is not sure of goes the long way, so one parser decides what is malformed.

const (
	// ShortReplyBytes is about the most that any Brief's Reply may have, since its connection is charged no more.
	ShortReplyBytes = requestBytes / 2
	// longReplyBytes bounds the buffers that Briefs keep between requests.
	longReplyBytes = 64 << 10
)

// A Shortcut is a Handler that answers some requests more cheaply.
type Shortcut interface {
	// ServeBrief is offered each request that is a Brief. It sets b's Fields and Reply, or
	// its Handler, or leaves it to ServeHTTP.
	ServeBrief(b *Brief)
	// ServeBriefs is ServeBrief for the requests of several connections. Those that it leaves go to ServeBrief.
	ServeBriefs(briefs []*Brief, haste Haste)
	// Cores returns how many calls of ServeBriefs are worth running at once.
	Cores() int
}

// A Haste says how long ServeBriefs may take.
type Haste uint8

const (
	// AtOnce means that it must wait for nothing, since the port's other requests would too.
	AtOnce Haste = iota
	// Soon lets it wait for what all the briefs can be expected to, such as a disk.
	Soon
)

// A Brief is a request of HTTP/1.1 that has come whole, and keeps its connection. It is a
// GET with no body, condition or expectation, or a POST whose fields only name its host,
// its client and its body. None of its memory may be used once ServeBrief has returned.
type Brief struct {
	Method      string
	Path, Query string // as they were sent
	ContentType string
	Body        []byte
	Began       time.Time
	Behind      time.Duration // for how long the port has had more requests than it could take

	// Unless Fields is empty, they are the lines of a reply of status 200, each with its
	// CRLF, and Reply is its body. Both come empty, with room to append to.
	Fields, Reply []byte
	// Handler, unless nil, serves the request in place of the server's.
	Handler http.Handler
	// Done, if ServeBrief sets it, is called when the request is over, even if it never reaches Handler.
	Done func()
	// Gather, from ServeBrief, says that requests like this one are cheaper in ServeBriefs. From
	// that with AtOnce, it says that this one can be answered Soon.
	Gather bool

	conn      *conn
	headBytes int
	out       []byte
}

// Context ends when b's connection, if it has one, leaves its port. It does not watch for a client that goes.
func (b *Brief) Context() context.Context {
	if b.conn == nil {
		return context.Background()
	}
	return b.conn.client.Context
}

// MakeRoom is for ServeBrief, and reports whether b's Reply may have about so many bytes.
func (b *Brief) MakeRoom(replyBytes int) bool {
	if replyBytes <= ShortReplyBytes || replyBytes > longReplyBytes {
		return replyBytes <= ShortReplyBytes
	}
	counted, ok := b.conn.account.Reserve(2 * int64(replyBytes)) // It is copied behind its head.
	b.conn.requestBytes += counted
	return ok
}

var briefs = sync.Pool{New: func() any { return new(Brief) }}

// buffered returns all that has come, and the length of the head that it starts with.
// That is zero unless the head is whole, and of the usual size.
func (c *conn) buffered() (data []byte, headBytes int) {
	data, _ = c.in.Peek(c.in.Buffered()) // So much is there.
	if end := bytes.Index(data[:min(len(data), usualHeadBytes)], []byte("\r\n\r\n")); end >= 0 {
		headBytes = end + 4
	}
	return data, headBytes
}

// tryShortcut answers the request that data starts with, or returns the Handler that is to.
func (s *Server) tryShortcut(c *conn, data []byte, headBytes int, began time.Time) (http.Handler, error) {
	if next := c.next; next != nil {
		c.next = nil
		return next, nil
	}
	shortcut, ok := s.Handler.(Shortcut)
	if !ok {
		return s.Handler, nil
	}
	b := briefs.Get().(*Brief)
	defer briefs.Put(b)
	defer b.empty()
	if !b.fill(c, data, headBytes, began) {
		return s.Handler, nil
	}
	c.charge(RequestBytes(headBytes, 0))
	shortcut.ServeBrief(b)
	c.done = b.Done
	c.weigh(b.Gather)
	if len(b.Fields) == 0 {
		c.settle()
		if b.Handler != nil {
			return b.Handler, nil
		}
		return s.Handler, nil
	}
	_, err := c.Write(b.take())
	return nil, err
}

// fill makes b of what buffered has returned, and reports whether that starts with a Brief.
func (b *Brief) fill(c *conn, data []byte, headBytes int, began time.Time) bool {
	b.conn, b.headBytes, b.Began = c, headBytes, began
	// The buffer stays as it is until b has been served.
	return headBytes > 0 && b.parse(unsafe.String(&data[0], headBytes), data[headBytes:])
}

func (b *Brief) empty() { *b = Brief{Fields: b.Fields[:0], Reply: b.Reply[:0], out: b.out} }

// take removes the request from its connection's buffer, and returns the whole reply.
func (b *Brief) take() []byte {
	_, _ = b.conn.in.Discard(b.headBytes + len(b.Body)) // They are in the buffer.
	out := append(append(b.out[:0], "HTTP/1.1 200 OK\r\nDate: "...), dateAt(b.Began)...)
	out = strconv.AppendInt(append(out, "\r\nContent-Length: "...), int64(len(b.Reply)), 10)
	out = append(append(out, "\r\n"...), b.Fields...)
	b.out = append(append(out, "\r\n"...), b.Reply...)
	return b.out
}

var targetBytes = newAlphabet('~', "\t ")

// parse fills b from a head and what follows it, and reports whether the request is a Brief.
func (b *Brief) parse(head string, after []byte) bool {
	line, rest, _ := strings.Cut(head, "\r\n")
	b.Method, line, _ = strings.Cut(line, " ")
	target, ok := strings.CutSuffix(line, " HTTP/1.1")
	post := b.Method == http.MethodPost
	if !ok || !post && b.Method != http.MethodGet || !strings.HasPrefix(target, "/") || !targetBytes.spell(target) {
		return false
	}
	b.Path, b.Query, _ = strings.Cut(target, "?")
	var hosts, lengths, types int
	for fields := 1; rest != "\r\n"; fields++ {
		line, rest, _ = strings.Cut(rest, "\r\n")
		name, value, ok := parseField(line)
		switch {
		case !ok, fields > MaxFields:
			return false
		case isToken(name, "Host"):
			hosts, ok = hosts+1, value != "" && hostBytes.spell(value)
		case isToken(name, "Connection"):
			ok = isToken(value, "keep-alive")
		case isToken(name, "Content-Type"):
			types, b.ContentType = types+1, value
		case isToken(name, "Content-Length"):
			n, err := strconv.ParseUint(value, 10, 63)
			if lengths, ok = lengths+1, post && err == nil && n <= uint64(len(after)); ok {
				b.Body = after[:n]
			}
		case isToken(name, "User-Agent"):
		default:
			ok = !post && !isToken(name, "Transfer-Encoding") && !isToken(name, "Expect") && !isToken(name[:min(3, len(name))], "If-")
		}
		if !ok {
			return false
		}
	}
	return hosts == 1 && lengths <= 1 && types <= 1
}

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

	"github.com/shardroot/shardroot/internal/sys/sched"
)

// This file answers the simplest requests without an http.Request, a URL or a map of
// fields, which cost more than a cached proof does (journal/hot-shard.md). It refuses
// nothing. Whatever it is not sure of goes the long way, so one parser decides what is malformed.

const (
	// ShortReplyBytes is about the most that any ShortRequest's Reply may have, since its connection is charged no more.
	ShortReplyBytes = requestBytes / 2
	// longReplyBytes bounds the buffers that ShortRequests keep between requests.
	longReplyBytes = 64 << 10
)

// A Shortcut is a Handler that answers some requests more cheaply.
type Shortcut interface {
	// ServeShort is offered each request that is a ShortRequest. It sets r's Fields and Reply, or
	// its Handler, or leaves it to ServeHTTP.
	ServeShort(r *ShortRequest)
	// ServeRound is ServeShort for the requests of several connections. Those that it leaves go to ServeShort.
	ServeRound(requests []*ShortRequest, haste Haste)
	// Cores returns how many calls of ServeRound are worth running at once.
	Cores() int
	// Gate returns the one that is charged for the port's requests, and that paces its rounds. It may be nil.
	Gate() *sched.Gate
}

// A Haste says how long ServeRound may take.
type Haste uint8

const (
	// AtOnce means that it must wait for nothing, since the port's other requests would too.
	AtOnce Haste = iota
	// Soon lets it wait for what all the requests can be expected to, such as a disk.
	Soon
)

// A ShortRequest is a request of HTTP/1.1 that has come whole, and keeps its connection. It is a
// GET with no body, condition or expectation, or a POST whose fields only name its host,
// its client and its body. None of its memory may be used once ServeShort has returned.
type ShortRequest struct {
	Method      string
	Path, Query string // as they were sent
	ContentType string
	Body        []byte
	Began       time.Time
	Behind      time.Duration // for how long the port has had more requests than it could take

	// Unless Fields is empty, they are the lines of a reply, each with its CRLF, and Reply is its
	// body. Both come empty, with room to append to. Its status is 200, or with Shed 429.
	Fields, Reply []byte
	Shed          bool
	// Handler, unless nil, serves the request in place of the server's.
	Handler http.Handler
	// Done, if ServeShort sets it, is called when the request is over, even if it never reaches Handler.
	Done func()
	// Gather, from ServeShort, says that requests like this one are cheaper in ServeRound. From
	// that with AtOnce, it says that this one can be answered Soon.
	Gather bool

	conn      *conn
	headBytes int
	out       []byte
}

// Context ends when r's connection, if it has one, leaves its port. It does not watch for a client that goes.
func (r *ShortRequest) Context() context.Context {
	if r.conn == nil {
		return context.Background()
	}
	return r.conn.client.Context
}

// MakeRoom is for ServeShort, and reports whether r's Reply may have about so many bytes.
func (r *ShortRequest) MakeRoom(replyBytes int) bool {
	if replyBytes <= ShortReplyBytes || replyBytes > longReplyBytes {
		return replyBytes <= ShortReplyBytes
	}
	counted, ok := r.conn.account.Reserve(2 * int64(replyBytes)) // It is copied behind its head.
	r.conn.requestBytes += counted
	return ok
}

var shortRequests = sync.Pool{New: func() any { return new(ShortRequest) }}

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
	r := shortRequests.Get().(*ShortRequest)
	defer shortRequests.Put(r)
	defer r.empty()
	if !r.fill(c, data, headBytes, began) {
		return s.Handler, nil
	}
	c.charge(RequestBytes(headBytes, 0))
	shortcut.ServeShort(r)
	c.done = r.Done
	c.weigh(r.Gather)
	if len(r.Fields) == 0 {
		c.settle()
		if r.Handler != nil {
			return r.Handler, nil
		}
		return s.Handler, nil
	}
	_, err := c.Write(r.take())
	return nil, err
}

// fill makes r of what buffered has returned, and reports whether that starts with a ShortRequest. Only the long way can end a connection with its reply.
func (r *ShortRequest) fill(c *conn, data []byte, headBytes int, began time.Time) bool {
	r.conn, r.headBytes, r.Began = c, headBytes, began
	// The buffer stays as it is until r has been served.
	return headBytes > 0 && !c.account.Wanted() && r.parse(unsafe.String(&data[0], headBytes), data[headBytes:])
}

func (r *ShortRequest) empty() {
	*r = ShortRequest{Fields: r.Fields[:0], Reply: r.Reply[:0], out: r.out}
}

// take removes the request from its connection's buffer, and returns the whole reply.
func (r *ShortRequest) take() []byte {
	_, _ = r.conn.in.Discard(r.headBytes + len(r.Body)) // They are in the buffer.
	status := "HTTP/1.1 200 OK\r\nDate: "
	if r.Shed {
		status = "HTTP/1.1 429 Too Many Requests\r\nDate: "
	}
	out := append(append(r.out[:0], status...), dateAt(r.Began)...)
	out = strconv.AppendInt(append(out, "\r\nContent-Length: "...), int64(len(r.Reply)), 10)
	out = append(append(out, "\r\n"...), r.Fields...)
	r.out = append(append(out, "\r\n"...), r.Reply...)
	return r.out
}

var targetBytes = newAlphabet('~', "\t ")

// parse fills r from a head and what follows it, and reports whether the request is a ShortRequest.
func (r *ShortRequest) parse(head string, after []byte) bool {
	line, rest, _ := strings.Cut(head, "\r\n")
	r.Method, line, _ = strings.Cut(line, " ")
	target, ok := strings.CutSuffix(line, " HTTP/1.1")
	post := r.Method == http.MethodPost
	if !ok || !post && r.Method != http.MethodGet || !strings.HasPrefix(target, "/") || !targetBytes.spell(target) {
		return false
	}
	r.Path, r.Query, _ = strings.Cut(target, "?")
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
			types, r.ContentType = types+1, value
		case isToken(name, "Content-Length"):
			n, err := strconv.ParseUint(value, 10, 63)
			if lengths, ok = lengths+1, post && err == nil && n <= uint64(len(after)); ok {
				r.Body = after[:n]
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

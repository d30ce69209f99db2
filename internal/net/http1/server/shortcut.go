package server

import (
	"bytes"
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

// ShortBodyBytes is about the most that a Get's Body may have, since its connection is charged no more.
const ShortBodyBytes = maxCopiedBytes

// A Shortcut is a Handler that answers some requests more cheaply from their target alone.
type Shortcut interface {
	// ServeGet is offered each request that is a Get. It sets g's Fields and Body, or
	// its Handler, or leaves it to ServeHTTP.
	ServeGet(g *Get)
}

// A Get is a GET of HTTP/1.1 that has no body, condition or expectation, and keeps its
// connection. Neither it nor its strings may be used once ServeGet has returned.
type Get struct {
	Path, Query string // as they were sent
	Began       time.Time

	// Unless Fields is empty, they are the lines of a reply of status 200, each with its
	// CRLF, and Body is its short body. Both come empty, with room to append to.
	Fields, Body []byte
	// Handler, unless nil, serves the request in place of the server's.
	Handler http.Handler

	out []byte
}

var gets = sync.Pool{New: func() any { return new(Get) }}

// bufferedHead returns the next head with its empty line, if all of it has come and it is of the usual size.
func (c *conn) bufferedHead() []byte {
	buffered, _ := c.in.Peek(min(c.in.Buffered(), usualHeadBytes)) // So much is there.
	if end := bytes.Index(buffered, []byte("\r\n\r\n")); end >= 0 {
		return buffered[:end+4]
	}
	return nil
}

// tryShortcut answers the request that has head, or returns the Handler that is to.
func (s *Server) tryShortcut(c *conn, head []byte, began time.Time) (http.Handler, error) {
	shortcut, ok := s.Handler.(Shortcut)
	if !ok || !bytes.HasPrefix(head, []byte("GET /")) {
		return s.Handler, nil
	}
	// The buffer stays as it is until ServeGet has returned.
	target, ok := parseGet(unsafe.String(&head[0], len(head)))
	if !ok {
		return s.Handler, nil
	}
	c.charge(RequestBytes(len(head), 0))
	g := gets.Get().(*Get)
	defer func() {
		*g = Get{Fields: g.Fields[:0], Body: g.Body[:0], out: g.out}
		gets.Put(g)
	}()
	g.Path, g.Query, _ = strings.Cut(target, "?")
	g.Began = began
	if shortcut.ServeGet(g); len(g.Fields) == 0 {
		c.settle()
		if g.Handler != nil {
			return g.Handler, nil
		}
		return s.Handler, nil
	}
	_, _ = c.in.Discard(len(head)) // It is in the buffer.
	out := append(append(g.out[:0], "HTTP/1.1 200 OK\r\nDate: "...), dateAt(began)...)
	out = strconv.AppendInt(append(out, "\r\nContent-Length: "...), int64(len(g.Body)), 10)
	out = append(append(out, "\r\n"...), g.Fields...)
	g.out = append(append(out, "\r\n"...), g.Body...)
	_, err := c.Write(g.out)
	return nil, err
}

var targetBytes = newAlphabet('~', "\t ")

// parseGet returns the target of a head, and whether that is a Get's.
func parseGet(head string) (target string, ok bool) {
	line, rest, _ := strings.Cut(head, "\r\n")
	if target, ok = strings.CutSuffix(line[len("GET "):], " HTTP/1.1"); !ok || !targetBytes.spell(target) {
		return "", false
	}
	hosts := 0
	for fields := 1; rest != "\r\n"; fields++ {
		line, rest, _ = strings.Cut(rest, "\r\n")
		name, value, ok := parseField(line)
		switch {
		case !ok, fields > MaxFields:
			return "", false
		case isToken(name, "Host"):
			hosts, ok = hosts+1, value != "" && hostBytes.spell(value)
		case isToken(name, "Connection"):
			ok = isToken(value, "keep-alive")
		default:
			ok = !isToken(name, "Content-Length") && !isToken(name, "Transfer-Encoding") && !isToken(name, "Expect") &&
				!isToken(name[:min(3, len(name))], "If-")
		}
		if !ok {
			return "", false
		}
	}
	return target, hosts == 1
}

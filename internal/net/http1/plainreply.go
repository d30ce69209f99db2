package http1

import (
	"bufio"
	"bytes"
	"strconv"
)

// plainReply takes a whole reply from r's buffer if it is of the usual kind: status 200, one
// Content-Length, no type but the binary one, and nothing else that bears on its framing or coding.
// It leaves any other to net/http,
// whose map of headers would cost a seventh of a read.
func plainReply(r *bufio.Reader, mostBytes int64) (body []byte, ok bool) {
	all, _ := r.Peek(r.Buffered())
	rest, ok := bytes.CutPrefix(all, []byte("HTTP/1.1 200 OK\r\n"))
	var length []byte
	for ok {
		var line []byte
		line, rest, ok = bytes.Cut(rest, []byte("\n"))
		if !ok || string(line) == "\r" {
			break
		}
		name, value, named := bytes.Cut(line, []byte(":"))
		is := func(lower string) bool { return len(name) == len(lower) && bytes.EqualFold(name, []byte(lower)) }
		if is("content-length") {
			ok, length = length == nil, value
		}
		ok = ok && named && line[0] > ' ' && !is("transfer-encoding") && !is("content-encoding") && !is("connection") &&
			(!is("content-type") || string(value) == " application/octet-stream\r")
	}
	want := append(strconv.AppendInt(append(make([]byte, 0, 24), ' '), int64(len(rest)), 10), '\r')
	if !ok || !bytes.Equal(length, want) || int64(len(rest)) > mostBytes {
		return nil, false
	}
	body = bytes.Clone(rest)
	_, _ = r.Discard(len(all)) // They are buffered.
	return body, true
}

package server

import (
	"errors"
	"io"
	"strings"

	"github.com/shardroot/shardroot/internal/net/http1"
)

// maxUnreadBytes is how much of a body that the handler left is read to keep the connection.
const maxUnreadBytes = 256 << 10

// A body is that of a request which has one.
type body struct {
	conn      *conn
	chunks    io.Reader // nil if the body has a length
	leftBytes int64     // of that length
	// err is how the body ended. After anything but io.EOF, nobody knows where the next request starts.
	err error
	// uninvited says that the client waits for a 100 Continue. It gets one with the
	// first Read, so that it does not send what the handler refuses unseen.
	uninvited bool
}

// newBody returns a body of a length, or a chunked one if that is negative.
func newBody(c *conn, length int64, uninvited bool) *body {
	b := &body{conn: c, leftBytes: length, uninvited: uninvited}
	if length < 0 {
		b.chunks = &chunks{in: c.in}
	}
	return b
}

func (b *body) Read(p []byte) (n int, _ error) {
	if b.err != nil {
		return 0, b.err
	}
	if b.uninvited && !b.conn.reply.headSent {
		b.uninvited = false
		_, _ = io.WriteString(b.conn, "HTTP/1.1 100 Continue\r\n\r\n") // A failure shows in the body.
	}
	if b.chunks != nil {
		if n, b.err = b.chunks.Read(p); errors.Is(b.err, io.EOF) {
			b.err = b.skipTrailer()
		}
	} else {
		n, b.err = b.conn.in.Read(p[:min(int64(len(p)), b.leftBytes)])
		if b.leftBytes -= int64(n); b.leftBytes == 0 {
			b.err = io.EOF
		} else if errors.Is(b.err, io.EOF) {
			b.err = io.ErrUnexpectedEOF
		}
	}
	if errors.Is(b.err, io.EOF) {
		b.conn.client.allowWatching()
	}
	return n, b.err
}

// skipTrailer reads the fields after the last chunk, and returns io.EOF if they are sound.
func (b *body) skipTrailer() error {
	lines, _, err := readSection(b.conn.in, b.conn.head[:0], func() { b.conn.charge(http1.MaxHeadBytes) })
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	for line := range strings.Lines(string(lines)) {
		if _, _, ok := parseField(strings.TrimSuffix(line, "\r\n")); !ok {
			return errMalformed
		}
	}
	return io.EOF
}

// Close leaves the rest to skip, which has a limit.
func (b *body) Close() error { return nil }

// hopeless reports whether it is known that the rest will not be skipped.
func (b *body) hopeless() bool {
	return b.uninvited || b.leftBytes > maxUnreadBytes || b.err != nil && !errors.Is(b.err, io.EOF)
}

// skip reads the rest, and reports whether the next request can then be read.
func (b *body) skip() bool {
	if b.err == nil {
		_, _ = io.CopyN(io.Discard, b, maxUnreadBytes+1) // The outcome is in b.err.
	}
	return errors.Is(b.err, io.EOF)
}

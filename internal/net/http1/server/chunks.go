package server

import (
	"bufio"
	"errors"
	"io"
	"strconv"
	"strings"
)

// A body may have lineBytes of framing for each chunk and twice its data, and at most maxExcessBytes more.
const lineBytes, maxExcessBytes = 16, 16 << 10

// chunks reads a chunked body up to its trailer. That of net/http refuses the space
// that RFC 9112 allows before a chunk's extensions.
type chunks struct {
	in          *bufio.Reader
	leftBytes   uint64 // of the chunk
	begun       bool
	excessBytes int64
}

func (c *chunks) Read(p []byte) (n int, err error) {
	if c.leftBytes == 0 {
		if err = c.next(); err == nil && c.leftBytes == 0 {
			return 0, io.EOF
		}
	}
	if err == nil {
		n, err = c.in.Read(p[:min(uint64(len(p)), c.leftBytes)])
		c.leftBytes -= uint64(n)
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

// next reads from the end of one chunk's data to the start of the next's.
func (c *chunks) next() error {
	if c.begun {
		if end, err := c.line(); err != nil {
			return err
		} else if end != "" {
			return errMalformed
		}
	}
	line, err := c.line()
	if err != nil {
		return err
	}
	size, _, _ := strings.Cut(line, ";")
	size, c.begun = strings.TrimRight(size, " \t"), true
	c.leftBytes, err = strconv.ParseUint(size, 16, 60)
	c.excessBytes = max(0, c.excessBytes+int64(len(line))+2-lineBytes-2*int64(c.leftBytes))
	if err != nil || len(size) > 16 || c.excessBytes > maxExcessBytes {
		return errMalformed
	}
	return nil
}

func (c *chunks) line() (string, error) {
	data, err := c.in.ReadSlice('\n')
	line, ended := strings.CutSuffix(string(data), "\r\n")
	if err == nil && (!ended || !valueBytes.spell(line)) {
		err = errMalformed
	}
	return line, err
}

package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/userfile"
)

const (
	// maxLineBytes leaves room for the largest record with every byte escaped.
	maxLineBytes = 8 * wire.MaxValueBytes
	// A power cut can leave any number of zeros in a file. A line keeps only maxZeros in a row, which is more than any value has.
	maxZeros        = 2 * wire.MaxValueBytes
	readBufferBytes = 1 << 16
	byteOrderMark   = userfile.ByteOrderMark
)

// isEnd reports whether err is the end of the input. One that only wraps io.EOF is a
// failure, such as that of a connection which was closed.
func isEnd(err error) bool { return err == io.EOF } //nolint:errorlint // See above.

// firstLine starts to read text, and returns its first line that is not blank.
func firstLine(r io.Reader) (in *lines, first []byte, err error) {
	text, err := userfile.Decode(r)
	if err != nil {
		return nil, nil, err
	}
	in = &lines{r: bufio.NewReaderSize(text, readBufferBytes)}
	if first, err = in.next(); err == nil {
		first = afterTear(first)
	}
	switch {
	case err != nil:
	case bytes.HasPrefix(first, []byte("PK\x03\x04")):
		err = errors.New("the file is a workbook or a zip archive; save the sheet as CSV in UTF-8")
	case bytes.IndexByte(first, 0) >= 0:
		err = fmt.Errorf("line %d has NUL bytes: the file is compressed, binary or UTF-16 without a byte-order mark; save it as UTF-8 text", in.number)
	case bytes.IndexByte(bytes.TrimSpace(first), '\r') >= 0:
		err = errors.New("lines end with a carriage return alone; save the file with LF or CRLF line ends")
	}
	return in, first, err
}

// lines reads whole lines. What came of a line before a read failed is never returned.
type lines struct {
	r      *bufio.Reader
	number int
	line   []byte
	end    string // of the line: LF, CRLF, or at the end of the input CR or nothing
	again  bool
	err    error
}

func (l *lines) unread() { l.again = true }

// next returns a line that is not blank, without its end. It is valid until the following call.
func (l *lines) next() ([]byte, error) {
	for !l.again {
		if err := l.read(); err != nil {
			return nil, err
		}
		l.again = len(bytes.TrimSpace(l.line)) > 0
	}
	l.again = false
	return l.line, nil
}

// read moves to the following line, even if it is blank.
func (l *lines) read() error {
	l.line, l.end = l.line[:0], ""
	for zeros := 0; l.err == nil && l.end == ""; {
		part, err := l.r.ReadSlice('\n')
		if zeros += len(part); len(bytes.TrimLeft(part, "\x00")) > 0 {
			zeros = 0
		}
		if len(l.line) <= maxLineBytes && zeros <= maxZeros {
			l.line = append(l.line, part...)
		}
		if err == nil {
			l.end = "\n"
		} else if !errors.Is(err, bufio.ErrBufferFull) {
			l.err = err
		}
	}
	if l.err != nil && (!isEnd(l.err) || len(l.line) == 0) {
		return l.err
	}
	if l.number++; len(l.line) > maxLineBytes {
		return &LineError{l.number, fmt.Errorf("it is longer than %d bytes", maxLineBytes)}
	}
	var hasCR bool
	if l.line, hasCR = bytes.CutSuffix(l.line[:len(l.line)-len(l.end)], []byte("\r")); hasCR {
		l.end = "\r" + l.end
	}
	if l.number == 1 {
		l.line = bytes.TrimPrefix(l.line, []byte(byteOrderMark))
	} else if userfile.StartsUTF16(l.line) {
		// The rest would pass for UTF-8 with a NUL beside each letter.
		l.err = fmt.Errorf("a file in UTF-16 starts on line %d; import it by itself", l.number)
		return l.err
	}
	return nil
}

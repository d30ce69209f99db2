package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"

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
// Unless legacy is nil, it is the encoding of a file that has no byte-order mark.
func firstLine(r io.Reader, legacy encoding.Encoding) (in *lines, first []byte, err error) {
	text, err := userfile.Decode(r)
	if err != nil {
		return nil, nil, err
	}
	in = &lines{r: bufio.NewReaderSize(text, readBufferBytes)}
	if legacy != nil {
		start, err := in.r.Peek(len(byteOrderMark))
		if err != nil && !isEnd(err) {
			return nil, nil, err
		} else if string(start) != byteOrderMark {
			in.decodeAs(legacy)
		}
	}
	if in.byCR, err = endsWithCRAlone(in.r); err != nil {
		return nil, nil, err
	}
	if first, err = in.next(); err == nil {
		first = afterTear(first)
	}
	switch {
	case err != nil:
	case bytes.HasPrefix(first, []byte("PK\x03\x04")):
		err = errors.New("the file is a workbook or a zip archive; save the sheet as CSV in UTF-8")
	case bytes.IndexByte(first, 0) >= 0:
		err = fmt.Errorf("line %d has NUL bytes: the file is compressed, binary or UTF-16 without a byte-order mark; save it as UTF-8 text", in.number)
	case bytes.ContainsAny(bytes.TrimSpace(first), "\r\n"):
		err = errors.New("some lines end with a carriage return alone, and others do not; give all lines the same end")
	}
	return in, first, err
}

// endsWithCRAlone reports whether the first line end is a CR that no LF follows. It waits for no more input than shows that.
func endsWithCRAlone(r *bufio.Reader) (afterCR bool, _ error) {
	for n := 1; n <= r.Size(); n++ {
		start, err := r.Peek(n)
		switch {
		case isEnd(err):
			return afterCR, nil
		case err != nil:
			return false, err
		case start[n-1] == '\n':
			return false, nil
		case start[n-1] == '\r':
			afterCR = true
		case afterCR:
			return true, nil
		}
	}
	return false, nil
}

// lines reads whole lines. What came of a line before a read failed is never returned.
type lines struct {
	r      *bufio.Reader
	number int
	line   []byte
	end    string // of the line: LF, CRLF, or at the end of the input CR or nothing. With byCR, LF stands for CR.
	byCR   bool   // lines end with CR alone, as on old Macs
	legacy bool   // the text is in an encoding that was named
	// lineCoding is that encoding, unless r has decoded it already.
	lineCoding encoding.Encoding
	again      bool
	err        error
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
	last := byte('\n')
	if l.byCR {
		last = '\r'
	}
	for zeros := 0; l.err == nil && l.end == ""; {
		part, err := l.r.ReadSlice(last)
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
	if l.byCR {
		l.dropLF()
	}
	if l.number == 1 {
		l.line = bytes.TrimPrefix(l.line, []byte(byteOrderMark))
	} else if userfile.StartsUTF16(l.line) {
		// The rest would pass for UTF-8 with a NUL beside each letter.
		l.err = fmt.Errorf("a file in UTF-16 starts on line %d; import it by itself", l.number)
		return l.err
	}
	return l.decode()
}

// decodeAs has the text read in a named encoding. Each line is decoded by itself, unless the encoding spells LF otherwise.
func (l *lines) decodeAs(named encoding.Encoding) {
	l.legacy = true
	if lf, _ := named.NewEncoder().String("\n"); lf == "\n" {
		l.lineCoding = named
	} else {
		l.r = bufio.NewReaderSize(named.NewDecoder().Reader(l.r), readBufferBytes)
	}
}

// decode turns the line into UTF-8. It ends the input at one that is so already, as in a file that was joined from several.
func (l *lines) decode() (err error) {
	if l.lineCoding != nil {
		// In other encodings an ordinary word can pass for UTF-8 by chance, so there only a mark counts.
		distinct := l.lineCoding == charmap.Windows1252
		if bytes.HasPrefix(l.line, []byte(byteOrderMark)) || distinct && utf8.Valid(l.line) && utf8.RuneCount(l.line) < len(l.line) {
			l.err = fmt.Errorf("line %d is in UTF-8, which --encoding would garble; leave that out, or give the lines of each encoding a file of their own", l.number)
			return l.err
		}
		l.line, err = l.lineCoding.NewDecoder().Bytes(l.line)
	}
	if l.legacy { // Its decoder gives U+FFFD for what is no character, and no record may have that in its place.
		l.line = bytes.ReplaceAll(l.line, []byte("\ufffd"), []byte{0xff})
	}
	return err
}

// dropLF lets a CRLF, or an LF at the end of the input, pass for a line end among CRs. Editors add those.
func (l *lines) dropLF() {
	l.line = bytes.TrimPrefix(l.line, []byte("\n"))
	if rest, ended := bytes.CutSuffix(l.line, []byte("\n")); ended && l.end == "" {
		l.line, l.end = rest, "\n"
	}
}

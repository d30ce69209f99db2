package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// maxLineBytes leaves room for the largest record with every byte escaped.
const maxLineBytes = 8 * wire.MaxValueBytes

// A Format is a way to write records in a file.
type Format string

// The formats.
const (
	Auto  Format = "auto"  // decided by the first line that is not blank
	JSONL Format = "jsonl" // one JSON object a line
	CSV   Format = "csv"   // RFC 4180 quoting, with the header's comma, semicolon or tab
	TSV   Format = "tsv"   // tabs and no quoting
)

// Options say how to read a file. A zero field takes its default.
type Options struct {
	Format Format
	// KeyColumn and ValueColumn name a table's columns or a JSON object's members,
	// in any case. They are "key" and "value" by default.
	KeyColumn, ValueColumn string
}

const (
	// hexSuffix ends the name of a column that spells raw bytes in hex.
	hexSuffix     = "_hex"
	byteOrderMark = "\ufeff"
)

func endsInHex(name string) bool { return strings.HasSuffix(strings.ToLower(name), hexSuffix) }

// A Record is one key and value of the input.
type Record struct {
	Line       int // where it starts, counted from 1
	Key, Value []byte
}

// A LineError describes a line that holds no usable record. Reading may go on.
type LineError struct {
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }
func (e *LineError) Unwrap() error { return e.Err }

// A Source yields the records of a file. Next returns io.EOF at the end and a
// *LineError for a bad line; any other error ends the file early.
type Source interface{ Next() (Record, error) }

// Open starts to read UTF-8, or UTF-16 that begins with a byte-order mark.
func Open(r io.Reader, o Options) (Source, error) {
	o = Options{cmp.Or(o.Format, Auto), cmp.Or(trimName(o.KeyColumn), "key"), cmp.Or(trimName(o.ValueColumn), "value")}
	in, first, err := firstLine(r)
	if errors.Is(err, io.EOF) {
		return &jsonSource{in, o}, nil
	} else if err != nil {
		return nil, err
	}
	start := bytes.TrimSpace(first)[0]
	if o.Format == JSONL || o.Format == Auto && start == '{' {
		in.unread()
		return &jsonSource{in, o}, nil
	}
	if o.Format == Auto && start == '[' {
		return nil, fmt.Errorf("line %d starts a JSON array; JSON Lines has one object a line (jq -c '.[]' converts)", in.number)
	}
	return openTableSource(in, string(first), o)
}

// firstLine starts to read text, and returns its first line that is not blank.
func firstLine(r io.Reader) (in *lines, first []byte, err error) {
	in = &lines{r: bufio.NewReaderSize(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), 1<<16)}
	switch first, err = in.next(); {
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

// lines reads the lines that are not blank, without their LF or CRLF.
type lines struct {
	r      *bufio.Reader
	number int
	line   []byte
	again  bool
}

func (l *lines) unread() { l.again = true }

// next returns a line that is valid until the following call.
func (l *lines) next() ([]byte, error) {
	for !l.again {
		l.line = l.line[:0]
		l.number++
		for more := true; more; {
			part, isPrefix, err := l.r.ReadLine()
			if errors.Is(err, io.EOF) && len(l.line) > 0 {
				break
			} else if err != nil {
				return nil, err
			}
			if len(l.line) <= maxLineBytes {
				l.line = append(l.line, part...)
			}
			more = isPrefix
		}
		if len(l.line) > maxLineBytes {
			return nil, &LineError{l.number, fmt.Errorf("it is longer than %d bytes", maxLineBytes)}
		}
		l.again = len(bytes.TrimSpace(l.line)) > 0
	}
	l.again = false
	return l.line, nil
}

var errNotUTF8 = errors.New("it is not UTF-8: save the file as UTF-8, or give raw bytes as key_hex and value_hex")

// A field is a key or value as the file spells it.
type field struct {
	text  []byte
	isHex bool
}

func (f field) decode(name string) ([]byte, error) {
	if !f.isHex {
		if !utf8.Valid(f.text) {
			return nil, errNotUTF8
		}
		return f.text, nil
	}
	b, err := hex.AppendDecode(nil, f.text)
	if err != nil {
		return nil, fmt.Errorf("%s_hex: %w", name, err)
	}
	return b, nil
}

// newRecord takes ownership of the fields' text.
func newRecord(line int, key, value field) (Record, error) {
	var w wire.Write
	var err error
	if w.Key, err = key.decode("key"); err == nil {
		w.Value, err = value.decode("value")
	}
	if err == nil {
		err = w.Validate()
	}
	if err != nil {
		return Record{}, &LineError{line, err}
	}
	return Record{line, w.Key, w.Value}, nil
}

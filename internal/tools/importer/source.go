package importer

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"

	"github.com/shardroot/shardroot/internal/format/wire"
)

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
	// Encoding, unless nil, is that of a file without a byte-order mark.
	Encoding encoding.Encoding
	// KeyColumn and ValueColumn name a table's columns or a JSON object's members,
	// in any case. They are "key" and "value" by default.
	KeyColumn, ValueColumn string
	// HexKeys says that keys are in hex, whatever their column is called. The member "key" of a
	// JSON object is then refused, since the commands print text under that name.
	HexKeys bool
	// Piped says that the input also ends if its producer dies, as a pipe does. A key or
	// value that nothing follows, not even a line end, may then be a fragment.
	Piped bool
	// Stored, unless nil, returns the value that a key has now, which is nil if it has none. It is asked
	// about a file's last row if that has no line end.
	Stored func(key []byte) ([]byte, error)
	// Register, unless nil, is given the member "confirm" of a watch's start line before any more is read. Unless
	// it returns nil, Run calls the result with the epoch of each step whose lines are sealed, as all earlier ones are.
	Register func(offer json.RawMessage) (confirm func(epoch uint64) error, err error)
	// Admit, unless nil, is told of each such step once, at its first line.
	Admit func(epoch uint64, hasRecords bool) error
}

// hexSuffix ends the name of a column that spells raw bytes in hex.
const hexSuffix = "_hex"

func endsInHex(name string) bool { return strings.HasSuffix(strings.ToLower(name), hexSuffix) }

// A Record is one key and value of the input, or a key to delete.
type Record struct {
	Line       int // where it starts, counted from 1
	Key, Value []byte
	Delete     bool
	// confirm is set if the line is no record, and ends a step.
	confirm func() error
}

// A LineError describes a line that holds no usable record. Reading may go on.
type LineError struct {
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }
func (e *LineError) Unwrap() error { return e.Err }

// A Source yields the records of a file. Next returns io.EOF itself at the end and a
// *LineError for a bad line; any other error ends the file early.
type Source interface{ Next() (Record, error) }

// A Feed is a Source that starts as the output of a watch does. Its producer will not repeat a line that is dropped.
type Feed struct {
	Source
	// GoesOn says that the producer waits for this piece of its output, so that its end is no reason to give up.
	GoesOn bool
}

// Open starts to read UTF-8, or UTF-16 that begins with a byte-order mark, unless o names another encoding.
func Open(r io.Reader, o Options) (Source, error) {
	o.Format = cmp.Or(o.Format, Auto)
	o.KeyColumn, o.ValueColumn = cmp.Or(trimName(o.KeyColumn), "key"), cmp.Or(trimName(o.ValueColumn), "value")
	in, first, err := firstLine(r, o.Encoding)
	if isEnd(err) && o.Piped {
		return nil, errors.New("the input ended before its first line, so its producer may have failed")
	} else if isEnd(err) {
		return &jsonSource{in: in, Options: o}, nil
	} else if err != nil {
		return nil, err
	}
	start := bytes.TrimSpace(first)[0]
	if o.Format == JSONL || o.Format == Auto && start == '{' {
		in.unread()
		s := &jsonSource{in: in, Options: o}
		if l, err := s.parse(bytes.TrimSpace(first)); err == nil && l.namesRoot {
			return Feed{Source: s}, nil
		}
		return s, nil
	}
	if o.Format == Auto && start == '[' {
		return nil, fmt.Errorf("line %d starts a JSON array; JSON Lines has one object a line (jq -c '.[]' converts)", in.number)
	}
	return openTableSource(in, string(first), o)
}

var errNotUTF8 = errors.New("it is not UTF-8, or has half of a UTF-16 character: save the file as UTF-8, name its encoding with --encoding, or give raw bytes as key_hex and value_hex")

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
	return Record{Line: line, Key: w.Key, Value: w.Value}, nil
}

package importer

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strings"
)

// A row is a line of a table, or several if a quoted cell spans them.
type row struct {
	cells    []string // valid until the next row is read
	text     string   // as the file has it, without its end
	line     int      // where it starts
	marked   bool     // a byte-order mark came before it
	unended  bool     // the input ends without a line end
	strayCR  bool     // outside quotes; or an LF, if lines end with CR
	strayNUL bool     // likewise
}

// noteBare looks at a part of r that is outside quotes.
func (r *row) noteBare(part string) {
	r.strayCR = r.strayCR || strings.ContainsAny(part, "\r\n")
	r.strayNUL = r.strayNUL || strings.Contains(part, "\x00")
}

// A rowReader splits lines into cells.
type rowReader interface {
	next() (row, error)
	// follow has later rows read in the style of a header.
	follow(header string)
}

// firstLineOf starts a row with the next line.
func firstLineOf(in *lines) (row, error) {
	err := in.read()
	line, marked := bytes.CutPrefix(in.line, []byte(byteOrderMark))
	return row{text: string(line), line: in.number, marked: marked, unended: in.end == ""}, err
}

// tabRows splits lines at tabs. Spreadsheets quote TSV fields and Unix tools do
// not, so a field that starts with a quote has two readings; if nobody chose
// the format, it ends the file.
type tabRows struct {
	in      *lines
	guessed bool
}

func (*tabRows) follow(string) {}

func (t *tabRows) next() (row, error) {
	r, err := firstLineOf(t.in)
	if err != nil {
		return row{}, err
	}
	r.cells = strings.Split(r.text, "\t")
	r.noteBare(r.text)
	for _, cell := range r.cells {
		if t.guessed && strings.HasPrefix(cell, `"`) {
			return row{}, fmt.Errorf("line %d: the field %.40q starts with a quote: pass --format csv if a spreadsheet quoted it, or --format tsv if the quote is data", r.line, cell)
		}
	}
	return r, nil
}

// quotedRows reads RFC 4180 rows. A misplaced quote ends the file, since the
// lines after it might be the inside of a value.
type quotedRows struct {
	in     *lines
	text   *bufio.Reader // of one row
	parser *csv.Reader
}

func newQuotedRows(in *lines, header string, delimiter rune) *quotedRows {
	q := &quotedRows{in: in, text: bufio.NewReader(nil)}
	q.parser = csv.NewReader(q.text)
	q.parser.Comma, q.parser.FieldsPerRecord, q.parser.ReuseRecord = delimiter, -1, true
	q.follow(header)
	return q
}

// follow makes spaces data, unless the header has one after each delimiter.
func (q *quotedRows) follow(header string) {
	delimiter := string(q.parser.Comma)
	q.parser.TrimLeadingSpace = delimiter != "\t" && strings.Count(header, delimiter+" ") == strings.Count(header, delimiter)
}

func (q *quotedRows) parse(text string) ([]string, error) {
	q.text.Reset(strings.NewReader(text))
	cells, err := q.parser.Read()
	if errors.Is(err, io.EOF) {
		err = nil // The text is empty.
	}
	return cells, err
}

func (q *quotedRows) next() (row, error) {
	r, err := firstLineOf(q.in)
	if err == nil && strings.Count(r.text, `"`)%2 == 1 {
		err = q.finishQuote(&r)
	}
	if _, long := errors.AsType[*LineError](err); long || len(r.text) > maxLineBytes {
		return row{}, fmt.Errorf("line %d: a row is longer than %d bytes, or a quote is not closed", r.line, maxLineBytes)
	} else if err != nil {
		return row{}, err
	}
	r.cells, err = q.parse(r.text)
	if bad, ok := errors.AsType[*csv.ParseError](err); ok {
		return row{}, fmt.Errorf("line %d: %w; put such a field in quotes, and double the quotes inside it", r.line, bad.Err)
	}
	quoted := false
	for part := range strings.SplitSeq(r.text, `"`) {
		if !quoted {
			r.noteBare(part)
		}
		quoted = !quoted
	}
	return r, err
}

// finishQuote adds lines to r until its quotes pair up, or it is too long, or the input ends.
func (q *quotedRows) finishQuote(r *row) error {
	text := []byte(r.text)
	for open := true; open && len(text) <= maxLineBytes; open = bytes.Count(q.in.line, []byte(`"`))%2 == 0 {
		text = append(text, q.in.end...)
		if err := q.in.read(); isEnd(err) {
			break
		} else if err != nil {
			return err
		}
		text = append(text, q.in.line...)
	}
	r.text, r.unended = string(text), q.in.end == ""
	return nil
}

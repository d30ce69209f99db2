package importer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// maxTitleLines is how far down a header is looked for, to say what is wrong.
const maxTitleLines = 20

// ErrRepeatedHeader is in the LineError of a row that repeats the header, as in
// files that were joined end to end. It is no record, and no mistake either.
var ErrRepeatedHeader = errors.New("it repeats the header")

// A Table is the rows under a header, as people and spreadsheets save them.
type Table struct {
	Header []string // trimmed, in lower case
	rows   rowReader
	fits   func(cells []string) bool // whether a row could be a header
	read   []int                     // the columns that are used, unless all are
	ahead  func() (row, error)       // unless nil, gives a row that was read too early
}

// OpenTable starts to read CSV whose header has the given column.
func OpenTable(r io.Reader, column string) (*Table, error) {
	in, first, err := firstLine(r, nil)
	if isEnd(err) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, err
	}
	fits := func(cells []string) bool {
		return slices.ContainsFunc(cells, func(cell string) bool { return names(cell, column) })
	}
	return openTable(in, string(first), CSV, fits, "a header with the column "+column)
}

// isDelimiterHint reports whether a line only tells Excel the delimiter, which the header shows too.
func isDelimiterHint(line string) bool {
	line = trimName(line)
	return len(line) <= len("sep=;") && strings.HasPrefix(line, "sep=")
}

// openTable reads on from a file's first line, which must be a header that fits.
func openTable(in *lines, first string, format Format, fits func(header []string) bool, want string) (*Table, error) {
	if isDelimiterHint(first) {
		if next, err := in.next(); err == nil {
			first = string(next)
		}
	}
	if t := tableUnder(in, first, format, fits); t != nil && strings.HasSuffix(first, "\r") {
		return nil, errors.New("lines end with CR CR LF, as Python's csv writes on Windows without newline=''; save the file with LF or CRLF line ends")
	} else if t != nil {
		return t, nil
	}
	number := in.number
	for range maxTitleLines {
		next, err := in.next()
		if err != nil {
			break
		}
		// Lines above a header may be records that have lost theirs, so they are not skipped.
		if tableUnder(in, string(next), format, fits) != nil {
			return nil, fmt.Errorf("the header is on line %d; delete the lines above it", in.number)
		}
	}
	return nil, fmt.Errorf("line %d: want %s; found %.80q", number, want, first)
}

// tableUnder returns nil unless header fits with some delimiter.
func tableUnder(in *lines, header string, format Format, fits func([]string) bool) *Table {
	if cells := columnNames(strings.Split(header, "\t")); format != CSV && fits(cells) {
		return &Table{Header: cells, rows: &tabRows{in, format == Auto}, fits: fits}
	}
	for _, delimiter := range ",;\t" {
		rows := newQuotedRows(in, header, delimiter)
		cells, err := rows.parse(header)
		if cells = columnNames(slices.Clone(cells)); format != TSV && err == nil && fits(cells) {
			return &Table{Header: cells, rows: rows, fits: fits}
		}
	}
	return nil
}

func columnNames(cells []string) []string {
	for i := range cells {
		cells[i] = strings.ToLower(trimName(cells[i]))
	}
	return cells
}

// trimName drops spaces, and the byte-order mark that each of several joined files may start with.
func trimName(cell string) string { return strings.TrimSpace(strings.TrimPrefix(cell, byteOrderMark)) }

// names reports whether a header's cell stands for a column.
func names(cell, column string) bool { return strings.EqualFold(trimName(cell), column) }

// isHeader reports whether a row could be a header, with this table's delimiter or another.
func (t *Table) isHeader(cells []string) bool {
	return t.fits(cells) || len(cells) == 1 && len(t.Header) > 1 && tableUnder(&lines{}, cells[0], Auto, t.fits) != nil
}

// Next returns the next row that has more than spaces, which is valid until the following
// call and has no more cells than the header. Its errors are those of a Source.
func (t *Table) Next(leastCells int) (cells []string, line int, err error) {
	r, err := t.next(leastCells, func(r *row) bool { return onlySpaces(r.cells) })
	return r.cells, r.line, err
}

func (t *Table) next(leastCells int, blank func(*row) bool) (row, error) {
	r, err := t.nextFilled(blank)
	if err == nil && isDelimiterHint(r.text) {
		// Only above a header is it a hint. Elsewhere it is a record with an empty value.
		r.cells = slices.Clone(r.cells)
		if under, err := t.nextFilled(blank); err == nil && t.isHeader(under.cells) {
			r = under
		} else {
			t.ahead = func() (row, error) { return under, err }
		}
	}
	switch {
	case err != nil:
		return row{}, err
	case slices.EqualFunc(r.cells, t.Header, names):
		t.rows.follow(r.text)
		err = ErrRepeatedHeader
	case t.isHeader(r.cells):
		// The rows under another header would be read into the wrong columns.
		return row{}, fmt.Errorf("line %d is a header that differs from the first; give each table a file of its own", r.line)
	case r.strayNUL:
		err = errors.New("it has NUL bytes, as UTF-16 or a damaged file does; if they are data, quote them in CSV or use JSON Lines")
	case r.strayCR:
		err = errors.New("it has a carriage return or line feed that is no part of its line end; if that is data, quote it in CSV or use JSON Lines")
	case len(r.cells) < leastCells || len(r.cells) > len(t.Header):
		// Cells beyond the header are most likely part of an unquoted value.
		err = fmt.Errorf("it has %d fields, and the header has %d", len(r.cells), len(t.Header))
	case t.stray(r.cells) > 0:
		err = fmt.Errorf("it has text in column %d, which has no name; quote the value before it, or name the column", t.stray(r.cells))
	default:
		return r, nil
	}
	return row{}, &LineError{r.line, err}
}

// stray returns the number of the first cell without a name that may be the rest of a used one, cut off at a delimiter. It is zero if there is none.
//
// Surveys give a question's further answers no names, and a data frame gives its row numbers none. Those are ignored like any
// other column. After a used column that takes a sound row: one with all its cells, a named column further on, and no space after the delimiter.
func (t *Table) stray(cells []string) int {
	named := -1
	for i, cell := range cells {
		if t.Header[i] != "" {
			named = i
		} else if named < 0 || strings.TrimSpace(cell) == "" {
			continue
		} else if t.read == nil || slices.Contains(t.read, named) && (len(cells) < len(t.Header) || cell[0] == ' ' || onlySpaces(t.Header[i:])) {
			return i + 1
		}
	}
	return 0
}

func (t *Table) nextFilled(blank func(*row) bool) (row, error) {
	if ahead := t.ahead; ahead != nil {
		t.ahead = nil
		return ahead()
	}
	for {
		if r, err := t.rows.next(); err != nil || !blank(&r) {
			return r, err
		}
	}
}

// A tableSource reads a table that has one column of keys and one of values, in
// any order. A name that ends in _hex stands for raw bytes.
type tableSource struct {
	table      *Table
	key, value column
	piped      bool
	stored     func(key []byte) ([]byte, error)
}

type column struct {
	index int
	isHex bool
}

func openTableSource(in *lines, first string, o Options) (Source, error) {
	fits := func(cells []string) bool {
		_, keys := findColumn(cells, o.KeyColumn)
		_, values := findColumn(cells, o.ValueColumn)
		return keys == 1 && values == 1
	}
	want := fmt.Sprintf("a header with one column %q and one column %q (--key-column and --value-column name others), or a JSON object", o.KeyColumn, o.ValueColumn)
	table, err := openTable(in, first, o.Format, fits, want)
	if err != nil {
		return nil, err
	}
	s := &tableSource{table: table, piped: o.Piped, stored: o.Stored}
	s.key, _ = findColumn(table.Header, o.KeyColumn)
	s.key.isHex = s.key.isHex || o.HexKeys
	s.value, _ = findColumn(table.Header, o.ValueColumn)
	table.read = []int{s.key.index, s.value.index}
	return s, nil
}

func findColumn(header []string, name string) (c column, found int) {
	for i, cell := range header {
		if names(cell, name) || names(cell, name+hexSuffix) {
			c, found = column{i, endsInHex(trimName(cell))}, found+1
		}
	}
	return c, found
}

func (s *tableSource) Next() (Record, error) {
	used := 1 + max(s.key.index, s.value.index)
	r, err := s.table.next(used, (*row).isEmpty)
	switch {
	case err != nil:
		return Record{}, err
	case r.unended && s.piped && len(r.cells) == used:
		err = errors.New("the input ends without a line end, so it may have been cut short; if it is whole, add one, or import it from a file")
	case r.unended && len(r.cells) == used && used < len(s.table.Header):
		err = errors.New("the file ends without a line end and before its last column, so it may have been cut short; if it is whole, add a line end")
	case r.marked:
		err = errors.New("it starts with a byte-order mark, as a file does that was joined on without its header; delete the mark")
	case onlySpaces(r.cells) && !strings.Contains(r.text, `"`):
		err = errors.New("its fields have only spaces; delete it, or if they are data, quote them in CSV or use JSON Lines")
	default:
		record, bad := newRecord(r.line, s.key.of(r.cells), s.value.of(r.cells))
		if bad != nil || !r.unended || len(r.cells) != s.value.index+1 || s.stored == nil {
			return record, bad
		} else if err = s.checkWhole(record, strings.HasSuffix(r.text, `"`) && !bytes.HasSuffix(record.Value, []byte(`"`))); err == nil {
			return record, nil
		}
	}
	return Record{}, &LineError{r.line, err}
}

// checkWhole returns nil unless a value that ends the file may be a fragment of the one that it would replace.
// Editors leave out the last line end, so that alone shows no cut. A quote that closes the value may be the first of a pair.
func (s *tableSource) checkWhole(r Record, closed bool) error {
	switch stored, err := s.stored(r.Key); {
	case err != nil:
		return fmt.Errorf("the file ends without a line end, so it may have been cut short, and the key's value could not be compared (%w); if it is whole, add a line end", err)
	case len(stored) > len(r.Value) && bytes.HasPrefix(stored, r.Value) && (!closed || stored[len(r.Value)] == '"'):
		return errors.New("the file ends without a line end and with only the start of the value that the key has, so it may have been cut short; if it is whole, add a line end")
	}
	return nil
}

// isEmpty reports whether r is a blank line, or a spreadsheet's empty row. Neither could be a record.
func (r *row) isEmpty() bool {
	return len(r.cells) < 2 && onlySpaces(r.cells) || !slices.ContainsFunc(r.cells, func(cell string) bool { return strings.Trim(cell, "\r") != "" })
}

func (c column) of(cells []string) field { return field{[]byte(cells[c.index]), c.isHex} }

func onlySpaces(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}

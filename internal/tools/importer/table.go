package importer

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// maxTitleLines is how far down a header is looked for, to say what is wrong.
const maxTitleLines = 20

// A Table is the rows under a header, as people and spreadsheets save them.
type Table struct {
	Header []string // trimmed, in lower case
	row    func() (cells []string, line int, err error)
}

// OpenTable starts to read CSV whose header has the given column.
func OpenTable(r io.Reader, column string) (*Table, error) {
	in, first, err := firstLine(r)
	if errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, err
	}
	fits := func(header []string) bool { return slices.Contains(header, column) }
	return openTable(in, string(first), CSV, fits, "a header with the column "+column)
}

// openTable reads on from a file's first line, which must be a header that fits.
func openTable(in *lines, first string, format Format, fits func(header []string) bool, want string) (*Table, error) {
	if hint := strings.TrimSpace(first); len(hint) <= len("sep=;") && strings.HasPrefix(hint, "sep=") {
		// This line tells Excel the delimiter, which the header shows too.
		if next, err := in.next(); err == nil {
			first = string(next)
		}
	}
	if t := tableUnder(in, first, format, fits); t != nil {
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
		return &Table{cells, tabRows(in, format == Auto)}
	}
	for _, delimiter := range ",;\t" {
		cells, err := csvReader(strings.NewReader(header), header, delimiter).Read()
		if cells = columnNames(cells); format != TSV && err == nil && fits(cells) {
			return &Table{cells, quotedRows(in, header, delimiter)}
		}
	}
	return nil
}

func columnNames(cells []string) []string {
	for i := range cells {
		cells[i] = strings.ToLower(strings.TrimSpace(cells[i]))
	}
	return cells
}

// Next returns the next row that is not blank, which is valid until the following
// call and has no more cells than the header. Its errors are those of a Source.
func (t *Table) Next(leastCells int) (cells []string, line int, err error) {
	for blank(cells) {
		if cells, line, err = t.row(); err != nil {
			return nil, 0, err
		}
	}
	// Cells beyond the header are most likely part of an unquoted value.
	if len(cells) < leastCells || len(cells) > len(t.Header) {
		return nil, 0, &LineError{line, fmt.Errorf("it has %d fields, and the header has %d", len(cells), len(t.Header))}
	}
	return cells, line, nil
}

// A tableSource reads a table that has a key or key_hex column and a value or
// value_hex column, in any order.
type tableSource struct {
	table      *Table
	key, value column
}

type column struct {
	index int
	isHex bool
}

func openTableSource(in *lines, first string, format Format) (Source, error) {
	s := &tableSource{}
	var err error
	if s.table, err = openTable(in, first, format, s.findColumns, "a header with one key column and one value column, or a JSON object"); err != nil {
		return nil, err
	}
	return s, nil
}

func (s *tableSource) findColumns(header []string) bool {
	find := func(name string) (c column, found int) {
		for i, cell := range header {
			if cell == name || cell == name+"_hex" {
				c, found = column{i, cell != name}, found+1
			}
		}
		return c, found
	}
	var keys, values int
	s.key, keys = find("key")
	s.value, values = find("value")
	return keys == 1 && values == 1
}

func (s *tableSource) Next() (Record, error) {
	cells, line, err := s.table.Next(1 + max(s.key.index, s.value.index))
	if err != nil {
		return Record{}, err
	}
	return newRecord(line, s.key.of(cells), s.value.of(cells))
}

func (c column) of(cells []string) field { return field{[]byte(cells[c.index]), c.isHex} }

func blank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}

// tabRows splits lines at tabs. Spreadsheets quote TSV fields and Unix tools do
// not, so a field that starts with a quote has two readings; if nobody chose
// the format, it ends the file.
func tabRows(in *lines, guessed bool) func() ([]string, int, error) {
	return func() ([]string, int, error) {
		line, err := in.next()
		if err != nil {
			return nil, 0, err
		}
		cells := strings.Split(string(line), "\t")
		for _, cell := range cells {
			if guessed && strings.HasPrefix(cell, `"`) {
				return nil, 0, fmt.Errorf("line %d: the field %.40q starts with a quote: pass --format csv if a spreadsheet quoted it, or --format tsv if the quote is data", in.number, cell)
			}
		}
		return cells, in.number, nil
	}
}

// csvReader reads rows in the style of header. Spaces are data, unless the header
// has one after each delimiter.
func csvReader(in io.Reader, header string, delimiter rune) *csv.Reader {
	r := csv.NewReader(in)
	r.Comma, r.FieldsPerRecord, r.ReuseRecord = delimiter, -1, true
	r.TrimLeadingSpace = delimiter != '\t' && strings.Count(header, string(delimiter)+" ") == strings.Count(header, string(delimiter))
	return r
}

// quotedRows reads RFC 4180 rows. A misplaced quote ends the file, since the
// lines after it might be the inside of a value.
func quotedRows(in *lines, header string, delimiter rune) func() ([]string, int, error) {
	limited := &io.LimitedReader{R: in.r}
	r, last := csvReader(limited, header, delimiter), in.number
	return func() ([]string, int, error) {
		limited.N = maxLineBytes
		cells, err := r.Read()
		if limited.N == 0 {
			return nil, 0, fmt.Errorf("after line %d: a row is longer than %d bytes, or a quote is not closed", last, maxLineBytes)
		}
		var bad *csv.ParseError
		if errors.As(err, &bad) {
			return nil, 0, fmt.Errorf("line %d: %w; put such a field in quotes, and double the quotes inside it", in.number+bad.StartLine, bad.Err)
		} else if err != nil {
			return nil, 0, err
		}
		line, _ := r.FieldPos(0)
		last = in.number + line
		return cells, last, nil
	}
}

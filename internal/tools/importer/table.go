package importer

import (
	"bufio"
	"encoding/csv"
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
	row    func() (cells []string, line int, err error)
	fits   func(cells []string) bool // whether a row could be a header
}

// OpenTable starts to read CSV whose header has the given column.
func OpenTable(r io.Reader, column string) (*Table, error) {
	in, first, err := firstLine(r)
	if errors.Is(err, io.EOF) {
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
		return &Table{cells, tabRows(in, format == Auto), fits}
	}
	for _, delimiter := range ",;\t" {
		cells, err := csvReader(strings.NewReader(header), header, delimiter).Read()
		if cells = columnNames(cells); format != TSV && err == nil && fits(cells) {
			return &Table{cells, quotedRows(in, header, delimiter), fits}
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

// Next returns the next row that is not blank, which is valid until the following
// call and has no more cells than the header. Its errors are those of a Source.
func (t *Table) Next(leastCells int) (cells []string, line int, err error) {
	for blank(cells) || len(cells) <= 2 && trimName(cells[0]) == "sep=" && blank(cells[1:]) {
		if cells, line, err = t.row(); err != nil {
			return nil, 0, err
		}
	}
	if slices.EqualFunc(cells, t.Header, names) {
		return nil, 0, &LineError{line, ErrRepeatedHeader}
	}
	// The rows under another header would be read into the wrong columns.
	if t.isHeader(cells) {
		return nil, 0, fmt.Errorf("line %d is a header that differs from the first; give each table a file of its own", line)
	}
	// Cells beyond the header are most likely part of an unquoted value.
	if len(cells) < leastCells || len(cells) > len(t.Header) {
		return nil, 0, &LineError{line, fmt.Errorf("it has %d fields, and the header has %d", len(cells), len(t.Header))}
	}
	return cells, line, nil
}

// A tableSource reads a table that has one column of keys and one of values, in
// any order. A name that ends in _hex stands for raw bytes.
type tableSource struct {
	table      *Table
	key, value column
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
	s := &tableSource{table: table}
	s.key, _ = findColumn(table.Header, o.KeyColumn)
	s.value, _ = findColumn(table.Header, o.ValueColumn)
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
	buffered := bufio.NewReader(limited) // The CSV reader uses it as it is, and reads no further than a row.
	r, last := csvReader(buffered, header, delimiter), in.number
	return func() ([]string, int, error) {
		limited.N = maxLineBytes
		// A file that was joined on may start with a mark and a quoted header.
		if start, _ := buffered.Peek(len(byteOrderMark) + 1); string(start) == byteOrderMark+`"` {
			_, _ = buffered.Discard(len(byteOrderMark)) // They are buffered.
		}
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

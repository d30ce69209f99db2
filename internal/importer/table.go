package importer

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// A tableSource reads rows under a header that names a key or key_hex column
// and a value or value_hex column, in any case and order.
type tableSource struct {
	row        func() (cells []string, line int, err error)
	header     []string
	key, value column
}

type column struct {
	index int
	isHex bool
}

func openTable(in *lines, header string, format Format) (Source, error) {
	s := &tableSource{}
	if format != CSV && s.useHeader(strings.Split(header, "\t")) {
		s.row = tabRows(in, format == Auto)
		return s, nil
	}
	for _, delimiter := range ",;\t" {
		if cells, err := csvReader(strings.NewReader(header), header, delimiter).Read(); format != TSV && err == nil && s.useHeader(cells) {
			s.row = quotedRows(in, header, delimiter)
			return s, nil
		}
	}
	return nil, fmt.Errorf("line %d: want a header with one key column and one value column, or a JSON object; found %.80q", in.number, header)
}

func (s *tableSource) useHeader(cells []string) bool {
	for i := range cells {
		cells[i] = strings.ToLower(strings.TrimSpace(cells[i]))
	}
	find := func(name string) (c column, found int) {
		for i, cell := range cells {
			if cell == name || cell == name+"_hex" {
				c, found = column{i, cell != name}, found+1
			}
		}
		return c, found
	}
	var keys, values int
	s.header = cells
	s.key, keys = find("key")
	s.value, values = find("value")
	return keys == 1 && values == 1
}

func (s *tableSource) Next() (Record, error) {
	for {
		cells, line, err := s.row()
		if err != nil {
			return Record{}, err
		}
		if blank(cells) {
			continue
		}
		// Cells beyond the header are most likely part of an unquoted value.
		if len(cells) <= max(s.key.index, s.value.index) || len(cells) > len(s.header) {
			return Record{}, &LineError{line, fmt.Errorf("it has %d fields, and the header has %d", len(cells), len(s.header))}
		}
		return newRecord(line, s.key.of(cells), s.value.of(cells))
	}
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

package importer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf8"
)

// A jsonSource reads lines such as these, and ignores other members:
//
//	{"key":"a/1","value":"text"}
//	{"key_hex":"00ff","value":{"stored":"as this JSON text"}}
type jsonSource struct{ in *lines }

type jsonLine struct {
	Key      json.RawMessage `json:"key"`
	KeyHex   json.RawMessage `json:"key_hex"`
	Value    json.RawMessage `json:"value"`
	ValueHex json.RawMessage `json:"value_hex"`
}

func (s *jsonSource) Next() (Record, error) {
	line, err := s.in.next()
	if err != nil {
		return Record{}, err
	}
	key, value, err := parseJSONLine(line)
	if err != nil {
		return Record{}, &LineError{s.in.number, err}
	}
	return newRecord(s.in.number, key, value)
}

func parseJSONLine(line []byte) (key, value field, err error) {
	if !utf8.Valid(line) {
		return key, value, errNotUTF8
	}
	if bytes.TrimSpace(line)[0] != '{' {
		return key, value, errors.New("it is not a JSON object")
	}
	var l jsonLine
	if err := json.Unmarshal(line, &l); err != nil {
		return key, value, fmt.Errorf("it is not one JSON object: %w", err)
	}
	if key, err = jsonField("key", l.Key, l.KeyHex); err != nil {
		return key, value, err
	}
	if c := l.Key; len(c) > 0 && (c[0] == '{' || c[0] == '[') {
		return key, value, errors.New("key is not a string or a number")
	}
	value, err = jsonField("value", l.Value, l.ValueHex)
	return key, value, err
}

func jsonField(name string, plain, hex json.RawMessage) (field, error) {
	f := field{text: plain}
	switch {
	case plain != nil && hex != nil:
		return f, fmt.Errorf("it has both %s and %[1]s_hex", name)
	case hex != nil:
		f = field{text: hex, isHex: true}
	case plain == nil:
		return f, fmt.Errorf("it has no %s", name)
	}
	switch {
	case string(f.text) == "null":
		return f, fmt.Errorf("%s is null", name)
	case f.text[0] != '"':
		return f, nil
	case bytes.IndexByte(f.text, '\\') < 0:
		f.text = f.text[1 : len(f.text)-1]
		return f, nil
	}
	var text string
	if err := json.Unmarshal(f.text, &text); err != nil {
		return f, err
	}
	raw := f.text
	f.text = []byte(text)
	// The decoder silently turns half of a surrogate pair into U+FFFD.
	replacement := []byte(string(utf8.RuneError))
	if n := bytes.Count(f.text, replacement); n > 0 && n > bytes.Count(raw, replacement)+bytes.Count(bytes.ToLower(raw), []byte(`\ufffd`)) {
		return f, fmt.Errorf("%s has half of a UTF-16 surrogate pair", name)
	}
	return f, nil
}

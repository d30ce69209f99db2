package importer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/shardroot/shardroot/internal/format/jsonobject"
)

// A jsonSource reads lines such as these, and ignores other members:
//
//	{"key":"a/1","value":"text"}
//	{"key_hex":"00ff","value":{"stored":"as this JSON text"}}
//	{"key":"a/2","delete":true}
//	{"event":"delete","key":"a/3"}
//
// A line with a value never deletes. It skips the lines in which range --json and watch --json name a root or a version.
// It stops at a line of watch --keys-only, whose deletes alone would leave a copy without a record that was renamed.
type jsonSource struct {
	in *lines
	Options
	confirm func(epoch uint64) error // of the present run of a watch, or nil
	// These say whether Admit has been told of the present step, and whether that has had a record.
	admitted, hasRecords bool
	// openRanges is how many outputs of range --json have shown their first record, and not their last line.
	openRanges int
}

// RangeStart is the member that marks the first record in the output of range --json.
const RangeStart = "starts_range"

var errRangeCut = errors.New("it is from range --json and lacks the last line of that, so records may be missing; " +
	"a filter must keep that line, or drop the member " + RangeStart)

// hashMember stands in the place of the value with --keys-only.
const hashMember = "value_hash"

// A jsonLine has the JSON text of the members that matter, or nil.
type jsonLine struct {
	Key, KeyHex, Value, ValueHex json.RawMessage
	// offer is that of a start line, and stepTo the epoch of a line that ends a step.
	offer, stepTo json.RawMessage
	// Only a line without a value can be one of these.
	deletes, namesRoot, keysOnly, startsWatch bool
	// opens is 1 for a range's first record, and -1 for the last line of a range that has one.
	opens int
}

func (s *jsonSource) Next() (Record, error) {
	for {
		line, err := s.in.next()
		if isEnd(err) && s.openRanges > 0 {
			return Record{}, errRangeCut
		} else if err != nil {
			return Record{}, err
		}
		// Each of several joined files may start with a mark.
		l, err := s.parse(bytes.TrimSpace(bytes.TrimPrefix(line, []byte(byteOrderMark))))
		if s.openRanges += l.opens; err == nil && l.keysOnly && !names(hashMember, s.ValueColumn) {
			return Record{}, fmt.Errorf("line %d: it is from watch --keys-only, which prints no values to import", s.in.number)
		} else if err == nil && l.startsWatch && !l.keysOnly && names(hashMember, s.ValueColumn) {
			return Record{}, fmt.Errorf("line %d: it starts a watch without --keys-only, or one of an earlier release, so its puts may have no %s to import", s.in.number, hashMember)
		} else if err == nil && l.namesRoot {
			if confirm, err := s.follow(&l); err != nil || confirm != nil {
				return Record{Line: s.in.number, confirm: confirm}, err
			}
			continue
		}
		var key, value field
		if err == nil {
			key, value, err = s.fields(&l)
		}
		if err != nil {
			return Record{}, &LineError{s.in.number, err}
		}
		record, err := newRecord(s.in.number, key, value)
		if record.Delete = l.deletes; err == nil && s.confirm != nil && !s.admitted {
			var step struct{ Epoch *uint64 }
			if s.hasRecords = true; json.Unmarshal(line, &step) == nil && step.Epoch != nil {
				err = s.admit(*step.Epoch)
			}
		}
		return record, err
	}
}

// follow takes note of a line that names a root. If that ends a step which is to be confirmed, it returns the way to.
func (s *jsonSource) follow(l *jsonLine) (_ func() error, err error) {
	if l.startsWatch {
		if s.confirm, s.admitted, s.hasRecords = nil, false, false; l.offer != nil && s.Register != nil {
			s.confirm, err = s.Register(l.offer)
		}
		return nil, err
	}
	confirm, epoch := s.confirm, uint64(0)
	if confirm != nil && json.Unmarshal(l.stepTo, &epoch) == nil {
		if err := s.admit(epoch); err != nil {
			return nil, err
		}
		s.admitted, s.hasRecords = false, false
		return func() error { return confirm(epoch) }, nil
	}
	return nil, nil
}

func (s *jsonSource) admit(epoch uint64) error {
	if s.admitted || s.Admit == nil {
		return nil
	}
	s.admitted = true
	return s.Admit(epoch, s.hasRecords)
}

// afterTear returns the line with which a watch has started, if that follows the piece of one which an earlier
// watch was printing when it ended. The later one prints that step again. Otherwise it returns line.
func afterTear(line []byte) []byte {
	const anyEvent, start = `{"event":"`, `{"event":"start","records":`
	at := bytes.LastIndex(line, []byte(start))
	if at <= 0 || json.Valid(line) {
		return line
	}
	// The piece may be followed by another, or by the zeros that a power cut leaves of what was not synced.
	torn := line[:min(at, len(anyEvent), 1+bytes.IndexByte(line[1:], '{'))]
	torn, _, _ = bytes.Cut(torn, []byte{0})
	if !bytes.HasPrefix([]byte(anyEvent), torn) {
		return line
	}
	return line[at:]
}

func (s *jsonSource) parse(line []byte) (l jsonLine, err error) {
	if l, err = s.parseWhole(line); err != nil {
		return s.parseWhole(afterTear(line))
	}
	return l, nil
}

func (s *jsonSource) parseWhole(line []byte) (l jsonLine, err error) {
	if !utf8.Valid(line) {
		return l, errNotUTF8
	}
	members, err := jsonobject.Members(line)
	member := func(column string) (found json.RawMessage) {
		for _, m := range members {
			if names(m.Name, column) {
				if found != nil {
					err = fmt.Errorf("it has two members called %s", column)
				}
				found = m.Value
			}
		}
		return found
	}
	l.Key, l.KeyHex = member(s.KeyColumn), member(s.KeyColumn+hexSuffix)
	l.Value, l.ValueHex = member(s.ValueColumn), member(s.ValueColumn+hexSuffix)
	if member(RangeStart) != nil {
		l.opens = 1
	}
	if l.Value != nil || l.ValueHex != nil {
		return l, err
	}
	event := member("event")
	switch string(event) {
	case `"start"`:
		l.startsWatch, l.offer = true, member("confirm")
	case `"epoch"`, `"initial"`:
		l.stepTo = member("epoch")
	}
	l.keysOnly = event != nil && (string(member("keys_only")) == "true" || member(hashMember) != nil)
	if l.Key != nil || l.KeyHex != nil {
		l.deletes = string(event) == `"delete"` || string(member("delete")) == "true"
	} else {
		endsRange := member("complete") != nil && member("proof_bytes") != nil
		if endsRange && string(member("records")) != "0" {
			l.opens = -1
		}
		l.namesRoot = endsRange || event != nil && member("epoch") != nil && member("root") != nil || string(event) == `"version"`
	}
	return l, err
}

func (s *jsonSource) fields(l *jsonLine) (key, value field, err error) {
	if key, err = jsonField(s.KeyColumn, l.Key, l.KeyHex); err != nil {
		return key, value, err
	}
	if s.HexKeys && !key.isHex && names(s.KeyColumn, "key") {
		return key, value, errors.New("its key is text if range --json printed it, so leave out --hex, or call the member key_hex")
	}
	key.isHex = key.isHex || s.HexKeys
	if c := l.Key; len(c) > 0 && (c[0] == '{' || c[0] == '[') {
		return key, value, fmt.Errorf("%s is not a string or a number", s.KeyColumn)
	}
	if !l.deletes {
		value, err = jsonField(s.ValueColumn, l.Value, l.ValueHex)
	}
	return key, value, err
}

func jsonField(name string, plain, hex json.RawMessage) (field, error) {
	f := field{text: plain, isHex: endsInHex(name)}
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
	raw := bytes.ReplaceAll(f.text, []byte(`\\`), nil) // An escaped backslash starts no escape.
	f.text = []byte(text)
	// The decoder silently turns half of a surrogate pair into U+FFFD.
	replacement := []byte(string(utf8.RuneError))
	if n := bytes.Count(f.text, replacement); n > 0 && n > bytes.Count(raw, replacement)+bytes.Count(bytes.ToLower(raw), []byte(`\ufffd`)) {
		return f, fmt.Errorf("%s has half of a UTF-16 surrogate pair", name)
	}
	return f, nil
}

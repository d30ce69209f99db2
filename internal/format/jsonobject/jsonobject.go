// Package jsonobject lists the members of a JSON object as they are written. Unmarshal
// matches names in any case and keeps the last of several, which hides a second reading.
package jsonobject

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
)

// A Member is a name, and the JSON text of its value.
type Member struct {
	Name  string
	Value json.RawMessage
}

// Members returns the members of the one object that data holds, in order and with any repeats.
func Members(data []byte) (members []Member, err error) {
	in := json.NewDecoder(bytes.NewReader(data))
	if first, err := in.Token(); err != nil || first != json.Delim('{') {
		return nil, errors.New("it is not a JSON object")
	}
	for err == nil && in.More() {
		var name json.Token
		if name, err = in.Token(); err == nil {
			var m Member
			m.Name, _ = name.(string) // The decoder allows nothing else here.
			err = in.Decode(&m.Value)
			members = append(members, m)
		}
	}
	if err == nil {
		_, err = in.Token()
	}
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return nil, errors.New("it is not one JSON object: it is cut short")
	case err != nil:
		return nil, errors.New("it is not one JSON object: " + err.Error())
	case len(bytes.TrimSpace(data[in.InputOffset():])) > 0:
		return nil, errors.New("it is not one JSON object: more follows its end")
	}
	return members, nil
}

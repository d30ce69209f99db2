package transport

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func FuzzFrames(f *testing.F) {
	var long, short lane
	long.payloads, short.payloads = [][]byte{make([]byte, pieceBytes+1)}, [][]byte{nil, []byte("12345678\x01\x0a\x01\x02")}
	f.Add(long.fill(short.fill(long.fill(nil))))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Add([]byte{0x7f, 0, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		frames, total := frameReader{r: bytes.NewReader(data), maxBytes: maxPayloadBytes}, 0
		for {
			payload, err := frames.next()
			if err != nil {
				return
			}
			if total += len(payload); total > len(data) {
				t.Fatalf("got %d bytes of messages from %d of input", total, len(data))
			}
			if id, m, err := decodeCall(payload); err == nil && (m == nil || len(id) != callIDBytes) {
				t.Fatalf("decoded a call with id %x and message %v", id, m)
			}
		}
	})
}

func TestShortMessagePassesBetweenPieces(t *testing.T) {
	want := bytes.Repeat([]byte("long"), pieceBytes)
	long, short := lane{payloads: [][]byte{want}}, lane{payloads: [][]byte{[]byte("short")}}
	stream := short.fill(long.fill(nil))
	for len(long.payloads) > 0 {
		stream = long.fill(stream)
	}
	var got [][]byte
	for frames := (frameReader{r: bytes.NewReader(stream), maxBytes: maxPayloadBytes}); len(got) < 2; {
		payload, err := frames.next()
		if err != nil {
			t.Fatal(err)
		} else if payload != nil {
			got = append(got, payload)
		}
	}
	if string(got[0]) != "short" || !bytes.Equal(got[1], want) {
		t.Errorf("got messages of %d and %d bytes, want the short one and then the long", len(got[0]), len(got[1]))
	}
}

func FuzzCall(f *testing.F) {
	f.Add(wire.Append(make([]byte, callIDBytes), &wire.MapRequest{Since: 3}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if id, m, err := decodeCall(data); err == nil && !bytes.Equal(wire.Append(bytes.Clone(id), m), data) {
			t.Errorf("%x is a second encoding of call %x: %+v", data, id, m)
		}
	})
}

func FuzzRoute(f *testing.F) {
	f.Add([]byte{routeVersion, 0, 0, 0, 1, 0x80, 0, 0, 2})
	f.Fuzz(func(t *testing.T, data []byte) {
		if route, err := ReadRoute(bytes.NewReader(data)); err == nil {
			if again, _ := binary.Append(nil, binary.BigEndian, routePreface{routeVersion, route}); !bytes.HasPrefix(data, again) {
				t.Errorf("%x was read as %+v", data, route)
			}
		}
	})
}

package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bn254"
)

// A sample has a field of each kind.
type sample struct {
	number uint32
	signed int
	truth  bool
	text   string
	point  bn254.G1Affine
	items  [][]byte
	next   *sample
}

func (s *sample) Walk(c *C) {
	c.Magic("s\n")
	c.Version(1)
	Uint(c, &s.number)
	Int(c, &s.signed)
	c.Bool(&s.truth)
	c.String(&s.text)
	c.Point(&s.point)
	Each(c, &s.items, (*C).Bytes)
	Optional(c, &s.next)
}

func TestAShortInputCannotTakeMuchMemory(t *testing.T) {
	for _, test := range []struct {
		items, itemBytes int
		want             error
	}{
		{1 << 20, 0, nil},
		{4 << 20, 0, ErrMalformed}, // 96 MiB of slice headers from 4 MiB
		{2 << 20, 5, nil},
	} {
		item := append([]byte{byte(test.itemBytes)}, make([]byte, test.itemBytes)...)
		data := append(binary.AppendUvarint(nil, uint64(test.items)), bytes.Repeat(item, test.items)...)
		var got [][]byte
		err := Decode(data, Func(func(c *C) { Each(c, &got, (*C).Bytes) }))
		if !errors.Is(err, test.want) || (err == nil) != (len(got) == test.items) {
			t.Errorf("%d items of %d bytes: got %d, %v; want %v", test.items, test.itemBytes, len(got), err, test.want)
		}
	}
}

func FuzzOneEncoding(f *testing.F) {
	_, _, generator, _ := bn254.Generators()
	f.Add(Append(nil, &sample{300, -1, true, "text", generator, [][]byte{nil, {1}}, &sample{}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var s sample
		if Decode(data, &s) == nil && !bytes.Equal(Append(nil, &s), data) {
			t.Errorf("%x decodes, and encodes as %x", data, Append(nil, &s))
		}
	})
}

func TestAStringAfterAnotherHasOneEncoding(t *testing.T) {
	previous := []byte("0123456789abcdefghij")
	after := func(v *[]byte) Func { return func(c *C) { c.BytesAfter(v, previous) } }
	for text, want := range map[string]string{
		"": "\x00\x00", "x": "\x00\x01x", "j": "\x01\x00", "x3456789abcdefghij": "\x11\x01x", "++0123456789abcdefghij": "\x14\x02++",
	} {
		var got []byte
		data := Append(nil, after(new([]byte(text))))
		if err := Decode(data, after(&got)); string(data) != want || err != nil || string(got) != text {
			t.Errorf("%q: got %q, decoded as %q (%v), want %q", text, data, got, err, want)
		}
	}
	for _, data := range []string{"\x00\x01j", "\x01\x02xi", "\x15\x00", "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\x00"} {
		if err := Decode([]byte(data), after(new([]byte))); !errors.Is(err, ErrMalformed) {
			t.Errorf("%q: got %v, want it malformed", data, err)
		}
	}
}

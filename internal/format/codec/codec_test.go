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

package frame

import (
	"bytes"
	"errors"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
)

type text struct{ s string }

func (t *text) Walk(c *codec.C) { c.String(&t.s) }

func TestAnyDamageIsSeen(t *testing.T) {
	data := Append(nil, &text{"a sealed cut"})
	for i := range data {
		flipped := bytes.Clone(data)
		flipped[i] ^= 4
		for _, damaged := range [][]byte{flipped, data[:i], make([]byte, i)} {
			if _, err := Next(damaged, new(text)); !errors.Is(err, ErrBroken) {
				t.Errorf("%x: got %v, want ErrBroken", damaged, err)
			}
		}
	}
}

func FuzzNext(f *testing.F) {
	f.Add(Append(Append(nil, &text{"one"}), &text{"two"}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var got text
		if rest, err := Next(data, &got); err == nil && !bytes.Equal(append(Append(nil, &got), rest...), data) {
			t.Errorf("%x has two encodings", data)
		}
	})
}

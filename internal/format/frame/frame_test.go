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

func TestOnlyAnotherVersionIsNotDamage(t *testing.T) {
	record := codec.Func(func(c *codec.C) { c.Version(1); c.Fixed(make([]byte, 4)) })
	for payload, want := range map[string]error{
		"\x01four":                nil,
		"\x02a later record":      codec.ErrVersion,
		"":                        ErrBroken,
		"\x01another kind":        ErrBroken,
		LabelPrefix + "store\x02": ErrBroken,
	} {
		_, err := Next(Append(nil, codec.Func(func(c *codec.C) { c.Fixed([]byte(payload)) })), record)
		if !errors.Is(err, want) || errors.Is(err, ErrBroken) && errors.Is(err, codec.ErrVersion) {
			t.Errorf("%q: got %v, want %v", payload, err, want)
		}
	}
}

package userfile

import (
	"io"
	"strings"
	"testing"
)

func TestTextIsTheSameHoweverItWasSaved(t *testing.T) {
	for saved, want := range map[string]string{
		"":                                    "",
		"a\x00b\n\nc\rd":                      "a\x00b\n\nc\nd",
		"\ufeffa\r\n\ufeffé\r\r\n":            "a\né\n",
		"a\ré\r":                              "a\né\n",
		"\xff\xfea\x00\r\x00\n\x00\xe9\x00":   "a\né",
		"\xfe\xff\x00a\x00\n\xfe\xff\x00\xe9": "a\né",
		"\ufeff\ufefb is no mark\n":           "\ufefb is no mark\n",
	} {
		if got, err := Text([]byte(saved)); err != nil || string(got) != want {
			t.Errorf("%q: got %q, %v; want %q", saved, got, err, want)
		}
	}
	for saved, want := range map[string]string{
		"a\x00\n\x00":                   "without a byte-order mark",
		"\x00a\x00\n":                   "without a byte-order mark",
		"\xff\xfe\x00\x00a\x00\x00\x00": "NUL bytes",
		"a\n\xff\xfeb\x00\n\x00":        "UTF-16 starts on line 2",
	} {
		if got, err := Text([]byte(saved)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %q, %v; want %q", saved, got, err, want)
		}
	}
}

func TestAListWithMixedLineEndsIsRefused(t *testing.T) {
	for _, saved := range []string{"a\rb\rc\n", "a\nb\rc\r"} {
		if got, err := List([]byte(saved)); err == nil || !strings.Contains(err.Error(), "carriage return") {
			t.Errorf("%q: got %q, %v", saved, got, err)
		}
	}
}

func TestAStreamLosesItsMark(t *testing.T) {
	for _, saved := range []string{"a", "\ufeffa", "\xff\xfea\x00"} {
		r, err := Unmarked(strings.NewReader(saved))
		if err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(r); err != nil || string(got) != "a" {
			t.Errorf("%q: got %q, %v", saved, got, err)
		}
	}
}

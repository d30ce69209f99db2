package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"
)

func TestInlineAndBlock(t *testing.T) {
	for _, test := range []struct{ text, inline, block string }{
		{"café 1", "café 1", "café 1"},
		{"", `""`, `""`},
		{"a\n\tb", `"a\n\tb"`, "a\n\tb"},
		{"a\rb", `"a\rb"`, `"a\rb"`},
		{`"a\n"`, `"\"a\\n\""`, `"\"a\\n\""`},
		{"\x1b[2J\u009b\u202e\xff", `"\x1b[2J\u009b\u202e\xff"`, `"\x1b[2J\u009b\u202e\xff"`},
	} {
		if got := inline([]byte(test.text)); got != test.inline {
			t.Errorf("inline(%q) = %s, want %s", test.text, got, test.inline)
		}
		if got := block([]byte(test.text)); got != test.block {
			t.Errorf("block(%q) = %s, want %s", test.text, got, test.block)
		}
	}
}

func FuzzTextIsExactAndInert(f *testing.F) {
	f.Add("plain \"quoted\" \\ \n\t\x00\x1b\x7f\u009b\u2028 😀")
	f.Add("\xff\x9b")
	f.Add("\u0080\u009f\u00a0\r\"")
	f.Fuzz(func(t *testing.T, text string) {
		var printed, said bytes.Buffer
		err := (&app{stdout: &printed, json: true}).print(keyJSON([]byte(text)), "")
		line := bytes.TrimSuffix(printed.Bytes(), []byte("\n"))
		(&app{stderr: &said}).warn("%s", text)
		if direct := append(appendMember([]byte("{"), "key", []byte(text)), '}'); text != "" && !strings.ContainsAny(text, "\b\f\r\t\u2028\u2029") && string(direct) != string(line) {
			t.Errorf("appendMember gives %s, and the encoder %s", direct, line)
		}
		var back recordJSON
		if err != nil || json.Unmarshal(line, &back) != nil {
			t.Fatalf("%q gives %q, %v", text, line, err)
		}
		got := string(back.KeyHex)
		if back.Key != nil {
			got = *back.Key
		}
		if got != text {
			t.Errorf("got %q back, want %q", got, text)
		}
		if shown := string(line) + inline([]byte(text)) + strings.Join(strings.Fields(said.String()), ""); !utf8.ValidString(shown) || strings.ContainsFunc(shown, unicode.IsControl) {
			t.Errorf("%q has a control character", shown)
		}
	})
}

// An error may hold a path, an address from a shard map, or a sealer's words.
func TestAnErrorCannotDriveTheTerminal(t *testing.T) {
	var stderr strings.Builder
	Main([]string{"--config", filepath.Join(t.TempDir(), "\x1b]0;x\a\u009b2J"), "status"}, nil, io.Discard, &stderr)
	if want := `\u001b]0;x\u0007\u009b2J`; !strings.Contains(stderr.String(), want) {
		t.Errorf("got %q, want it to hold %s", stderr.String(), want)
	}
}

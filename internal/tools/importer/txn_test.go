package importer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf16"

	"github.com/shardroot/shardroot/client"
)

var (
	someHash  = `"` + strings.Repeat("0", 62) + `C4"`
	sampleTxn = `{"put":"zlib/é","value":"a\nb","if_absent":true}
{"delete":"draft","if_absent":false}
{"check":"owner","if_value_hash":` + someHash + `}
{"put_hex":"00ff","value":{"n": 1.50}}
{"check":17,"if_absent":true}
`
)

func TestATransactionIsReadHoweverItWasSaved(t *testing.T) {
	want := client.Txn{
		Writes: []client.Write{
			{Key: []byte("zlib/é"), Value: []byte("a\nb"), IfAbsent: true},
			{Key: []byte("draft"), Delete: true},
			{Key: []byte{0, 0xff}, Value: []byte(`{"n": 1.50}`)},
		},
		Checks: []client.Check{{Key: []byte("owner"), ValueHash: &[32]byte{31: 0xc4}}, {Key: []byte("17")}},
	}
	inUTF16 := func(order binary.AppendByteOrder) string {
		var out []byte
		for _, unit := range utf16.Encode([]rune(byteOrderMark + strings.ReplaceAll(sampleTxn, "\n", "\r\n"))) {
			out = order.AppendUint16(out, unit)
		}
		return string(out)
	}
	for name, text := range map[string]string{
		"clean":        sampleTxn,
		"no last end":  strings.TrimSpace(sampleTxn),
		"CRLF":         strings.ReplaceAll(sampleTxn, "\n", "\r\n"),
		"blank lines":  "\n" + strings.ReplaceAll(sampleTxn, "\n", " \n\t\n  "),
		"joined files": byteOrderMark + strings.ReplaceAll(sampleTxn, "\n", "\n"+byteOrderMark),
		"capitals":     strings.ReplaceAll(sampleTxn, `"put"`, `"Put"`),
		"UTF-16LE":     inUTF16(binary.LittleEndian),
		"UTF-16BE":     inUTF16(binary.BigEndian),
	} {
		if got, err := ReadTxn(strings.NewReader(text), Options{}); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
	got, err := ReadTxn(strings.NewReader(`{"put":"6b","value":"6b"}`), Options{HexKeys: true})
	if err != nil || string(got.Writes[0].Key) != "k" || string(got.Writes[0].Value) != "6b" {
		t.Errorf("with keys in hex: got %+v, %v", got, err)
	}
}

func TestABadLineOfATransactionIsNamed(t *testing.T) {
	for line, want := range map[string]string{
		`{"put":"k","value":"v","if_absnet":true}`:                        `"if_absnet"`,
		`{"put":"k","value":"v","if_absent":"true"}`:                      "true or false",
		`{"put":"k","value":"v","if_absent":null}`:                        "true or false",
		`{"put":"k","value":"v","if_value_hash":""}`:                      "64 hex digits",
		`{"put":"k","value":"v","if_value_hash":null}`:                    "64 hex digits",
		`{"delete":"k","if_absent":true,"if_absent":false}`:               "two members",
		`{"check":"k","if_absent":true,"if_value_hash":` + someHash + "}": "both",
		`{"check":"k","if_absent":false}`:                                 "a check needs",
		`{"check":"k","value":"v"}`:                                       "has no value",
		`{"put":"k"}`:                                                     "it has no value",
		`{"put":"k","value":null}`:                                        "null",
		`{"put":"k","delete":"l"}`:                                        "exactly one",
		`{}`:                                                              "exactly one",
		`{"delete":true}`:                                                 "takes a key",
		`{"put":"k","put_hex":"00","value":""}`:                           "both",
		`{"delete_hex":"0"}`:                                              "delete_hex",
		`{"delete":"\ud800"}`:                                             "surrogate",
		"{\"delete\":\"\xe9\"}":                                           "not UTF-8",
		`{"put":"k","value":"v`:                                           "cut short",
		`{"delete":"k"}{"delete":"l"}`:                                    "more follows",
	} {
		got, err := ReadTxn(strings.NewReader(sampleTxn+line), Options{})
		if bad, ok := errors.AsType[*LineError](err); !ok || bad.Line != 6 || !strings.Contains(err.Error(), want) || got.Writes != nil {
			t.Errorf("%s: got %v, want %q", line, err, want)
		}
	}
	broken := errors.New("broken")
	if got, err := ReadTxn(io.MultiReader(strings.NewReader(sampleTxn), iotest.ErrReader(broken)), Options{}); !errors.Is(err, broken) {
		t.Errorf("input that fails: got %+v, %v", got, err)
	}
}

// endless repeats a text.
type endless string

func (e endless) Read(p []byte) (int, error) {
	return copy(p, strings.Repeat(string(e), max(1, len(p)/len(e)))), nil
}

func TestInputBeyondAnyTransactionIsNotReadToItsEnd(t *testing.T) {
	for name, input := range map[string]io.Reader{
		"lines":       endless(`{"delete":"k"}` + "\n"),
		"one line":    endless("x"),
		"blank lines": io.MultiReader(strings.NewReader(sampleTxn), endless(strings.Repeat(" ", 99)+"\n")),
		"a long line": strings.NewReader(fmt.Sprintf(`{"put":"k","value":"%s"}`, strings.Repeat("v", maxLineBytes))),
	} {
		if _, err := ReadTxn(input, Options{}); !errors.Is(err, ErrTxnTooLarge) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// Each line that is not blank becomes one write or check, or else nothing does.
func TestAPipedTransactionIsTakenOnlyWithItsEnd(t *testing.T) {
	const end = `{"end":true}`
	whole := sampleTxn + end
	for cut := range len(whole) {
		if got, err := ReadTxn(strings.NewReader(whole[:cut]), Options{Piped: true}); err == nil {
			t.Fatalf("cut at byte %d: got %+v", cut, got)
		}
	}
	for _, piped := range []bool{false, true} {
		if got, err := ReadTxn(strings.NewReader(whole+"\r\n\n"), Options{Piped: piped}); err != nil || len(got.Writes)+len(got.Checks) != 5 {
			t.Errorf("got %+v, %v", got, err)
		}
		for _, last := range []string{`{"end":false}`, `{"end":true,"delete":"a"}`, end + "\n" + `{"delete":"a"}`, end + "\n" + end} {
			if got, err := ReadTxn(strings.NewReader(sampleTxn+last), Options{Piped: piped}); err == nil {
				t.Errorf("%s: got %+v", last, got)
			}
		}
	}
}

func FuzzReadTxn(f *testing.F) {
	f.Add(sampleTxn, false)
	f.Add("\xff\xfe{\x00}\x00", true)
	f.Fuzz(func(t *testing.T, text string, hexKeys bool) {
		got, err := ReadTxn(strings.NewReader(text), Options{HexKeys: hexKeys})
		lines := 0
		for line := range strings.Lines(text) {
			lines += min(1, strings.Count(line, "{"))
		}
		if err != nil {
			lines = 0
		}
		if n := len(got.Writes) + len(got.Checks); n != lines && !strings.Contains(text, "\x00") {
			t.Errorf("%d lines gave %+v, %v", lines, got, err)
		}
		_ = got.Validate() // It must not panic.
	})
}

package importer

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// read describes all that a file yields: records, bad lines, and a fatal error.
func read(input string, format Format) string { return readWith(input, Options{Format: format}) }

func readWith(input string, o Options) string { return readFrom(strings.NewReader(input), o) }

func readFrom(input io.Reader, o Options) string {
	source, err := Open(input, o)
	var out []string
	for err == nil {
		var r Record
		r, err = source.Next()
		if errors.Is(err, ErrRepeatedHeader) {
			out, err = append(out, "header"), nil
		} else if bad, ok := errors.AsType[*LineError](err); ok {
			out, err = append(out, "bad "+bad.Error()), nil
		} else if r.Delete {
			out = append(out, fmt.Sprintf("%d:delete %q", r.Line, r.Key))
		} else if err == nil {
			out = append(out, fmt.Sprintf("%d:%q=%q", r.Line, r.Key, r.Value))
		}
	}
	if !isEnd(err) {
		out = append(out, "stop "+err.Error())
	}
	return strings.Join(out, " ")
}

func inUTF16(text string, order unicode.Endianness, mark unicode.BOMPolicy) string {
	encoded, _ := unicode.UTF16(order, mark).NewEncoder().String(text)
	return encoded
}

var files = []struct {
	name, input string
	format      Format
	want        string // what read's result starts with, if it ends in "..."; else all of it
}{
	{"empty", " \n", Auto, ""},
	{"JSON Lines", "{\"key\":\"a\",\"value\":\"1\\n\"}\r\n\r\n{\"KEY\":\"b\",\"value\":\"\",\"more\":1}", Auto, `1:"a"="1\n" 3:"b"=""`},
	{"JSON hex", `{"key_hex":"00ff","value_hex":""}`, Auto, `1:"\x00\xff"=""`},
	{"JSON that is no string", `{"key":1.50,"value":{"a": [1]}}`, Auto, `1:"1.50"="{\"a\": [1]}"`},
	{"JSON bad lines", "{\"key\":\"a\"}\nnull\n{\"key\":\"\",\"value\":\"\"}\n{\"key\":\"b\",\"value\":null}\n{\"key\":\"c\",\"value\":\"3\"}", Auto,
		`bad line 1: it has no value bad line 2: it is not a JSON object bad line 3: the key has 0 bytes; keys have 1 to 1024 bad line 4: value is null 5:"c"="3"`},
	{"JSON deletes", `{"key":"a","delete":true}` + "\n" + `{"event":"delete","key_hex":"ff"}`, Auto, `1:delete "a" 2:delete "\xff"`},
	{"JSON with a value never deletes", `{"key":"a","value":"1","delete":true,"event":"delete"}`, Auto, `1:"a"="1"`},
	{"JSON that does not delete", `{"key":"a","delete":"no","event":"put"}`, Auto, "bad line 1: it has no value"},
	{"the start of a watch without values", `{"event":"start","records":1,"keys_only":true,"epoch":1,"root":""}`, Auto, "stop line 1: it is from watch --keys-only..."},
	{"a delete of such a watch", `{"event":"delete","keys_only":true,"key":"a"}`, Auto, "stop line 1: it is from watch --keys-only..."},
	{"a put of such a watch", `{"event":"put","key":"a","value_hash":"00"}` + "\n" + `{"event":"delete","key":"b"}`, Auto, "stop line 1: it is from watch --keys-only..."},
	{"JSON cut short", `{"key":"a","val`, Auto, "bad line 1: it is not one JSON object..."},
	{"JSON half a pair", `{"key":"\ud83d","value":""}`, Auto, "bad line 1: key has half of a UTF-16 surrogate pair"},
	{"JSON replacement character", `{"key":"\uFFFD","value":""}`, Auto, "1:\"\ufffd\"=\"\""},
	{"JSON array", `[{"key":"a"}]`, Auto, "stop line 1 starts a JSON array..."},
	{"CSV", "\ufeff\r\n Value ,n,KEY\r\n\"x,\"\"\ny\",1,a\r\n,,\r\n\r\n 007 ,2,b", Auto, `3:"a"="x,\"\ny" 7:"b"=" 007 "`},
	{"CSV with semicolons", "key;value\na;1,5\n", Auto, `2:"a"="1,5"`},
	{"CSV with spaces after commas", "key, value\na, \"1, 5\"\n", Auto, `2:"a"="1, 5"`},
	{"CSV hex", "key_hex,value\nff,x\nf,y\n", Auto, `2:"\xff"="x" bad line 3: key_hex...`},
	{"CSV field counts", "key,value\na\nb,1,5\nc,\n", Auto, `bad line 2: it has 1 fields, and the header has 2 bad line 3: it has 3 fields, and the header has 2 4:"c"=""`},
	{"CSV open quote", "key,value\na,1\nb,\"2\nc,3\n", Auto, `2:"a"="1" stop line 3: extraneous or missing "...`},
	{"CSV in Latin-1", "key,value\ncaf\xe9,1\n", Auto, "bad line 2: it is not UTF-8..."},
	{"CSV without a header", "a,1\n", Auto, "stop line 1: want a header..."},
	{"CSV with a line for Excel", "sep=;\r\nkey;value\r\na;1,5\r\n", Auto, `3:"a"="1,5"`},
	{"CSV with a title", "Packages,\n,\nkey,value\na,1\n", Auto, "stop the header is on line 3; delete the lines above it"},
	{"CSV joined", "key,value\na,1\nkey,value\nb,2\n", Auto, `2:"a"="1" header 4:"b"="2"`},
	{"CSV joined, with marks", "\ufeffkey,value\r\na,1\r\n\ufeff Key , VALUE\r\nb,2\r\n", Auto, `2:"a"="1" header 4:"b"="2"`},
	{"CSV joined, with marks and quotes", "\"key\",\"value\"\na,1\n\ufeff\"key\",\"value\"\nb,2\n", Auto, `2:"a"="1" header 4:"b"="2"`},
	{"CSV joined, with lines for Excel", "sep=;\nkey;value\na;1\nsep=;\nkey;value\nb;2\n", Auto, `3:"a"="1" header 6:"b"="2"`},
	{"CSV joined, with columns swapped", "key,value\na,1\nvalue,key\n2,b\n", Auto, `2:"a"="1" stop line 3 is a header that differs...`},
	{"CSV joined, with hex", "key,value\na,1\nkey_hex,value\nff,2\n", Auto, `2:"a"="1" stop line 3 is a header that differs...`},
	{"CSV joined, with another delimiter", "key,value\na,1\nkey;value\nb;1,5\n", Auto, `2:"a"="1" stop line 3 is a header that differs...`},
	{"CSV joined without a line end", "key,value\na,1key,value\nb,2\n", Auto, `bad line 2: it has 3 fields, and the header has 2 3:"b"="2"`},
	{"CSV with a header's words as data", "key,value\nkey,1\na,value\nb,\"key,value\"\nsep=,2\n", Auto, `2:"key"="1" 3:"a"="value" 4:"b"="key,value" 5:"sep="="2"`},
	{"TSV joined", "key\tvalue\na\t1\nkey\tvalue\nb\t2\n", Auto, `2:"a"="1" header 4:"b"="2"`},
	{"UTF-16 joined", strings.Repeat(inUTF16("key\tvalue\na\t1\n", unicode.LittleEndian, unicode.UseBOM), 2), Auto, `2:"a"="1" header 4:"a"="1"`},
	{"JSON Lines joined, with marks", strings.Repeat("\ufeff{\"key\":\"key\",\"value\":\"value\"}\n", 2), Auto, `1:"key"="value" 2:"key"="value"`},
	{"what range prints", `{"key":"a","value":"1","complete":true,"proof_bytes":1}` + "\n" + `{"complete":true,"next":null,"proof_bytes":9}`, Auto, `1:"a"="1"`},
	{"workbook", "PK\x03\x04\x14\x00", Auto, "stop the file is a workbook..."},
	{"CSV with two key columns", "key,Key,value\n", Auto, "stop line 1: want a header..."},
	{"CSV cut before its last column", "key,value,note\na,1\nb,25", Auto, `2:"a"="1" bad line 3: the file ends without a line end and before its last column...`},
	{"CSV with old line ends", "key,value\ra,1\r", Auto, `2:"a"="1"`},
	{"TSV", "key\tvalue\na\t{\"b\":1}\nc\t\n", Auto, `2:"a"="{\"b\":1}" 3:"c"=""`},
	{"TSV quote is ambiguous", "key\tvalue\na\t\"x\"\n", Auto, "stop line 2: the field..."},
	{"TSV quote as data", "key\tvalue\na\t\"x\"\n", TSV, `2:"a"="\"x\""`},
	{"TSV quote as quoting", "key\tvalue\na\t\"x\"\n", CSV, `2:"a"="x"`},
	{"UTF-16LE", inUTF16("key\tvalue\r\né\t😀\r\n", unicode.LittleEndian, unicode.UseBOM), Auto, `2:"é"="😀"`},
	{"UTF-16BE", inUTF16(`{"key":"é","value":""}`, unicode.BigEndian, unicode.UseBOM), Auto, `1:"é"=""`},
	{"UTF-16 without a mark", inUTF16("key,value\n", unicode.LittleEndian, unicode.IgnoreBOM), Auto, "stop line 1 has NUL bytes..."},
}

func TestSources(t *testing.T) {
	for _, f := range files {
		got := read(f.input, f.format)
		if start, partial := strings.CutSuffix(f.want, "..."); got != f.want && (!partial || !strings.HasPrefix(got, start)) {
			t.Errorf("%s:\n got %s\nwant %s", f.name, got, f.want)
		}
	}
}

func TestNamedColumns(t *testing.T) {
	for _, c := range []struct{ input, key, value, want string }{
		{"key,Package Name,sha\n0,a,1\nkey,Package Name,sha\n", "package name", "SHA", `2:"a"="1" header`},
		{"id_hex,value\nff,1\n", "id", "", `2:"\xff"="1"`},
		{"id_hex,value\nff,1\n", "id_hex", "", `2:"\xff"="1"`},
		{"key,value\na,1\n", "value", "key", `2:"1"="a"`},
		{"key,value\na,1\n", "name", "", `stop line 1: want a header with one column "name" and one column "value"`},
		{`{"key":"x","Name":"a","dist":{"n":1}}`, "name", "dist", `1:"a"="{\"n\":1}"`},
		{`{"id_hex":"ff","value":"1"}`, "id_hex", "", `1:"\xff"="1"`},
		{`{"event":"delete","keys_only":true,"key":"a"}` + "\n" + `{"event":"put","key":"b","value_hash":"00"}`, "", "value_hash", `1:delete "a" 2:"b"="00"`},
		{`{"key":"a","value":"1"}`, "name", "", "bad line 1: it has no name"},
		{`{"name":"a","NAME":"b","value":"1"}`, "name", "", "bad line 1: it has two members called name"},
	} {
		if got := readWith(c.input, Options{KeyColumn: c.key, ValueColumn: c.value}); !strings.HasPrefix(got, c.want) {
			t.Errorf("%q with columns %q and %q:\n got %s\nwant %s", c.input, c.key, c.value, got, c.want)
		}
	}
}

func TestLongLines(t *testing.T) {
	long := strings.Repeat("x", maxLineBytes+1)
	for input, want := range map[string]string{
		"key\tvalue\na\t" + long + "\nb\t2":                          `bad line 2: it is longer than 8388608 bytes 3:"b"="2"`,
		"key,value\na," + long + long + "\nb,2":                      "stop line 2: a row is longer than 8388608 bytes, or a quote is not closed",
		"key,value\n" + strings.Repeat("\n", maxLineBytes+1) + "b,2": `8388611:"b"="2"`,
		"key,value\na,\"" + strings.Repeat("x\n", maxLineBytes):      "stop line 2: a row is longer than 8388608 bytes, or a quote is not closed",
		"key,value\na," + long[:wire.MaxValueBytes+1] + "\nb,2":      `bad line 2: the value has 1048577 bytes; values have at most 1048576 3:"b"="2"`,
	} {
		if got := read(input, Auto); got != want {
			t.Errorf("got %.200s, want %s", got, want)
		}
	}
}

func FuzzSource(f *testing.F) {
	for _, file := range files {
		f.Add(file.input)
	}
	f.Fuzz(func(t *testing.T, input string) {
		if got := read(input, Auto); strings.Contains(got, `:""=`) && !strings.Contains(input, `=`) {
			t.Errorf("a record has an empty key: %s", got)
		}
	})
}

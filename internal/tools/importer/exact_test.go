package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/simplifiedchinese"
	"golang.org/x/text/encoding/unicode"

	"github.com/shardroot/shardroot/client"
)

func TestALineIsReadAsItStandsOrNamed(t *testing.T) {
	wide := func(text string) string { return inUTF16(text, unicode.LittleEndian, unicode.IgnoreBOM) }
	for _, c := range []struct{ name, input, want string }{
		{"CR CR LF", "key,value\r\r\na,1\r\r\n", "stop lines end with CR CR LF..."},
		{"CR CR LF in a joined file", "key,value\na,1\nkey,value\r\r\nb,2\r\r\n", `2:"a"="1" header bad line 4: it has a carriage return...`},
		{"CR in TSV", "key\tvalue\na\t1\r\r\n", "bad line 2: it has a carriage return..."},
		{"CR in quotes", "key,value\na,\"1\r2\"\nb,\"3\r\n\n4\"\r", `2:"a"="1\r2" 3:"b"="3\n\n4"`},
		{"spaces in the second header", "key,value\na, 1\nkey, value\nb, 2\n", `2:"a"=" 1" header 4:"b"="2"`},
		{"spaces in the first header", "key, value\na, 1\nkey,value\nb,  2\n", `2:"a"="1" header 4:"b"="  2"`},
		{"a row of spaces", "key,value\n  \n,\n\" \",\" \"\n , \n", `4:" "=" " bad line 5: its fields have only spaces...`},
		{"a row of spaces in TSV", "key\tvalue\n\t\n \t \n", `bad line 3: its fields have only spaces...`},
		{"a key like Excel's hint", "key,value\nsep=,\na,1\nsep=,\nkey,value\nsep=,\n", `2:"sep="="" 3:"a"="1" header 6:"sep="=""`},
		{"a mark before a record", "key,value\n\ufeffa,1\n", "bad line 2: it starts with a byte-order mark..."},
		{"members in two cases", `{"key":"a","value":"1","Value":"2"}`, "bad line 1: it has two members called value"},
		{"a member twice", `{"key":"a","k\u0065y":"b","value":"1"}`, "bad line 1: it has two members called key"},
		{"another member twice", `{"key":"a","n":1,"n":2,"value":"1"}`, `1:"a"="1"`},
		{"two objects", `{"key":"a","value":"1"}{"key":"b","value":"2"}`, "bad line 1: it is not one JSON object..."},
		{"a comma too many", `{"key":"a","value":"1",}`, "bad line 1: it is not one JSON object..."},
		{"a value that lost its key", `{"value":"1","complete":true,"proof_bytes":1}`, "bad line 1: it has no key"},
		{"half a pair beside an escape's text", `{"key":"\\ufffd\ud83d","value":""}`, "bad line 1: key has half of a UTF-16 surrogate pair"},
		{"half a pair in UTF-16", wide("\ufeffkey,value\na,\ufffd\nb,") + "\x3d\xd8" + wide("\n"), "2:\"a\"=\"\ufffd\" bad line 3: it is not UTF-8, or has half..."},
		{"an odd byte in UTF-16", wide("\ufeffkey,value\na,1") + "2", "bad line 2: it is not UTF-8, or has half..."},
		{"unmarked UTF-16 joined to UTF-8", "key,value\na,1\n" + wide("b,2"), `2:"a"="1" bad line 3: it has NUL bytes...`},
		{"zeros from a crash in TSV", "key\tvalue\na\t1\x00\x00\x00\n", "bad line 2: it has NUL bytes..."},
		{"NUL in quotes", "key,value\na,\"1\x002\"\n", `2:"a"="1\x002"`},
		{"a header that ends with a comma", "key,value,\na,1,\nb,2\nc,one, two\n", `2:"a"="1" 3:"b"="2" bad line 4: it has text in column 3, which has no name...`},
		{"a gap in the header", "key,value,,note\na,1,,x\nb,one, two,\n", `2:"a"="1" bad line 3: it has text in column 3...`},
		{"a survey's further answers", "key,value,Which?,,\na,1,x,y, z\nb,2,x\n", `2:"a"="1" 3:"b"="2"`},
		{"further answers after the value", "key,value,,Age\na,x,y,30\nb,1,5\nc,x,y,30,\n", `2:"a"="x" bad line 3: it has text in column 3...`},
		{"CR alone", "\rkey,value\ra,1\r\rb,\"2\r3\n4\"\r\nc,5\n", `3:"a"="1" 5:"b"="2\n3\n4" 7:"c"="5"`},
		{"CR alone in TSV", "key\tvalue\ra\t1\rb\t2", `2:"a"="1" 3:"b"="2"`},
		{"CR alone in JSON Lines", `{"key":"a","value":"1"}` + "\r" + `{"key":"b","value":"2"}` + "\r", `1:"a"="1" 2:"b"="2"`},
		{"CR alone in UTF-16", wide("\ufeffkey,value\ra,1\r"), `2:"a"="1"`},
		{"LF among CRs", "key,value\ra,1\n2\r", "bad line 2: it has a carriage return or line feed..."},
		{"a first column without a name", ",key,value\n0,a,1\n", `2:"a"="1"`},
		{"UTF-16 joined to UTF-8", "key,value\na,1\n" + wide("\ufeffkey,value\nb,2\n"), `2:"a"="1" stop a file in UTF-16 starts on line 3...`},
	} {
		got := readFrom(iotest.OneByteReader(strings.NewReader(c.input)), Options{})
		if start, partial := strings.CutSuffix(c.want, "..."); got != c.want && (!partial || !strings.HasPrefix(got, start)) {
			t.Errorf("%s:\n got %s\nwant %s", c.name, got, c.want)
		}
	}
}

// records returns a source's records, and whether it met nothing else before its end.
func records(input io.Reader, o Options) (all []string, clean bool) {
	source, err := Open(input, o)
	for clean = true; err == nil; {
		var r Record
		if r, err = source.Next(); err == nil {
			all = append(all, fmt.Sprintf("%q=%q", r.Key, r.Value))
		} else if _, bad := errors.AsType[*LineError](err); bad {
			clean, err = false, nil
		}
	}
	return all, clean && isEnd(err)
}

func TestInputThatIsCutAnywhereYieldsOnlyWholeRecords(t *testing.T) {
	for _, file := range []string{
		"key\tvalue\na\t1250\r\nbb\t9900\n",
		"value,key,note\n1250,aa,xx\n\"99\"\"00\n11\",bb\n7,\"c\"\"c\"\n",
		`{"key":"a","value":1250}` + "\n" + `{"key":"b","value":"9900"}` + "\n",
		inUTF16("key\tvalue\r\na\t12😀50\r\n", unicode.BigEndian, unicode.UseBOM),
	} {
		whole, clean := records(strings.NewReader(file), Options{Piped: true})
		if !clean || len(whole) == 0 {
			t.Fatalf("%q: got %q, and an error", file, whole)
		}
		for end := range len(file) {
			piped, _ := records(strings.NewReader(file[:end]), Options{Piped: true})
			failed, clean := records(io.MultiReader(strings.NewReader(file[:end]), iotest.ErrReader(fmt.Errorf("reset: %w", io.EOF))), Options{})
			if !slices.Equal(piped, whole[:len(piped)]) || !slices.Equal(failed, whole[:len(failed)]) || clean {
				t.Errorf("%q: got %q from a pipe, and %q before an error (passed over: %v); want a start of %q", file[:end], piped, failed, clean, whole)
			}
		}
	}
	if got, want := readWith("key,value,note\na,1,cut sho", Options{Piped: true}), `2:"a"="1"`; got != want {
		t.Errorf("cut after the value: got %s, want %s", got, want)
	}
}

// A flakyRegistry fails its first Submit as a closed connection does.
type flakyRegistry struct {
	registry
	failed bool
}

func (r *flakyRegistry) Submit(ctx context.Context, writes []client.Write, done func(int, client.Result)) error {
	if !r.failed {
		r.failed = true
		return fmt.Errorf("fetch the map: %w", io.EOF)
	}
	return r.registry.Submit(ctx, writes, done)
}

func TestOnlyTheSourceEndsAnImport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		events := Events{Unsealed: func(Record, client.Result) {}, Progress: func(Summary) {}}
		r := &flakyRegistry{registry: registry{decide: func(client.Write) client.Result { return sealed }, records: map[string]string{}}}
		source, _ := Open(strings.NewReader("key,value\n"+strings.Repeat("a,1\n", 3*maxReadAhead)), Options{})
		if s, err := Run(t.Context(), r, source, events); err == nil || !strings.Contains(err.Error(), "nothing after line") {
			t.Errorf("after a failed Submit: got %+v, %v; want an error that says where it stopped", s, err)
		}
		broken := sourceFunc(func() (Record, error) { return Record{}, fmt.Errorf("read a range: %w", io.EOF) })
		if s, err := Run(t.Context(), r, broken, events); err == nil {
			t.Errorf("after a failed read: got %+v, and no error", s)
		}
	})
}

func TestASupersededRecordIsSealedIfAProofShowsItsValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, _ := Open(strings.NewReader("key,value\nholds 1,1\nholds 2,1\ndeleted,\nunproven,1\nholds 3,1\nholds 3,3\n"), Options{})
		r := &registry{decide: func(client.Write) client.Result { return client.Result{Outcome: client.Superseded, Epoch: 9} }}
		s, named, err := r.load(t.Context(), source)
		if want := (Summary{Sealed: 2, Replaced: 1, Superseded: 3, Epoch: 9}); s != want || !slices.Equal(named, []int{3, 4, 5}) || err != nil {
			t.Errorf("got %+v, lines %v, %v; want %+v, and lines 3 to 5", s, named, err, want)
		}
	})
}

// What range --json prints has text in "key", whatever flags it was given.
func TestHexKeysAreNotGuessedInJSON(t *testing.T) {
	for _, c := range []struct{ column, input, want string }{
		{"", `{"key":"2024","value":"1"}`, "bad line 1: its key is text"},
		{"", `{"key_hex":"6869","value":"1"}`, `1:"hi"="1"`},
		{"digest", `{"digest":"6869","value":"1"}`, `1:"hi"="1"`},
		{"", "key,value\n6869,1\n", `2:"hi"="1"`},
	} {
		if got := readWith(c.input, Options{HexKeys: true, KeyColumn: c.column}); !strings.HasPrefix(got, c.want) {
			t.Errorf("%s: got %s, want %s", c.input, got, c.want)
		}
	}
}

func TestANamedEncodingIsDecodedExactly(t *testing.T) {
	for _, c := range []struct {
		encoding    encoding.Encoding
		input, want string
	}{
		{charmap.Windows1252, "key,value\r\ncaf\xe9,\x80 5\r\n", `2:"café"="€ 5"`},
		{charmap.Macintosh, "key,value\rcaf\x8e,1\r", `2:"café"="1"`},
		{charmap.Windows1252, "\ufeffkey,value\ncafé,1\n", `2:"café"="1"`},
		{charmap.Windows1252, inUTF16("key,value\ncafé,1\n", unicode.LittleEndian, unicode.UseBOM), `2:"café"="1"`},
		{charmap.Windows1252, "key,value\na,\x81\n", "bad line 2: it is not UTF-8"},
		{charmap.Windows1252, "key,value\na,café\n", "stop line 2 is in UTF-8"},
		{charmap.Windows1252, "key,value\n\ufeffkey,value\na,1\n", "stop line 2 is in UTF-8"},
		{simplifiedchinese.GBK, "key,value\n\ufeffkey,value\na,1\n", "stop line 2 is in UTF-8"},
		{simplifiedchinese.GBK, "key,value\na,\xc2\xb7\n", `2:"a"="路"`}, // Those bytes are UTF-8 too, by chance.
		{charmap.Windows1252, "key,value\n" + inUTF16("key,value\n", unicode.LittleEndian, unicode.UseBOM), "stop a file in UTF-16 starts on line 2"},
		{unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM), inUTF16("key,value\nĊ,1\n", unicode.LittleEndian, unicode.IgnoreBOM), `2:"Ċ"="1"`},
	} {
		if got := readWith(c.input, Options{Encoding: c.encoding}); !strings.HasPrefix(got, c.want) {
			t.Errorf("%q as %v: got %s, want %s", c.input, c.encoding, got, c.want)
		}
	}
}

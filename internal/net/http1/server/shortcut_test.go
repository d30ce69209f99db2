package server

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
)

// A greeter is testHandler with a shortcut for the path /.
type greeter struct{ shortcuts int }

func (*greeter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Header["If-None-Match"] != nil {
		w.WriteHeader(http.StatusNotModified)
	} else if r.URL.RawQuery == "other" && r.URL.Path == "/" {
		_, _ = io.WriteString(w, "goodbye")
	} else {
		testHandler(w, r)
	}
}

func (h *greeter) ServeGet(g *Get) {
	switch {
	case g.Path != "/":
	case g.Query == "other":
		g.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "goodbye") })
	default:
		h.shortcuts++
		g.Fields, g.Body = append(g.Fields, "Content-Type: text/plain\r\n"...), append(g.Body, "hello"...)
	}
}

func repliesOf(h http.Handler, sent string) []string {
	s, c := testServer(), &script{in: strings.NewReader(sent)}
	s.Handler = h
	s.Serve(testPort().Admit(c))
	return replies(&c.out)
}

func TestOnlyAGetTakesTheShortcut(t *testing.T) {
	for fields, want := range map[string]int{
		"": 1,
		"connection: Keep-Alive\r\nAccept: *\r\n": 1,
		"Connection: close\r\n":                   0,
		"if-none-match: *\r\n":                    0,
		"Content-Length: 0\r\n":                   0,
		"Expect: 100-continue\r\n":                0,
		"Host: b\r\n":                             0,
	} {
		var h greeter
		if repliesOf(&h, "GET /?a=b HTTP/1.1\r\nHost: a\r\n"+fields+"\r\n"); h.shortcuts != want {
			t.Errorf("with %q: got %d shortcuts, want %d", fields, h.shortcuts, want)
		}
	}
}

// The shortcut changes no reply, and finds each request where the long way does.
func FuzzShortcut(f *testing.F) {
	for _, test := range conversations {
		if len(test.sent) < 1000 {
			f.Add(get + strings.Replace(test.sent, "POST", "GET", 1) + get)
		}
	}
	f.Add("GET /?other HTTP/1.1\r\nHost: a\r\n\r\nGET /?\x7f HTTP/1.1\r\nHost: a\r\n\r\n")
	f.Fuzz(func(t *testing.T, sent string) {
		var h greeter
		if got, want := repliesOf(&h, sent), repliesOf(http.HandlerFunc(h.ServeHTTP), sent); !slices.Equal(got, want) {
			t.Errorf("in %q:\ngot  %q\nwant %q", sent, got, want)
		}
	})
}

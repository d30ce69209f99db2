package server

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/sys/sched"
)

// A greeter is testHandler with a shortcut for the paths / and /echo.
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

func (h *greeter) ServeShort(b *ShortRequest) {
	switch {
	case b.Path == "/echo":
		h.shortcuts++
		b.Fields, b.Reply = append(b.Fields, "Content-Type: text/plain\r\n"...), append(b.Reply, b.Body...)
	case b.Path != "/":
	case b.Query == "other":
		b.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "goodbye") })
	default:
		h.shortcuts++
		b.Fields, b.Reply = append(b.Fields, "Content-Type: text/plain\r\n"...), append(b.Reply, "hello"...)
	}
}

func (h *greeter) ServeRound([]*ShortRequest, Haste) {}
func (*greeter) Gate() *sched.Gate                   { return nil }
func (h *greeter) Cores() int                        { return 1 }

func repliesOf(h http.Handler, sent string) []string {
	s, c := testServer(), &script{in: strings.NewReader(sent)}
	s.Handler = h
	s.Serve(testPort().Admit(c))
	return replies(&c.out)
}

func TestOnlyAShortRequestTakesTheShortcut(t *testing.T) {
	const start = "GET /?a=b HTTP/1.1\r\nHost: a\r\n"
	for sent, want := range map[string]int{
		start + "\r\n": 1,
		start + "connection: Keep-Alive\r\nAccept: *\r\n\r\n":                   1,
		start + "Connection: close\r\n\r\n":                                     0,
		start + "if-none-match: *\r\n\r\n":                                      0,
		start + "Content-Length: 0\r\n\r\n":                                     0,
		start + "Expect: 100-continue\r\n\r\n":                                  0,
		start + "Host: b\r\n\r\n":                                               0,
		post("/echo", "Content-Length: 2\r\nContent-Type: a/b\r\n\r\nab") + get: 2,
		post("/echo", "Content-Length: 3\r\n\r\nab"):                            0,
		post("/echo", "Content-Length: 2\r\nContent-Encoding: gzip\r\n\r\nab"):  0,
	} {
		var h greeter
		if repliesOf(&h, sent); h.shortcuts != want {
			t.Errorf("in %q: got %d shortcuts, want %d", sent, h.shortcuts, want)
		}
	}
}

// The shortcut changes no reply, and finds each request where the long way does.
func FuzzShortcut(f *testing.F) {
	for _, test := range conversations {
		if len(test.sent) < 1000 {
			f.Add(get + strings.Replace(test.sent, "POST", "GET", 1) + get)
			f.Add(get + test.sent + get)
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

func TestAConnectionIsLentOnlyWhileMostOfItsRequestsAreGathered(t *testing.T) {
	var l loan
	for _, c := range []struct {
		gathered, others int
		lent             bool
	}{{lendAfter, 0, true}, {50, 2, true}, {0, maxWorth, false}, {lendAfter, 0, false}, {maxWorth, 0, true}} {
		for i := range c.gathered + c.others {
			l.weigh(i < c.gathered)
		}
		if got := l.worthy >= lendAfter; got != c.lent {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestAPostThatNamesItsClientIsShort(t *testing.T) {
	if !new(ShortRequest).parse("POST / HTTP/1.1\r\nUser-Agent: a\r\nHost: b\r\nContent-Type: c\r\nContent-Length: 1\r\n\r\n", []byte("d")) {
		t.Error("the Go client's batches would go the long way")
	}
}

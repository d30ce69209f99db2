package server

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"
)

// describe returns all that a handler learns of a request, and whether its body was whole.
func describe(r *http.Request) (string, bool) {
	body, err := io.ReadAll(r.Body)
	// net/http moves the first of these, and makes the second from a Pragma.
	r.Header.Del("Trailer")
	r.Header.Del("Cache-Control")
	if r.Header.Del("Connection"); r.ContentLength >= 0 {
		r.Header.Del("Content-Length")
	}
	return fmt.Sprintf("%q %q %q %q %q %d %q", r.Method, r.URL, r.Proto, r.Host, r.Header, r.ContentLength, body), err == nil
}

// takenByUs returns the whole requests that a Server finds in sent, and sent without
// the empty lines between them, which net/http passes over only after a POST.
func takenByUs(sent string) (requests []string, trimmed string) {
	in, end := strings.NewReader(sent), 0
	s := testServer()
	s.Handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if text, whole := describe(r); whole {
			start := end
			end = len(sent) - in.Len()
			requests, trimmed = append(requests, text), trimmed+strings.TrimLeft(sent[start:end], "\r\n")
		}
	})
	s.Serve(testPort().Admit(&script{in: iotest.OneByteReader(in)}))
	return requests, trimmed
}

// A single is a listener with one connection, which it also is. It ends when that is closed.
type single struct {
	script
	accepted bool
	closing  sync.Once
	closed   chan struct{}
}

func (s *single) Accept() (net.Conn, error) {
	if s.accepted {
		<-s.closed
		return nil, net.ErrClosed
	}
	s.accepted = true
	return s, nil
}

func (s *single) Close() error                { s.closing.Do(func() { close(s.closed) }); return nil }
func (s *single) Addr() net.Addr              { return &net.TCPAddr{} }
func (s *single) LocalAddr() net.Addr         { return s.Addr() }
func (s *single) RemoteAddr() net.Addr        { return s.Addr() }
func (s *single) SetDeadline(time.Time) error { return nil }

func takenByNetHTTP(sent string) (requests []string) {
	s := &http.Server{ErrorLog: log.New(io.Discard, "", 0), DisableGeneralOptionsHandler: true}
	s.Handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if text, whole := describe(r); whole {
			requests = append(requests, text)
		}
	})
	_ = s.Serve(&single{script: script{in: strings.NewReader(sent)}, closed: make(chan struct{})})
	return requests
}

var spacedExtension = regexp.MustCompile(`(\n[[:xdigit:]]+)[ \t]+;`)

// The server may refuse what net/http repairs, but every request that it takes
// must be one that net/http finds at the same place, with the same meaning.
func FuzzAgainstNetHTTP(f *testing.F) {
	for _, test := range conversations {
		if len(test.sent) < 1000 {
			f.Add(test.sent + get)
		}
	}
	f.Fuzz(func(t *testing.T, sent string) {
		if len(sent) > 4000 {
			t.Skip("net/http has its own limit on a trailer")
		}
		sent = spacedExtension.ReplaceAllString(sent, "$1;") // net/http wrongly refuses these.
		got, trimmed := takenByUs(sent)
		if want := takenByNetHTTP(trimmed); !slices.Equal(got, want) {
			t.Errorf("in %q:\ngot  %s\nwant %s", sent, got, want)
		}
	})
}

// Nor may it refuse a request that net/http's client would send.
func FuzzWhatNetHTTPSends(f *testing.F) {
	f.Add("POST", "/v1/key?key=a%2Bb", "If-Match", `"a", "b"`, "body", true)
	f.Add("GET", "/", "x_y", "\tcaf\u00e9 ", "", false)
	f.Fuzz(func(t *testing.T, method, path, name, value, body string, chunked bool) {
		r, err := http.NewRequest(method, "http://a/"+path, strings.NewReader(body))
		if err != nil || len(path)+len(name)+len(value)+len(method) > 1000 || method == http.MethodConnect {
			return
		}
		if r.Header.Set("X"+name, value); chunked {
			r.TransferEncoding = []string{"chunked"}
		}
		var sent bytes.Buffer
		if r.Write(&sent) != nil {
			return
		}
		got, _ := takenByUs(sent.String())
		if want := takenByNetHTTP(sent.String()); !slices.Equal(got, want) {
			t.Errorf("in %q:\ngot  %s\nwant %s", &sent, got, want)
		}
	})
}

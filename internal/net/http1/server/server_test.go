package server

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/net/http1"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

func testHandler(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/echo":
		body, _ := io.ReadAll(r.Body)
		_, _ = w.Write(body)
	case "/sized":
		n, _ := strconv.Atoi(r.URL.RawQuery)
		n = min(max(n, 0), 1<<20)
		w.Header().Set("Content-Length", strconv.Itoa(2*n))
		_, _ = w.Write(bytes.Repeat([]byte("a"), n))
		_, _ = w.Write(bytes.Repeat([]byte("b"), n))
	case "/short":
		w.Header().Set("Content-Length", "9")
		_, _ = io.WriteString(w, "cut")
	case "/flush":
		for _, part := range []string{"", "a", "b"} {
			_ = http.NewResponseController(w).Flush()
			_, _ = io.WriteString(w, part)
		}
	case "/nothing":
		w.WriteHeader(http.StatusNoContent)
	case "/brief":
		r.Context().Done()
	case "/quote":
		w.Header().Set("X", r.URL.Query().Get("q"))
		_, _ = io.WriteString(w, "hello")
	case "/panic":
		panic("a broken invariant")
	default:
		_, _ = io.WriteString(w, "hello")
	}
}

func testServer() *Server {
	return &Server{
		Handler: http.HandlerFunc(testHandler), Log: slog.New(slog.DiscardHandler),
		IdleTimeout: time.Minute, HeadTimeout: time.Minute, BodyTimeout: time.Minute, ReplyTimeout: time.Minute,
	}
}

func testPort() *conns.Port {
	return conns.NewPort(conns.Limits{Connections: 64, Memory: memory.Fixed(1 << 30)})
}

func serve(t *testing.T, s *Server) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() { _ = testPort().Serve(l, s.Log, s.Serve) }()
	return l.Addr().String()
}

func dial(t *testing.T, addr, text string) *net.TCPConn {
	c, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	_, _ = io.WriteString(c, text) // A refused connection fails the read too.
	return c.(*net.TCPConn)
}

// replies reads to the end, and gives each reply as its status and its body.
func replies(from io.Reader) (all []string) {
	for in := bufio.NewReader(from); ; {
		reply, err := http.ReadResponse(in, nil)
		if err != nil {
			return all
		}
		body, _ := io.ReadAll(reply.Body)
		reply.Body.Close()
		all = append(all, strings.TrimSpace(fmt.Sprintf("%d %s", reply.StatusCode, body)))
	}
}

const get = "GET / HTTP/1.1\r\nHost: a\r\n\r\n"

func post(path, rest string) string { return "POST " + path + " HTTP/1.1\r\nHost: a\r\n" + rest }

// Each conversation is followed by one more request, which shows whether the connection was kept.
var conversations = []struct {
	name, sent string
	want       []string
}{
	{"pipelined", get + get, []string{"200 hello", "200 hello", "200 hello"}},
	{"a body", post("/echo", "Content-Length: 3\r\n\r\nabc"), []string{"200 abc", "200 hello"}},
	{"a chunked body", post("/echo", "Transfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n"), []string{"200 ab", "200 hello"}},
	{"a space before an extension", post("/echo", "Transfer-Encoding: chunked\r\n\r\n2 ;a=b\r\nab\r\n0\t; c\r\n\r\n"), []string{"200 ab", "200 hello"}},
	{"a bare line feed in an extension", post("/echo", "Transfer-Encoding: chunked\r\n\r\n2;a\nab\r\n0\r\n\r\n"), []string{"200"}},
	{"a chunk longer than it says", post("/echo", "Transfer-Encoding: chunked\r\n\r\n1\r\nab\r\n0\r\n\r\n"), []string{"200 a"}},
	{"a signed chunk", post("/echo", "Transfer-Encoding: chunked\r\n\r\n+1\r\na\r\n0\r\n\r\n"), []string{"200"}},
	{"endless extensions", post("/echo", "Transfer-Encoding: chunked\r\n\r\n"+strings.Repeat("1;"+strings.Repeat("x", 4000)+"\r\na\r\n", 9)), []string{"200 aaaa"}},
	{"a long target", post("/"+strings.Repeat("x", http1.MaxHeadBytes), "\r\n"), []string{"414 Request URI Too Long"}},
	{"a broken chunk", post("/", "Transfer-Encoding: chunked\r\n\r\nzz\r\n"), []string{"200 hello"}},
	{"an unread body is no request", post("/", "Content-Length: 27\r\n\r\n"+get), []string{"200 hello", "200 hello"}},
	{"a long unread body", post("/", "Content-Length: 300000\r\n\r\n"+strings.Repeat("x", 300000)), []string{"200 hello"}},
	{"expect", post("/echo", "Expect: 100-continue\r\nContent-Length: 1\r\n\r\nx"), []string{"100", "200 x", "200 hello"}},
	{"a body that is not wanted is not invited", post("/", "Expect: 100-continue\r\nContent-Length: 27\r\n\r\n"), []string{"200 hello"}},
	{"another expectation", post("/", "Expect: more\r\n\r\n"), []string{"417 Expectation Failed"}},
	{"a line end after a body", post("/echo", "Content-Length: 1\r\n\r\nx\r\n"), []string{"200 x", "200 hello"}},
	{"a length beside chunks", post("/echo", "Content-Length: 32\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"), []string{"400 Bad Request"}},
	{"chunks in version 1.0", "POST / HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n" + get, []string{"400 Bad Request"}},
	{"chunks after another encoding", post("/", "Transfer-Encoding: gzip, chunked\r\n\r\n"), []string{"501 Not Implemented"}},
	{"a Kelvin sign in chunked", post("/", "Transfer-Encoding: chun\u212aed\r\n\r\n0\r\n\r\n"), []string{"400 Bad Request"}},
	{"a signed length", post("/", "Content-Length: +0\r\n\r\n"), []string{"400 Bad Request"}},
	{"a folded line", post("/", "X: a\r\n Content-Length: 27\r\n\r\n"), []string{"400 Bad Request"}},
	{"a bare line feed", post("/echo", "X: a\nContent-Length: 27\r\n\r\n"), []string{"400 Bad Request"}},
	{"a bare carriage return before a request", "\r" + get, []string{"400 Bad Request"}},
	{"a trailer", post("/echo", "Transfer-Encoding: chunked\r\n\r\n1;x=y\r\na\r\n0\r\nX: y\r\n\r\n"), []string{"200 a", "200 hello"}},
	{"a request in place of a trailer", post("/echo", "Transfer-Encoding: chunked\r\n\r\n0\r\n"+get), []string{"200"}},
	{"a tunnel", "CONNECT a:80 HTTP/1.1\r\nHost: a\r\n\r\n", []string{"501 Not Implemented"}},
	{"a whole URL", "GET http://b/ HTTP/1.1\r\nHost: a\r\n\r\n", []string{"200 hello", "200 hello"}},
	{"a whole URL and no host", "GET http://b/ HTTP/1.1\r\n\r\n", []string{"400 Bad Request"}},
	{"the most fields", post("/", strings.Repeat("X:\r\n", MaxFields-1)+"\r\n"), []string{"200 hello", "200 hello"}},
	{"too many fields", post("/", strings.Repeat("X:\r\n", MaxFields)+"\r\n"), []string{"431 Request Header Fields Too Large"}},
	{"a flushed reply", post("/flush", "\r\n"), []string{"200 ab", "200 hello"}},
	{"a flushed reply in version 1.0", "GET /flush HTTP/1.0\r\nConnection: keep-alive\r\n\r\n", []string{"200 ab"}},
	{"another encoding", post("/", "Transfer-Encoding: gzip\r\n\r\n"), []string{"400 Bad Request"}},
	{"a control in a value", post("/", "X: a\rb\r\n\r\n"), []string{"400 Bad Request"}},
	{"two hosts", post("/", "Host: b\r\n\r\n"), []string{"400 Bad Request"}},
	{"a path in the host", "GET / HTTP/1.1\r\nHost: a/b\r\n\r\n", []string{"400 Bad Request"}},
	{"a line end in a reply's header", post("/quote?q=%0d%0a%0d%0aevil", "\r\n"), []string{"200 hello", "200 hello"}},
	{"a wait that ends by itself", post("/brief", "\r\n"), []string{"200", "200 hello"}},
	{"no content", post("/nothing", "\r\n"), []string{"204", "200 hello"}},
	{"two writes", post("/sized?2", "\r\n"), []string{"200 aabb", "200 hello"}},
	{"a reply cut short", post("/short", "\r\n"), []string{"200 cut"}},
	{"close", post("/", "Connection: close\r\n\r\n"), []string{"200 hello"}},
	{"version 1.0", "GET / HTTP/1.0\r\n\r\n", []string{"200 hello"}},
	{"version 1.0, kept", "GET / HTTP/1.0\r\nConnection: keep-alive\r\n\r\n", []string{"200 hello", "200 hello"}},
	{"version 2", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", []string{"505 HTTP Version Not Supported"}},
	{"no host", "GET / HTTP/1.1\r\n\r\n", []string{"400 Bad Request"}},
	{"two lengths", post("/", "Content-Length: 1\r\nContent-Length: 2\r\n\r\nab"), []string{"400 Bad Request"}},
	{"a space in a name", post("/", "Content-Length : 27\r\n\r\n"), []string{"400 Bad Request"}},
	{"a long head", post("/", "X: "+strings.Repeat("x", 2*http1.MaxHeadBytes)+"\r\n\r\n"), []string{"431 Request Header Fields Too Large"}},
	{"a panic", post("/panic", "\r\n"), nil},
}

func TestConversations(t *testing.T) {
	addr := serve(t, testServer())
	for _, test := range conversations {
		c := dial(t, addr, test.sent+get)
		_ = c.CloseWrite() // The server may have closed first.
		if got := replies(c); !slices.Equal(got, test.want) {
			t.Errorf("%s: got %q, want %q", test.name, got, test.want)
		}
	}
}

func TestHeadHasALengthAndNoBody(t *testing.T) {
	got, err := io.ReadAll(dial(t, serve(t, testServer()), "HEAD / HTTP/1.0\r\n\r\n"))
	if text := string(got); err != nil || !strings.Contains(text, "Content-Length: 5\r\n") || !strings.HasSuffix(text, "\r\n\r\n") {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAnEndThatIsForeseenIsAnnounced(t *testing.T) {
	addr := serve(t, testServer())
	for _, rest := range []string{"Content-Length: 300000\r\n\r\n", "Expect: 100-continue\r\nContent-Length: 1\r\n\r\n"} {
		reply, err := http.ReadResponse(bufio.NewReader(dial(t, addr, post("/", rest))), nil)
		if err != nil {
			t.Fatal(err)
		}
		if reply.Body.Close(); !reply.Close {
			t.Errorf("after %q: the reply offers to keep the connection", rest)
		}
	}
}

func TestAWaitEndsWhenItsClientGoes(t *testing.T) {
	s, steps := testServer(), make(chan error)
	s.Handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.ReadAll(r.Body)
		ctx, cancel := context.WithTimeout(r.Context(), 20*time.Second)
		defer cancel()
		if steps <- ctx.Err(); r.URL.Path == "/wait" {
			<-ctx.Done()
			steps <- ctx.Err()
		}
	})
	addr := serve(t, s)
	for _, rest := range []string{"\r\n", "Content-Length: 1\r\n\r\nx"} {
		c := dial(t, addr, get)
		first := <-steps
		if _, err := bufio.NewReader(c).ReadString('\n'); err != nil {
			t.Fatal(err)
		}
		_, _ = io.WriteString(c, post("/wait", rest))
		if second := <-steps; first != nil || second != nil {
			t.Errorf("while the client is there: got %v and %v", first, second)
		}
		c.Close()
		if got := <-steps; !errors.Is(got, context.Canceled) {
			t.Errorf("once it has gone: got %v", got)
		}
	}
}

func TestAClientThatEndsItsSideStillGetsItsReply(t *testing.T) {
	s := testServer()
	s.HalfClosedTimeout = time.Minute
	s.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Context().Done()
		<-r.Context().(*presence).watcher
		fmt.Fprint(w, r.Context().Err())
	})
	c := dial(t, serve(t, s), get)
	if err := c.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	if got := replies(c); !slices.Equal(got, []string{"200 <nil>"}) {
		t.Errorf("got %q, want a wait that goes on", got)
	}
}

func TestARefusedHeadHasNoBody(t *testing.T) {
	got, err := io.ReadAll(dial(t, serve(t, testServer()), "HEAD / HTTP/1.1\r\n\r\n"))
	if text := string(got); err != nil || !strings.HasPrefix(text, "HTTP/1.1 400") || !strings.HasSuffix(text, "\r\n\r\n") {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAStalledClientIsDropped(t *testing.T) {
	for sent, limit := range map[string]func(*Server) *time.Duration{
		"":                   func(s *Server) *time.Duration { return &s.IdleTimeout },
		"GET / HTTP/1.1\r\n": func(s *Server) *time.Duration { return &s.HeadTimeout },
		post("/echo", "Content-Length: 2\r\n\r\na"): func(s *Server) *time.Duration { return &s.BodyTimeout },
	} {
		s := testServer()
		*limit(s) = 10 * time.Millisecond
		c := dial(t, serve(t, s), sent)
		_ = c.SetDeadline(time.Now().Add(20 * time.Second))
		if _, err := io.ReadAll(c); err != nil {
			t.Errorf("after %q: got %v, want the end of the connection", sent, err)
		}
	}
}

// A script is a connection that delivers fixed bytes, and keeps what is written.
type script struct {
	net.Conn
	in  io.Reader
	out bytes.Buffer
}

func (s *script) Read(p []byte) (int, error)       { return s.in.Read(p) }
func (s *script) Write(p []byte) (int, error)      { return s.out.Write(p) }
func (s *script) Close() error                     { return nil }
func (s *script) SetReadDeadline(time.Time) error  { return nil }
func (s *script) SetWriteDeadline(time.Time) error { return nil }

func FuzzServer(f *testing.F) {
	for _, test := range conversations {
		f.Add(test.sent)
	}
	f.Fuzz(func(t *testing.T, sent string) {
		var logged bytes.Buffer
		s, c := testServer(), &script{in: strings.NewReader(sent)}
		s.Log = slog.New(slog.NewTextHandler(&logged, nil))
		s.Serve(testPort().Admit(c))
		if logged.Len() > 0 && !strings.Contains(logged.String(), "a broken invariant") {
			t.Errorf("logged %s", &logged)
		}
		if out := c.out.String(); out != "" && !strings.HasPrefix(out, "HTTP/1.1 ") {
			t.Errorf("got %.40q, want a reply", out)
		}
	})
}

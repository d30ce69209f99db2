package http1

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var testLimits = Limits{Connections: 2, ReplyBytes: 100_000, DialTimeout: time.Minute, IdleTimeout: time.Minute}

// A peer is a server of net/http's, with a Host for it.
type peer struct {
	*httptest.Server
	host    *Host
	dialed  atomic.Int32
	stalled chan struct{} // told of each request for /stall
	closed  chan struct{} // told of each connection's end
}

func newPeer(lifetime context.Context, t *testing.T, limits Limits) *peer {
	p := &peer{stalled: make(chan struct{}, 9), closed: make(chan struct{}, 9)}
	p.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/stall":
			p.stalled <- struct{}{}
			<-r.Context().Done()
		case "/hints":
			w.WriteHeader(http.StatusEarlyHints)
			w.WriteHeader(http.StatusTeapot)
		case "/echo":
			body, _ := io.ReadAll(r.Body)
			_, _ = w.Write(body)
		default:
			w.Header().Set("Content-Length", cmp.Or(r.URL.RawQuery, "5"))
			_, _ = io.WriteString(w, "hello")
		}
	}))
	p.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			p.dialed.Add(1)
		case http.StateClosed:
			p.closed <- struct{}{}
		default:
		}
	}
	p.Start()
	t.Cleanup(p.Close)
	p.host = NewHost(lifetime, &url.URL{Scheme: "http", Host: p.Listener.Addr().String()}, limits)
	return p
}

func (p *peer) get(ctx context.Context, target string) error {
	_, err := p.host.Do(ctx, &Request{Target: []byte(target)})
	return err
}

func TestRequestsShareAConnection(t *testing.T) {
	p, long := newPeer(t.Context(), t, testLimits), strings.Repeat("x", 50_000)
	for _, test := range []struct {
		request Request
		status  int
		body    string
	}{
		{Request{Target: []byte("/")}, 200, "hello"},
		{Request{Target: []byte("/echo"), ContentType: "text/plain", Body: []byte(long)}, 200, long}, // It comes in chunks.
		{Request{Target: []byte("/hints")}, 418, ""},
		{Request{Target: []byte("/?5")}, 200, "hello"},
	} {
		if got, err := p.host.Do(t.Context(), &test.request); got.Status != test.status || string(got.Body) != test.body || err != nil {
			t.Errorf("%s: got %d %.20q, %v; want %d %.20q", test.request.Target, got.Status, got.Body, err, test.status, test.body)
		}
	}
	if got := p.dialed.Load(); got != 1 {
		t.Errorf("got %d connections, want 1", got)
	}
	p.CloseClientConnections()
	if err := p.get(t.Context(), "/"); err != nil {
		t.Errorf("after the server closed an idle connection: %v", err)
	}
}

func TestBadRepliesAreErrors(t *testing.T) {
	p := newPeer(t.Context(), t, testLimits)
	if err := p.get(t.Context(), "/?9"); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("a reply cut short: got %v", err)
	}
	if err := p.get(t.Context(), "/?100001"); !errors.Is(err, ErrTooLarge) {
		t.Errorf("a long reply: got %v", err)
	}
	if _, err := p.host.Do(t.Context(), &Request{Target: []byte("/echo"), Body: make([]byte, 100_001)}); !errors.Is(err, ErrTooLarge) {
		t.Errorf("a long reply in chunks: got %v", err)
	}
}

func TestAStalledRequestEnds(t *testing.T) {
	lifetime, end := context.WithCancel(t.Context())
	ctx, cancel := context.WithCancel(t.Context())
	p, ended := newPeer(lifetime, t, testLimits), make(chan error)
	soon := func(when string) {
		_, err := p.host.Do(t.Context(), &Request{Target: []byte("/stall"), Deadline: time.Now().Add(20 * time.Millisecond)})
		if timeout, ok := errors.AsType[net.Error](err); !errors.Is(err, os.ErrDeadlineExceeded) && (!ok || !timeout.Timeout()) {
			t.Errorf("%s: got %v, want the deadline's error", when, err)
		}
	}
	for _, ctx := range []context.Context{ctx, context.Background()} {
		go func() { ended <- p.get(ctx, "/stall") }()
		<-p.stalled
	}
	if soon("waiting for a connection"); p.dialed.Load() != 2 {
		t.Errorf("got %d connections, want 2", p.dialed.Load())
	}
	cancel()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("got %v, want the context's error", err)
	}
	soon("waiting for a reply")
	end()
	if err := <-ended; err == nil {
		t.Error("a request outlived its Host")
	}
}

func TestAnIdleConnectionIsClosed(t *testing.T) {
	limits := testLimits
	limits.IdleTimeout = time.Millisecond
	p := newPeer(t.Context(), t, limits)
	if err := p.get(t.Context(), "/"); err != nil {
		t.Fatal(err)
	}
	select {
	case <-p.closed:
	case <-time.After(20 * time.Second):
		t.Error("the connection is still open")
	}
}

func hostOf(t *testing.T, serve http.HandlerFunc) *Host {
	server := httptest.NewServer(serve)
	t.Cleanup(server.Close)
	return NewHost(t.Context(), &url.URL{Scheme: "http", Host: server.Listener.Addr().String()}, testLimits)
}

func TestARequestOutlivesAConnectionThatAFirewallHasForgotten(t *testing.T) {
	t.Parallel()
	var seen sync.Map
	h := hostOf(t, func(w http.ResponseWriter, r *http.Request) {
		if _, kept := seen.LoadOrStore(r.RemoteAddr, true); kept {
			<-r.Context().Done()
		}
		_, _ = io.WriteString(w, r.UserAgent())
	})
	for range 2 {
		reply, err := h.Do(t.Context(), &Request{Target: []byte("/"), Deadline: time.Now().Add(20 * time.Second)})
		if err != nil || string(reply.Body) != UserAgent {
			t.Fatalf("got %q and %v, want the user agent", reply.Body, err)
		}
	}
}

func TestASlowReplyIsNotGivenUpForItsRepeat(t *testing.T) {
	t.Parallel()
	var requests atomic.Int32
	repeated := make(chan struct{})
	h := hostOf(t, func(_ http.ResponseWriter, r *http.Request) {
		switch requests.Add(1) {
		case 2:
			<-repeated
		case 3:
			close(repeated)
			<-r.Context().Done()
		}
	})
	for range 2 {
		if _, err := h.Do(t.Context(), &Request{Target: []byte("/"), Deadline: time.Now().Add(20 * time.Second)}); err != nil {
			t.Fatal(err)
		}
	}
}

func TestARepeatThatIsAnsweredWithTheFirstRequestKeepsItsConnection(t *testing.T) {
	both := make(chan struct{})
	h := hostOf(t, func(http.ResponseWriter, *http.Request) {
		select {
		case both <- struct{}{}:
		case <-both:
		}
	})
	for range 500 {
		r := &Request{Target: []byte("/")}
		c, err := h.dial(t.Context(), r.Deadline)
		if err == nil {
			_, err = c.Write(h.appendRequest(nil, r))
		}
		if err == nil {
			c.ExpectHead()
			c, err = h.race(t.Context(), c, r)
		}
		if err == nil {
			err = c.SetReadDeadline(r.Deadline)
		}
		if err != nil {
			t.Fatal(err)
		}
		c.close()
	}
}

func FuzzReply(f *testing.F) {
	f.Add("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nab")
	f.Add("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n9\r\n123456789\r\n0\r\n\r\n")
	f.Fuzz(func(t *testing.T, received string) {
		h := &Host{limits: Limits{ReplyBytes: 8}}
		c := &hostConn{Conn: NewConn(recording{from: strings.NewReader(received)})}
		c.ExpectHead()
		reply, _, err := h.readReply(c, &Request{})
		if err == nil && len(reply.Body) > 8 {
			t.Errorf("got %d bytes, want at most 8", len(reply.Body))
		}
	})
}

// A recording is a connection that delivers fixed bytes, whatever is written to it.
type recording struct {
	net.Conn
	from io.Reader
}

func (r recording) Read(p []byte) (int, error) { return r.from.Read(p) }

func TestASlowTLSHandshakeHasTheTimeOfItsRequest(t *testing.T) {
	limits := testLimits
	limits.DialTimeout = time.Second
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		time.Sleep(limits.DialTimeout * 3 / 2)
		return server.TLS, nil
	}}
	server.StartTLS()
	defer server.Close()
	h := NewHost(t.Context(), &url.URL{Scheme: "https", Host: server.Listener.Addr().String()}, limits)
	request := &Request{Target: []byte("/"), Deadline: time.Now().Add(limits.DialTimeout / 10)}
	if _, err := h.Do(t.Context(), request); !errors.Is(err, os.ErrDeadlineExceeded) && !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("past the deadline: got %v", err)
	}
	request.Deadline = time.Time{}
	if _, err := h.Do(t.Context(), request); !errors.As(err, new(x509.UnknownAuthorityError)) {
		t.Errorf("with an unknown certificate: got %v", err)
	}
	h.tls.RootCAs = x509.NewCertPool()
	h.tls.RootCAs.AddCert(server.Certificate())
	if reply, err := h.Do(t.Context(), request); reply.Status != http.StatusNotFound {
		t.Errorf("got %d, %v", reply.Status, err)
	}
}

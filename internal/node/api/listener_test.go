package api

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func serveOn(t *testing.T, server *http.Server) *httptest.Server {
	s := httptest.NewUnstartedServer(nil)
	s.Config = server
	s.Start()
	t.Cleanup(s.Close)
	return s
}

func TestConnectionsLeaveFilesForTheDisk(t *testing.T) {
	const want = 50
	server := NewHTTPServer(http.HandlerFunc(live), slog.New(slog.DiscardHandler), want)
	addr, served := serveOn(t, server).Listener.Addr().String(), 0
	for range 2 * want {
		c, err := net.Dial("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		_, _ = io.WriteString(c, "GET / HTTP/1.1\r\nHost: a\r\n\r\n") // A refused connection fails the read too.
		if status, _ := bufio.NewReader(c).ReadString('\n'); strings.Contains(status, "200") {
			served++
		}
	}
	if served != want {
		t.Errorf("served %d connections at once, want %d", served, want)
	}
}

type lines chan string

func (l lines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func TestAPanicIsLoggedAsAnError(t *testing.T) {
	logged := make(lines, 1)
	broken := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("a broken invariant") })
	s := serveOn(t, NewHTTPServer(broken, slog.New(slog.NewTextHandler(logged, nil)), 1))
	if reply, err := s.Client().Get(s.URL); err == nil {
		reply.Body.Close()
	}
	select {
	case line := <-logged:
		if !strings.Contains(line, "level=ERROR") || !strings.Contains(line, "a broken invariant") {
			t.Errorf("logged %q", line)
		}
	default:
		t.Error("nothing was logged at the default level")
	}
}

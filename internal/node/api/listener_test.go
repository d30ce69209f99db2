package api

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
)

type lines chan string

func (l lines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func TestAPanicIsLoggedAsAnError(t *testing.T) {
	logged, authority := make(lines, 1), pkitest.NewAuthority(t)
	broken := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("a broken invariant") })
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	credential := authority.Credential(t, pki.PeerIdentity(1))
	limits := conns.Limits{Connections: 2, MemoryBytes: 1 << 20}
	go func() {
		_ = ServeTLS(l, credential.ServerConfig(tls.VerifyClientCertIfGiven), broken, slog.New(slog.NewTextHandler(logged, nil)), limits)
	}()
	for _, http2 := range []bool{false, true} {
		transport := &http.Transport{TLSClientConfig: credential.ClientConfig(func(pki.Identity) bool { return true }), ForceAttemptHTTP2: http2}
		defer transport.CloseIdleConnections()
		if reply, err := (&http.Client{Transport: transport}).Get("https://" + l.Addr().String()); err == nil {
			reply.Body.Close()
		}
		if line := <-logged; !strings.Contains(line, "level=ERROR") || !strings.Contains(line, "a broken invariant") {
			t.Errorf("logged %q", line)
		}
	}
}

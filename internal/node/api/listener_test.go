package api

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
	"github.com/shardroot/shardroot/internal/sys/memory"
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
	limits := conns.Limits{Connections: 2, Memory: memory.Fixed(1 << 20)}
	go func() {
		_ = ServeTLS(l, credential.ServerConfig(tls.RequestClientCert, time.Now), new(pki.Revocations).Covers, broken, slog.New(slog.NewTextHandler(logged, nil)), limits)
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

func TestOnlyAPublisherInGoodStandingIsNoStranger(t *testing.T) {
	authority, revoked := pkitest.NewAuthority(t), new(pki.Revocations)
	good, ended := pki.Identity{Role: pki.Publisher, Name: "good"}, pki.Identity{Role: pki.Publisher, Name: "ended"}
	revoked.Extend(0, []wire.Revocation{{Fingerprint: ended.Fingerprint()}})
	config := authority.Credential(t, pki.PeerIdentity(1)).ServerConfig(tls.RequestClientCert, time.Now)
	for _, id := range []pki.Identity{good, ended, {Role: pki.Operator, Name: "good"}} {
		near, far := net.Pipe()
		client := tls.Client(near, authority.Credential(t, id).ClientConfig(func(pki.Identity) bool { return true }))
		go func() { _ = client.Handshake() }()
		port := conns.NewPort(conns.Limits{Connections: 2, Memory: memory.Fixed(1 << 20)})
		stranger, newcomer := net.Pipe()
		port.Admit(stranger).Use(time.Hour)
		c, _, err := handshake(conns.NewUnderTLS(port.Admit(far), conns.NewLine()), config, revoked.Covers)
		if err != nil {
			t.Fatal(err)
		}
		port.Admit(newcomer) // Of two strangers, the one that is less used gives up its place.
		kept := far.SetDeadline(time.Time{}) == nil
		if want := id.String() == good.String(); c.publisher != want || kept != want {
			t.Errorf("%v is trusted: got %v, and keeps its place: got %v; want %v", id, c.publisher, kept, want)
		}
	}
}

package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
)

func FuzzVisit(f *testing.F) {
	for _, m := range []wire.Message{&wire.JoinRequest{Request: []byte("x")}, &wire.Amendment{Pin: []uint64{1}, Invite: &wire.Invite{}}} {
		f.Add(sized(m))
	}
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := readSized(bytes.NewReader(data), maxVisitRequestBytes)
		if err != nil {
			return
		}
		if again := sized(m); !bytes.HasPrefix(data, again) {
			t.Errorf("%x was read as a %T that is written as %x", data, m, again)
		}
	})
}

func TestAVisitorOfAnotherReleaseIsToldSo(t *testing.T) {
	credential := pkitest.NewAuthority(t).Credential(t, pki.PeerIdentity(wire.Sealer(1)))
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	host := func(context.Context, *x509.Certificate, wire.Message) (wire.Message, error) {
		return new(wire.Done), nil
	}
	go New(t.Context(), Config{Credential: credential, Log: slog.New(slog.DiscardHandler), Host: host}).Serve(l)

	config := pki.KnownServer(nil, pki.Fingerprint(credential.Certificate()))
	config.NextProtos = []string{earlierVisitProtocol}
	socket, err := tls.Dial("tcp", l.Addr().String(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	request := wire.Append(nil, &wire.JoinRequest{})
	request = request[:len(request)-1] // It lacks the last field.
	if _, err := socket.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(request))), request...)); err != nil {
		t.Fatal(err)
	}
	reply, err := readSized(socket, wire.MaxMessageBytes)
	if failure, ok := reply.(*wire.Failure); !ok || failure.Code != wire.Invalid || !strings.Contains(failure.Detail, "release") {
		t.Errorf("got %v, %v, want a refusal that speaks of releases", reply, err)
	}
}

func TestOnlyAnEarlierReleasesHangingUpIsARefusal(t *testing.T) {
	credential := pkitest.NewAuthority(t).Credential(t, pki.PeerIdentity(wire.Sealer(1)))
	for protocol, refuses := range map[string]bool{earlierVisitProtocol: true, visitProtocol: false} {
		config := credential.ServerConfig(tls.NoClientCert, time.Now)
		config.NextProtos = []string{protocol}
		l, err := tls.Listen("tcp", "127.0.0.1:0", config)
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			defer l.Close()
			if socket, err := l.Accept(); err == nil {
				_, _ = readSized(socket, maxVisitRequestBytes)
				socket.Close()
			}
		}()
		_, err = Visit(t.Context(), l.Addr().String(), pki.KnownServer(nil, pki.Fingerprint(credential.Certificate())), &wire.Amendment{})
		failure, refused := errors.AsType[*wire.Failure](err)
		if err == nil || refused != refuses {
			t.Errorf("%s: got %v, want a refusal: %v", protocol, err, refuses)
		}
		if refused && (failure.Code != wire.Invalid || !strings.Contains(failure.Detail, "release") || !strings.Contains(failure.Detail, "may still take effect")) {
			t.Errorf("%s: got %v, which must speak of releases, and allow for a crash", protocol, err)
		}
	}
}

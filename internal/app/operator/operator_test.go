package operator

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
	"github.com/shardroot/shardroot/internal/net/transport"
)

// revoker returns an Operator, whose sealer puts what it revokes into a set and then denies a revoked operator.
func revoker(t *testing.T) (*Operator, *sync.Map) {
	credential := pkitest.NewAuthority(t).Credential(t, pki.PeerIdentity(wire.Sealer(1)))
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	seats, own, set := []wire.PeerInfo{{Addr: l.Addr().String()}}, wire.Hash{}, new(sync.Map)
	host := func(_ context.Context, _ *x509.Certificate, request wire.Message) (wire.Message, error) {
		if _, ended := set.Load(own); ended {
			return nil, revoked
		}
		for _, fingerprint := range request.(*wire.Amendment).Revoke {
			set.Store(fingerprint, true)
		}
		return &wire.Done{Sealers: seats}, nil
	}
	go transport.New(t.Context(), transport.Config{Credential: credential, Log: slog.New(slog.DiscardHandler), Host: host}).Serve(l)
	return &Operator{tls: pki.KnownServer(nil, pki.Fingerprint(credential.Certificate())), key: own, sealers: seats}, set
}

func TestThousandsOfKeysAreRevokedThoughTheFirstIsTheOperatorsOwn(t *testing.T) {
	o, set := revoker(t)
	all := make([]Revocation, 5000)
	for i := range all {
		all[i].Fingerprint = wire.Hash{byte(i), byte(i >> 8)}
	}
	reported := 0
	err := o.Revoke(t.Context(), all, func(done []Revocation, _ uint64) error {
		reported += len(done)
		return nil
	})
	if err != nil || reported != len(all) {
		t.Fatalf("got %d keys and %v, want %d", reported, err, len(all))
	}
	for i, r := range all {
		if _, ok := set.Load(r.Fingerprint); !ok {
			t.Fatalf("key %d is not revoked", i)
		}
	}
}

func TestARequestThatNoSealerWouldReadIsRefused(t *testing.T) {
	o, _ := revoker(t)
	_, err := o.Amend(t.Context(), wire.Amendment{Unsigned: [][]byte{make([]byte, 64<<10)}})
	if failure, ok := errors.AsType[*wire.Failure](err); !ok || !strings.Contains(failure.Detail, "at most 65536") {
		t.Errorf("got %v, want a refusal that names the limit", err)
	}
}

func TestASealersReasonComesFirstThoughTheLastSealerIsDown(t *testing.T) {
	credential := pkitest.NewAuthority(t).Credential(t, pki.PeerIdentity(wire.Sealer(1)))
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	const reason = "epoch 6 is pinned, but has one copy"
	host := func(context.Context, *x509.Certificate, wire.Message) (wire.Message, error) {
		return nil, wire.Failf(wire.Unavailable, reason)
	}
	go transport.New(t.Context(), transport.Config{Credential: credential, Log: slog.New(slog.DiscardHandler), Host: host}).Serve(l)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	asked := 0
	config := func(wire.PeerInfo) *tls.Config {
		if asked++; asked > 2 {
			cancel() // The second round begins.
		}
		return pki.KnownServer(nil, pki.Fingerprint(credential.Certificate()))
	}
	// An address without a port fails at once.
	_, err = visit[*wire.Done](ctx, []wire.PeerInfo{{Addr: l.Addr().String()}, {Addr: "127.0.0.1"}}, config, &wire.Amendment{})
	if _, refused := errors.AsType[*wire.Failure](err); err == nil || refused || !strings.HasPrefix(err.Error(), reason+"\n") {
		t.Errorf("got %v, want no refusal, and the reason on the first line", err)
	}
}

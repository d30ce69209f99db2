package operator

import (
	"bytes"
	"context"
	"crypto/x509"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
	"github.com/shardroot/shardroot/internal/net/transport"
)

var (
	revoked  = wire.Failf(wire.Denied, "revoked")
	starting = wire.Failf(wire.Unavailable, "starting")
)

// desks starts a sealer for each list of answers, which it gives in turn until it repeats the last. Nil stands for Done.
func desks(t *testing.T, authority *pkitest.Authority, answers ...[]error) (seats []wire.PeerInfo) {
	for i, own := range answers {
		var asked atomic.Int64
		seats = append(seats, desk(t, authority, wire.Sealer(i+1), func(context.Context, *x509.Certificate, wire.Message) (wire.Message, error) {
			return new(wire.Done), own[min(int(asked.Add(1)), len(own))-1]
		}))
	}
	return seats
}

func desk(t *testing.T, authority *pkitest.Authority, id wire.Peer, host transport.Host) wire.PeerInfo {
	credential := authority.Credential(t, pki.PeerIdentity(id))
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go transport.New(t.Context(), transport.Config{Credential: credential, Log: slog.New(slog.DiscardHandler), Host: host}).Serve(l)
	return wire.PeerInfo{ID: id, Addr: l.Addr().String(), Key: pki.Fingerprint(credential.Certificate())}
}

func TestASealerThatIsBehindHidesNoExpulsion(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	for name, c := range map[string]struct {
		self           wire.Peer
		answers        [][]error
		expelled, sure bool
	}{
		"the first sealer, which is behind":   {wire.Sealer(1), [][]error{{nil}, {revoked}, {revoked}}, true, true},
		"a node, while the first is behind":   {wire.Node(1), [][]error{{nil}, {starting}, {revoked}}, true, true},
		"a sealer that alone knows of it":     {wire.Sealer(1), [][]error{{revoked}, {nil}, {nil}}, false, true},
		"a node that only a minority answers": {wire.Node(1), [][]error{{nil}, {starting}, {starting}}, false, false},
	} {
		p := &registry.Process{Self: wire.PeerInfo{ID: c.self}, Settings: wire.Settings{Sealers: desks(t, authority, c.answers...)}}
		if expelled, sure := Expelled(t.Context(), p, authority.Credential(t, pki.PeerIdentity(c.self))); expelled != c.expelled || sure != c.sure {
			t.Errorf("%s: expelled = %v, sure = %v", name, expelled, sure)
		}
	}
}

func TestSilentSealersKeepNoRequestFromTheOthers(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	// Waiting for each in turn would take all of a visit's patience.
	seats := slices.Repeat([]wire.PeerInfo{{Addr: silent.Addr().String()}}, 16)
	seats = append(seats, desks(t, pkitest.NewAuthority(t), []error{starting}, []error{nil})...)
	if _, err := visit[*wire.Done](t.Context(), seats, byKey(nil), &wire.JoinRequest{}); err != nil {
		t.Error(err)
	}
}

// Six rounds take longer than the three seconds after which most sealers' ignorance once counted as a refusal.
func TestSealersThatCannotTellRefuseNothingHoweverLongTheyTake(t *testing.T) {
	t.Parallel()
	behind := slices.Repeat([]error{starting}, 6)
	seats := desks(t, pkitest.NewAuthority(t), behind, append(behind, nil), behind)
	if _, err := visit[*wire.Done](t.Context(), seats, byKey(nil), &wire.JoinRequest{}); err != nil {
		t.Error(err)
	}
}

func TestABadRenewalLeavesTheCertificate(t *testing.T) {
	authority, self := pkitest.NewAuthority(t), wire.Node(1)
	old, err := authority.Issue(pki.PeerIdentity(self), time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	key, err := pki.ParseKey(old.PEM())
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		holder   wire.Peer
		lifetime time.Duration
		good     bool
	}{
		"a good one":        {self, pki.DefaultLifetime, true},
		"an expired one":    {self, 0, false},
		"another process's": {wire.Node(2), pki.DefaultLifetime, false},
	} {
		seat := desk(t, authority, wire.Sealer(1), func(context.Context, *x509.Certificate, wire.Message) (wire.Message, error) {
			certificate, err := authority.Certify(pki.PeerIdentity(c.holder), key.Public(), c.lifetime)
			return &wire.Renewal{Certificate: certificate}, err
		})
		p := &registry.Process{Dir: t.TempDir(), Self: wire.PeerInfo{ID: self}, Authority: string(authority.Certificate())}
		p.Settings.Sealers = []wire.PeerInfo{seat}
		if err := p.WriteIdentity(old); err != nil {
			t.Fatal(err)
		}
		refusal := Renew(t.Context(), p, nil)
		found, err := os.ReadFile(p.Path(registry.IdentityFile))
		if kept := bytes.Equal(found, old.PEM()); err != nil || kept == c.good || (refusal == nil) != c.good {
			t.Errorf("%s: Renew = %v, and the old one is kept = %v, %v", name, refusal, kept, err)
		}
	}
}

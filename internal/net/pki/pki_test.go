package pki_test

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/url"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
)

var (
	node = pki.PeerIdentity(wire.Node(3))
	acme = pki.Identity{Role: pki.Publisher, Name: "acme", Prefixes: [][]byte{[]byte("acme/"), {0, 0xff}}, WritesPerSecond: 50}
)

// handshake returns whom the server saw, and the client's error.
func handshake(server, client *pki.Credential) (pki.Identity, error) {
	near, far := net.Pipe()
	failed := make(chan error)
	go func() {
		err := tls.Client(near, client.ClientConfig(func(pki.Identity) bool { return true })).Handshake()
		near.Close()
		failed <- err
	}()
	conn := tls.Server(far, server.ServerConfig(tls.RequestClientCert, time.Now))
	_ = conn.Handshake()
	far.Close()
	state := conn.ConnectionState()
	id, _ := pki.Remote(&state)
	return id, <-failed
}

func TestServerLearnsAPublishersLimits(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	got, err := handshake(authority.Credential(t, node), authority.Credential(t, acme))
	if err != nil || !reflect.DeepEqual(got, acme) {
		t.Errorf("got %+v, %v, want %+v", got, err, acme)
	}
}

// Each of these would cost a server far more than an honest handshake does, or prove nothing.
func TestWhatAServerRefusesOfAClient(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	server := authority.Credential(t, node).ServerConfig(tls.RequestClientCert, time.Now)
	certificateOf := func(pem []byte) tls.Certificate {
		cert, err := tls.X509KeyPair(pem, pem)
		if err != nil {
			t.Fatal(err)
		}
		return cert
	}
	good, foreign := certificateOf(authority.KeyPair(t, acme).PEM()), certificateOf(pkitest.NewAuthority(t).KeyPair(t, acme).PEM())
	long, stolen := good, good
	long.Certificate, stolen.PrivateKey = slices.Concat(good.Certificate, slices.Repeat(foreign.Certificate, 3)), foreign.PrivateKey
	for name, c := range map[string]struct {
		cert  tls.Certificate
		curve tls.CurveID
	}{
		"nothing": {good, tls.CurveP256}, "another authority": {foreign, tls.X25519}, "another key": {stolen, tls.X25519},
		"a long chain": {long, tls.X25519}, "a large curve": {good, tls.CurveP521},
	} {
		near, far := net.Pipe()
		go func() {
			_, _ = io.Copy(io.Discard, tls.Client(near, &tls.Config{
				InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{c.curve},
				GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.cert, nil },
			}))
		}()
		conn := tls.Server(dropsAlerts{far}, server)
		err := conn.Handshake()
		far.Close()
		_, errRemote := pki.Remote(new(conn.ConnectionState()))
		if want := name == "nothing"; (err == nil) != want || (errRemote == nil) != want {
			t.Errorf("with %s amiss: the handshake gave %v, and Remote %v", name, err, errRemote)
		}
	}
}

// dropsAlerts keeps a refusal from waiting for a client that is still writing to its pipe.
type dropsAlerts struct{ net.Conn }

func (c dropsAlerts) Write(p []byte) (int, error) {
	if len(p) < 32 {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestMayWrite(t *testing.T) {
	for _, c := range []struct {
		id   pki.Identity
		key  string
		want bool
	}{
		{acme, "acme/x", true},
		{acme, "\x00\xff", true},
		{acme, "acme", false},
		{pki.Identity{Role: pki.Publisher, Name: "all"}, "x", true},
		{node, "x", false},
		{pki.Identity{Role: pki.Operator, Name: "op"}, "x", false},
	} {
		if got := c.id.MayWrite(&wire.Write{Key: []byte(c.key)}); got != c.want {
			t.Errorf("%v.MayWrite(%q) = %v, want %v", c.id, c.key, got, c.want)
		}
	}
}

func TestRenew(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	server, client := authority.Credential(t, node), authority.Credential(t, pki.Identity{Role: pki.Publisher, Name: "acme"})
	expired, err := authority.Issue(acme, -time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	for name, bad := range map[string][]byte{
		"expired":           expired.PEM(),
		"another holder":    authority.KeyPair(t, node).PEM(),
		"another authority": pkitest.NewAuthority(t).KeyPair(t, acme).PEM(),
		"half written":      authority.KeyPair(t, acme).Certificate,
	} {
		if client.Renew(bad) == nil {
			t.Errorf("%s: the certificate was taken", name)
		}
	}
	if got, err := handshake(server, client); err != nil || got.Name != "acme" || got.WritesPerSecond != 0 {
		t.Errorf("after bad renewals the server saw %+v, %v, want the first certificate", got, err)
	}
	if err := client.Renew(authority.KeyPair(t, acme).PEM()); err != nil {
		t.Fatal(err)
	}
	if got, err := handshake(server, client); err != nil || !reflect.DeepEqual(got, acme) {
		t.Errorf("after renewal the server saw %+v, %v, want %+v", got, err, acme)
	}
}

func FuzzIdentity(f *testing.F) {
	for _, seed := range []string{"node/1", "sealer/2147483647", "node/2147483649", "node/01", "publisher/a?prefix=61&rate=5", "publisher/a?prefix=zz", "publisher/a?until=3"} {
		f.Add("shardroot://v1/" + seed)
	}
	authority := pkitest.NewAuthority(f)
	f.Fuzz(func(t *testing.T, text string) {
		uri, err := url.Parse(text)
		if err != nil {
			return
		}
		id, err := pki.IdentityOf(&x509.Certificate{URIs: []*url.URL{uri}})
		if err != nil {
			return
		}
		if id.Peer() != 0 && pki.PeerIdentity(id.Peer()).String() != id.String() {
			t.Fatalf("%q names %v", text, id.Peer())
		}
		pem := authority.KeyPair(t, id).PEM()
		if pair, err := tls.X509KeyPair(pem, pem); err != nil || pair.Leaf.URIs[0].String() != uri.String() {
			t.Fatalf("%q was accepted, but is not what would be issued for %+v (%v)", text, id, err)
		}
	})
}

// A request comes from anyone. One that passes names the key that signed it.
func FuzzRequest(f *testing.F) {
	key, err := pki.NewKey()
	if err != nil {
		f.Fatal(err)
	}
	request, err := key.Request()
	if err != nil {
		f.Fatal(err)
	}
	f.Add(request)
	f.Fuzz(func(t *testing.T, der []byte) {
		public, fingerprint, err := pki.CheckRequest(der)
		if err != nil {
			return
		}
		if encoded, err := x509.MarshalPKIXPublicKey(public); err != nil || sha256.Sum256(encoded) != fingerprint {
			t.Errorf("the fingerprint %x is not that of a certificate for the key (%v)", fingerprint, err)
		}
	})
}

func TestAServersClockEndsCertificatesAndDelaysNone(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	server, client := authority.Credential(t, node), authority.Credential(t, acme)
	issued, expires := time.Now(), client.Certificate().NotAfter
	for now, want := range map[time.Time]bool{
		{}: true, issued.AddDate(-1, 0, 0): true, issued.Add(-25 * time.Hour): true, expires: true, expires.Add(time.Second): false,
	} {
		config := server.ServerConfig(tls.RequestClientCert, func() time.Time { return now })
		if err := config.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{client.Certificate()}}); (err == nil) != want {
			t.Errorf("at %v: got %v", now, err)
		}
	}
}

func TestAProcessWhoseClockIsYearsAheadTakesUpItsCertificates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, id := pkitest.NewAuthority(t), pki.PeerIdentity(wire.Node(1))
		pair := authority.KeyPair(t, id)
		key, err := pki.ParseKey(pair.Key)
		if err != nil {
			t.Fatal(err)
		}
		lasting := func(lifetime time.Duration) []byte {
			cert, err := authority.Certify(id, key.Public(), lifetime)
			if err != nil {
				t.Fatal(err)
			}
			return pki.KeyPair{Certificate: cert, Key: pair.Key}.PEM()
		}
		first, second := lasting(time.Hour), lasting(pki.DefaultLifetime)
		time.Sleep(100 * 365 * 24 * time.Hour)
		credential, err := pki.NewCredential(authority.Certificate(), first)
		if err != nil {
			t.Fatal(err)
		}
		if err := credential.Renew(second); err != nil {
			t.Error(err)
		}
		if credential.Renew(first) == nil {
			t.Error("it went back to a certificate that ends sooner, and has ended by its clock")
		}
	})
}

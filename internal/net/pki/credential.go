package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// maxChain is a certificate, its deputy and the authority.
const maxChain = 3

// A Credential is one party's certificate and key, with the authority that it
// trusts. It is safe for concurrent use.
type Credential struct {
	roots    *x509.CertPool
	identity Identity
	current  atomic.Pointer[tls.Certificate]
}

// NewCredential reads an authority's certificate and a KeyPair.PEM that it
// issued. With no key pair the credential is anonymous, and can only be a client.
func NewCredential(authority, keyPair []byte) (*Credential, error) {
	c := &Credential{roots: x509.NewCertPool()}
	if !c.roots.AppendCertsFromPEM(authority) {
		return nil, errors.New("pki: the authority's certificate is not PEM")
	}
	cert := new(tls.Certificate)
	if len(keyPair) > 0 {
		var err error
		if cert, c.identity, err = c.parse(keyPair); err != nil {
			return nil, err
		}
	}
	c.current.Store(cert)
	return c, nil
}

// Identity returns who the credential first named.
func (c *Credential) Identity() Identity { return c.identity }

// Certificate returns the one in use, or nil if the credential is anonymous.
func (c *Credential) Certificate() *x509.Certificate { return c.current.Load().Leaf }

// Renew makes new connections use another KeyPair.PEM of the same holder. After
// an error the old one stays in use.
func (c *Credential) Renew(keyPair []byte) error {
	cert, id, err := c.parse(keyPair)
	if err != nil {
		return err
	}
	if id.String() != c.identity.String() {
		return fmt.Errorf("pki: the new certificate is for %v, not %v", id, c.identity)
	}
	if id.serves() && Fingerprint(cert.Leaf) != Fingerprint(c.Certificate()) {
		return fmt.Errorf("pki: the new certificate has another key than the one by which %v is known", id)
	}
	if end := cert.Leaf.NotAfter; end.Before(time.Now()) && end.Before(c.Certificate().NotAfter) {
		return fmt.Errorf("pki: the new certificate expired on %s", end.Format(time.DateOnly))
	}
	c.current.Store(cert)
	return nil
}

func (c *Credential) parse(keyPair []byte) (*tls.Certificate, Identity, error) {
	cert, err := tls.X509KeyPair(keyPair, keyPair)
	if err != nil {
		return nil, Identity{}, fmt.Errorf("pki: %w", err)
	}
	chain, err := x509.ParseCertificates(slices.Concat(cert.Certificate...))
	if err != nil {
		return nil, Identity{}, fmt.Errorf("pki: %w", err)
	}
	now := time.Now()
	if id, err := IdentityOf(chain[0]); err == nil && id.serves() {
		now = time.Time{} // A process's clock may be wrong, so its peers say whether it has expired.
	}
	id, err := c.verify(chain, x509.ExtKeyUsageClientAuth, now)
	return &cert, id, err
}

func (c *Credential) verify(chain []*x509.Certificate, usage x509.ExtKeyUsage, now time.Time) (Identity, error) {
	if len(chain) > maxChain {
		return Identity{}, fmt.Errorf("pki: a chain has at most %d certificates", maxChain)
	}
	// Certificates are valid from when they are issued, so a time before that is a slow clock's.
	if now.Before(chain[0].NotBefore) {
		now = chain[0].NotBefore.Add(maxClockSkew)
	}
	// Verify tries every certificate that might be an issuer, so it gets only the authority's.
	// A stranger's own keys could take it most of a second.
	cert, deputies := chain[0], x509.NewCertPool()
	for _, deputy := range chain[1:] {
		if _, err := deputy.Verify(x509.VerifyOptions{Roots: c.roots, CurrentTime: now, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}); err == nil {
			deputies.AddCert(deputy)
		}
	}
	if _, err := cert.Verify(x509.VerifyOptions{Roots: c.roots, Intermediates: deputies, CurrentTime: now, KeyUsages: []x509.ExtKeyUsage{usage}}); err != nil {
		return Identity{}, fmt.Errorf("pki: %w", err)
	}
	return IdentityOf(cert)
}

// ServerConfig returns the TLS configuration of a port. A client's certificate
// must be the authority's, and not have expired by now. With tls.RequestClientCert a client
// may show none. The server learns from Remote who connected, and decides what they may do.
func (c *Credential) ServerConfig(clients tls.ClientAuthType, now func() time.Time) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// A stranger would choose the larger curves, which cost ten times as much.
		CurvePreferences: []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256},
		// This takes the place of package tls's own check of the chain, and runs before the client's key is used.
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			if len(state.PeerCertificates) > 0 {
				_, err = c.verify(state.PeerCertificates, x509.ExtKeyUsageClientAuth, now())
			}
			return err
		},
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.current.Load(), nil },
		ClientAuth:             clients,
		ClientCAs:              c.roots,
		SessionTicketsDisabled: true,
	}
}

// KnownServer returns a TLS configuration that connects only to the holder of
// the key with a given Fingerprint. With a nil Credential it shows no certificate.
func KnownServer(c *Credential, key wire.Hash) *tls.Config {
	config := &tls.Config{
		MinVersion: tls.VersionTLS13,
		// The handshake shows that the server holds its certificate's key, which is all that matters here.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if Fingerprint(state.PeerCertificates[0]) != key {
				return errors.New("pki: reached a server with another key than the wanted one")
			}
			return nil
		},
	}
	if c != nil {
		config.Certificates = []tls.Certificate{*c.current.Load()}
	}
	return config
}

// ClientConfig returns a TLS configuration that connects only to a server of
// the authority's whose identity is wanted.
func (c *Credential) ClientConfig(wanted func(Identity) bool) *tls.Config {
	return c.ClientConfigAt(time.Now, wanted)
}

// ClientConfigAt is ClientConfig with the clock by which the server's certificate expires.
func (c *Credential) ClientConfigAt(now func() time.Time, wanted func(Identity) bool) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.current.Load(), nil },
		// This turns off the check by host name. VerifyConnection checks the chain and the identity.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			id, err := c.verify(state.PeerCertificates, x509.ExtKeyUsageServerAuth, now())
			if err == nil && !wanted(id) {
				err = fmt.Errorf("pki: reached %v, which is not the wanted server", id)
			}
			return err
		},
	}
}
